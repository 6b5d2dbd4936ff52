package io.waveline.detector.rounds;

/**
 * A long record, sampled to find out whether a later record of its flow has the same start time.
 * Each of the two encodings is positive, and the maximum over a window's records selects one.
 *
 * @param identity a non-negative hash of the flow's key and start time
 * @param endSecond the end time in Unix seconds, modulo 2^16
 */
public record SliceSample(int identity, int durationSeconds, int endSecond) {
  public static final int FIELD_MASK = 0xffff;

  /** Returns the encoding whose maximum is the longest record. */
  public long encodeByDuration() {
    return (long) durationSeconds << 47 | (long) identity << 16 | endSecond;
  }

  /** Returns the encoding whose maximum is a pseudorandom record. */
  public long encodeByIdentity() {
    return (long) identity << 32 | (long) durationSeconds << 16 | endSecond;
  }

  public static SliceSample decodeByDuration(long encoded) {
    return new SliceSample(
        (int) (encoded >> 16) & Integer.MAX_VALUE,
        (int) (encoded >> 47),
        (int) encoded & FIELD_MASK);
  }

  public static SliceSample decodeByIdentity(long encoded) {
    return new SliceSample((int) (encoded >> 32), (int) encoded >>> 16, (int) encoded & FIELD_MASK);
  }

  /** Returns the signed time from this record's end to {@code epochSecond}. */
  public int getSecondsUntil(long epochSecond) {
    return (short) (epochSecond - endSecond);
  }
}
