package io.waveline.detector.sensitivity;

import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.scoring.ThresholdTable;
import io.waveline.window.verdict.DetectableLosses;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Finds the smallest loss whose expected evidence would name a link within 120 s. The evidence
 * comes from the number of the link's own records and from its own healthy outliers, or from its
 * sampled ACKs. See journal/decisions/detectable-loss.md for the calibration.
 */
public final class LinkSensitivity {
  /** The windows of 120 s that remain after the export of a slice and the attribution. */
  private static final int WINDOW_COUNT = 18;

  /** The null model tolerates this multiple of a link's healthy outliers. */
  private static final double TOLERANCE = 1.5;

  private final Observation observation;
  private final LossResponse response;
  private final IntToDoubleFunction sampledLosses;
  private final double minEvidence;
  private final LinkRotation rotation;

  /**
   * Advances {@code rotation}. {@code sampledLosses} returns the smallest loss that the sampled
   * ACKs of a directed link show.
   */
  public LinkSensitivity(
      Observation observation,
      ThresholdTable thresholds,
      IntToDoubleFunction sampledLosses,
      LinkRotation rotation) {
    this.rotation = rotation;
    this.observation = observation;
    this.sampledLosses = sampledLosses;
    response = new LossResponse(observation.peers(), thresholds);
    minEvidence = Hypotheses.computeThreshold(observation.getTopology());
    rotation.advanceRange(this::findStep, observation.parallelism());
  }

  /** Returns whether the loss of {@link DetectableLosses#MAX_MONITORED_STEP} would be named. */
  public boolean isMonitored(int link) {
    return rotation.getStep(link) <= DetectableLosses.MAX_MONITORED_STEP;
  }

  public DetectableLosses createReport() {
    int linkCount = observation.getTopology().getLinkCount();
    int stride = Math.max(1, Math.ceilDiv(linkCount, DetectableLosses.MAX_SMALL_LINK_COUNT));
    int[] sampledSteps =
        IntStream.iterate(0, link -> link < linkCount, link -> link + stride)
            .map(rotation::getStep)
            .sorted()
            .toArray();
    Double median =
        linkCount == 0 ? null : DetectableLosses.findRate(sampledSteps[sampledSteps.length / 2]);
    if (stride > 1 && observation.context().startMs() % DetectableLosses.LISTING_INTERVAL_MS != 0) {
      return new DetectableLosses(median, null);
    }
    byte[] steps = new byte[linkCount];
    for (int link = 0; link < linkCount; link++) {
      steps[link] = (byte) rotation.getStep(link);
    }
    return new DetectableLosses(median, DetectableLosses.encodeSteps(steps));
  }

  /** Searches from the monitored step, near which most links are. */
  private int findStep(int link) {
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
    LinkBaselines baselines = observation.baselines();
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
        || sampledLosses.applyAsDouble(directedLink) <= DetectableLosses.RATES.get(step);
  }
}
