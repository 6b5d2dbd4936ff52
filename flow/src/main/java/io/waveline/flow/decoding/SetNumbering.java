package io.waveline.flow.decoding;

/**
 * Detects a NetFlow v9 stream whose sequence numbers count sets instead of datagrams. Regular loss
 * can equal a constant number of sets, so the steps must follow that number as it changes. A step
 * that equals a number of records shows nothing, because other exporters count those.
 */
final class SetNumbering {
  /** With half of the datagrams lost, a run of this many has a probability of 3^-8. */
  private static final int MIN_CHANGE_COUNT = 16;

  /** Lets an established stream keep its numbering through losses. */
  private static final int MAX_CHANGE_COUNT = 4 * MIN_CHANGE_COUNT;

  private int lastSetCount;
  private int lastRecordCount;
  private int matchedSetCount;
  private int changeCount;

  /** {@code step} is the difference between the message's number and the previous one's. */
  void recordMessage(int step, int setCount, int recordCount) {
    boolean mayCountRecords = step > 1 && (step == lastRecordCount || step == recordCount);
    if (step > 0 && step != lastSetCount) {
      // A longer step may be a loss.
      changeCount = step < lastSetCount || mayCountRecords ? 0 : Math.max(0, changeCount - 1);
    } else if (step > 0 && step != matchedSetCount && !mayCountRecords) {
      matchedSetCount = step;
      changeCount = Math.min(MAX_CHANGE_COUNT, changeCount + 1);
    }
    lastSetCount = setCount;
    lastRecordCount = recordCount;
  }

  /** Returns the sequence increment of a message with {@code setCount} sets. */
  int getIncrement(int setCount) {
    return changeCount >= MIN_CHANGE_COUNT ? Math.max(1, setCount) : 1;
  }
}
