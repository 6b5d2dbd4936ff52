package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.ARBITRARY_SHARE;
import static io.waveline.detector.attribution.model.Parameter.BLOCKING;
import static io.waveline.detector.attribution.model.Parameter.DELAY_MS;
import static io.waveline.detector.attribution.model.Parameter.MS_PER_MEGABYTE;
import static io.waveline.detector.attribution.model.Parameter.SHARE;
import static io.waveline.detector.attribution.model.Parameter.TIMEOUT_RATE;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.window.verdict.Symptom;
import java.util.OptionalLong;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The most probable fault of a link, given some of its flows. A link knows neither ports nor peers:
 * it affects all flows of a direction alike, or a hash of them.
 *
 * @param pathFit the best of the {@link PathImpairments}, which is {@code fit} unless flows are
 *     blocked
 */
public record LinkFault(FlowSelection flows, Fit fit, Fit pathFit, Outage outage) {
  /** An estimate of the link faults of a week in a fabric of 200,000 hosts. */
  public static final double WEEKLY_COUNT = 200;

  private static final double ONSET_EVIDENCE = 20;

  /** The share of a link's flows that cross both its directions from which paths are symmetric. */
  private static final double MIN_SYMMETRIC_SHARE = 0.9;

  public static LinkFault fitFlows(FlowSelection flows) {
    return flows
        .getParallelism()
        .combineResults(
            () -> PathImpairments.fitFlows(flows),
            () -> Outage.fitFlows(flows),
            (path, outage) ->
                new LinkFault(flows, Fit.selectBest(Stream.of(path, outage.fit())), path, outage));
  }

  /**
   * Returns whether the flows have both a delay and a ceiling, and no more timeouts than a queue
   * gives.
   */
  boolean hasImpairmentOfQueue() {
    return getSymptom() == Symptom.REDUCED_RATE
        && fit.impairment().getValue(DELAY_MS) >= PathImpairments.MIN_NOTABLE_DELAY_MS;
  }

  public boolean hasTimeoutsInMostFlows() {
    return PathImpairments.exceedsQueueTimeouts(fit.impairment());
  }

  public boolean blocksFlows() {
    return isEvident() && fit.impairment().getValue(BLOCKING) > 0;
  }

  /**
   * Returns whether flows are blocked, and not only on their way up the link. A flow that crosses
   * both directions shows neither, unless paths are symmetric and no other flows exist.
   */
  public boolean mayBlockDescendingPackets() {
    if (!blocksFlows()) {
      return false;
    }
    double bidirectionalCount =
        flows
            .filterFlows(flow -> flow.crossesDirection(0) && flow.crossesDirection(1))
            .sumWeights();
    return bidirectionalCount >= MIN_SYMMETRIC_SHARE * flows.sumWeights()
        || flows.filterFlows(flow -> !flow.crossesDirection(0)).sumLogRatios(fit) > 0;
  }

  public boolean hasPreciseDurations() {
    return flows.listFlows().stream().anyMatch(flow -> !flow.hasCoarseDuration());
  }

  /** Returns the resolution of the most precise timestamps, or 0 without flows. */
  public double findResolutionMs() {
    return flows.listFlows().stream().mapToDouble(LinkFlow::resolutionMs).min().orElse(0);
  }

  boolean isSampledAfter(long timeMs) {
    return flows.listFlows().stream().allMatch(flow -> flow.getEndMs() > timeMs);
  }

  boolean sparesFlows() {
    return fit.impairment().getValue(SHARE) < 1;
  }

  public boolean affectsMostFlows() {
    return fit.impairment().getValue(SHARE) > 0.5;
  }

  /** Returns whether the impairment fits the flows better than a healthy link does. */
  public boolean isEvident() {
    return fit.computeLogPosterior() > 0;
  }

  public Symptom getSymptom() {
    if (!isEvident()) {
      return Symptom.UNKNOWN;
    }
    Impairment impairment = fit.impairment();
    if (impairment.getValue(BLOCKING) > 0) {
      return impairment.isIntermittent() ? Symptom.FLAPPING : Symptom.BLACKHOLE;
    }
    return PathImpairments.findSymptom(impairment);
  }

  /** Returns whether a blackhole fits best, but only to coarse durations that a delay gives too. */
  public boolean isUnresolvedBlackhole() {
    return getSymptom() == Symptom.BLACKHOLE && !Outage.isDistinct(this);
  }

  /** Lets a mechanism leave a few of the flows slow by an arbitrary factor. */
  static Mechanism addModelError(Mechanism mechanism) {
    return mechanism.withRange(ARBITRARY_SHARE, 0, 0.25);
  }

  /** Returns the evidence for this fault against {@code alternative}, a fit of the same flows. */
  double compareWith(Fit alternative) {
    return flows.compareFits(fit, alternative);
  }

  /**
   * Returns the mean of {@code figure} over the flows, weighted by their evidence for the fault.
   */
  double averageOverSlowFlows(ToDoubleFunction<LinkFlow> figure) {
    double sum = 0;
    double totalWeight = Double.MIN_NORMAL;
    boolean isEvident = isEvident();
    for (int index : flows.indexes()) {
      LinkFlow flow = flows.model().getFlows().get(index);
      double weight = isEvident ? fit.logRatios()[index] : flow.crossingProbability();
      if (weight > 0) {
        sum += weight * figure.applyAsDouble(flow);
        totalWeight += weight;
      }
    }
    return sum / totalWeight;
  }

  /**
   * Returns the start of the flow with which the evidence for the fault begins to rise for good.
   */
  public OptionalLong findOnsetMs() {
    OptionalLong onsetMs = OptionalLong.empty();
    double sum = 0;
    for (int index : flows.indexes()) {
      onsetMs =
          sum < ONSET_EVIDENCE / 2
              ? OptionalLong.of(flows.model().getFlows().get(index).getExposureMs())
              : onsetMs;
      sum = Math.max(0, sum + fit.logRatios()[index]);
      if (sum >= ONSET_EVIDENCE) {
        return onsetMs;
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the service port with most evidence for the fault. There must be a flow. */
  int findSlowestPort() {
    return flows.findMaxPort(index -> fit.logRatios()[index]);
  }

  /** Returns what the flows show, as a lowercase sentence for the operator. */
  public String describeImpairment() {
    Impairment impairment = fit.impairment();
    String subject =
        affectsMostFlows()
            ? "flows"
            : "about "
                + NumberFormatter.formatPercent(impairment.getValue(SHARE))
                + " of the flows";
    return switch (getSymptom()) {
      case LOSS ->
          SquareRootLaw.containsImpairment(impairment)
              ? "packets are lost: the longer the path of a flow, the lower its throughput"
              : "packets are lost: about %s of the small flows wait for a retransmission timeout%s"
                  .formatted(
                      NumberFormatter.formatPercent(computeTimeoutShare(impairment)),
                      impairment.getValue(MS_PER_MEGABYTE) > 0
                          ? ", and large flows are slowed"
                          : "");
      case LATENCY ->
          "%s lose about %s ms in each round trip"
              .formatted(subject, NumberFormatter.formatNumber(impairment.getValue(DELAY_MS)));
      case REDUCED_RATE -> PathImpairments.describeCeiling(impairment);
      case FLAPPING -> subject + " stall and resume again and again";
      case BLACKHOLE ->
          subject
              + (isUnresolvedBlackhole()
                  ? " are delayed or stall, which their coarse durations do not tell apart"
                  : " get no answer");
      case UNKNOWN -> "far more flows are slow than usual";
    };
  }

  /** Returns the share of the flows of one packet that have at least one timeout. */
  private static double computeTimeoutShare(Impairment impairment) {
    return -StrictMath.expm1(-impairment.getValue(TIMEOUT_RATE)) * impairment.getValue(SHARE);
  }
}
