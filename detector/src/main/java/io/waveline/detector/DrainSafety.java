package io.waveline.detector;

import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether the fabric can carry a link's traffic without it: the link's ECMP groups must
 * keep two working members, and those must have spare capacity for the traffic that moves to them.
 * The traffic of a member of a bundle, or of one link of a host, moves to its siblings only.
 */
public final class DrainSafety {
  /** Leaves headroom for bursts and for the imbalance of ECMP hashing. */
  private static final double MAX_UTILIZATION = 0.8;

  private static final int MIN_REMAINING_LINK_COUNT = 2;

  /** Exceeds the rounding error at a switch that gains as much traffic as it loses. */
  private static final double MIN_ADDED_GBPS = 1e-6;

  /** {@code reason} is one sentence. */
  public record Advice(boolean isSafe, String reason) {}

  /**
   * The utilization of each directed link, in the latest window and in its baseline, and the links
   * whose slow flows the detector attributes to load. {@code isKnown} is false for a link whose
   * load the records do not give. {@code isReserved} selects the links with a granted drain, which
   * may still be in the routes.
   */
  public record Loads(
      IntToDoubleFunction latest,
      IntToDoubleFunction baseline,
      IntPredicate isCongested,
      IntPredicate isKnown,
      IntPredicate isReserved) {
    public Loads(
        IntToDoubleFunction latest,
        IntToDoubleFunction baseline,
        IntPredicate isCongested,
        IntPredicate isKnown) {
      this(latest, baseline, isCongested, isKnown, _ -> false);
    }

    double getCapacityGbps(Topology topology, int[] group) {
      return sumRatesGbps(topology, member -> isReserved.test(member >> 1) ? 0 : 1, group);
    }

    double getTotalGbps(Topology topology, int directedLink) {
      return Math.max(latest.applyAsDouble(directedLink), baseline.applyAsDouble(directedLink))
          * LinkSpeeds.getSpeedGbps(topology, directedLink >> 1);
    }

    double getTotalGbps(Topology topology, int[] group) {
      return Math.max(
          sumRatesGbps(topology, latest, group), sumRatesGbps(topology, baseline, group));
    }
  }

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

  public Advice assessLoad(Loads loads) {
    return assessRoutes().orElseGet(() -> assessCapacity(loads));
  }

  /**
   * Adds the traffic that the drain moves to links beyond its own ECMP groups, by directed link.
   * The totals of those groups do not change.
   */
  void addMovedTraffic(Loads loads, Int2DoubleMap addedGbpsByLink) {
    for (int direction = 0; direction < 2 && !hasRemainingSibling(); direction++) {
      followTraffic(loads, direction, Double.POSITIVE_INFINITY, addedGbpsByLink);
    }
  }

  private IntStream listNeighbors(int device) {
    return IntStream.range(0, topology.getPortCount(device))
        .map(port -> topology.getTargetDevice(topology.getEgressLink(device, port)));
  }

  private Advice assessCapacity(Loads loads) {
    double own =
        Math.max(loads.latest.applyAsDouble(2 * link), loads.latest.applyAsDouble(2 * link + 1));
    if (own > MAX_UTILIZATION) {
      return new Advice(
          false,
          "It is at %s load, and a drain would move the congestion to other links."
              .formatted(formatPercent(Math.min(1, own))));
    }
    if (loads.isCongested.test(link)) {
      return new Advice(
          false, "It is congested, and a drain would move the congestion to other links.");
    }
    IntStream replacements =
        hasRemainingSibling()
            ? Arrays.stream(topology.listRedundantLinks(link))
            : listGroups(selectLimitingDirection()).stream()
                .flatMapToInt(this::listCables)
                .map(member -> member >> 1);
    if (replacements.anyMatch(loads.isCongested)) {
      return new Advice(false, "A link that would take its traffic is congested already.");
    }
    if (!loads.isKnown.test(link)) {
      return new Advice(
          false,
          "Its load is not known, because records are missing or unreliable; 'waveline doctor' says why.");
    }
    if (hasRemainingSibling()) {
      return assessSiblings(loads);
    }
    double projected =
        IntStream.of(2 * link, 2 * link + 1)
            .boxed()
            .flatMap(directedLink -> listReplacementGroups(directedLink).stream())
            .mapToDouble(group -> projectUtilization(group, loads))
            .max()
            .orElseThrow();
    int directedLink = selectLimitingDirection();
    Advice advice =
        new Advice(
            projected <= MAX_UTILIZATION,
            "%s would keep %s healthy links for its traffic, at about %s load (limit %s)."
                .formatted(
                    topology.getDeviceName(topology.getSourceDevice(directedLink)),
                    countRemainingLinks(directedLink),
                    formatPercent(projected),
                    formatPercent(MAX_UTILIZATION)));
    return advice.isSafe
        ? findUpperOverload(loads, 0).or(() -> findUpperOverload(loads, 1)).orElse(advice)
        : advice;
  }

  private boolean hasRemainingSibling() {
    return Arrays.stream(topology.listRedundantLinks(link))
        .anyMatch(cable -> isRemaining(2 * cable));
  }

  /** No route changes, so the other links keep their loads. A hash ignores the siblings' speeds. */
  private Advice assessSiblings(Loads loads) {
    int[] cables =
        Arrays.stream(topology.listRedundantLinks(link)).map(cable -> 2 * cable).toArray();
    double totalGbps =
        Math.max(
            loads.getTotalGbps(topology, cables),
            loads.getTotalGbps(topology, Arrays.stream(cables).map(cable -> cable + 1).toArray()));
    DoubleSummaryStatistics speeds =
        Arrays.stream(cables)
            .filter(this::isRemaining)
            .mapToDouble(cable -> LinkSpeeds.getSpeedGbps(topology, cable >> 1))
            .summaryStatistics();
    double projected = totalGbps / (double) speeds.getCount() / speeds.getMin();
    return new Advice(
        projected <= MAX_UTILIZATION,
        "%s would keep %s of its %s links, at about %s load (limit %s)."
            .formatted(
                topology.isHostLink(link)
                    ? "Host " + topology.getDeviceName(topology.getSourceDevice(2 * link))
                    : "The bundle",
                speeds.getCount(),
                cables.length,
                formatPercent(projected),
                formatPercent(MAX_UTILIZATION)));
  }

  /** Returns the distinct directed cables of {@code group}, whose members may stand for bundles. */
  private IntStream listCables(int... group) {
    return Arrays.stream(group)
        .flatMap(member -> Arrays.stream(topology.getBundles().expandLink(member)))
        .distinct();
  }

  private Optional<Advice> findUpperOverload(Loads loads, int direction) {
    return followTraffic(loads, direction, MAX_UTILIZATION, new Int2DoubleOpenHashMap());
  }

  /**
   * Follows the traffic of {@code direction}, 0 for upward, from the link's siblings through the
   * tiers above and down again. Its destinations are not known, so all of it is assumed to reach
   * the top. Stops at the first load above {@code maxUtilization}, and returns it.
   */
  private Optional<Advice> followTraffic(
      Loads loads, int direction, double maxUtilization, Int2DoubleMap addedGbpsByLink) {
    int lowerSwitch = topology.getSourceDevice(2 * link);
    int[] siblings = listUplinks(routing, lowerSwitch, direction);
    if (Arrays.stream(siblings).noneMatch(sibling -> sibling >> 1 == link)) {
      return Optional.empty();
    }
    SequencedMap<Integer, Double> addedGbpsBySwitch = new LinkedHashMap<>();
    double movedGbps = loads.getTotalGbps(topology, siblings) / siblings.length;
    divideTraffic(movedGbps, siblings, addedGbpsBySwitch);
    addedGbpsBySwitch.merge(topology.getTargetDevice(2 * link), -movedGbps, Double::sum);
    FarEndLoad farEnd = new FarEndLoad(routing, loads, direction, lowerSwitch, movedGbps);
    while (!addedGbpsBySwitch.isEmpty()) {
      Map.Entry<Integer, Double> added = addedGbpsBySwitch.pollFirstEntry();
      farEnd.addUpperSwitch(added.getKey(), added.getValue());
      int[] uplinks = listUplinks(routing, added.getKey(), direction);
      if (uplinks.length == 0) {
        continue;
      }
      double utilization =
          (loads.getTotalGbps(topology, uplinks) + added.getValue())
              / loads.getCapacityGbps(topology, uplinks);
      if (added.getValue() > MIN_ADDED_GBPS && utilization > maxUtilization) {
        return Optional.of(
            new Advice(
                false,
                "With its traffic, the uplinks of %s could reach %s load (limit %s)."
                    .formatted(
                        topology.getDeviceName(added.getKey()),
                        formatPercent(utilization),
                        formatPercent(MAX_UTILIZATION))));
      }
      for (int uplink : uplinks) {
        addedGbpsByLink.mergeDouble(
            uplink, Math.max(0, added.getValue()) / uplinks.length, Double::sum);
      }
      divideTraffic(added.getValue(), uplinks, addedGbpsBySwitch);
    }
    return farEnd
        .findOverload(maxUtilization, addedGbpsByLink)
        .map(
            overload ->
                new Advice(
                    false,
                    "With its traffic, %s at the far end could reach %s load (limit %s)."
                        .formatted(
                            topology.getLinkId(overload.link()),
                            formatPercent(overload.utilization()),
                            formatPercent(MAX_UTILIZATION))));
  }

  private void divideTraffic(double gbps, int[] uplinks, Map<Integer, Double> addedGbpsBySwitch) {
    int[] remaining = Arrays.stream(uplinks).filter(this::isRemaining).toArray();
    for (int uplink : remaining) {
      addedGbpsBySwitch.merge(
          topology.getTargetDevice(uplink & ~1), gbps / remaining.length, Double::sum);
    }
  }

  static int[] listUplinks(RoutingView routing, int device, int direction) {
    return Arrays.stream(routing.listRoutedLinks(device, routing.getTopology().getTier(device) + 1))
        .map(uplink -> uplink ^ direction)
        .toArray();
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
  private List<int[]> listGroups(int directedLink) {
    List<int[]> groups = routing.listGroups(directedLink);
    if (!groups.isEmpty()) {
      return groups;
    }
    int[] siblings =
        routing.listRoutedLinks(
            topology.getSourceDevice(directedLink),
            topology.getTier(topology.getTargetDevice(directedLink)));
    return List.of(IntStream.concat(IntStream.of(directedLink), IntStream.of(siblings)).toArray());
  }

  private long countRemainingLinks(int directedLink) {
    return countRemainingMembers(
        Stream.concat(
            listGroups(directedLink).stream(), routing.listNetworkGroups(directedLink).stream()));
  }

  private long countRemainingMembers(Stream<int[]> groups) {
    return groups
        .mapToLong(group -> listCables(group).filter(this::isRemaining).count())
        .min()
        .orElse(0);
  }

  /** Traffic without another next hop returns over the links that replace the other direction. */
  private List<int[]> listReplacementGroups(int directedLink) {
    List<int[]> groups = routing.listGroups(directedLink);
    return groups.isEmpty() || countRemainingMembers(groups.stream()) > 0
        ? groups
        : listGroups(directedLink ^ 1).stream()
            .map(group -> Arrays.stream(group).map(member -> member ^ 1).toArray())
            .toList();
  }

  /**
   * Returns the highest utilization of a remaining member. The sampled load of a single link is too
   * noisy, so the group's total is divided by ECMP weight. A fault can suppress traffic, so the
   * baseline counts when it is higher.
   */
  private double projectUtilization(int[] group, Loads loads) {
    double totalGbps = loads.getTotalGbps(topology, listCables(group).toArray());
    int[] remaining =
        Arrays.stream(group)
            .filter(member -> listCables(member).anyMatch(this::isRemaining))
            .toArray();
    double maxUtilization = 0;
    for (int member : Arrays.stream(remaining).distinct().toArray()) {
      double weight = (double) Arrays.stream(remaining).filter(other -> other == member).count();
      maxUtilization =
          Math.max(
              maxUtilization,
              totalGbps
                  * weight
                  / remaining.length
                  / (double) listCables(member).filter(this::isRemaining).count()
                  / LinkSpeeds.getSpeedGbps(topology, member >> 1));
    }
    return maxUtilization;
  }

  private static double sumRatesGbps(
      Topology topology, IntToDoubleFunction utilization, int[] group) {
    double sum = 0;
    IntSet countedMembers = new IntOpenHashSet(group.length);
    for (int member : group) {
      if (countedMembers.add(member)) {
        sum += utilization.applyAsDouble(member) * LinkSpeeds.getSpeedGbps(topology, member >> 1);
      }
    }
    return sum;
  }

  private boolean isRemaining(int directedLink) {
    return directedLink >> 1 != link && !isImpaired.test(directedLink >> 1);
  }

  private static String formatPercent(double ratio) {
    return Math.round(100 * ratio) + "%";
  }
}
