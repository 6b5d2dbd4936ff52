package io.waveline.analysis.detection.attribution.causes;

import static io.waveline.analysis.detection.attribution.model.Parameter.CONSTANT_WAIT;
import static io.waveline.analysis.detection.attribution.model.Parameter.WAIT_MS;

import io.waveline.analysis.detection.attribution.model.Fit;
import io.waveline.analysis.detection.attribution.model.Mechanism;
import io.waveline.analysis.detection.attribution.model.Scope;
import io.waveline.analysis.detection.attribution.sample.LinkFlow;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Each connection of a host lasts longer by one wait, whatever its size: a proxy closes it only
 * after an idle timeout, or its first packet waits in a virtual switch. Requests on open
 * connections stay fast.
 */
public final class ConnectionOverhead implements Cause {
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

  private static final Mechanism WAIT =
      LinkFault.addModelError(
          Mechanism.create(Scope.BOTH_DIRECTIONS, Scope.HOST_AS_SERVER, Scope.HOST_AS_CLIENT)
              .withRequired(WAIT_MS)
              .withOptional(CONSTANT_WAIT)
              .withPrior(
                  harm ->
                      harm.getValue(CONSTANT_WAIT) > 0
                              && harm.getValue(WAIT_MS) < MIN_IDLE_TIMEOUT_MS
                          ? -SHORT_CONSTANT_EVIDENCE
                          : 0));

  @Override
  public String getName() {
    return "a wait in each new connection";
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(Suspect suspect, LinkFault fault) {
    List<LinkFlow> flows = fault.flows().listFlows();
    if (!suspect.isHostLink() || flows.stream().noneMatch(LinkFlow::mayContainHandshake)) {
      return Optional.empty();
    }
    Map<Integer, Double> newShares =
        flows.stream()
            .filter(ConnectionOverhead::mayBeUnflaggedConnection)
            .collect(
                Collectors.groupingBy(
                    LinkFlow::getService,
                    Collectors.collectingAndThen(
                        Collectors.toList(), ConnectionOverhead::estimateNewShare)));
    Fit fit =
        fault
            .flows()
            .scaleExposures(
                flow ->
                    mayBeUnflaggedConnection(flow)
                        ? newShares.getOrDefault(flow.getService(), 0.0)
                        : flow.hasTrait(LinkFlow.NEW_CONNECTION) ? 1 : 0)
            .fitMechanism(WAIT)
            .addLogPrior(-SERVICE_SHARE_EVIDENCE * newShares.size());
    double evidence = fault.compareWith(fit);
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST,
            isRuledOut(evidence)
                ? "it would spare open connections, and not depend on a flow's size"
                : "new connections last about %s ms longer, whatever their size"
                    .formatted(Figures.formatNumber(fit.harm().getValue(WAIT_MS)))));
  }

  private static boolean mayBeUnflaggedConnection(LinkFlow flow) {
    return flow.mayContainHandshake()
        && !flow.hasTrait(LinkFlow.NEW_CONNECTION)
        && flow.dataPackets() >= MIN_CONNECTION_PACKETS;
  }

  /** Of a service's flows without TCP flags, as many are taken to be new as are outliers. */
  private static double estimateNewShare(List<LinkFlow> flows) {
    return (0.5 + (double) flows.stream().filter(flow -> flow.hasTrait(LinkFlow.OUTLIER)).count())
        / flows.stream().mapToDouble(LinkFlow::getSampleWeight).reduce(1, Double::sum);
  }
}
