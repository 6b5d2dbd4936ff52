package io.waveline.detector.inference;

import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.model.HealthyDuration;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.policy.FaultEvidence.RoundTrips;
import io.waveline.detector.scoring.GroupKey;
import io.waveline.detector.scoring.PeerModel;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Reads the signs of a queue from the durations of TCP flows. A fit does not show them reliably,
 * because timeouts of about the queue's delay can take the place of that delay.
 */
final class RoundTripMeasurement {
  /** TCP's initial window (RFC 6928), and the packets that open and close a connection. */
  private static final int MAX_SINGLE_ROUND_PACKETS = 14;

  /** Four rounds of slow start. A loss of a few percent leaves most such flows untouched. */
  private static final int MAX_SMALL_FLOW_PACKETS = 150;

  private static final int MIN_SMALL_FLOW_COUNT = 20;

  /** A direction with fewer data flows than this multiple of the other's has only ACKs to shape. */
  private static final double MIN_DIRECTION_RATIO = 0.01;

  private RoundTripMeasurement() {}

  /** {@code usualFlowCounts} gives the new data flows of each direction in a healthy window. */
  static RoundTrips measureRoundTrips(
      LinkFault fault, long onsetMs, PeerModel peers, IntToDoubleFunction usualFlowCounts) {
    List<LinkFlow> flows =
        fault.flows().listFlows().stream()
            .filter(flow -> flow.startMs() >= onsetMs && spansLocalRoundTrip(flow))
            .toList();
    List<LinkFlow> smallFlows =
        flows.stream().filter(flow -> flow.dataPackets() <= MAX_SMALL_FLOW_PACKETS).toList();
    List<LinkFlow> tested = smallFlows.size() >= MIN_SMALL_FLOW_COUNT ? smallFlows : flows;
    double hostFactor = fault.flows().model().findMedianHostFactor();
    List<LinkFlow> undelayed =
        tested.stream().filter(flow -> isUndelayed(flow, hostFactor, peers)).toList();
    double delayMs = fault.fit().impairment().getValue(Parameter.DELAY_MS);
    return new RoundTrips(
        smallFlows.size(),
        undelayed.size(),
        sumWeights(undelayed) / Math.max(1, sumWeights(tested)),
        delayMs
            * IntStream.range(0, 2)
                .filter(
                    direction ->
                        usualFlowCounts.applyAsDouble(direction)
                            >= MIN_DIRECTION_RATIO * usualFlowCounts.applyAsDouble(1 - direction))
                .mapToDouble(
                    direction ->
                        findMaxMegabytesPerMs(flows, LinkFlow.DATA_UP << direction, delayMs))
                .min()
                .orElse(0));
  }

  private static boolean spansLocalRoundTrip(LinkFlow flow) {
    return (GroupKey.isTcp(flow.groupKey()) || flow.isTunneled())
        && (flow.hasTrait(LinkFlow.NEW_CONNECTION) || flow.dataPackets() > MAX_SINGLE_ROUND_PACKETS)
        && GroupKey.getDistanceClass(flow.groupKey()) <= GroupKey.MAX_LOCAL_DISTANCE_CLASS
        && !flow.hasTrait(LinkFlow.CENSORED | LinkFlow.UNANSWERED)
        && !flow.hasCoarseDuration();
  }

  /** The application may pace a slice, so that no delay changes its throughput. */
  private static boolean isUndelayed(LinkFlow flow, double hostFactor, PeerModel peers) {
    return !flow.hasTrait(LinkFlow.SLICE)
        && flow.durationMs()
            <= hostFactor * new HealthyDuration(flow, peers::findDistribution).findMildOutlierMs()
                + flow.resolutionMs() / 2;
  }

  private static double findMaxMegabytesPerMs(List<LinkFlow> flows, int dataTrait, double delayMs) {
    return flows.stream()
        .filter(flow -> flow.hasTrait(dataTrait) && flow.durationMs() > delayMs)
        .mapToDouble(flow -> 1e-6 * flow.dataOctets() / (flow.durationMs() + flow.resolutionMs()))
        .max()
        .orElse(0);
  }

  private static double sumWeights(List<LinkFlow> flows) {
    return flows.stream()
        .filter(flow -> !flow.hasTrait(LinkFlow.SLICE))
        .mapToDouble(LinkFlow::getSampleWeight)
        .reduce(0, Double::sum);
  }
}
