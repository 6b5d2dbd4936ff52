package io.waveline.detector.observation;

import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.exporters.SliceLatencies;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.PeerModel;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.Tracer;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * What inference knows about a complete window after the count round.
 *
 * @param hostOffsets those of the count query
 * @param watchedLinks the host links all of whose records the workers have retained
 * @param isWarmingUp whether too few windows have been learned to raise an alarm
 */
public record Observation(
    WindowContext context,
    LinkCounts counts,
    NullModel model,
    LinkBaselines baselines,
    PeerModel peers,
    byte[] hostOffsets,
    BitSet maskedLinks,
    BitSet watchedLinks,
    BitSet distrustedSwitches,
    LocalCoverage coverage,
    UnknownRoutes unknownRoutes,
    OutsideFlows outsideFlows,
    MaintainedFlows maintainedFlows,
    SilentRacks silentRacks,
    Capacities capacities,
    SliceLatencies sliceLatencies,
    boolean isWarmingUp,
    Parallelism parallelism) {
  private static final double MIN_EVIDENCE_SHARE = 0.25;

  public Topology getTopology() {
    return context.topology();
  }

  /** Returns a tracer that uses no hash that its switch's records have contradicted. */
  public Tracer createTracer() {
    return new Tracer(context.routing(), distrustedSwitches);
  }

  /** Returns the time from the start of a long flow on {@code link} to its first slice. */
  public long getSliceLatencyMs(int link) {
    return sliceLatencies.getLatencyMs(link);
  }

  /** Returns the new flows that a window has at the fabric's present traffic. */
  public double getExpectedArrivalCount(int directedLink) {
    return baselines.getMeanArrivalCount(directedLink) * model.getArrivalFactor();
  }

  /**
   * Returns the evidence in nats that this window has more outliers than the null model expects.
   */
  public double computeExcessEvidence(int link, int channel, int band) {
    return FastLog.computeExcessEvidence(
        counts.getOutlierCount(link, channel, band),
        counts.getExposure(link, channel, band) * model.getRate(link, channel, band));
  }

  public double getUtilization(int directedLink) {
    return counts.getLoadBytes(directedLink) / capacities.getCapacityBytes(directedLink >> 1);
  }

  /** Returns whether flows that the counts of {@code link} lack in this window may fill it. */
  public boolean mayHideCongestion(int link) {
    return mayLackLoad(link) || unknownRoutes.mayHideCongestion(link, this);
  }

  /** The same for the flows that no routes would put into those counts. */
  public boolean mayLackLoad(int link) {
    return silentRacks.hidesFabricLoad() || outsideFlows.mayHideCongestion(link, this);
  }

  /** Returns whether {@code directedLink} has over half of its usual scored flows. */
  public boolean hasUsualFlows(int directedLink) {
    return 2 * counts.getExposure(directedLink >> 1, directedLink & 1, Severity.MILD)
        > baselines.getMeanExposure(directedLink, Severity.MILD);
  }

  public boolean hasUsualFlowsBothWays(int link) {
    return hasUsualFlows(2 * link) && hasUsualFlows(2 * link + 1);
  }

  /**
   * Returns whether {@code link} is in maintenance. Such a link raises nothing, learns nothing, and
   * shows no recovery.
   */
  public boolean isExcluded(int link) {
    return getExcludedUntilMs(link) > context.startMs();
  }

  /** Returns the end of the latest time in which {@code link} was excluded, if that is recent. */
  public long getExcludedUntilMs(int link) {
    return context.getMaintainedLinks().getEndMs(link);
  }

  /**
   * Returns whether maintenance or unknown routes keep flows from counting on {@code link}. It then
   * learns nothing, and is not known to be healthy.
   */
  public boolean isUnobserved(int link) {
    return isExcluded(link) || unknownRoutes.containsLink(link);
  }

  /** Returns whether maintenance or unknown routes can have excluded flows of this window. */
  public boolean hasExcludedFlows() {
    return unknownRoutes.hasRecentSpan() || !context.getMaintainedLinks().isEmpty();
  }

  public IntStream listUnobservedLinks() {
    return IntStream.concat(context.getMaintainedLinks().listLinks(), unknownRoutes.listLinks());
  }

  /**
   * Returns whether the alarm or advisory of {@code link} must stay as it is: because it is
   * unobserved, or because nearly all of its records cross such a link, which would pass for flows
   * that did not stall.
   */
  public boolean hidesRecovery(int link) {
    if (isUnobserved(link) || !hasExcludedFlows()) {
      return isUnobserved(link);
    }
    double evidenceCount = 0;
    double expectedCount = 0;
    for (int direction = 0; direction < 2; direction++) {
      evidenceCount +=
          counts.getExposure(link, direction, Severity.MILD)
              + counts.getOutlierCount(link, direction, Severity.STALLED);
      expectedCount +=
          counts.getExposure(link, direction, Severity.STALLED)
              * baselines.getMeanExposure(2 * link + direction, Severity.MILD)
              / Math.max(1, baselines.getMeanExposure(2 * link + direction, Severity.STALLED));
    }
    return evidenceCount < MIN_EVIDENCE_SHARE * expectedCount;
  }

  public boolean isRouted(int link) {
    return context.routing().isRouted(2 * link) || context.routing().isRouted(2 * link + 1);
  }

  /** The sampled load can exceed the capacity; the load cannot. */
  public double getHigherUtilization(int link) {
    return Math.min(1, Math.max(getUtilization(2 * link), getUtilization(2 * link + 1)));
  }
}
