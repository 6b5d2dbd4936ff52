package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.sample.LoadTimeline;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * All that is known about a link with slow flows when its cause is sought.
 *
 * @param nowMs the end of the window
 * @param onsetMs a time at which the link was already impaired; {@code nowMs} if none is known
 * @param siblings the groups of links that a wider cause would slow too
 * @param nearbyQueue a full link that the slow flows may have crossed instead of their traced path
 * @param hasHealthyParallelLinks whether links with the same traffic certainly lack the slow flows
 */
public record AttributionInput(
    boolean isHostLink,
    double speedGbps,
    long nowMs,
    long onsetMs,
    Counts counts,
    Load load,
    List<SiblingGroup> siblings,
    Optional<NearbyQueue> nearbyQueue,
    boolean hasHealthyParallelLinks) {

  /**
   * What the exact counts of outliers show. Evidence is in nats.
   *
   * @param chanceEvidence against chance, corrected for the number of links and hypotheses
   * @param changeEvidence for a change from the link's own baseline
   * @param excessEvidence for more outliers than the variation among healthy links gives
   * @param spreadEvidence what remains without the pair of hosts that has most slow flows
   * @param impairedMs the time that the slow flows cover
   * @param stalledShare this window's unanswered and severely slow flows over the link's usual
   *     flows
   * @param directionEvidence that both directions are slower than those of the link's sibling
   *     cables
   */
  public record Counts(
      double chanceEvidence,
      double changeEvidence,
      double excessEvidence,
      double spreadEvidence,
      long impairedMs,
      double stalledShare,
      double directionEvidence) {}

  /**
   * The link's load.
   *
   * @param sliceLatencyMs the time from the start of a long flow to the export of its first slice
   * @param isComplete false if nearby records are missing, or their sampling interval is in doubt
   * @param samplingInterval the largest one of the slow flows in this window, or 1 if port counters
   *     show that no unsampled flows fill the link
   * @param maxUtilization the bound that port counters give for both directions, or infinity
   */
  public record Load(
      List<Direction> directions,
      long sliceLatencyMs,
      boolean isComplete,
      QueueDepths queueDepths,
      int samplingInterval,
      double maxUtilization) {}

  /**
   * The load of one direction.
   *
   * @param riseRecordCount the number of equal records that would measure the rise of the load
   *     since the slow flows began as precisely
   * @param hasArrivalSurge whether far more flows than usual have begun since then
   * @param arrivalRatio those flows over their usual number
   * @param maxSliceLatencyMs the slice latency of the slowest exporter whose flows can cross it
   */
  public record Direction(
      LoadTimeline timeline,
      double usualUtilization,
      double riseRecordCount,
      boolean hasArrivalSurge,
      double arrivalRatio,
      long maxSliceLatencyMs) {}

  /**
   * The other links of a switch, or the links that are parallel to the suspect.
   *
   * @param device the switch, or {@code Topology.NONE} for parallel links
   * @param description such as "other uplinks of t1"
   * @param evidence that most of them are healthy, in nats
   */
  public record SiblingGroup(
      int device, String description, int linkCount, int slowCount, double evidence) {}

  /** {@code share} of the suspect's slow flows, {@code flowCount} in all, may cross the link. */
  public record NearbyQueue(String linkId, double share, double flowCount) {}

  /**
   * Returns this suspect with an onset at {@code startMs}. The traffic that its baseline has
   * learned may be the cause, so only a low load is usual, and none in a direction that {@code
   * hasSurge}.
   */
  public AttributionInput withoutBaseline(long startMs, IntPredicate hasSurge) {
    List<Direction> directions = new ArrayList<>();
    for (Direction learned : load.directions) {
      boolean isSurge = learned.hasArrivalSurge || hasSurge.test(directions.size());
      directions.add(
          new Direction(
              learned.timeline,
              isSurge ? 0 : Math.min(learned.usualUtilization, Congestion.NOTABLE_SHARE),
              learned.riseRecordCount,
              isSurge,
              learned.arrivalRatio,
              learned.maxSliceLatencyMs));
    }
    return new AttributionInput(
        isHostLink,
        speedGbps,
        nowMs,
        startMs,
        counts,
        new Load(
            directions,
            load.sliceLatencyMs,
            load.isComplete,
            load.queueDepths,
            load.samplingInterval,
            load.maxUtilization),
        siblings,
        nearbyQueue,
        hasHealthyParallelLinks);
  }

  public boolean hasSlowParallelLinks() {
    return siblings.stream().anyMatch(group -> group.device() == Topology.NONE);
  }

  /** Returns the time that a megabyte takes at the link's speed. */
  double getMsPerMegabyte() {
    return 8 / speedGbps;
  }
}
