package io.waveline.evaluation.report;

import org.apache.commons.statistics.distribution.GammaDistribution;

/** An estimated count per fabric-week, with its 95% confidence interval. */
record WeeklyRate(double estimate, double lowerBound, double upperBound) {
  /**
   * Computes the gamma interval of a weighted sum of Poisson counts. With equal weights it is the
   * exact Poisson interval. The upper bound allows for one more occurrence of {@code maxWeight}, so
   * a kind of event that was sampled sparsely widens it even if it had no occurrence.
   */
  static WeeklyRate fromMoments(double estimate, double variance, double maxWeight) {
    return new WeeklyRate(
        estimate,
        computeQuantile(estimate, variance, 0.025),
        computeQuantile(estimate + maxWeight, variance + maxWeight * maxWeight, 0.975));
  }

  String formatEstimate() {
    return isMeasured() ? formatCount(estimate) : "";
  }

  String formatInterval() {
    return isMeasured() ? formatCount(lowerBound) + " to " + formatCount(upperBound) : "";
  }

  /** A sample without any event of the catalogue says nothing about a week. */
  private boolean isMeasured() {
    return upperBound > 0;
  }

  private static String formatCount(double count) {
    return Table.formatNumber(count < 1000 ? "%.1f" : "%.0f", count);
  }

  private static double computeQuantile(double mean, double variance, double probability) {
    return mean == 0
        ? 0
        : GammaDistribution.of(mean * mean / variance, variance / mean)
            .inverseCumulativeProbability(probability);
  }
}
