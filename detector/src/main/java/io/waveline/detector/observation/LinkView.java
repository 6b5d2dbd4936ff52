package io.waveline.detector.observation;

import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;

/**
 * The counts, baselines and null model of some links in one window, by global link index. A link
 * partition has the rows of its own links, and the localizer those that it has fetched.
 */
public interface LinkView {
  WindowContext context();

  LinkCounts counts();

  LinkBaselines baselines();

  NullModel model();

  Capacities capacities();

  default Topology getTopology() {
    return context().topology();
  }

  /** Returns the new flows that a window has at the fabric's present traffic. */
  default double getExpectedArrivalCount(int directedLink) {
    return baselines().getMeanArrivalCount(directedLink) * model().getArrivalFactor();
  }

  /**
   * Returns the evidence in nats that this window has more outliers than the null model expects.
   */
  default double computeExcessEvidence(int link, int channel, int band) {
    return FastLog.computeExcessEvidence(
        counts().getOutlierCount(link, channel, band),
        counts().getExposure(link, channel, band) * model().getRate(link, channel, band));
  }

  default double getUtilization(int directedLink) {
    return counts().getLoadBytes(directedLink) / capacities().getCapacityBytes(directedLink >> 1);
  }

  /** Returns whether {@code directedLink} has over half of its usual scored flows. */
  default boolean hasUsualFlows(int directedLink) {
    return 2 * counts().getExposure(directedLink >> 1, directedLink & 1, Severity.MILD)
        > baselines().getMeanExposure(directedLink, Severity.MILD);
  }

  default boolean hasUsualFlowsBothWays(int link) {
    return hasUsualFlows(2 * link) && hasUsualFlows(2 * link + 1);
  }

  /**
   * Returns whether {@code link} is in maintenance. Such a link raises nothing, learns nothing, and
   * shows no recovery.
   */
  default boolean isExcluded(int link) {
    return getExcludedUntilMs(link) > context().startMs();
  }

  /** Returns the end of the latest time in which {@code link} was excluded, if that is recent. */
  default long getExcludedUntilMs(int link) {
    return context().getMaintainedLinks().getEndMs(link);
  }

  default boolean isRouted(int link) {
    return context().routing().isRouted(2 * link) || context().routing().isRouted(2 * link + 1);
  }

  /** The sampled load can exceed the capacity; the load cannot. */
  default double getHigherUtilization(int link) {
    return Math.min(1, Math.max(getUtilization(2 * link), getUtilization(2 * link + 1)));
  }
}
