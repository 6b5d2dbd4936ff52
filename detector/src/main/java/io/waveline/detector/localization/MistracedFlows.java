package io.waveline.detector.localization;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds the faults that a link's slow flows may have met off their traced paths. If a switch's seed
 * or routes are misstated, some flows that are traced over one of its uplinks take another. That
 * uplink then has a copy of any fault on their true paths, in its outgoing direction only.
 */
record MistracedFlows(
    Topology topology, RoutingView routing, PossiblePaths paths, IntPredicate isConfirmed) {
  /**
   * The share of the slow flows that must be able to reach the fault. The rest has other causes.
   */
  private static final double MIN_REACHING_SHARE = 0.75;

  /**
   * The highest rate of a copy over that of the faulty link. The traced flows of a sibling are
   * mixed too, whereas a remote link has the fault's full rate.
   */
  private static final double MAX_SIBLING_RATE_RATIO = 4;

  private static final double MAX_REMOTE_RATE_RATIO = 0.6;

  IntStream findFaultyLinks(WindowEvidence evidence, Map<Integer, WindowEvidence> evidenceByLink) {
    int[] faultyLinks =
        evidenceByLink.values().stream()
            .filter(this::mayBeFaulty)
            .mapToInt(other -> other.link)
            .filter(link -> link != evidence.link && !topology.isHostLink(link))
            .sorted()
            .toArray();
    return IntStream.concat(
        new Detours(routing, paths.distrustedSwitches, this::isUnconfirmedUplink)
            .findReachedLinks(evidence, faultyLinks),
        findSimilarFaults(evidence, evidenceByLink));
  }

  private IntStream findSimilarFaults(
      WindowEvidence evidence, Map<Integer, WindowEvidence> evidenceByLink) {
    CandidateView candidate = evidence.candidate;
    return IntStream.range(0, 2)
        .filter(
            direction ->
                isUnconfirmedUplink(2 * candidate.getLink() + direction)
                    && candidate.getLocation().isMainDirection(direction))
        .flatMap(
            direction ->
                findReachableLinks(evidence, direction)
                    .filter(link -> link != candidate.getLink())
                    .mapToObj(evidenceByLink::get)
                    .filter(Objects::nonNull)
                    .filter(this::mayBeFaulty)
                    .map(other -> other.candidate)
                    .flatMapToInt(other -> listOrigins(candidate, direction, other)));
  }

  /** A sibling without an alarm may have a copy too, of a fault on any of the switch's uplinks. */
  private IntStream listOrigins(CandidateView candidate, int direction, CandidateView other) {
    int uplink = 2 * candidate.getLink() + direction;
    boolean isSibling = listSiblings(uplink).anyMatch(link -> link == other.getLink());
    if (!candidate
        .getLocation()
        .mayBeCopyOf(
            other.getLocation(),
            direction,
            isSibling ? MAX_SIBLING_RATE_RATIO : MAX_REMOTE_RATE_RATIO)) {
      return IntStream.empty();
    }
    return (isSibling && !other.hasAlarm()) ? listSiblings(uplink) : IntStream.of(other.getLink());
  }

  private boolean isUnconfirmedUplink(int directedLink) {
    int device = topology.getSourceDevice(directedLink);
    return !isConfirmed.test(directedLink)
        && topology.getDevice(device).ecmpHash() != EcmpHash.OPAQUE
        && topology.getTier(device) <= topology.getTier(topology.getTargetDevice(directedLink));
  }

  /** The switch may also use an uplink that its stated routes avoid. */
  private IntStream findReachableLinks(WindowEvidence evidence, int direction) {
    List<Member> sample =
        PossiblePaths.sampleSlowMembers(evidence).stream()
            .filter(member -> (member.channel & 1) == direction)
            .toList();
    int uplink = 2 * evidence.link + direction;
    return IntStream.concat(
            listSiblings(uplink),
            paths.findUncertainLinks(
                sample,
                member -> paths.listHopsBefore(member, topology.getSourceDevice(uplink)),
                MIN_REACHING_SHARE))
        .distinct();
  }

  private IntStream listSiblings(int uplink) {
    return PossiblePaths.listGroupLinks(topology, uplink).map(link -> link >> 1);
  }

  private boolean mayBeFaulty(WindowEvidence evidence) {
    CandidateView candidate = evidence.candidate;
    return evidence.isSelected()
        && !candidate.isCongested()
        && candidate.getScore() >= Hypotheses.computeSuspectScore(topology);
  }
}
