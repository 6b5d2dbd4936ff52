package io.waveline.detector.diagnostics;

import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.sampling.AckSensitivity;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.window.verdict.DetectableLosses;
import java.util.function.IntPredicate;

/**
 * Finds the smallest loss whose expected evidence would name a link within 120 s. The evidence
 * comes from the number of the link's own records and from its own healthy outliers, or from its
 * sampled ACKs. See journal/decisions/detectable-loss.md for the calibration.
 */
final class LinkSensitivity {
  /** The windows of 120 s that remain after the export of a slice and the attribution. */
  private static final int WINDOW_COUNT = 18;

  /** The null model tolerates this multiple of a link's healthy outliers. */
  private static final double TOLERANCE = 1.5;

  private final LinkView view;
  private final LossResponse response;
  private final AckSensitivity acks;
  private final double minEvidence;

  LinkSensitivity(LinkView view, LossResponse response, AckSensitivity acks) {
    this.view = view;
    this.response = response;
    this.acks = acks;
    minEvidence = Hypotheses.computeThreshold(view.getTopology());
  }

  /** Searches from the monitored step, near which most links are. */
  int findStep(int link) {
    IntPredicate isNamed = step -> isDetectable(2 * link, step) && isDetectable(2 * link + 1, step);
    int step = DetectableLosses.MAX_MONITORED_STEP;
    while (step < DetectableLosses.NO_STEP && !isNamed.test(step)) {
      step++;
    }
    while (step > 0 && isNamed.test(step - 1) && step <= DetectableLosses.MAX_MONITORED_STEP) {
      step--;
    }
    return step;
  }

  private boolean isDetectable(int directedLink, int step) {
    LinkBaselines baselines = view.baselines();
    double recordCount = baselines.getMeanExposure(directedLink, Severity.MILD);
    double shortCount =
        recordCount
            * Math.min(
                1,
                baselines.getMeanArrivalCount(directedLink)
                    / Math.max(1e-6, baselines.getMeanExposure(directedLink, Severity.STALLED)));
    double evidence = 0;
    for (int band = Severity.SEVERE;
        band >= Severity.MILD && evidence < minEvidence && recordCount > 0;
        band--) {
      double healthyCount =
          Math.max(
              recordCount * Severity.getTailProbability(2 * band + 1),
              baselines.getMeanOutlierCount(directedLink, band));
      double addedCount = response.countOutliers(step, band, shortCount, recordCount - shortCount);
      evidence +=
          WINDOW_COUNT
              * FastLog.computeExcessEvidence(healthyCount + addedCount, TOLERANCE * healthyCount);
    }
    return evidence >= minEvidence
        || acks.estimateDetectableLoss(view, directedLink, minEvidence)
            <= DetectableLosses.RATES.get(step);
  }
}
