package io.waveline.window.verdict;

/** The precision of the numbers in a verdict. */
public final class Rounding {
  private Rounding() {}

  /** Rounds to three decimals. */
  public static double roundFigure(double value) {
    return Math.rint(value * 1000) / 1000;
  }
}
