package io.waveline.detector.sampling;

import io.waveline.detector.scoring.FastLog;

/** Estimates the least loss that sampled ACKs show. */
final class DetectableLoss {
  /**
   * In the real-TCP lab, 1% loss gave 6% of the ACKs a SACK block, and 5% loss gave 19%. Its
   * transfers are short, and longer ones show more.
   */
  private static final double REFERENCE_LOSS_RATE = 0.01;

  private static final double REFERENCE_SHARE = 0.06;
  private static final double LOSS_EXPONENT = 1.4;
  private static final double MAX_SHARE = 0.5;
  private static final double SHARE_STEP = 1.25;

  private DetectableLoss() {}

  /**
   * Returns the loss rate at which {@code ackFlowCount} flows are expected to give {@code
   * minEvidence} nats, or infinity.
   */
  static double estimateLossRate(double ackFlowCount, double backgroundShare, double minEvidence) {
    for (double share = LossExplainer.computeMinShare(backgroundShare);
        share <= MAX_SHARE;
        share *= SHARE_STEP) {
      if (FastLog.computeExcessEvidence(
              ackFlowCount * (backgroundShare + share), ackFlowCount * backgroundShare)
          >= minEvidence) {
        return REFERENCE_LOSS_RATE * StrictMath.pow(share / REFERENCE_SHARE, LOSS_EXPONENT);
      }
    }
    return Double.POSITIVE_INFINITY;
  }
}
