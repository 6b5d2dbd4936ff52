package io.waveline.detector.shard;

/** Comparisons that return 1 or 0, for conditions on which a branch would be mispredicted. */
final class Predicates {
  private Predicates() {}

  /** The difference of the arguments must not overflow. */
  static int testLess(long left, long right) {
    return (int) ((left - right) >>> 63);
  }

  /** {@code value} must not be negative. */
  static int testZero(int value) {
    return (value - 1) >>> 31;
  }

  /** The arguments must not be negative. */
  static int testEqual(long left, long right) {
    return (int) (((left ^ right) - 1) >>> 63);
  }
}
