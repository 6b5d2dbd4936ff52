package io.waveline.drain;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of a drain's assessment that needs only routes: they must be known, and the link's ECMP
 * groups must keep two working members, or a host one cable. {@link DrainAssessor} adds the rest.
 */
public final class DrainSafety {
  private static final int MIN_REMAINING_LINK_COUNT = 2;

  private final RoutingView routing;
  private final Topology topology;
  private final int link;
  private final IntPredicate isImpaired;

  /** {@code isImpaired} selects the other links that may have to be drained as well. */
  public DrainSafety(RoutingView routing, int link, IntPredicate isImpaired) {
    this.routing = routing;
    this.link = link;
    this.isImpaired = isImpaired;
    topology = routing.getTopology();
  }

  /** Returns the work of reading the neighbors and the tables of the ends of {@code link}. */
  static long estimateOperationCount(RoutingView routing, int link) {
    Topology topology = routing.getTopology();
    return IntStream.of(2 * link, 2 * link + 1)
        .map(topology::getSourceDevice)
        .filter(device -> !topology.isHost(device))
        .mapToLong(
            device ->
                topology.getPortCount(device) / 4
                    + routing.getForwarding().tables()[device].runStarts.length)
        .sum();
  }

  /** Returns the advice that holds at any load, or nothing if the load decides. */
  public Optional<Advice> assessRoutes() {
    int device = topology.getSourceDevice(selectLimitingDirection());
    String name = topology.getDeviceName(device);
    if (topology.isHost(device)) {
      return hasRemainingSibling()
          ? Optional.empty()
          : Optional.of(
              new Advice(
                  false,
                  topology.isMultihomedLink(link)
                      ? "Host " + name + " has no other link that is healthy and in use."
                      : "It is the only link of host " + name + "."));
    }
    if (IntStream.of(2 * link, 2 * link + 1)
        .map(topology::getSourceDevice)
        .flatMap(this::listNeighbors)
        .anyMatch(routing::hasUnknownRoute)) {
      return Optional.of(new Advice(false, "Routes of a switch near it are unknown."));
    }
    if (lacksRoutes(device)) {
      return Optional.of(
          new Advice(false, "No route of " + name + " is known, so the link may have traffic."));
    }
    if (!routing.isRoutedEitherWay(link)) {
      return Optional.of(
          routing.hasAnyRoute(link)
              ? new Advice(
                  false,
                  "Only routes to addresses outside the inventory use it, so its load is not known.")
              : new Advice(true, "No route uses it."));
    }
    long remainingCount = countRemainingLinks(selectLimitingDirection());
    if (remainingCount < MIN_REMAINING_LINK_COUNT) {
      return Optional.of(
          new Advice(
              false,
              "%s would keep %s healthy link for the routes that use this one."
                  .formatted(name, remainingCount == 0 ? "no" : "only one")));
    }
    return routing.isConnectedWithout(link, isImpaired)
        ? Optional.empty()
        : Optional.of(new Advice(false, "No other healthy path connects its two ends."));
  }

  /** Returns the start of a sentence that says which links would remain. */
  String describeRemainder() {
    int[] cables = topology.listRedundantLinks(link);
    int directedLink = selectLimitingDirection();
    String name = topology.getDeviceName(topology.getSourceDevice(directedLink));
    return hasRemainingSibling()
        ? "%s would keep %s of its %s links"
            .formatted(
                topology.isHostLink(link) ? "Host " + name : "The bundle",
                Arrays.stream(cables).filter(cable -> isRemaining(2 * cable)).count(),
                cables.length)
        : "%s would keep %s healthy links for its traffic"
            .formatted(name, countRemainingLinks(directedLink));
  }

  /**
   * Returns whether {@code device} has no route to another switch, and is a rack or above such a
   * one. The table of a switch that no feed has stated yet is empty, although its hosts may send.
   */
  private boolean lacksRoutes(int device) {
    int tier = topology.getTier(device);
    return topology
            .listEgressLinks(device)
            .noneMatch(egress -> !topology.isHostLink(egress >> 1) && routing.isRouted(egress))
        && (tier == 1
            || listNeighbors(device)
                .anyMatch(neighbor -> topology.getTier(neighbor) < tier && lacksRoutes(neighbor)));
  }

  private IntStream listNeighbors(int device) {
    return IntStream.range(0, topology.getPortCount(device))
        .map(port -> topology.getTargetDevice(topology.getEgressLink(device, port)));
  }

  private boolean hasRemainingSibling() {
    return Arrays.stream(topology.listRedundantLinks(link))
        .anyMatch(cable -> isRemaining(2 * cable));
  }

  /** Returns the distinct directed cables of {@code group}, whose members may stand for bundles. */
  private IntStream listCables(int... group) {
    return Arrays.stream(group)
        .flatMap(member -> Arrays.stream(topology.getBundles().expandLink(member)))
        .distinct();
  }

  /**
   * Redundancy is counted at the lower tier: the upper one usually has a single link downwards, and
   * withdraws its routes when that is drained. Within a tier, the end with fewer links counts.
   */
  private int selectLimitingDirection() {
    int upward = 2 * link;
    boolean isSameTier =
        topology.getTier(topology.getSourceDevice(upward))
            == topology.getTier(topology.getTargetDevice(upward));
    return isSameTier && countRemainingLinks(upward + 1) < countRemainingLinks(upward)
        ? upward + 1
        : upward;
  }

  /** If only the other end routes over the link, its group is the source's links to that tier. */
  static List<int[]> listGroups(RoutingView routing, int directedLink) {
    Topology topology = routing.getTopology();
    List<int[]> groups = routing.listGroups(directedLink);
    if (!groups.isEmpty()) {
      return groups;
    }
    int[] siblings =
        routing.listRoutedLinks(
            topology.getSourceDevice(directedLink),
            topology.getTier(topology.getTargetDevice(directedLink)));
    return List.of(
        IntStream.concat(IntStream.of(directedLink), IntStream.of(siblings))
            .map(topology.getBundles()::getLeader)
            .distinct()
            .toArray());
  }

  private long countRemainingLinks(int directedLink) {
    return Stream.concat(
            listGroups(routing, directedLink).stream(),
            routing.listNetworkGroups(directedLink).stream())
        .mapToLong(group -> listCables(group).filter(this::isRemaining).count())
        .min()
        .orElse(0);
  }

  private boolean isRemaining(int directedLink) {
    return directedLink >> 1 != link && !isImpaired.test(directedLink >> 1);
  }
}
