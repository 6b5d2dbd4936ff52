package io.waveline.coverage;

/**
 * Relates the present volumes of peers to their recent and long-term ones.
 *
 * <p>A surge multiplies every volume, an incast adds the same to each, and when either ends the
 * volumes return to their long-term means. A ridge regression finds this window's mixture of the
 * three.
 */
final class VolumeRegression {
  /** Prior variance of the weight of the long-term volume. */
  private static final double PRIOR_VARIANCE = 0.15;

  /** Prior variance of the share of the peers' change that is added equally to each. */
  private static final double ADDED_SHARE_VARIANCE = 1;

  /** Keeps the equations solvable when the peers fit exactly. */
  private static final double MIN_RIDGE = 1e-9;

  private static final int RECENT = 0;
  private static final int LONG_TERM = 1;
  private static final int PRESENT = 2;
  private static final int CONSTANT = 3;

  /** Sums of products of a peer's recent, long-term and present volume, and the constant 1. */
  private final double[][] moments = new double[4][4];

  private double[] coefficients = {};

  void addPeer(ActivityModel exporter, double volume) {
    double[] values = {exporter.recordsPerActiveSecond, exporter.longTermRecords, volume, 1};
    for (int row = 0; row < values.length; row++) {
      for (int column = 0; column < values.length; column++) {
        moments[row][column] += values[row] * values[column];
      }
    }
  }

  /** Returns the peers' present volume over their recent one. */
  double getChange() {
    return divideSums(PRESENT, RECENT);
  }

  /** Returns the peers' recent volume over their long-term one. */
  double getRecentLevel() {
    return divideSums(RECENT, LONG_TERM);
  }

  private double divideSums(int numerator, int denominator) {
    double[] sums = moments[CONSTANT];
    return sums[CONSTANT] == 0 ? 1 : sums[numerator] / sums[denominator];
  }

  double predictVolume(double recent, double longTerm) {
    if (coefficients.length == 0) {
      coefficients = fitCoefficients();
    }
    return Math.max(
        0,
        coefficients[RECENT] * recent
            + coefficients[LONG_TERM] * longTerm
            + coefficients[CONSTANT]);
  }

  /**
   * Fits what is left after scaling the recent volumes to two features whose mean is zero. The
   * first is proportional to the peers' change: without one, noise in the recent volumes would pull
   * every forecast toward the peers' mean.
   */
  private double[] fitCoefficients() {
    double[] sums = moments[CONSTANT];
    double change = getChange();
    double[] residual = {-change, 0, 1, 0};
    double[] toAdded = {1 - change, 0, 0, (sums[PRESENT] - sums[RECENT]) / sums[CONSTANT]};
    double[] toLongTerm = {-change, sums[PRESENT] / sums[LONG_TERM], 0, 0};
    double variance =
        MIN_RIDGE * (moments[PRESENT][PRESENT] + 1)
            + Math.max(0, multiply(residual, residual)) / sums[CONSTANT];
    double addedSquare = multiply(toAdded, toAdded) + variance / ADDED_SHARE_VARIANCE;
    double longTermSquare = multiply(toLongTerm, toLongTerm) + variance / PRIOR_VARIANCE;
    double cross = multiply(toAdded, toLongTerm);
    double addedProduct = multiply(toAdded, residual);
    double longTermWeight =
        Math.clamp(
            (multiply(toLongTerm, residual) * addedSquare - addedProduct * cross)
                / (addedSquare * longTermSquare - cross * cross),
            0.0,
            1.0);
    double addedShare = Math.clamp((addedProduct - longTermWeight * cross) / addedSquare, 0.0, 1.0);
    return new double[] {
      change + addedShare * toAdded[RECENT] + longTermWeight * toLongTerm[RECENT],
      longTermWeight * toLongTerm[LONG_TERM],
      0,
      addedShare * toAdded[CONSTANT]
    };
  }

  /** Returns the sum over the peers of the product of two linear combinations. */
  private double multiply(double[] left, double[] right) {
    double sum = 0;
    for (int row = 0; row < left.length; row++) {
      for (int column = 0; column < right.length; column++) {
        sum += left[row] * moments[row][column] * right[column];
      }
    }
    return sum;
  }
}
