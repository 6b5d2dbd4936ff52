package io.waveline.detector.localization;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the faults that a link's slow flows may have met off their traced paths. If a switch's seed
 * or routes are misstated, some flows that are traced over one of its uplinks take another. That
 * uplink then has a copy of any fault on their true paths, in its outgoing direction only.
 */
final class MistracedFlows {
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

  private final Topology topology;
  private final PossiblePaths paths;
  private final IntPredicate isConfirmed;
  private final Detours detours;

  /** By candidate. No decision of the window changes an entry, so any thread may add one. */
  private final Map<Integer, Reach> reachesByLink = new ConcurrentHashMap<>();

  /**
   * The selected causes that a candidate's slow flows may have met.
   *
   * @param detourLinks from {@link Detours}
   * @param linksByDirection those that the flows could reach over other uplinks
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Reach(int[] detourLinks, int[][] linksByDirection) {}

  MistracedFlows(RoutingView routing, PossiblePaths paths, IntPredicate isConfirmed) {
    topology = routing.getTopology();
    this.paths = paths;
    this.isConfirmed = isConfirmed;
    detours = new Detours(routing, paths, this::isUnconfirmedUplink);
  }

  /** Traces the flows that {@link #findFaultyLinks} needs, which is most of its work. */
  void traceFlows(WindowEvidence evidence, Map<Integer, WindowEvidence> evidenceByLink) {
    if (reachesByLink.containsKey(evidence.link)) {
      return;
    }
    IntPredicate isOtherCause =
        link -> {
          WindowEvidence other = evidenceByLink.get(link);
          return link != evidence.link && other != null && other.isSelected();
        };
    int[][] linksByDirection = new int[2][0];
    for (int direction = 0; direction < 2; direction++) {
      if (isUnconfirmedUplink(2 * evidence.link + direction)
          && evidence.candidate.getLocation().isMainDirection(direction)) {
        linksByDirection[direction] =
            findReachableLinks(evidence, direction).filter(isOtherCause).toArray();
      }
    }
    int[] detourLinks =
        detours
            .findReachedLinks(evidence, isOtherCause.and(link -> !topology.isHostLink(link)))
            .toArray();
    reachesByLink.put(evidence.link, new Reach(detourLinks, linksByDirection));
  }

  IntStream findFaultyLinks(WindowEvidence evidence, Map<Integer, WindowEvidence> evidenceByLink) {
    traceFlows(evidence, evidenceByLink);
    Reach reach = Objects.requireNonNull(reachesByLink.get(evidence.link));
    Function<int[], Stream<CandidateView>> listFaults =
        links ->
            IntStream.of(links)
                .mapToObj(link -> Objects.requireNonNull(evidenceByLink.get(link)).candidate)
                .filter(this::mayBeFaulty);
    return IntStream.concat(
        listFaults.apply(reach.detourLinks).mapToInt(CandidateView::getLink),
        IntStream.range(0, 2)
            .flatMap(
                direction ->
                    listFaults
                        .apply(reach.linksByDirection[direction])
                        .flatMapToInt(other -> listOrigins(evidence.candidate, direction, other))));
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

  private boolean mayBeFaulty(CandidateView candidate) {
    return !candidate.isCongested()
        && candidate.getScore() >= Hypotheses.computeSuspectScore(topology);
  }
}
