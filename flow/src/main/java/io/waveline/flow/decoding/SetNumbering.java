package io.waveline.flow.decoding;

/**
 * Detects a NetFlow v9 stream whose sequence numbers count sets instead of datagrams. Regular loss
 * can equal a constant number of sets, so the steps must follow that number as it changes. They
 * must also follow it better than the number of records, which other exporters count.
 */
final class SetNumbering {
  /** With half of the datagrams lost, a run of this many has a probability of 3^-8. */
  private static final int MIN_CHANGE_COUNT = 16;

  /** Lets an established stream keep its numbering through losses. */
  private static final int MAX_CHANGE_COUNT = 4 * MIN_CHANGE_COUNT;

  /** A stream that counts records gains a margin only from losses that imitate sets. */
  private static final int MIN_MARGIN = 4;

  private int lastSetCount;
  private int lastRecordCount;
  private int matchedSetCount;
  private int changeCount;

  /** How many more steps equal the number of sets than the previous message's records. */
  private int earlierRecordsMargin;

  /** The same for the message's own records. */
  private int ownRecordsMargin;

  /** {@code step} is the difference between the message's number and the previous one's. */
  void recordMessage(int step, int setCount, int recordCount) {
    if (step > 0) {
      if (step != lastSetCount) {
        // A longer step may be a loss.
        changeCount = step < lastSetCount ? 0 : Math.max(0, changeCount - 1);
      } else if (step != matchedSetCount) {
        matchedSetCount = step;
        changeCount = Math.min(MAX_CHANGE_COUNT, changeCount + 1);
      }
      earlierRecordsMargin = updateMargin(earlierRecordsMargin, step, lastRecordCount);
      ownRecordsMargin = updateMargin(ownRecordsMargin, step, recordCount);
    }
    lastSetCount = setCount;
    lastRecordCount = recordCount;
  }

  private int updateMargin(int margin, int step, int recordCount) {
    return Math.clamp(
        (long) margin + (step == lastSetCount ? 1 : 0) - (step == recordCount ? 1 : 0),
        0,
        MAX_CHANGE_COUNT);
  }

  /** Returns the sequence increment of a message with {@code setCount} sets. */
  int getIncrement(int setCount) {
    return changeCount >= MIN_CHANGE_COUNT
            && Math.min(earlierRecordsMargin, ownRecordsMargin) >= MIN_MARGIN
        ? Math.max(1, setCount)
        : 1;
  }
}
