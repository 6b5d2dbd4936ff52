package io.waveline.detector.inference;

import io.waveline.detector.candidate.Candidate;
import io.waveline.detector.candidate.SiblingEvidence.Vote;
import io.waveline.detector.candidate.Siblings;
import io.waveline.detector.candidate.SlowTiers;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.FaultEvidence.ControlGroup;
import io.waveline.detector.policy.FaultEvidence.Controls;
import io.waveline.detector.policy.FaultEvidence.End;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.fabric.Topology;
import java.util.List;

/** Describes the control links of a suspect, by the input that shows its fault. */
record ControlMeasurement(Candidate candidate, Watchlist watchlist, Observation observation) {
  /** The ports of one switch that are read, which bounds the cost. */
  private static final int MAX_PORT_COUNT = 1024;

  /** {@code rulesOutHost} is whether another cable of the link's host is known to be healthy. */
  Controls measureControls(Conclusion conclusion, boolean rulesOutHost) {
    return new Controls(
        List.of(measureEnd(0, conclusion, rulesOutHost), measureEnd(1, conclusion, rulesOutHost)),
        describeVote(candidate.getEpisode().getSiblings().countVotes(Siblings.PARALLEL_GROUP)));
  }

  private End measureEnd(int end, Conclusion conclusion, boolean rulesOutHost) {
    Topology topology = observation.getTopology();
    int device = Siblings.getEndDevice(topology, candidate.getLink(), end);
    String name = topology.getDeviceName(device);
    Source source = conclusion.getSource();
    if (topology.isHost(device)) {
      // Both sources compare the cable with the others of its host.
      boolean isCompared =
          source == Source.SAMPLED_CABLES
              || (source == Source.MISSING_TRAFFIC
                  && topology.isRedundantLink(candidate.getLink()));
      return new End(
          name,
          ControlGroup.EMPTY,
          ControlGroup.EMPTY,
          /* hasSuspectedPeer= */ false,
          rulesOutHost || isCompared,
          0);
    }
    return new End(
        name,
        source == Source.FLOW_DURATIONS
            ? describeVote(SlowTiers.countVotes(candidate, end, true, topology))
            : countMeasuredPeers(end),
        describeVote(SlowTiers.countVotes(candidate, end, false, topology)),
        listPeers(end).stream().anyMatch(this::isCountedCause),
        candidate.getLocation().cables.hasHealthySiblingAt(device, topology),
        end == 0 ? candidate.getEpisode().getForwardingEvidence() : 0);
  }

  /** Counts the peers on which the switches' own counts show a fault too. */
  private ControlGroup countMeasuredPeers(int end) {
    List<Integer> peers = listPeers(end).stream().filter(peer -> !hasOwnFault(peer)).toList();
    return new ControlGroup(
        peers.size(), (int) peers.stream().filter(this::hasMeasuredFault).count(), 0, false);
  }

  /** The slow flows of a faulty peer count on other links until a window's query masks them. */
  private boolean isCountedCause(int peer) {
    return watchlist.containsLink(peer)
        && watchlist.getCandidate(peer).isCause()
        && !(hasOwnFault(peer) && observation.maskedLinks().get(peer));
  }

  private boolean hasOwnFault(int peer) {
    return watchlist.containsLink(peer) && watchlist.getCandidate(peer).hasOwnFault();
  }

  /** Returns the other links from the switch at {@code end} to the same tier. */
  private List<Integer> listPeers(int end) {
    Topology topology = observation.getTopology();
    int link = candidate.getLink();
    int tier = topology.getTier(Siblings.getEndDevice(topology, link, 1 - end));
    return topology
        .listEgressLinks(Siblings.getEndDevice(topology, link, end))
        .limit(MAX_PORT_COUNT)
        .filter(egressLink -> topology.getTier(topology.getTargetDevice(egressLink)) == tier)
        .mapToObj(egressLink -> egressLink >> 1)
        .filter(peer -> peer != link)
        .toList();
  }

  private boolean hasMeasuredFault(int link) {
    return watchlist.switches.findLoss(link).isPresent()
        || watchlist.switches.getSources().stream()
            .anyMatch(source -> source.findConclusion(link).isPresent());
  }

  private static ControlGroup describeVote(Vote vote) {
    return new ControlGroup(
        vote.siblingCount(), vote.slowCount(), vote.evidence(), vote.hasHealthyMinority());
  }
}
