package io.waveline.detector.inference;

import io.waveline.detector.attribution.causes.AttributionInput;
import io.waveline.detector.candidate.Candidate;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Finds congestion that a link's slow flows may have met on another link. A wrong seed or a missed
 * route update on a switch that reports no interfaces moves some flows, unnoticed, to another link
 * of the same stage of their path. The link that they are traced over then has a diluted copy of
 * the congestion.
 */
final class NearbyQueues {
  /** The candidate's share of slow flows, relative to the congested link's. */
  private static final double MAX_DILUTION = 0.5;

  private final Observation observation;
  private final Topology topology;

  /** The congested core link of each stage that slows most of its flows. */
  private final Map<Stage, Queue> queues = new HashMap<>();

  private final BitSet fullLinks = new BitSet();
  private double maxSlowShare;
  private final Map<Integer, Group> groupsByDevice = new ConcurrentHashMap<>();

  /** The links between which ECMP chooses: those from one group of switches to another. */
  private record Stage(Group source, Group target) {}

  /** A rack switch, or the switches of a higher tier in one pod or region. */
  private record Group(int tier, int index) {}

  private record Queue(int link, double slowShare) {}

  NearbyQueues(Collection<Candidate> candidates, Observation observation) {
    this.observation = observation;
    topology = observation.getTopology();
    for (Candidate candidate : candidates) {
      for (int direction = 0; direction < 2; direction++) {
        fullLinks.set(2 * candidate.getLink() + direction, candidate.isCongested());
        if (candidate.isCongested() && !topology.isHostLink(candidate.getLink())) {
          maxSlowShare = Math.max(maxSlowShare, getOutlierShare(candidate.getLink(), direction));
          queues.merge(
              getStage(2 * candidate.getLink() + direction),
              new Queue(candidate.getLink(), getOutlierShare(candidate.getLink(), direction)),
              (first, second) -> first.slowShare >= second.slowShare ? first : second);
        }
      }
    }
  }

  Optional<AttributionInput.NearbyQueue> findQueue(WindowEvidence evidence) {
    int ownLink = evidence.link;
    double slowShare = Math.max(getOutlierShare(ownLink, 0), getOutlierShare(ownLink, 1));
    double totalWeight = 0;
    double congestedWeight = 0;
    int congestedLink = Topology.NONE;
    for (Member member : evidence.members) {
      double weight = member.responsibility * member.responsibility * evidence.getScale(member);
      // No queue leaves connections unanswered.
      int link =
          member.flow.record.getBand() == Severity.STALLED
              ? Topology.NONE
              : findCongestedLink(member, ownLink, slowShare);
      totalWeight += weight;
      congestedWeight += link == Topology.NONE ? 0 : weight;
      congestedLink = Math.max(congestedLink, weight > 0 ? link : Topology.NONE);
    }
    return congestedWeight <= totalWeight / 2
        ? Optional.empty()
        : Optional.of(
            new AttributionInput.NearbyQueue(
                topology.getLinkId(congestedLink), congestedWeight / totalWeight, totalWeight));
  }

  /** Returns a full link that the flow crosses, or could cross instead of a traced one. */
  private int findCongestedLink(Member member, int ownLink, double slowShare) {
    OutlierFlow record = member.flow.record;
    for (int index = 0; index < record.hops().length; index++) {
      int directedLink = 2 * (record.hops()[index] >> 2) + (record.hops()[index] & 1);
      if (directedLink >> 1 != ownLink && record.isCertain(index) && isFull(directedLink)) {
        return directedLink >> 1;
      }
      Queue queue =
          queues.isEmpty()
                  || topology.isHostLink(ownLink)
                  || slowShare > MAX_DILUTION * maxSlowShare
              ? null
              : queues.get(getStage(directedLink));
      if (queue != null && queue.link != ownLink && slowShare <= MAX_DILUTION * queue.slowShare) {
        return queue.link;
      }
    }
    return Topology.NONE;
  }

  /**
   * Links that one workload fills together share its slow flows, so that none of them need be
   * attributed to congestion. Their load shows it anyway.
   */
  private boolean isFull(int directedLink) {
    return fullLinks.get(directedLink) || observation.scans().fullDirectedLinks().get(directedLink);
  }

  private double getOutlierShare(int link, int direction) {
    double excess = 0;
    for (int band = 0; band < Severity.STALLED; band++) {
      excess +=
          observation.counts().getOutlierCount(link, direction, band)
                  / Math.max(1, observation.counts().getExposure(link, direction, band))
              - observation.model().getBandRate(link, band);
    }
    return excess;
  }

  private Stage getStage(int directedLink) {
    return new Stage(
        getGroup(topology.getSourceDevice(directedLink)),
        getGroup(topology.getTargetDevice(directedLink)));
  }

  private Group getGroup(int device) {
    int tier = topology.getTier(device);
    if (tier != 2) {
      return new Group(tier, tier < 2 ? device : topology.getRegionIndex(device));
    }
    return groupsByDevice.computeIfAbsent(device, this::findPodGroup);
  }

  private Group findPodGroup(int device) {
    return new Group(
        topology.getTier(device),
        IntStream.range(0, topology.getPortCount(device))
            .map(port -> topology.getTargetDevice(topology.getEgressLink(device, port)))
            .filter(neighbor -> topology.getTier(neighbor) == 1)
            .map(FabricLayout.of(topology)::getPod)
            .findFirst()
            .orElse(device));
  }
}
