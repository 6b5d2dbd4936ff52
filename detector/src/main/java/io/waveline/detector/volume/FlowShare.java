package io.waveline.detector.volume;

import io.waveline.detector.scoring.FastLog;

/**
 * The sampled flows of a link and of its {@link ControlLinks} in some span, and their usual
 * numbers. Given their sum, a healthy link's count is binomial.
 */
record FlowShare(double count, double controlCount, double usualCount, double usualControlCount) {
  static final FlowShare ZERO = new FlowShare(0, 0, 0, 0);

  /** A large flow counts at both ends of a link, and in both directions. */
  private static final double DISPERSION = 1.3;

  FlowShare addCounts(FlowShare other) {
    return new FlowShare(
        count + other.count,
        controlCount + other.controlCount,
        usualCount + other.usualCount,
        usualControlCount + other.usualControlCount);
  }

  /**
   * Returns the evidence in nats that the link has only {@code factor} times its flows. It is the
   * lesser of that against the controls and that against the link's usual count, because a burst on
   * a control is no deficit of the link.
   */
  double computeEvidence(double factor) {
    if (usualCount <= 0 || usualControlCount <= 0) {
      return 0;
    }
    double share = usualCount / (usualCount + usualControlCount);
    double binomialGain = -(count + controlCount) * FastLog.log(1 - share + factor * share);
    return (count * FastLog.log(factor) + Math.min(binomialGain, (1 - factor) * usualCount))
        / DISPERSION;
  }

  /** Returns the count that the controls predict, up to the usual one. */
  double estimateExpectedCount() {
    return usualControlCount > 0 ? usualCount * Math.min(1, controlCount / usualControlCount) : 0;
  }

  double estimateFactor() {
    return (count + 0.5) / (estimateExpectedCount() + 0.5);
  }
}
