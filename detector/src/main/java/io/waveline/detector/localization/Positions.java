package io.waveline.detector.localization;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.detector.topology.StaleIfindexes;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.verdict.InputProblem;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that a localized link is the cable that the inventory and the routes say it is. A wrong
 * interface or order of next hops gives a healthy link exactly the flows of the faulty one.
 */
public final class Positions {
  private static final int MAX_NAMED_LINK_COUNT = 8;

  private final Topology topology;
  private final RoutingView routing;
  private final PossiblePaths paths;
  private final MistracedFlows mistracedFlows;
  private final HostAttachments hosts;
  private final ReportedInterfaces interfaces;
  private final StaleIfindexes staleIfindexes;

  /**
   * The switches whose learned hash has just failed, so that recent traces through them are wrong.
   */
  private final BitSet refutedSwitches;

  private final Map<Integer, Double> contradictedSwitches;

  public Positions(
      RoutingView routing,
      BitSet distrustedSwitches,
      PortProfile ports,
      HostAttachments hosts,
      CounterMap statistics,
      BitSet refutedSwitches) {
    this.hosts = hosts;
    interfaces = ReportedInterfaces.of(statistics);
    this.routing = routing;
    topology = routing.getTopology();
    paths = new PossiblePaths(routing, distrustedSwitches);
    contradictedSwitches = ports.findContradictedSwitches();
    staleIfindexes = ports.staleIfindexes;
    this.refutedSwitches = refutedSwitches;
    mistracedFlows = new MistracedFlows(routing, paths, this::isConfirmed);
  }

  /** Does the tracing of {@link #widenLocation} in advance. Any thread may call it. */
  public void prepareLocation(
      WindowEvidence evidence, Map<Integer, WindowEvidence> evidenceByLink) {
    if (!topology.isHostLink(evidence.link) && evidence.findLocation().isSingleLink()) {
      mistracedFlows.traceFlows(evidence, evidenceByLink);
    }
  }

  /**
   * Returns {@code location} with the links that wrong inputs may have hidden.
   *
   * @param spreadDirections the candidate's directed links whose whole ECMP group is slow
   */
  public Location widenLocation(
      Location location,
      WindowEvidence evidence,
      Supplier<IntStream> spreadDirections,
      Map<Integer, WindowEvidence> evidenceByLink) {
    int link = evidence.link;
    if (topology.isHostLink(link)) {
      // A host's address identifies its link, whatever the port is.
      return location;
    }
    location =
        addLinks(
            location,
            findCrossedLinks(evidence.candidate, evidenceByLink),
            "links of one switch have the same impairment in opposite directions, as one cable has if links.csv exchanges their interfaces");
    location =
        addLinks(
            location,
            listGroups(spreadDirections.get()),
            "the links of one switch to one tier are slow alike, as one faulty link makes them if the switch's hash or routes are misstated");
    if (location.isSingleLink()) {
      location =
          addLinks(
              location,
              mistracedFlows.findFaultyLinks(evidence, evidenceByLink),
              "the slow flows would meet the same impairment on another link if a switch's hash or routes were misstated");
    }
    location =
        addLinks(
            location,
            evidence.candidate.getLocation().cablesInSeries.findCables(link, topology),
            "nearly all slow flows are those of a few hosts, so the fault may be on their cables");
    if (contradictedSwitches.isEmpty() && refutedSwitches.isEmpty()) {
      return location;
    }
    IntStream ownGroups =
        listGroups(IntStream.of(2 * link, 2 * link + 1).filter(this::isContradicted));
    return addLinks(
        location,
        IntStream.concat(ownGroups, findAlternatives(evidence, this::listUncontradictedHops)),
        "the interfaces that switches report contradict links.csv, the routes or a learned hash (see 'waveline doctor'), so the link is uncertain");
  }

  /** Returns {@code location} with the links whose ports {@code link} may have been taken for. */
  public Location addConfusedLinks(Location location, int link, boolean isTraced) {
    return addLinks(
        location,
        listConfusedLinks(link, isTraced),
        "a switch gives its interfaces other ifindexes than links.csv (see 'waveline doctor'), so the link is uncertain");
  }

  /** Returns whether the switches now contradict the inventory that put a fault on {@code link}. */
  public boolean isRefuted(int link, boolean isTraced) {
    return listConfusedLinks(link, isTraced).anyMatch(other -> other != link)
        || (isTraced && hasUnlistedAlternative(link));
  }

  /** Flows identify a host's link by its address, but port counters only by an ifindex. */
  private IntStream listConfusedLinks(int link, boolean isTraced) {
    return isTraced && topology.isHostLink(link) && !topology.isMultihomedLink(link)
        ? IntStream.empty()
        : staleIfindexes.listConfusedLinks(link, topology);
  }

  /** Returns whether the slow flows of a host link may have taken a link that is not listed. */
  public boolean hasUnlistedAlternative(int link) {
    return hosts.hasUnlistedLink(link);
  }

  /**
   * Returns a warning if the candidate's link rests on routes that no reported interface confirms,
   * or on a port that the records contradict.
   */
  public Optional<String> findCaveat(WindowEvidence evidence) {
    int link = evidence.link;
    if (hosts.usesForeignPort(link)) {
      return Optional.of(
          "The host's flows enter its switch by a port that links.csv gives to another host, so the listed port is wrong.");
    }
    int[] links = findUnverifiedAlternatives(evidence).toArray();
    if (links.length == 0) {
      return Optional.empty();
    }
    return Optional.of(
        "No reported interface confirms this link's position in its ECMP group. If the order of next hops in the routes is wrong, the fault is on "
            + (links.length > 1 ? "one of " : "")
            + Arrays.stream(links)
                .limit(MAX_NAMED_LINK_COUNT)
                .mapToObj(topology::getLinkId)
                .collect(Collectors.joining(", "))
            + (links.length > MAX_NAMED_LINK_COUNT
                ? " and " + (links.length - MAX_NAMED_LINK_COUNT) + " more."
                : "."));
  }

  /**
   * Returns whether a wrong hash or order of next hops could have put another link's slow flows on
   * the candidate's. Without slow flows in this window, no other hop can imply the link.
   */
  public boolean isUnverified(WindowEvidence evidence) {
    int link = evidence.link;
    return PossiblePaths.sampleSlowMembers(evidence).isEmpty()
        ? !topology.isHostLink(link) && !isVerified(2 * link)
        : findUnverifiedAlternatives(evidence).findAny().isPresent();
  }

  private IntStream findUnverifiedAlternatives(WindowEvidence evidence) {
    return topology.isHostLink(evidence.link)
        ? IntStream.empty()
        : findAlternatives(
            evidence, member -> PossiblePaths.listKnownHops(member).filter(this::isVerified));
  }

  /**
   * Returns whether records, the inventory or the route source vouch for the choice of {@code
   * directedLink}.
   */
  private boolean isVerified(int directedLink) {
    int device = topology.getSourceDevice(directedLink);
    return isConfirmed(directedLink)
        || topology.isEcmpVerified(device)
        || routing.isOrderVerified(device);
  }

  /**
   * Adds the contradicted and the irregular switches, and those whose stated hash selects among
   * unreported links.
   */
  public void addProblems(InputProblem.Collector problems) {
    contradictedSwitches.forEach(
        (device, share) -> {
          if (share > 0) {
            problems.addSubject(
                InputProblem.Kind.CONTRADICTED_PORTS, topology.getDeviceName(device), share);
          }
        });
    staleIfindexes.addProblems(problems);
    hosts.addProblems(problems, topology);
    ParallelLinks parallel = ParallelLinks.of(topology);
    for (int device : UplinkOrders.findIrregularSwitches(topology)) {
      problems.addSubject(InputProblem.Kind.IRREGULAR_UPLINKS, topology.getDeviceName(device), 0);
    }
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      if (!interfaces.egressSwitches().get(device)
          && topology.getDevice(device).ecmpHash() != EcmpHash.OPAQUE
          && hasUnconfirmedGroup(device, parallel)) {
        problems.addSubject(
            InputProblem.Kind.UNCONFIRMED_ECMP_ORDER, topology.getDeviceName(device), 0);
      }
    }
  }

  private IntStream listGroups(IntStream directedLinks) {
    return directedLinks
        .flatMap(directedLink -> PossiblePaths.listGroupLinks(topology, directedLink))
        .map(directedLink -> directedLink >> 1);
  }

  private boolean hasUnconfirmedGroup(int device, ParallelLinks parallel) {
    IntSet groups = new IntOpenHashSet(0);
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int link = topology.getEgressLink(device, port);
      if (!topology.isHostLink(link >> 1)
          && !parallel.isSoleLink(link)
          && !isVerified(link)
          && !groups.add(parallel.getSet(link)[0])) {
        return true;
      }
    }
    return false;
  }

  private boolean isConfirmed(int directedLink) {
    return interfaces.isConfirmed(topology, directedLink);
  }

  private boolean isContradicted(int directedLink) {
    int device = topology.getSourceDevice(directedLink);
    return contradictedSwitches.containsKey(device) || refutedSwitches.get(device);
  }

  /** A wrong port misleads the later hops, and an unexpected ingress refutes the earlier ones. */
  private IntStream listUncontradictedHops(Member member) {
    return PossiblePaths.listKnownHops(member)
            .anyMatch(hop -> isContradicted(hop) || isContradicted(hop ^ 1))
        ? IntStream.empty()
        : PossiblePaths.listKnownHops(member);
  }

  /** Returns the links that may stand for the candidate's, if most slow flows have any. */
  private IntStream findAlternatives(
      WindowEvidence evidence, Function<Member, IntStream> trustedHops) {
    List<int[]> linksByMember =
        PossiblePaths.sampleSlowMembers(evidence).stream()
            // The choice of a host or a bundle leaves alternatives, whatever the routes are.
            .filter(member -> member.getWeight() == 1 || !topology.hasCableChoices())
            .map(
                member ->
                    paths.findAlternatives(evidence, member, trustedHops.apply(member)).toArray())
            .toList();
    return 2 * linksByMember.stream().filter(links -> links.length > 0).count()
            > linksByMember.size()
        ? linksByMember.stream().flatMapToInt(Arrays::stream).distinct().sorted()
        : IntStream.empty();
  }

  private IntStream findCrossedLinks(
      CandidateView candidate, Map<Integer, WindowEvidence> evidenceByLink) {
    return IntStream.of(2 * candidate.getLink(), 2 * candidate.getLink() + 1)
        .flatMap(
            own ->
                PossiblePaths.listGroupLinks(topology, own)
                    .filter(
                        other -> {
                          WindowEvidence evidence = evidenceByLink.get(other >> 1);
                          return other != own
                              && evidence != null
                              && evidence.isSelected()
                              && !evidence.candidate.hasAlarm()
                              && candidate
                                  .getLocation()
                                  .isMirrorOf(
                                      evidence.candidate.getLocation(), (own & 1) != (other & 1));
                        }))
        .map(directedLink -> directedLink >> 1);
  }

  private static Location addLinks(Location location, IntStream links, String description) {
    List<Integer> union =
        Stream.concat(location.links().stream(), links.boxed()).distinct().toList();
    return union.size() == location.links().size() ? location : new Location(union, 0, description);
  }
}
