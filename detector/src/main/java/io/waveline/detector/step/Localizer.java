package io.waveline.detector.step;

/** The central side of one window's step. */
public final class Localizer {
  /** The workers' round, counted from 1, in which they read all of their records. */
  public static final int LONGEST_ROUND = 1;

  private Localizer() {}
}
