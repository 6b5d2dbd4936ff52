package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.DELAY_MS;

import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.window.verdict.Symptom;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;

/**
 * A ceiling that is no fault: a few bulk flows that sampling missed fill a host's link, or the host
 * has a shaper. A reduced rate gives the same records.
 */
public final class UnsampledLoad implements Cause {

  /** The prior falls with this power of the timeouts that a queue's delay does not account for. */
  private static final double TIMEOUT_EXPONENT = 6;

  /** A timeout shows if it lasts as long as this many of the smallest transfers at the ceiling. */
  private static final double MIN_TIMEOUT_TRANSFERS = 8;

  /** A shaper's prior falls with this power of the factor between near and far flows. */
  private static final double DISTANCE_EXPONENT = 8;

  /** A ceiling in both directions or without a queue takes a shaper, which is this much rarer. */
  static final double SHAPER_EVIDENCE = 4;

  /** A shaper in both directions may have a queue of this delay although no flow shows one. */
  private static final double MAX_UNOBSERVED_DELAY_MS = 0.5;

  /** A ceiling shows if at least this share of the flows comes within the second factor of it. */
  private static final double MIN_LIMITED_SHARE = 0.02;

  private static final double LIMITED_FACTOR = 1.5;

  /** The longer a delay lasts while no large flow shows a ceiling, the less likely a queue is. */
  private static final double EVIDENCE_PER_SECOND = 0.25;

  /** Waiting only just rules a queue out, so that earlier windows with a ceiling still count. */
  private static final double MAX_WAITING_EVIDENCE = 11;

  @Override
  public String getName() {
    return "a shaper or a bulk transfer that sampling missed";
  }

  @Override
  public double getWeeklyCount() {
    return 20_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    // No shaper stops and releases all flows again and again.
    if (!input.isHostLink()
        || (fault.flows().isPacketSampled() && fault.getSymptom() == Symptom.FLAPPING)) {
      return Optional.empty();
    }
    // Packet sampling misses no bulk flow.
    boolean mayMissFlows = !fault.flows().isPacketSampled() && input.load().samplingInterval() > 1;
    Impairment impairment = fault.pathFit().impairment();
    boolean isKnownDelay =
        mayMissFlows
            && input
                .load()
                .queueDepths()
                .isKnownDelay(impairment.getValue(DELAY_MS), input.speedGbps());
    if (!fault.flows().isPacketSampled() && impairment.isIntermittent()) {
      double evidence =
          PathImpairments.compareWithQueue(fault, fault.flows(), PathImpairments.QUEUE);
      return Optional.of(
          new Comparison(
              evidence,
              Category.UNSPECIFIC,
              isRuledOut(evidence)
                  ? "no full queue blocks connections"
                  : "the slow flows come in bursts, as from bursts of load"));
    }
    double evidence =
        switch (fault.getSymptom()) {
          case REDUCED_RATE -> {
            double sharingEvidence = SharedBottleneck.computeEvidence(input, fault);
            yield isRuledOut(sharingEvidence) ? sharingEvidence : 0;
          }
          case LATENCY -> compareDelays(input, fault, isKnownDelay, mayMissFlows);
          case LOSS ->
              isKnownDelay && isStandingQueue(impairment)
                  ? 0
                  : compareTimeouts(input, fault, mayMissFlows);
          default -> compareTimeouts(input, fault, mayMissFlows);
        };
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST_CEILING,
            isRuledOut(evidence)
                ? describeDifference(fault)
                : PathImpairments.describeCeiling(impairment)
                    + (isKnownDelay ? ", with the delay of this fabric's full queues" : "")));
  }

  private static String describeDifference(LinkFault fault) {
    return fault.getSymptom() == Symptom.REDUCED_RATE
        ? "the ceiling is too low to be a flow's share of a full link"
        : "a full queue would slow every large flow, and few small ones by a timeout";
  }

  /**
   * A queue that is known to exist can leave other flows any window, and last for any time. A delay
   * that spares some of a host's flows is that of a tenant's queue, or of one that fills in bursts.
   */
  private double compareDelays(
      AttributionInput input, LinkFault fault, boolean isKnownDelay, boolean mayMissFlows) {
    if (isKnownDelay) {
      return 0;
    }
    if (fault.sparesFlows()) {
      return SHAPER_EVIDENCE;
    }
    boolean isSteady =
        fault.fit().impairment().getValue(Parameter.VARYING_DELAY) == 0
            && Latency.isDistinct(fault)
            && !hasStarvedDirection(input);
    double steadySeconds =
        isSteady
            ? Math.max(0, fault.flows().findLatestImpairmentMs(fault.fit()) - input.onsetMs()) / 1e3
            : 0;
    double evidence = Latency.compareWithQueue(input, fault) + (mayMissFlows ? 0 : SHAPER_EVIDENCE);
    double totalEvidence =
        Math.max(
            evidence,
            Math.min(MAX_WAITING_EVIDENCE, evidence + EVIDENCE_PER_SECOND * steadySeconds));
    return (mayMissFlows && isRuledOut(totalEvidence) && Latency.hasAsymmetricCeiling(fault))
        ? 0
        : totalEvidence;
  }

  private static double compareTimeouts(
      AttributionInput input, LinkFault fault, boolean mayMissFlows) {
    double lineMs = input.getMsPerMegabyte();
    double smallMegabytes =
        1e-6 * fault.flows().listFlows().stream().mapToDouble(LinkFlow::dataOctets).min().orElse(0);
    double maxShaperDelayMs = findMaxShaperDelayMs(fault);
    return PathImpairments.compareWithQueue(
        fault,
        fault.flows(),
        PathImpairments.createSharedQueue(input)
            .withRange(
                Parameter.ARBITRARY_SHARE,
                0,
                fault.pathFit().impairment().getValue(Parameter.ARBITRARY_SHARE))
            .withPrior(
                impairment -> {
                  if (impairment.scope() == Scope.BOTH_DIRECTIONS
                      && impairment.getValue(DELAY_MS) > maxShaperDelayMs) {
                    return Double.NEGATIVE_INFINITY;
                  }
                  if ((!mayMissFlows || impairment.scope() == Scope.BOTH_DIRECTIONS)
                      && !SquareRootLaw.isPossibleAtHost(impairment)) {
                    return -DISTANCE_EXPONENT * FastLog.log(impairment.getDistanceFactor())
                        - SHAPER_EVIDENCE;
                  }
                  // A timeout that is shorter than every transfer only fits the spread of the
                  // ceiling.
                  double timeoutExcess =
                      !impairment.hasTimeoutCeiling()
                              && impairment.getValue(Parameter.TIMEOUT_MS)
                                  < MIN_TIMEOUT_TRANSFERS
                                      * smallMegabytes
                                      * impairment.getCeilingMsPerMegabyte()
                          ? 0
                          : PathImpairments.computeTimeoutExcess(impairment);
                  boolean isShaper =
                      !mayMissFlows
                          || impairment.scope() == Scope.BOTH_DIRECTIONS
                          || impairment.getValue(DELAY_MS) < lineMs;
                  return (isShaper ? -SHAPER_EVIDENCE : 0)
                      - TIMEOUT_EXPONENT * FastLog.log(Math.max(1, timeoutExcess));
                }));
  }

  /**
   * Neither long flows nor those of a slow host refute a short delay, which would excuse any
   * timeouts.
   */
  private static double findMaxShaperDelayMs(LinkFault fault) {
    if (!showsDelayOrCeiling(fault)) {
      return MAX_UNOBSERVED_DELAY_MS;
    }
    double factor = fault.flows().model().findMedianHostFactor();
    double certainDelayMs =
        fault.pathFit().impairment().getValue(DELAY_MS)
            - (factor - 1) * PathImpairments.MIN_NOTABLE_DELAY_MS;
    return factor > 1 ? Math.max(MAX_UNOBSERVED_DELAY_MS, certainDelayMs) : Double.MAX_VALUE;
  }

  /** A fitted ceiling far above the flows' throughput only trims the fastest of their peers. */
  private static boolean showsDelayOrCeiling(LinkFault fault) {
    Impairment impairment = fault.pathFit().impairment();
    double maxMsPerOctet = 1e-6 * LIMITED_FACTOR * impairment.getCeilingMsPerMegabyte();
    List<LinkFlow> flows = fault.flows().listFlows();
    long limitedCount =
        flows.stream()
            .filter(flow -> flow.durationMs() < maxMsPerOctet * flow.dataOctets())
            .count();
    return impairment.getValue(DELAY_MS) >= PathImpairments.MIN_NOTABLE_DELAY_MS
        || (double) limitedCount >= MIN_LIMITED_SHARE * flows.size();
  }

  /** An overloaded shaper lets few flows start, so that none may show its ceiling. */
  private static boolean hasStarvedDirection(AttributionInput input) {
    DoubleSummaryStatistics ratios =
        input.load().directions().stream()
            .mapToDouble(direction -> Math.min(1, direction.arrivalRatio()))
            .summaryStatistics();
    return ratios.getMin() < ratios.getMax() / 2;
  }

  /** The rounds that loss adds fit a varying delay, and not a constant one. */
  private static boolean isStandingQueue(Impairment impairment) {
    return impairment.scope() != Scope.BOTH_DIRECTIONS
        && impairment.getValue(Parameter.VARYING_DELAY) == 0;
  }
}
