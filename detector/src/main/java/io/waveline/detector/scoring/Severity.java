package io.waveline.detector.scoring;

/**
 * Severity levels of a flow. Level 0 is normal, levels 1 to 6 are ever rarer throughputs below the
 * peer group's median (see {@link LevelSteps}), and level 7 is a connection that was never
 * established. Per-link counts use four bands: two levels each, and the stalled level alone.
 */
public final class Severity {
  public static final int TAIL_LEVEL_COUNT = 6;
  public static final int STALLED_LEVEL = 7;
  public static final int LEVEL_COUNT = 8;

  public static final int MILD = 0;
  public static final int MEDIUM = 1;
  public static final int SEVERE = 2;
  public static final int STALLED = 3;
  public static final int BAND_COUNT = 4;

  private static final double[] TAIL_PROBABILITIES = {
    1, 0x1p-3, 0x1p-5, 0x1p-7, 0x1p-9, 0x1p-12, 0x1p-15, 0
  };

  private Severity() {}

  /** Returns -1 for level 0. */
  public static int getBand(int level) {
    return (level - 1) >> 1;
  }

  /** Returns the intended share of flows at {@code level} or higher. Actual shares are measured. */
  public static double getTailProbability(int level) {
    return TAIL_PROBABILITIES[level];
  }
}
