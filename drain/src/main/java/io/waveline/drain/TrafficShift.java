package io.waveline.drain;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMaps;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Follows the traffic of one direction of a removed link over the links that replace it, through
 * the tiers above and across, and down to its far ends.
 *
 * <p>Those ends are not known. A hash chose the moved flows, though, so they go where the
 * replacements' flows already go, and no link grows by a larger factor than the replacements do.
 * Within that bound, all moved traffic is assumed to take every way that a switch offers.
 */
final class TrafficShift {
  /** Smaller shares of the moved traffic are left to {@link #boundGainGbps}. */
  static final double MIN_FAR_SHARE = 0.05;

  /** The operations of selecting the replacements and dividing the traffic among them. */
  private static final int CREATION_COST = 300;

  /**
   * The fabric without the link.
   *
   * @param isAvailable selects the links that are spare capacity
   * @param isCarrying selects those, and the links whose traffic has no other way
   * @param isWorstCase whether all traffic of a multihomed host is assumed to cross the uplinks of
   *     its switches, and not the same share as for their other hosts
   */
  record Fabric(
      RoutingView routing,
      LinkLoads loads,
      IntToDoubleFunction loadGbps,
      IntPredicate isAvailable,
      IntPredicate isCarrying,
      boolean isWorstCase) {}

  // The Gbit/s that directed links gain.
  final Int2DoubleMap replacementGains = new Int2DoubleLinkedOpenHashMap();
  final Int2DoubleLinkedOpenHashMap upperGains = new Int2DoubleLinkedOpenHashMap();
  final Int2DoubleMap farGains = new Int2DoubleLinkedOpenHashMap();

  /** The {@link #getForkKey} of the links among which a switch has divided some of the traffic. */
  final IntList forkKeys = new IntArrayList();

  private final Fabric fabric;
  private final Topology topology;

  /** 0 if the traffic leaves the device from which it is followed, and 1 if it arrives there. */
  private final int direction;

  final double movedGbps;

  /** The switch that a host's cable leads to, or {@link Topology#NONE} for another link. */
  private final int hostSwitch;

  /** The Gbit/s that switches gain or lose, and that are not followed yet. */
  private final Int2DoubleLinkedOpenHashMap pendingChanges = new Int2DoubleLinkedOpenHashMap();

  /** The same for the removed link's device and the switches that the ascent has reached. */
  private final Int2DoubleMap nearChanges = new Int2DoubleLinkedOpenHashMap();

  /** The results of {@link #boundSwitchGainGbps}. */
  private final Int2DoubleMap boundsBySwitch = new Int2DoubleOpenHashMap(0);

  /** The moved traffic relative to that of the replacements. */
  private double growth;

  private TrafficShift(Fabric fabric, int egressLink, int direction, List<int[]> groups) {
    this.fabric = fabric;
    this.direction = direction;
    topology = fabric.routing.getTopology();
    movedGbps = fabric.loadGbps.applyAsDouble(egressLink ^ direction);
    fabric.loads.budget.spendOperations(CREATION_COST);
    groups.forEach(group -> divideAmongGroup(egressLink, group));
    if (topology.isHostLink(egressLink >> 1)) {
      // A standby cable has no traffic yet.
      growth = Double.POSITIVE_INFINITY;
    }
    int device = topology.getSourceDevice(egressLink);
    hostSwitch = topology.isHost(device) ? topology.getTargetDevice(egressLink) : Topology.NONE;
    if (topology.getTier(topology.getTargetDevice(egressLink)) >= topology.getTier(device)) {
      nearChanges.put(device, 0);
      int neighbor = topology.getTargetDevice(egressLink);
      double share = topology.isHost(device) ? estimateUplinkShare(neighbor, direction) : 1;
      pendingChanges.addTo(neighbor, -share * movedGbps);
      replacementGains.forEach((Integer link, Double gbps) -> addChange(link, share * gbps));
    }
  }

  /** Creates the sum of {@code shifts}, which have one {@link #describeNextHops} and no host. */
  TrafficShift(List<TrafficShift> shifts) {
    fabric = shifts.getFirst().fabric;
    topology = fabric.routing.getTopology();
    direction = shifts.getFirst().direction;
    hostSwitch = Topology.NONE;
    movedGbps = shifts.stream().mapToDouble(shift -> shift.movedGbps).reduce(0, Double::sum);
    for (TrafficShift shift : shifts) {
      growth = Math.max(growth, shift.growth);
      shift.pendingChanges.forEach(pendingChanges::addTo);
    }
  }

  /** Beyond their replacements, the gains of shifts with equal results are proportional. */
  IntList describeNextHops() {
    IntList nextHops = IntArrayList.of(direction);
    pendingChanges.forEach(
        (Integer device, Double gbps) -> {
          nextHops.add((int) device);
          nextHops.add((int) Math.round(1e6 * gbps / movedGbps));
        });
    return nextHops;
  }

  /** Follows the traffic beyond the replacements, and returns this shift. */
  TrafficShift followTraffic() {
    followUpward();
    followDownward();
    if (hostSwitch != Topology.NONE) {
      addLocalTraffic(hostSwitch);
    }
    return this;
  }

  /** Returns the shifts that the removal of {@code link} causes: none if nothing replaces it. */
  static List<TrafficShift> listShifts(Fabric fabric, int link) {
    return startShifts(fabric, link).stream().map(TrafficShift::followTraffic).toList();
  }

  /** Like {@link #listShifts}, but the traffic has only moved to the replacements. */
  static List<TrafficShift> startShifts(Fabric fabric, int link) {
    List<TrafficShift> shifts = new ArrayList<>();
    Topology topology = fabric.routing.getTopology();
    int[] siblings =
        Arrays.stream(topology.listRedundantLinks(link))
            .filter(fabric.isAvailable)
            .map(cable -> 2 * cable)
            .toArray();
    // A switch keeps its share of a host's traffic while it has another cable to that host.
    int[] siblingsOfSwitch =
        Arrays.stream(siblings)
            .filter(cable -> topology.getTargetDevice(cable) == topology.getTargetDevice(2 * link))
            .toArray();
    List<int[]> siblingGroups =
        siblingsOfSwitch.length == 0 ? List.of(siblings) : List.of(siblings, siblingsOfSwitch);
    for (int direction = 0; direction < 2; direction++) {
      int directedLink = 2 * link + direction;
      if (siblings.length > 0) {
        shifts.add(new TrafficShift(fabric, 2 * link, direction, siblingGroups));
      } else if (fabric.routing.isRouted(directedLink)) {
        List<int[]> groups = listReplaceableGroups(fabric, directedLink);
        if (!groups.isEmpty()) {
          shifts.add(new TrafficShift(fabric, directedLink, 0, groups));
        }
        // Traffic without another next hop arrives over the links that replace the other direction.
        List<int[]> reverseGroups =
            groups.size() < fabric.routing.listGroups(directedLink).size()
                ? listReplaceableGroups(fabric, directedLink ^ 1)
                : List.of();
        if (!reverseGroups.isEmpty()) {
          shifts.add(new TrafficShift(fabric, directedLink ^ 1, 1, reverseGroups));
        }
      }
    }
    return shifts;
  }

  /** Returns the gains of all {@code shifts}, by directed link. */
  static Int2DoubleMap sumAllGains(List<TrafficShift> shifts) {
    return sumGains(
        shifts, shift -> List.of(shift.replacementGains, shift.upperGains, shift.farGains));
  }

  static Int2DoubleMap sumGains(
      List<TrafficShift> shifts, Function<TrafficShift, List<Int2DoubleMap>> selector) {
    List<Int2DoubleMap> parts = shifts.stream().map(selector).flatMap(List::stream).toList();
    Int2DoubleLinkedOpenHashMap sums =
        new Int2DoubleLinkedOpenHashMap(parts.stream().mapToInt(Int2DoubleMap::size).sum());
    for (Int2DoubleMap part : parts) {
      Int2DoubleMaps.fastForEach(part, gain -> sums.addTo(gain.getIntKey(), gain.getDoubleValue()));
    }
    return sums;
  }

  /** Identifies the links from the source of {@code directedLink} to the tier of its target. */
  static int getForkKey(Topology topology, int directedLink) {
    int device = topology.getSourceDevice(directedLink);
    return 3 * device
        + topology.getTier(topology.getTargetDevice(directedLink))
        - topology.getTier(device);
  }

  private static List<int[]> listReplaceableGroups(Fabric fabric, int directedLink) {
    fabric.loads.budget.spendOperations(
        DrainSafety.estimateOperationCount(fabric.routing, directedLink >> 1));
    Topology topology = fabric.routing.getTopology();
    boolean isDownward =
        topology.getTier(topology.getTargetDevice(directedLink))
            < topology.getTier(topology.getSourceDevice(directedLink));
    return (isDownward
            ? fabric.routing.listGroups(directedLink)
            : DrainSafety.listGroups(fabric.routing, directedLink))
        .stream()
            .filter(
                group ->
                    Arrays.stream(group)
                        .anyMatch(member -> listAvailableCables(fabric, member).length > 0))
            .toList();
  }

  private static int[] listAvailableCables(Fabric fabric, int member) {
    return Arrays.stream(fabric.routing.getTopology().getBundles().expandLink(member))
        .filter(cable -> fabric.isAvailable.test(cable >> 1))
        .toArray();
  }

  /** Any group can have all of the traffic, so a cable gains the most that one of them gives it. */
  private void divideAmongGroup(int egressLink, int[] group) {
    int leader = topology.getBundles().getLeader(egressLink);
    List<int[]> nextHops =
        Arrays.stream(group)
            .mapToObj(member -> listAvailableCables(fabric, member))
            .filter(cables -> cables.length > 0)
            .toList();
    long removedWeight = Arrays.stream(group).filter(member -> member == leader).count();
    growth = Math.max(growth, (double) Math.max(1, removedWeight) / nextHops.size());
    Int2DoubleLinkedOpenHashMap gains = new Int2DoubleLinkedOpenHashMap();
    int lowerSwitch = topology.getTargetDevice(egressLink);
    boolean isToOtherRack =
        !topology.isHostLink(egressLink >> 1)
            && topology.getTier(lowerSwitch) == 1
            && topology.getTier(topology.getSourceDevice(egressLink)) > 1
            && nextHops.stream()
                .noneMatch(cables -> topology.getTargetDevice(cables[0]) == lowerSwitch);
    double gbps = isToOtherRack ? movedGbps * estimateMultihomedShare(lowerSwitch) : movedGbps;
    for (int[] cables : nextHops) {
      for (int cable : cables) {
        gains.addTo(cable ^ direction, gbps / nextHops.size() / cables.length);
      }
    }
    gains.forEach(
        (Integer link, Double gain) -> replacementGains.mergeDouble(link, gain, Math::max));
  }

  /** Returns the share of the traffic into {@code rack} whose hosts have another switch too. */
  private double estimateMultihomedShare(int rack) {
    double multihomedGbps =
        Arrays.stream(fabric.loads.listLinks(rack, -1))
            .filter(
                link -> topology.listAttachedSwitches(topology.getTargetDevice(link)).length > 1)
            .mapToDouble(fabric.loadGbps)
            .reduce(0, Double::sum);
    multihomedGbps *= estimateUplinkShare(rack, 1);
    double totalGbps = fabric.loads.sumUplinkGbps(rack, 1);
    return multihomedGbps < totalGbps ? multihomedGbps / totalGbps : 1;
  }

  /** Returns the share of the traffic of the hosts of {@code rack} that crosses its uplinks. */
  private double estimateUplinkShare(int rack, int hostDirection) {
    double uplinkGbps = fabric.loads.sumUplinkGbps(rack, hostDirection);
    double hostGbps = sumHostGbps(rack, hostDirection, _ -> true);
    return !fabric.isWorstCase && uplinkGbps < hostGbps ? uplinkGbps / hostGbps : 1;
  }

  private double sumHostGbps(int rack, int hostDirection, IntPredicate isCountedHost) {
    return Arrays.stream(fabric.loads.listLinks(rack, -1))
        .filter(downlink -> isCountedHost.test(topology.getTargetDevice(downlink)))
        .mapToDouble(downlink -> fabric.loads.getLoadGbps(downlink ^ hostDirection ^ 1))
        .reduce(0, Double::sum);
  }

  /**
   * A host's traffic with the other hosts of {@code rack} crosses that switch's uplinks, once it
   * takes a cable to a switch that those hosts lack.
   */
  private void addLocalTraffic(int rack) {
    int[] newSwitches =
        replacementGains
            .keySet()
            .intStream()
            .map(link -> topology.getTargetDevice(link & ~1))
            .toArray();
    int peerDirection = direction ^ 1;
    double peerGbps =
        sumHostGbps(
            rack,
            peerDirection,
            host ->
                !Arrays.stream(newSwitches).allMatch(other -> topology.isAttached(host, other)));
    double localGbps =
        sumHostGbps(rack, peerDirection, _ -> true)
            - fabric.loads.sumUplinkGbps(rack, peerDirection);
    double gbps =
        Math.min(
            Math.min(peerGbps, localGbps),
            fabric.isWorstCase
                ? movedGbps
                : movedGbps * (1 - estimateUplinkShare(rack, direction)));
    int[] uplinks =
        Arrays.stream(fabric.loads.listLinks(rack, 1))
            .filter(uplink -> fabric.isCarrying.test(uplink >> 1))
            .toArray();
    double[] shares = fabric.loads.computeEvenShares(uplinks);
    for (int index = 0; gbps > 0 && index < uplinks.length; index++) {
      upperGains.mergeDouble(uplinks[index] ^ peerDirection, gbps * shares[index], Double::sum);
    }
  }

  private void addChange(int directedLink, double gbps) {
    pendingChanges.addTo(topology.getTargetDevice(directedLink ^ direction), gbps);
  }

  private void followUpward() {
    while (!pendingChanges.isEmpty()) {
      int device = pendingChanges.firstIntKey();
      double changeGbps = pendingChanges.removeFirstDouble();
      nearChanges.mergeDouble(device, changeGbps, Double::sum);
      for (int tierStep = 0; tierStep < 2 && changeGbps != 0; tierStep++) {
        divideChange(
            device,
            tierStep,
            changeGbps,
            (link, gbps) -> {
              addChange(link, gbps);
              if (gbps > 0) {
                upperGains.addTo(link, gbps);
              }
            });
      }
    }
  }

  /** The switch behind the removed link loses traffic, so no link is charged for a flow twice. */
  private void followDownward() {
    IntComparator highestFirst =
        IntComparator.comparingInt(device -> -topology.getTier(device))
            .thenComparing(Integer::compare);
    Int2DoubleSortedMap changes = new Int2DoubleRBTreeMap(highestFirst);
    double minGbps = MIN_FAR_SHARE * movedGbps;
    for (Int2DoubleMap.Entry change : Int2DoubleMaps.fastIterable(nearChanges)) {
      if (Math.abs(change.getDoubleValue()) > minGbps) {
        changes.put(change.getIntKey(), change.getDoubleValue());
      }
    }
    while (!changes.isEmpty()) {
      int device = changes.firstIntKey();
      double changeGbps = changes.remove(device);
      if (topology.getTier(device) > 1
          && Math.abs(changeGbps) > minGbps
          && mayConcentrate(device, changeGbps)) {
        divideChange(
            device,
            -1,
            changeGbps,
            (link, gbps) -> {
              int lowerSwitch = topology.getTargetDevice(link ^ direction);
              if (topology.getTier(lowerSwitch) > 1) {
                changes.mergeDouble(lowerSwitch, gbps, Double::sum);
              }
              if (gbps > minGbps) {
                farGains.put(link, gbps);
              }
            });
      }
    }
  }

  /**
   * Returns false if the traffic spreads over so many switches below {@code device} that none gets
   * {@link #MIN_FAR_SHARE}. Above the racks, the shares from all switches of a tier add up.
   */
  private boolean mayConcentrate(int device, double changeGbps) {
    double gbps = topology.getTier(device) > 2 ? movedGbps : changeGbps;
    return gbps > 0
        && gbps * fabric.loads.findMaxDownlinkShare(device, direction) > MIN_FAR_SHARE * movedGbps;
  }

  private interface ChangeConsumer {
    void acceptChange(int directedLink, double gbps);
  }

  /** Divides the change of {@code device} among its links to one tier, like their present load. */
  private void divideChange(int device, int tierStep, double changeGbps, ChangeConsumer consumer) {
    int[] allLinks = fabric.loads.listLinks(device, tierStep);
    if (allLinks.length == 0) {
      return;
    }
    if (changeGbps > 0) {
      forkKeys.add(getForkKey(topology, allLinks[0]));
    }
    fabric.loads.budget.spendOperations(
        (long) OperationBudget.LOAD_UPDATE_COST * (2 + allLinks.length));
    int[] links =
        fabric.loads.listLinks(
            device,
            tierStep,
            direction,
            link ->
                (tierStep > 0
                        || !nearChanges.containsKey(topology.getTargetDevice(link ^ direction)))
                    && fabric.routing.isRouted(link)
                    && fabric.isCarrying.test(link >> 1));
    if (Double.isInfinite(growth) && tierStep > 0 && changeGbps > 0) {
      double[] evenShares = fabric.loads.computeEvenShares(links);
      for (int index = 0; index < links.length; index++) {
        consumer.acceptChange(links[index], changeGbps * evenShares[index]);
      }
      return;
    }
    double[] ratesGbps = new double[links.length];
    double totalGbps = 0;
    for (int index = 0; index < links.length; index++) {
      ratesGbps[index] = fabric.loadGbps.applyAsDouble(links[index]);
      totalGbps += ratesGbps[index];
    }
    double gbps = Math.clamp(changeGbps, -totalGbps, getGrowth() * totalGbps);
    for (int index = 0; gbps != 0 && index < links.length; index++) {
      consumer.acceptChange(links[index], gbps * (ratesGbps[index] / totalGbps));
    }
  }

  /** Returns the most by which a link beyond the ascent grows, relative to its load. */
  double getGrowth() {
    return Double.isInfinite(growth) ? 1 : growth;
  }

  /** Returns the gain of {@code directedLink} if all moved flows that can take it do so. */
  double boundGainGbps(int directedLink) {
    fabric.loads.budget.spendOperations(OperationBudget.LOAD_UPDATE_COST);
    int device = topology.getSourceDevice(directedLink ^ direction);
    int neighbor = topology.getTargetDevice(directedLink ^ direction);
    if (topology.getTier(neighbor) > topology.getTier(device)
        || replacementGains.containsKey(directedLink)
        || (topology.getTier(neighbor) < topology.getTier(device)
            && nearChanges.containsKey(neighbor))) {
      return 0;
    }
    return boundSwitchGainGbps(device)
        / Math.max(1, listAvailableCables(fabric, directedLink).length);
  }

  private double boundSwitchGainGbps(int device) {
    if (nearChanges.containsKey(device)) {
      return Math.max(0, nearChanges.get(device));
    }
    if (!boundsBySwitch.containsKey(device)) {
      int[] uplinks = fabric.loads.listLinks(device, 1);
      fabric.loads.budget.spendOperations((long) OperationBudget.LOAD_UPDATE_COST * uplinks.length);
      boundsBySwitch.put(
          device,
          IntStream.of(uplinks)
              .map(topology::getTargetDevice)
              .distinct()
              .mapToDouble(this::boundSwitchGainGbps)
              .reduce(0, Double::sum));
    }
    return boundsBySwitch.get(device);
  }
}
