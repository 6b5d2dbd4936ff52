package io.waveline.detector.sampling;

import io.waveline.common.Windows;
import io.waveline.window.verdict.Evidence;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/** Measures the evidence for one cause and for its location, given all other causes. */
final class LossAssessor {
  /** A link is told from another by this evidence, in nats. */
  private static final double MIN_MARGIN = 7;

  /** An alternative's greater exposure counts against it only beyond this factor. */
  private static final double EXPOSURE_TOLERANCE = 1.25;

  /** A link that can have a lower share of the cause's flows is no alternative. */
  private static final double MIN_SHARED_FLOWS = 0.5;

  /**
   * A loss has ended when this many of its flows are missing, or after this many windows without
   * one.
   */
  private static final double MAX_MISSING_FLOW_COUNT = 6;

  private static final int MAX_QUIET_WINDOWS = 6;

  private static final int HOP_COST = 2;

  private final LossExplainer explainer;
  private final LossCause cause;
  private final double exposure;

  /** By window: the log-likelihood ratio of the cause. */
  private final double[] logRatios;

  /** By directed link: the weight of the cause's flows that may cross it. */
  private final Int2DoubleOpenHashMap sharedWeights = new Int2DoubleOpenHashMap();

  // Sums over the flows that the cause explains.
  private double weight;
  private double scaledWeight;
  private double ecnWeight;
  private double flowCount;

  private LossAssessor(LossExplainer explainer, LossCause cause) {
    this.explainer = explainer;
    this.cause = cause;
    exposure = explainer.getExposure(cause.directedLink());
    logRatios = new double[explainer.windows.size()];
    Arrays.fill(
        logRatios, cause.firstWindow(), cause.lastWindow() + 1, -cause.sackShare() * exposure);
    explainer.flows.forEachCrossing(cause, this::addFlow);
  }

  static SampledLoss assessCause(LossExplainer explainer, LossCause cause, CauseOverlap overlap) {
    return explainer.computeWithout(
        cause, () -> new LossAssessor(explainer, cause).createLoss(overlap));
  }

  /** Returns the operations of {@link #assessCause}. It reads each hop of the cause's flows. */
  static long estimateCost(LossExplainer explainer, LossCause cause, CauseOverlap overlap) {
    LossAssessor assessor =
        explainer.computeWithout(cause, () -> new LossAssessor(explainer, cause));
    return explainer.estimateFitCost(cause.directedLink())
        + overlap.estimateSearchCost(cause)
        + assessor.listSharedLinks().mapToLong(explainer::estimateFitCost).sum() / 2;
  }

  /** Returns the operations that {@link #estimateCost} and {@link #assessCause} spend on hops. */
  static long estimateHopCost(LossExplainer explainer, LossCause cause) {
    return (long)
        explainer.flows.sumCrossings(
            cause, (_, entry, _) -> HOP_COST * entry.path().directedLinks().length);
  }

  /** Returns the other links that enough of the cause's flows may cross, in ascending order. */
  private IntStream listSharedLinks() {
    return sharedWeights
        .keySet()
        .intStream()
        .filter(
            link ->
                link != cause.directedLink()
                    && sharedWeights.get(link) >= MIN_SHARED_FLOWS * weight)
        .sorted();
  }

  private void addFlow(int index, TracedFlows.Entry entry, double probability) {
    double addedShare = cause.sackShare() * probability;
    double posterior = addedShare / (addedShare + explainer.getExpectedShare(index));
    logRatios[entry.window()] += explainer.computeGain(index, addedShare);
    weight += posterior * entry.weight();
    scaledWeight += posterior * entry.weight() * entry.scale();
    ecnWeight += entry.flow().hasEcnEcho() ? posterior * entry.weight() : 0;
    flowCount += posterior * entry.count();
    for (int link : entry.path().directedLinks()) {
      sharedWeights.addTo(link, posterior * entry.weight());
    }
  }

  private SampledLoss createLoss(CauseOverlap overlap) {
    List<Integer> alternatives = new ArrayList<>(overlap.listAlternativeLinks(cause));
    double margin = alternatives.isEmpty() ? Double.POSITIVE_INFINITY : 0;
    // The cause's own ratio is from before later causes and the last background fit.
    double logRatio = explainer.fitShare(cause, exposure).logRatio();
    for (int link : listSharedLinks().toArray()) {
      double linkMargin = removeScale(logRatio - fitAlternative(link).logRatio());
      margin = Math.min(margin, linkMargin);
      if (linkMargin < MIN_MARGIN && !alternatives.contains(link)) {
        alternatives.add(link);
      }
    }
    double ackFlowCount = Math.max(flowCount, exposure * cause.countWindows());
    int quietCount = logRatios.length - 1 - cause.lastWindow();
    long onsetMs = explainer.windows.get(cause.firstWindow()).startMs() + Windows.LENGTH_MS;
    long lowLoadStartMs = findLowLoadStartMs(alternatives);
    return new SampledLoss(
        cause.directedLink(),
        alternatives,
        margin,
        sumEvidence(Long.MIN_VALUE),
        overlap.isIndependent(cause) ? sumEvidence(lowLoadStartMs) : 0,
        onsetMs,
        Math.max(onsetMs, lowLoadStartMs),
        flowCount / ackFlowCount,
        ecnWeight / weight,
        new Evidence(
            Math.round(ackFlowCount),
            Math.round(flowCount),
            ackFlowCount * explainer.getBackgroundShare()),
        quietCount < MAX_QUIET_WINDOWS
            && quietCount * cause.sackShare() * exposure < MAX_MISSING_FLOW_COUNT);
  }

  /**
   * Samples reach the collector up to a window after their time, so the window after a busy one is
   * left out too.
   */
  private long findLowLoadStartMs(List<Integer> alternatives) {
    return explainer.windows.stream()
        .filter(
            window ->
                window.busyLinks().get(cause.directedLink())
                    || alternatives.stream().anyMatch(window.busyLinks()::get))
        .mapToLong(window -> window.startMs() + 2 * Windows.LENGTH_MS)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  private LossCause fitAlternative(int alternativeLink) {
    double alternativeExposure = explainer.getExposure(alternativeLink);
    return explainer.fitShare(
        new LossCause(
            alternativeLink, cause.firstWindow(), cause.lastWindow(), cause.sackShare(), 0),
        Math.clamp(exposure, alternativeExposure / EXPOSURE_TOLERANCE, alternativeExposure));
  }

  private double sumEvidence(long fromMs) {
    DoubleSummaryStatistics statistics =
        IntStream.range(0, logRatios.length)
            .filter(window -> explainer.windows.get(window).startMs() >= fromMs)
            .mapToDouble(window -> logRatios[window])
            .summaryStatistics();
    double remainder = statistics.getSum() - Math.max(0, statistics.getMax());
    return removeScale(Math.min(statistics.getSum(), 2 * remainder));
  }

  /** A flow that stands for several is still one observation. */
  private double removeScale(double logRatio) {
    return logRatio * weight / scaledWeight;
  }
}
