package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.Optional;

/**
 * A service that is slow on many hosts. An even hash spreads its flows over all parallel links, but
 * a polarized one over only some, so the healthy majority does not clear those. Nor does it clear a
 * link whose few slow flows stand out by chance.
 */
public final class WideService implements Cause {
  /** The slow flows of a port must outnumber its others by this many. */
  private static final int MIN_SLOW_MAJORITY = 20;

  @Override
  public String getName() {
    return "a slow service on many hosts";
  }

  /** Few fabrics are that polarized, so the cause needs flows of other ports that stay fast. */
  @Override
  public double getWeeklyCount() {
    return 0.2;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    FlowSelection flows = fault.flows();
    if (flows.indexes().length == 0
        || !(input.hasSlowParallelLinks()
            || (!input.isHostLink() && fault.isEvident() && !fault.affectsMostFlows()))) {
      return Optional.empty();
    }
    int port = fault.findSlowestPort();
    if (input.hasHealthyParallelLinks() && isMostlySlow(fault, port)) {
      return Optional.empty();
    }
    double evidence =
        PathImpairments.compareWithQueue(
            fault,
            flows.scaleExposures(flow -> flow.servicePort() == port ? 1 : 0),
            PathImpairments.QUEUE);
    return Optional.of(
        new Comparison(
            evidence,
            Category.UNSPECIFIC,
            "%s are slow, %s on port %d"
                .formatted(
                    input.hasSlowParallelLinks() ? "several parallel links" : "some flows",
                    isRuledOut(evidence) ? "but not only" : "above all",
                    port)));
  }

  /** A service that slowed most of its flows on one link would show on every parallel link. */
  private static boolean isMostlySlow(LinkFault fault, int port) {
    return fault.flows().listFlows().stream()
            .filter(flow -> flow.servicePort() == port)
            .mapToDouble(flow -> flow.hasTrait(LinkFlow.OUTLIER) ? 1 : -flow.getSampleWeight())
            .reduce(0, Double::sum)
        >= MIN_SLOW_MAJORITY;
  }
}
