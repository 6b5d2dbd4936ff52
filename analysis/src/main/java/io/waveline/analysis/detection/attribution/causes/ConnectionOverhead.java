package io.waveline.analysis.detection.attribution.causes;

import static io.waveline.analysis.detection.attribution.model.Parameter.CONSTANT_WAIT;
import static io.waveline.analysis.detection.attribution.model.Parameter.WAIT_MS;

import io.waveline.analysis.detection.attribution.model.Fit;
import io.waveline.analysis.detection.attribution.model.Mechanism;
import io.waveline.analysis.detection.attribution.model.Scope;
import io.waveline.analysis.detection.attribution.sample.LinkFlow;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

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

  /** Without TCP flags, a shorter wait on a share of the flows is a retransmission timeout. */
  private static final double MIN_UNFLAGGED_WAIT_MS = 500;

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
    // Of the flows without TCP flags, as many are taken to be new as their outliers suggest.
    double newShare =
        Math.min(
            1,
            computeOutlierShare(
                    flows,
                    flow -> !flow.hasTrait(LinkFlow.NEW_CONNECTION | LinkFlow.REUSED_CONNECTION))
                / computeOutlierShare(flows, flow -> flow.hasTrait(LinkFlow.NEW_CONNECTION)));
    Fit fit =
        fault
            .flows()
            .scaleExposures(
                flow ->
                    flow.hasTrait(LinkFlow.NEW_CONNECTION)
                        ? 1
                        : flow.mayContainHandshake() ? newShare : 0)
            .fitMechanism(
                flows.stream().anyMatch(flow -> flow.hasTrait(LinkFlow.NEW_CONNECTION))
                    ? WAIT
                    : WAIT.withRange(WAIT_MS, MIN_UNFLAGGED_WAIT_MS, Double.MAX_VALUE));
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

  private static double computeOutlierShare(List<LinkFlow> flows, Predicate<LinkFlow> isIncluded) {
    double outlierCount = 1;
    double flowCount = 1;
    for (LinkFlow flow : flows) {
      if (isIncluded.test(flow)) {
        outlierCount += flow.hasTrait(LinkFlow.OUTLIER) ? 1 : 0;
        flowCount += flow.getSampleWeight();
      }
    }
    return outlierCount / flowCount;
  }
}
