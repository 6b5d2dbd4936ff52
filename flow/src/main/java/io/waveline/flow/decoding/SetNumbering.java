package io.waveline.flow.decoding;

/**
 * Detects a NetFlow v9 stream whose sequence numbers count sets instead of datagrams. Regular loss
 * can equal a constant number of sets, so the steps must follow that number as it changes.
 */
final class SetNumbering {
  /** With half of the datagrams lost, a run of this many has a probability of 3^-8. */
  private static final int MIN_CHANGE_COUNT = 16;

  private int lastSetCount;
  private int matchedSetCount;
  private int changeCount;

  /** {@code step} is the difference between the message's number and the previous one's. */
  void recordMessage(int step, int setCount) {
    if (step > 0 && step < lastSetCount) {
      changeCount = 0;
    } else if (step > 0 && step == lastSetCount && step != matchedSetCount) {
      matchedSetCount = step;
      changeCount = Math.min(MIN_CHANGE_COUNT, changeCount + 1);
    }
    lastSetCount = setCount;
  }

  /** Returns the sequence increment of a message with {@code setCount} sets. */
  int getIncrement(int setCount) {
    return changeCount == MIN_CHANGE_COUNT ? Math.max(1, setCount) : 1;
  }
}
