package io.waveline.detector.observation;

import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.exporters.SliceLatencies;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.PeerModel;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.tracing.Tracer;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * What inference knows about a window after the filter round, grouped by the owner of each part.
 *
 * @param query the model with which the workers have counted the window
 * @param peers the localizer's own state
 * @param isWarmingUp whether too few windows have been learned to raise an alarm
 * @param budget that of one pass of the localizer over the window
 */
public record Observation(
    WindowContext context,
    CountQuery query,
    LinkTables links,
    CountGaps gaps,
    PeerModel peers,
    boolean isWarmingUp,
    Parallelism parallelism,
    WorkBudget budget)
    implements LinkView {
  private static final double MIN_EVIDENCE_SHARE = 0.25;

  @Override
  public LinkCounts counts() {
    return links.counts();
  }

  @Override
  public LinkBaselines baselines() {
    return links.baselines();
  }

  @Override
  public NullModel model() {
    return links.model();
  }

  @Override
  public Capacities capacities() {
    return links.capacities();
  }

  public LinkScanResults scans() {
    return links.scans();
  }

  public byte[] hostOffsets() {
    return query.hostOffsets();
  }

  public BitSet maskedLinks() {
    return query.maskedLinks();
  }

  public BitSet watchedLinks() {
    return query.watchedLinks();
  }

  public BitSet distrustedSwitches() {
    return query.distrustedSwitches();
  }

  public LocalCoverage coverage() {
    return gaps.coverage();
  }

  public UnknownRoutes unknownRoutes() {
    return gaps.unknownRoutes();
  }

  public OutsideFlows outsideFlows() {
    return gaps.outsideFlows();
  }

  public MaintainedFlows maintainedFlows() {
    return gaps.maintainedFlows();
  }

  public SilentRacks silentRacks() {
    return gaps.silentRacks();
  }

  public SliceLatencies sliceLatencies() {
    return gaps.sliceLatencies();
  }

  /** Returns a tracer that uses no hash that its switch's records have contradicted. */
  public Tracer createTracer() {
    return new Tracer(context.routing(), distrustedSwitches());
  }

  /** Returns the time from the start of a long flow on {@code link} to its first slice. */
  public long getSliceLatencyMs(int link) {
    return sliceLatencies().getLatencyMs(link);
  }

  /** Returns whether flows that the counts of {@code link} lack in this window may fill it. */
  public boolean mayHideCongestion(int link) {
    return mayLackLoad(link) || unknownRoutes().mayHideCongestion(link, this);
  }

  /** The same for the flows that no routes would put into those counts. */
  public boolean mayLackLoad(int link) {
    return silentRacks().hidesFabricLoad() || outsideFlows().mayHideCongestion(link, this);
  }

  /**
   * Returns whether maintenance or unknown routes keep flows from counting on {@code link}. It then
   * learns nothing, and is not known to be healthy.
   */
  public boolean isUnobserved(int link) {
    return isExcluded(link) || unknownRoutes().containsLink(link);
  }

  /** Returns whether maintenance or unknown routes can have excluded flows of this window. */
  public boolean hasExcludedFlows() {
    return unknownRoutes().hasRecentSpan() || !context.getMaintainedLinks().isEmpty();
  }

  public IntStream listUnobservedLinks() {
    return IntStream.concat(context.getMaintainedLinks().listLinks(), unknownRoutes().listLinks());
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
          counts().getExposure(link, direction, Severity.MILD)
              + counts().getOutlierCount(link, direction, Severity.STALLED);
      expectedCount +=
          counts().getExposure(link, direction, Severity.STALLED)
              * baselines().getMeanExposure(2 * link + direction, Severity.MILD)
              / Math.max(1, baselines().getMeanExposure(2 * link + direction, Severity.STALLED));
    }
    return evidenceCount < MIN_EVIDENCE_SHARE * expectedCount;
  }
}
