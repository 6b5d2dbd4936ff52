package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.CONSTANT_WAIT;
import static io.waveline.detector.attribution.model.Parameter.SHARE;
import static io.waveline.detector.attribution.model.Parameter.WAIT_CORRECTION;
import static io.waveline.detector.attribution.model.Parameter.WAIT_MS;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Stalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Each connection of a host lasts longer by one wait, whatever its size: a proxy closes it only
 * after an idle timeout, or its first packet waits in a virtual switch. Requests on open
 * connections stay fast. With a wrong MTU, only the connections that send a full segment wait,
 * until TCP lowers their segment size.
 */
public final class ConnectionOverhead implements Cause {
  public static final String NAME = "a wait in each new connection";

  /**
   * Idle timeouts are longer than this. A shorter constant wait, which latency mimics on small
   * flows, has these log odds against it.
   */
  private static final double MIN_IDLE_TIMEOUT_MS = 80;

  private static final double SHORT_CONSTANT_EVIDENCE = 16;

  /** A whole connection has a SYN, a segment and a FIN in each direction. */
  private static final float MIN_CONNECTION_PACKETS = 3;

  /** The cost of estimating one service's share of new connections. */
  private static final double SERVICE_SHARE_EVIDENCE = 1;

  /** A flow counts as having waited from this evidence on, in nats. */
  private static final double MIN_FLOW_EVIDENCE = 1;

  private static final Mechanism WAIT =
      LinkFault.addModelError(
          Mechanism.create(Scope.BOTH_DIRECTIONS, Scope.HOST_AS_SERVER, Scope.HOST_AS_CLIENT)
              .withRequired(WAIT_MS)
              .withOptional(CONSTANT_WAIT)
              .withOptional(WAIT_CORRECTION)
              .withPrior(
                  impairment ->
                      impairment.getValue(CONSTANT_WAIT) > 0
                              && impairment.getWaitMs() < MIN_IDLE_TIMEOUT_MS
                          ? -SHORT_CONSTANT_EVIDENCE
                          : 0));

  /** TCP lowers its segment size only after several retransmission timeouts (RFC 4821). */
  private static final double MIN_PROBING_WAIT_MS = 700;

  /** The payloads that fit Ethernet's standard and jumbo frames even in a tunnel. */
  private static final List<Integer> SEGMENT_LIMITS_OCTETS = List.of(1280, 8192);

  private static final Mechanism PROBING_WAIT =
      LinkFault.addModelError(
          Mechanism.create(Scope.BOTH_DIRECTIONS)
              .withRange(WAIT_MS, MIN_PROBING_WAIT_MS, Double.MAX_VALUE)
              .withRequired(CONSTANT_WAIT)
              .withOptional(WAIT_CORRECTION)
              .withRange(SHARE, 0.5, 1));

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    List<LinkFlow> flows = fault.flows().listFlows();
    if (!input.isHostLink() || flows.stream().noneMatch(LinkFlow::mayContainHandshake)) {
      return Optional.empty();
    }
    Fit fit = fitWait(fault.flows(), WAIT);
    double evidence = fault.compareWith(fit);
    double probingEvidence = compareWithProbing(fault);
    if (probingEvidence < evidence && !isRuledOut(probingEvidence)) {
      return Optional.of(
          new Comparison(
              probingEvidence,
              Category.HOST_CEILING,
              "only new connections on which the host sends a full segment wait, as with a wrong MTU"));
    }
    evidence = Math.min(evidence, probingEvidence);
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST,
            isRuledOut(evidence)
                ? "it would spare open connections, and not depend on a flow's size"
                : "new connections last about %s ms longer, whatever their size"
                    .formatted(NumberFormatter.formatNumber(fit.impairment().getWaitMs()))));
  }

  /** Returns the evidence for {@code fault} against a wrong MTU. */
  private static double compareWithProbing(LinkFault fault) {
    if (fault.flows().listFlows().stream()
        .noneMatch(flow -> Stalls.isStalled(flow) && flow.durationMs() >= MIN_PROBING_WAIT_MS)) {
      return Double.POSITIVE_INFINITY;
    }
    return SEGMENT_LIMITS_OCTETS.stream()
        .map(
            limit ->
                fault
                    .flows()
                    .scaleExposures(
                        flow ->
                            flow.hasTrait(LinkFlow.DATA_UP) && flow.dataOctets() > limit ? 1 : 0))
        .mapToDouble(flows -> fault.compareWith(fitWait(flows, PROBING_WAIT)))
        .min()
        .orElseThrow();
  }

  private static boolean mayBeUnflaggedConnection(LinkFlow flow) {
    return flow.mayContainHandshake()
        && !flow.hasTrait(LinkFlow.NEW_CONNECTION)
        && flow.dataPackets() >= MIN_CONNECTION_PACKETS;
  }

  /**
   * A peer group can learn the wait, and its flows then cease to be outliers. The new connections
   * are therefore counted again as the flows that support the first fit.
   */
  private static Fit fitWait(FlowSelection flows, Mechanism mechanism) {
    Fit first =
        fitWait(
            flows,
            mechanism,
            index -> flows.model().getFlows().get(index).hasTrait(LinkFlow.OUTLIER));
    return flows.listFlows().stream().noneMatch(ConnectionOverhead::mayBeUnflaggedConnection)
        ? first
        : Fit.selectBest(
            Stream.of(
                first,
                fitWait(flows, mechanism, index -> first.logRatios()[index] > MIN_FLOW_EVIDENCE)));
  }

  /**
   * Of a service's flows without TCP flags, as many are taken to be new as satisfy {@code isSlow}.
   */
  private static Fit fitWait(FlowSelection flows, Mechanism mechanism, IntPredicate isSlow) {
    Map<Integer, Double> slowWeights = new HashMap<>();
    Map<Integer, Double> totalWeights = new HashMap<>();
    for (int index : flows.indexes()) {
      LinkFlow flow = flows.model().getFlows().get(index);
      if (mayBeUnflaggedConnection(flow)) {
        double weight = flow.getSampleWeight();
        slowWeights.merge(flow.getService(), isSlow.test(index) ? weight : 0, Double::sum);
        totalWeights.merge(flow.getService(), weight, Double::sum);
      }
    }
    return flows
        .scaleExposures(
            flow ->
                mayBeUnflaggedConnection(flow)
                    ? (0.5 + slowWeights.getOrDefault(flow.getService(), 0.0))
                        / (1 + totalWeights.getOrDefault(flow.getService(), 0.0))
                    : flow.hasTrait(LinkFlow.NEW_CONNECTION) ? 1 : 0)
        .fitMechanism(mechanism)
        .addLogPrior(-SERVICE_SHARE_EVIDENCE * totalWeights.size());
  }
}
