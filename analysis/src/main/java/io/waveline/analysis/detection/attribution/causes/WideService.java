package io.waveline.analysis.detection.attribution.causes;

import io.waveline.analysis.detection.attribution.model.FlowSelection;
import java.util.Optional;

/**
 * A service that is slow on many hosts. An even hash spreads its flows over all parallel links, but
 * a polarized one over only some, so the healthy majority does not clear those. Nor does it clear a
 * link whose few slow flows stand out by chance.
 */
public final class WideService implements Cause {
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
  public Optional<Comparison> compareWithFault(Suspect suspect, LinkFault fault) {
    FlowSelection flows = fault.flows();
    if (flows.indexes().length == 0
        || !(suspect.hasSlowParallelLinks()
            || (!suspect.isHostLink() && fault.isEvident() && !fault.hurtsMostFlows()))) {
      return Optional.empty();
    }
    int port = fault.findSlowestPort();
    double evidence =
        PathHarms.compareWithQueue(
            fault,
            flows.scaleExposures(flow -> flow.servicePort() == port ? 1 : 0),
            PathHarms.QUEUE);
    return Optional.of(
        new Comparison(
            evidence,
            Category.UNSPECIFIC,
            "%s are slow, %s on port %d"
                .formatted(
                    suspect.hasSlowParallelLinks() ? "several parallel links" : "some flows",
                    isRuledOut(evidence) ? "but not only" : "above all",
                    port)));
  }
}
