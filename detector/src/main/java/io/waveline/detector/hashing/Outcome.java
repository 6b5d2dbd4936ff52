package io.waveline.detector.hashing;

/** How a label compares with its group's model. */
enum Outcome {
  CONFIRMED(0),
  CONTRADICTED(1),
  UNPREDICTED(2);

  private static final int CODE_WIDTH = 2;

  /** Keeps these counters apart from those of {@code Statistic}, which share their map. */
  private static final long COUNTER_FLAG = 1L << 62;

  private final int code;

  Outcome(int code) {
    this.code = code;
  }

  /** Returns the key of a <em>stratum</em>: the labels of one group with this outcome. */
  long getStratum(long groupKey) {
    return COUNTER_FLAG | groupKey << CODE_WIDTH | code;
  }

  static boolean isStratum(long counterKey) {
    return counterKey >= COUNTER_FLAG;
  }

  static long getGroupKey(long stratum) {
    return (stratum - COUNTER_FLAG) >> CODE_WIDTH;
  }
}
