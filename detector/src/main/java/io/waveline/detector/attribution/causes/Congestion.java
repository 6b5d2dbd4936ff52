package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.causes.AttributionInput.Direction;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * A queue that the exported load fills. A direction whose load took a share of its spare capacity
 * was full for at most that share of the time, and flows that arrive at random meet the queue no
 * more often. A load that rose to 7% therefore explains 7% of the flows at most.
 */
public final class Congestion implements Cause {
  /** The factors by which the true rise of the load may exceed the sampled one. */
  private static final List<Double> LOAD_FACTORS = List.of(1.0, 2.0, 4.0);

  /** Queues build up from this utilization on. */
  private static final double FULL_UTILIZATION = 0.75;

  /** The share of the spare capacity from which a rise is beyond a link's everyday fluctuation. */
  static final double NOTABLE_SHARE = 0.2;

  /** Synchronized senders can fill the link into a host for as little as this share of the time. */
  private static final double MIN_INCAST_SHARE = 0.002;

  /** The log odds against congestion of a link whose load shows no rise at all. */
  private static final double NO_RISE_EVIDENCE = 24;

  /** The grid of {@link Parameter#SHARE} errs by up to this factor. */
  private static final double SHARE_TOLERANCE = 1.5;

  private static final double FULL_LINK_DISCOUNT = 2;

  /** However many records measure a load, its error is no less than that of this many. */
  private static final double MAX_EFFECTIVE_RECORD_COUNT = 12;

  /** The new flows of a link over their usual number, if one of six or of two links is drained. */
  private static final double MIN_REROUTED_ARRIVAL_RATIO = 1.2;

  private static final double MAX_REROUTED_ARRIVAL_RATIO = 2;

  @Override
  public String getName() {
    return "congestion";
  }

  @Override
  public double getWeeklyCount() {
    return 100_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    List<Direction> directions = input.load().directions();
    // Every flow crosses one of the parallel links in each direction. OppositeQueue judges the
    // flows that avoid this link's queue.
    List<Boolean> mayFillParallelLinks =
        directions.stream()
            .map(
                direction ->
                    direction.hasArrivalSurge() || isFullForSomeFlows(input, fault, direction))
            .toList();
    Map<Long, Double> sharesBySecondAndDirection = new HashMap<>();
    ToDoubleFunction<LinkFlow> fullShare =
        flow -> {
          double share = 0;
          for (int direction = 0; direction < 2; direction++) {
            if (flow.crossesDirection(direction) || mayFillParallelLinks.get(direction)) {
              share =
                  Math.max(
                      share,
                      sharesBySecondAndDirection.computeIfAbsent(
                          flow.getExposureMs() / 1000 * 2 + direction,
                          key ->
                              estimateFullShare(
                                  input, directions.get((int) (key % 2)), key / 2 * 1000)));
            }
          }
          return share;
        };
    double loadShare = fault.averageOverSlowFlows(fullShare);
    boolean isIncast =
        input.isHostLink()
            && directions.getLast().hasArrivalSurge()
            && loadShare >= MIN_INCAST_SHARE;
    double meanShare = isIncast ? Math.max(loadShare, NOTABLE_SHARE) : loadShare;
    Direction busier =
        Collections.max(
            directions,
            Comparator.comparingDouble(direction -> estimateUtilization(input, fault, direction)));
    double evidence = NO_RISE_EVIDENCE * Math.max(0, 1 - meanShare / NOTABLE_SHARE);
    if (meanShare >= NOTABLE_SHARE / 4) {
      // The flows of an incast come together, so all of them meet the queue that they build.
      int incastPort =
          isIncast
              ? findMainPort(fault.flows().filterFlows(flow -> flow.hasTrait(LinkFlow.DATA_DOWN)))
              : -1;
      double recordCount = Math.min(MAX_EFFECTIVE_RECORD_COUNT, busier.riseRecordCount());
      // A link that is full most of the time was probably full when its records show a gap.
      double impairmentEvidence =
          LOAD_FACTORS.stream()
              .filter(factor -> factor * meanShare < 2)
              .filter(factor -> factor == 1 || mayHaveLoad(input, fault, busier, factor))
              .mapToDouble(
                  factor ->
                      PathImpairments.compareWithQueue(
                              fault,
                              fault
                                  .flows()
                                  .scaleExposures(
                                      flow ->
                                          flow.servicePort() == incastPort
                                                  && flow.hasTrait(LinkFlow.DATA_DOWN)
                                              ? 1
                                              : Math.min(
                                                  1,
                                                  factor
                                                      * Math.max(
                                                          flow.crossesDirection(
                                                                  directions.indexOf(busier))
                                                              ? meanShare * meanShare
                                                              : 0,
                                                          fullShare.applyAsDouble(flow)))),
                              PathImpairments.ALL)
                          // The Poisson deviance of seeing 1 / factor of the expected records.
                          + recordCount * (factor - 1 - FastLog.log(factor)))
              .min()
              .orElseThrow();
      // The other direction may be full too, of flows that are not exported yet.
      if (fault.hasImpairmentOfQueue()
          && estimateUtilization(input, fault, busier) >= FULL_UTILIZATION) {
        impairmentEvidence = Math.min(0, impairmentEvidence);
      }
      if (input.isHostLink() && fitsBursts(fault, meanShare, isIncast)) {
        impairmentEvidence = Math.min(0, impairmentEvidence);
      }
      // A full link's flows also meet the queues next to it, which the model leaves out.
      evidence +=
          Math.min(
              impairmentEvidence,
              impairmentEvidence / (1 + FULL_LINK_DISCOUNT * loadShare * loadShare));
    }
    Category category =
        needsBurstsForEveryFlow(input, fault, busier) ? Category.HOST_CEILING : Category.CONGESTION;
    return Optional.of(
        new Comparison(
            evidence,
            meanShare >= NOTABLE_SHARE ? category : Category.UNSPECIFIC,
            describeLoad(input, fault, busier)));
  }

  /**
   * Returns whether port counters show spare capacity on a core link that delays all of its flows
   * steadily. Bursts in a deep buffer delay only some flows, but the spans between sampled packets
   * can fit them as well, so the records establish neither cause.
   */
  private static boolean needsBurstsForEveryFlow(
      AttributionInput input, LinkFault fault, Direction busier) {
    Impairment impairment = fault.fit().impairment();
    return !input.isHostLink()
        && Double.isFinite(input.load().maxUtilization())
        && estimateUtilization(input, fault, busier) <= input.load().maxUtilization()
        && input.load().directions().stream().noneMatch(Direction::hasArrivalSurge)
        && impairment.getValue(Parameter.DELAY_MS) > NetworkStack.MAX_BRIEF_DELAY_MS
        && !impairment.isIntermittent()
        && !fault.sparesFlows();
  }

  /**
   * Returns whether port counters allow {@code factor} times the exported rise of the load. Bursts
   * into a host or of a surge need no mean load.
   */
  private static boolean mayHaveLoad(
      AttributionInput input, LinkFault fault, Direction direction, double factor) {
    double rise = estimateUtilization(input, fault, direction) - direction.usualUtilization();
    return input.isHostLink()
        || direction.hasArrivalSurge()
        || direction.usualUtilization() + factor * rise <= input.load().maxUtilization();
  }

  /**
   * Returns whether the impairment hits no more flows than bursts of the load can. The sampled load
   * of single seconds does not show which flows met a burst, and its errors would count for the
   * fault.
   */
  private static boolean fitsBursts(LinkFault fault, double fullShare, boolean isIncast) {
    Impairment impairment = fault.fit().impairment();
    return !fault.blocksFlows()
        && (impairment.isIntermittent()
            ? isIncast
            : fault.sparesFlows()
                && impairment.getValue(Parameter.SHARE) <= SHARE_TOLERANCE * fullShare);
  }

  /** Returns the share of the time around {@code timeMs} in which the direction can be full. */
  static double estimateFullShare(AttributionInput input, Direction direction, long timeMs) {
    double usual = Math.min(direction.usualUtilization(), FULL_UTILIZATION);
    double utilization = estimateUtilization(input, direction, timeMs);
    return Math.clamp(
        (utilization - usual) / Math.max(NOTABLE_SHARE, FULL_UTILIZATION - usual), 0, 1);
  }

  /**
   * A full link slows the large flows that carry most bytes, so its exported load understates the
   * demand. The flows that a route change moves to a core link have the usual sizes, so their
   * number measures the demand too.
   */
  private static double estimateUtilization(
      AttributionInput input, Direction direction, long timeMs) {
    double exported =
        direction.timeline().estimateUtilization(timeMs, input.load().sliceLatencyMs());
    if (input.isHostLink() || direction.arrivalRatio() < MIN_REROUTED_ARRIVAL_RATIO) {
      return exported;
    }
    double demand =
        direction.usualUtilization()
            * Math.min(MAX_REROUTED_ARRIVAL_RATIO, direction.arrivalRatio());
    return demand < FULL_UTILIZATION ? exported : Math.max(exported, Math.min(1, demand));
  }

  private static boolean isFullForSomeFlows(
      AttributionInput input, LinkFault fault, Direction direction) {
    int index = input.load().directions().indexOf(direction);
    return estimateUtilization(input, fault, direction) > FULL_UTILIZATION
        && fault.flows().listFlows().stream().anyMatch(flow -> flow.crossesDirection(index));
  }

  private static int findMainPort(FlowSelection flows) {
    Map<Integer, Double> counts = new TreeMap<>();
    flows.listFlows().forEach(flow -> counts.merge(flow.servicePort(), 1.0, Double::sum));
    return counts.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(-1);
  }

  static double estimateUtilization(AttributionInput input, LinkFault fault, Direction direction) {
    return fault.averageOverSlowFlows(
        flow -> estimateUtilization(input, direction, flow.getExposureMs()));
  }

  private static String describeLoad(AttributionInput input, LinkFault fault, Direction direction) {
    double utilization = estimateUtilization(input, fault, direction);
    return "the link was about %s full while the flows were slow, and usually is %s full%s"
        .formatted(
            NumberFormatter.formatPercent(utilization),
            NumberFormatter.formatPercent(direction.usualUtilization()),
            direction.hasArrivalSurge() ? "; it has far more flows than usual" : "");
  }
}
