package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.FlowSelection;
import java.util.Optional;

/**
 * A new workload, whose flows outnumber the usual ones of its host. They have no baseline, and
 * their own pace can fit any delay, ceiling or short timeout, so only the usual flows test the
 * link.
 */
public final class NewTraffic implements Cause {
  /**
   * The flows of a known service have peers on other hosts, and a fault can make them reconnect.
   */
  private static final int UNKNOWN_PORT = 0;

  /** Those flows are not new if the others have less than this share of the usual flow count. */
  private static final double MIN_USUAL_SHARE = 1.0 / 3;

  @Override
  public String getName() {
    return "a new workload";
  }

  @Override
  public double getWeeklyCount() {
    return 30_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink()
        || input.load().directions().stream().noneMatch(AttributionInput.Direction::hasArrivalSurge)
        || !fault.isEvident()
        || fault.blocksFlows()
        || fault.flows().findMainPort() != UNKNOWN_PORT
        || PathImpairments.hasDistinctTimeouts(fault.fit().impairment())) {
      return Optional.empty();
    }
    FlowSelection others = fault.flows().filterFlows(flow -> flow.servicePort() != UNKNOWN_PORT);
    double arrivalRatio =
        input.load().directions().stream()
            .mapToDouble(AttributionInput.Direction::arrivalRatio)
            .reduce(0, Math::max);
    if (arrivalRatio * others.sumWeights() < MIN_USUAL_SHARE * fault.flows().sumWeights()) {
      return Optional.empty();
    }
    double evidence = others.sumLogRatios(fault.fit());
    return Optional.of(
        new Comparison(
            evidence,
            Category.SERVICE,
            isRuledOut(evidence)
                ? "the host's usual flows are slow too"
                : "the host has far more flows than usual, and only those of unknown services are slow",
            UNKNOWN_PORT));
  }
}
