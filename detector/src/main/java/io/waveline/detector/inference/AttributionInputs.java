package io.waveline.detector.inference;

import io.waveline.common.Windows;
import io.waveline.detector.attribution.causes.AttributionInput;
import io.waveline.detector.attribution.causes.AttributionInput.SiblingGroup;
import io.waveline.detector.candidate.BaselineChange;
import io.waveline.detector.candidate.Candidate;
import io.waveline.detector.candidate.Episode;
import io.waveline.detector.candidate.LoadSums;
import io.waveline.detector.candidate.SiblingEvidence.Vote;
import io.waveline.detector.candidate.Siblings;
import io.waveline.detector.candidate.SlowTiers;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.measurement.PortLoad;
import io.waveline.detector.measurement.SwitchEvidence;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Describes a candidate for attribution. */
final class AttributionInputs {
  /** With fewer parallel links between two regions, independent faults can be the majority. */
  private static final int MIN_REGION_SIBLING_COUNT = 4;

  /**
   * A link or a fabric that is usually at most 40% full needs this multiple of its load to fill.
   */
  private static final double ORDINARY_LOAD_FACTOR = 2.5;

  /** The same for a link that is busier than the fabric, and usually up to two thirds full. */
  private static final double BUSY_LOAD_FACTOR = 1.5;

  /**
   * Ignores the noise of idle links. It is a share of the fabric's mean utilization, so that an
   * error in all speeds or intervals cancels.
   */
  private static final double MIN_RELATIVE_RISE = 0.1;

  private final Candidate candidate;
  private final Episode episode;
  private final Observation observation;
  private final Topology topology;
  private final int link;

  private AttributionInputs(Candidate candidate, Observation observation) {
    this.candidate = candidate;
    this.observation = observation;
    episode = candidate.getEpisode();
    topology = observation.getTopology();
    link = candidate.getLink();
  }

  static AttributionInput createInput(
      WindowEvidence evidence, NearbyQueues queues, Watchlist watchlist, Observation observation) {
    AttributionInputs builder =
        new AttributionInputs(watchlist.getCandidate(evidence.link), observation);
    long nowMs = observation.context().getEndMs();
    long onsetMs = builder.episode.getOnsetMs();
    return new AttributionInput(
        builder.topology.isHostLink(builder.link)
            && !evidence.candidate.getLocation().cables.isIsolated(),
        observation.capacities().getSpeedGbps(builder.link),
        nowMs,
        onsetMs == Episode.NO_TIME ? nowMs : onsetMs,
        builder.describeCounts(),
        builder.describeLoad(evidence, watchlist),
        builder.describeSiblings(),
        queues.findQueue(evidence),
        builder.episode.getSiblings().countVotes(Siblings.PARALLEL_GROUP).slowCount() == 0
            && new BaselineChange(builder.candidate, observation).hasHealthyParallelLinks());
  }

  private AttributionInput.Counts describeCounts() {
    BaselineChange change = new BaselineChange(candidate, observation);
    double spreadEvidence = 0;
    for (int band = 0; band < Severity.BAND_COUNT; band++) {
      double expected = episode.getHostPairs().getExpectedCount(band);
      spreadEvidence +=
          episode.computeEvidence(
              candidate.getPattern(),
              band,
              episode.getHostPairs().countWithoutMainPair(band) - expected,
              expected);
    }
    return new AttributionInput.Counts(
        candidate.getScore() - Hypotheses.computeSelectionCost(topology),
        change.isStartUpFault() ? candidate.getScore() : change.computeChangeEvidence(),
        change.computeExcessEvidence(),
        spreadEvidence,
        episode.getImpairedMs(),
        computeStalledShare(),
        candidate.getLocation().cables.computeDirectionEvidence());
  }

  /** A stalled request on a mostly idle connection is no outlier, so all records count in part. */
  private double computeStalledShare() {
    double stalledCount = 0;
    double usualArrivalCount = 1;
    double recordCount = 0;
    double usualRecordCount = 1;
    for (int direction = 0; direction < 2; direction++) {
      stalledCount +=
          observation.counts().getOutlierCount(link, direction, Severity.STALLED)
              + observation.counts().getOutlierCount(link, direction, Severity.SEVERE);
      usualArrivalCount += observation.baselines().getMeanArrivalCount(2 * link + direction);
      recordCount += observation.counts().getExposure(link, direction, Severity.STALLED);
      usualRecordCount +=
          observation.baselines().getMeanExposure(2 * link + direction, Severity.STALLED);
    }
    return Math.max(stalledCount / usualArrivalCount, recordCount / usualRecordCount / 2);
  }

  private AttributionInput.Load describeLoad(WindowEvidence evidence, Watchlist watchlist) {
    boolean hasSpareCapacity =
        episode.getOnsetMs() != Episode.NO_TIME
            && PortLoad.create(link, episode.getOnsetMs(), watchlist.switches, observation)
                .hasSpareCapacity(episode.getImpairedUntilMs());
    long sliceLatencyMs = observation.getSliceLatencyMs(link);
    return new AttributionInput.Load(
        List.of(describeDirection(0), describeDirection(1)),
        sliceLatencyMs,
        isLoadKnown(candidate, watchlist, observation),
        watchlist.getQueueDepths(),
        hasSpareCapacity
            ? 1
            : observation.silentRacks().hasSenders()
                ? Integer.MAX_VALUE
                : evidence.members.stream()
                    .mapToInt(member -> member.flow.record.samplingInterval())
                    .max()
                    .orElse(Integer.MAX_VALUE),
        hasSpareCapacity ? SwitchEvidence.BUSY_UTILIZATION : Double.POSITIVE_INFINITY);
  }

  /** Returns whether the link's exported load is trusted, and no record of it can be missing. */
  static boolean isLoadKnown(Candidate candidate, Watchlist watchlist, Observation observation) {
    return !isLoadDoubted(candidate, watchlist, observation)
        && observation.context().getEndMs() - candidate.getEpisode().getLastUncoveredMs()
            >= observation.getSliceLatencyMs(candidate.getLink());
  }

  static boolean isLoadDoubted(Candidate candidate, Watchlist watchlist, Observation observation) {
    return !observation.capacities().isLoadTrusted(candidate.getLink())
        || hasUnconfirmedRise(candidate, watchlist, observation);
  }

  /**
   * A fault adds no load. A link whose own load has multiplied may be full, if its speed or the
   * sampling intervals are misstated, which only port counters or the operator can rule out.
   */
  private static boolean hasUnconfirmedRise(
      Candidate candidate, Watchlist watchlist, Observation observation) {
    return (hasRisenLoad(candidate, 0, observation) || hasRisenLoad(candidate, 1, observation))
        && isScaleUnconfirmed(candidate.getLink(), watchlist, observation);
  }

  /** Returns whether a link's usual load would nearly fill it if the same were misstated. */
  static boolean hasUnconfirmedPeakLoad(
      Candidate candidate, Watchlist watchlist, Observation observation) {
    return (hasPeakLoad(candidate, 0, observation) || hasPeakLoad(candidate, 1, observation))
        && isScaleUnconfirmed(candidate.getLink(), watchlist, observation);
  }

  private static boolean isScaleUnconfirmed(
      int link, Watchlist watchlist, Observation observation) {
    return !observation.capacities().isScaleVerified(link)
        && watchlist
            .switches
            .describePorts(link, observation.getTopology())
            .equals(LinkPorts.UNKNOWN);
  }

  /** Such a link can be nearly full already, so that no measurable rise is needed to fill it. */
  private static boolean hasPeakLoad(Candidate candidate, int direction, Observation observation) {
    int link = candidate.getLink();
    Capacities capacities = observation.capacities();
    Episode episode = candidate.getEpisode();
    double usual = capacities.getUsualUtilization(2 * link + direction);
    double utilization =
        usual + episode.getLoad(direction).computeMeanRise(episode.getWindowCount());
    // A link that is busy at its stated capacity has no hidden load.
    return utilization < SwitchEvidence.BUSY_UTILIZATION
        && Math.min(utilization, BUSY_LOAD_FACTOR * usual)
            > Math.max(
                ORDINARY_LOAD_FACTOR * capacities.getFabricUtilization(link),
                SwitchEvidence.BUSY_UTILIZATION * capacities.getPeakUtilization(link));
  }

  /**
   * Leaves out the part that more flows explain, because a surge of arrivals is a cause of its own.
   */
  private static boolean hasRisenLoad(Candidate candidate, int direction, Observation observation) {
    int directedLink = 2 * candidate.getLink() + direction;
    if (observation.baselines().getMeanArrivalCount(directedLink) < 1) {
      // The link was drained or idle, so new flows account for all of its load.
      return false;
    }
    LoadSums loads = candidate.getEpisode().getLoad(direction);
    long episodeMs = candidate.getEpisode().getWindowCount() * Windows.LENGTH_MS;
    if (episodeMs > 2 * observation.getSliceLatencyMs(candidate.getLink())
        && Math.round(loads.countEffectiveRecords()) < 2) {
      // A flow that had filled the link since the onset would have been exported twice by now.
      return false;
    }
    double usual = observation.capacities().getUsualUtilization(directedLink);

    double rise = loads.computeMeanRise(candidate.getEpisode().getWindowCount());
    double arrivalRatio =
        (observation.counts().getArrivalCount(directedLink) + 1.0)
            / (observation.baselines().getMeanArrivalCount(directedLink) + 1.0);
    double fabric = observation.capacities().getFabricUtilization(candidate.getLink());
    // In a surge of arrivals, the ratio of load to arrivals is too noisy for the lower factor.
    double minCapacity =
        arrivalRatio > BUSY_LOAD_FACTOR
            ? ORDINARY_LOAD_FACTOR * usual
            : Math.clamp(
                ORDINARY_LOAD_FACTOR * fabric,
                BUSY_LOAD_FACTOR * usual,
                ORDINARY_LOAD_FACTOR * usual);
    // A link that is busy at its stated capacity has no hidden load.
    return rise > MIN_RELATIVE_RISE * fabric
        && usual + rise < SwitchEvidence.BUSY_UTILIZATION
        && usual + rise > minCapacity * Math.max(1, arrivalRatio);
  }

  private AttributionInput.Direction describeDirection(int direction) {
    LoadSums sums = episode.getLoad(direction);
    return new AttributionInput.Direction(
        Objects.requireNonNull(candidate.getSample()).getLoad(direction),
        observation.capacities().getUsualUtilization(2 * link + direction),
        sums.countEffectiveRecords(),
        sums.hasArrivalSurge(),
        sums.estimateArrivalRatio(),
        observation.sliceLatencies().getMaxLatencyMs(2 * link + direction));
  }

  /** Returns the groups that give a sign of being slow too. */
  private List<SiblingGroup> describeSiblings() {
    List<SiblingGroup> groups = new ArrayList<>();
    Siblings.listGroups(topology, link)
        .forEach(
            group -> {
              if (group == Siblings.PARALLEL_GROUP) {
                addParallelLinks(groups);
              } else {
                addSwitch(group, groups);
              }
            });
    return groups;
  }

  /** The few links between two regions are taken to fail independently, except in a surge. */
  private void addParallelLinks(List<SiblingGroup> groups) {
    Vote vote = episode.getSiblings().countVotes(Siblings.PARALLEL_GROUP);
    boolean mayFailTogether =
        Siblings.isInterRegion(topology, link)
            && vote.siblingCount() < MIN_REGION_SIBLING_COUNT
            && !episode.hasShiftedTraffic();
    if ((vote.isMostlySlow() || vote.slowCount() > 1) && !mayFailTogether) {
      groups.add(createGroup(Topology.NONE, "parallel links", vote));
    }
  }

  /**
   * Faults on several links to one tier also slow all links to the other tier, so a core link is
   * also cleared by a minority of its own tier that is certainly healthy. If a switch's hash or
   * routes are misstated, one fault slows all its uplinks.
   */
  private void addSwitch(int end, List<SiblingGroup> groups) {
    int device = Siblings.getEndDevice(topology, link, end);
    int neighborTier = topology.getTier(Siblings.getEndDevice(topology, link, 1 - end));
    Vote vote = episode.getSiblings().countVotes(end);
    Vote peers = SlowTiers.countVotes(candidate, end, true, topology);
    String name = topology.getDeviceName(device);
    if ((peers.hasHealthyMinority()
            || candidate.getLocation().cables.hasHealthySiblingAt(device, topology))
        && !topology.isHostLink(link)) {
      return;
    }
    if (vote.slowCount() > 0 || vote.isMostlySlow()) {
      groups.add(createGroup(device, "other links of " + name, vote));
    }
    if (neighborTier > topology.getTier(device) && peers.isMostlySlow()) {
      groups.add(createGroup(device, "other uplinks of " + name, peers));
    }
  }

  private static SiblingGroup createGroup(int device, String description, Vote vote) {
    return new SiblingGroup(
        device, description, vote.siblingCount(), vote.slowCount(), vote.evidence());
  }
}
