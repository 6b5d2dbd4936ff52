package io.waveline.analysis.detection.attribution.model;

import io.waveline.analysis.detection.attribution.sample.LinkFlow;
import io.waveline.analysis.detection.scoring.LogThroughput;
import io.waveline.analysis.detection.scoring.ThroughputDistribution;
import java.util.function.LongFunction;

/**
 * The factor by which a host has long been slow. A host with an advisory does not learn its offset,
 * so attribution uses this in its place to find a later fault of the link.
 */
public record HostFactor(Harm harm) {
  public static final Mechanism MECHANISM =
      Mechanism.create(Scope.values())
          .withRequired(Parameter.FACTOR)
          .withOptional(Parameter.NARROW_FACTOR)
          .withOptional(Parameter.SPARES_PACED);

  /** Any throughput within the range of {@link LogThroughput}. */
  private static final float REFERENCE_OCTETS_PER_SECOND = 1e6f;

  /** Returns {@code flow} as it would be scored if the host's offset had the factor. */
  public LinkFlow correctFlow(LinkFlow flow, LongFunction<ThroughputDistribution> distributions) {
    if (!harm.scope().reachesData(flow)) {
      return flow;
    }
    float factor = (float) harm.getValue(Parameter.FACTOR);
    int correction =
        flow.correction()
            + LogThroughput.encode(factor * REFERENCE_OCTETS_PER_SECOND)
            - LogThroughput.encode(REFERENCE_OCTETS_PER_SECOND);
    LinkFlow corrected = flow.withScore(correction, flow.traits());
    boolean isOutlier =
        flow.hasTrait(LinkFlow.UNANSWERED)
            || flow.durationMs() >= new HealthyDuration(corrected, distributions).findTailMs();
    return isOutlier ? corrected : flow.withScore(correction, flow.traits() & ~LinkFlow.OUTLIER);
  }
}
