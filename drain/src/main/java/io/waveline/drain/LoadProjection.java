package io.waveline.drain;

import static io.waveline.drain.OperationBudget.LOAD_UPDATE_COST;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The loads once the traffic of all unavailable links has moved. All assessments of a window share
 * one projection. A variant for other links at one device holds only its differences from that.
 */
final class LoadProjection {
  /** The Gbit/s that some directed links gain. */
  private record Gains(int[] links, double[] gbps) {
    static Gains sumShifts(List<TrafficShift> shifts) {
      Int2DoubleMap sums = TrafficShift.sumAllGains(shifts);
      return new Gains(sums.keySet().toIntArray(), sums.values().toDoubleArray());
    }
  }

  /**
   * The moved traffic of one link.
   *
   * @param shareByGains its share of each of the gains, which several links may have in common
   * @param shifts kept only for a reserved link
   */
  private record MovedTraffic(Map<Gains, Double> shareByGains, List<TrafficShift> shifts) {
    static final MovedTraffic NONE = new MovedTraffic(Map.of(), List.of());
  }

  private record StartedShift(int link, TrafficShift shift) {}

  final RoutingView routing;
  final LinkLoads loads;
  final BitSet unavailableLinks;
  final BitSet reservedLinks;
  private final Topology topology;
  private final @Nullable LoadProjection parent;

  /** The unavailable links whose traffic has moved to others. */
  private final BitSet replacedLinks;

  /** By directed link: the Gbit/s beyond those of {@link #parent}. */
  private final Int2DoubleOpenHashMap gains = new Int2DoubleOpenHashMap();

  /** By unavailable link, where it differs from {@link #parent}. */
  private final Int2ObjectMap<MovedTraffic> movedTrafficByLink = new Int2ObjectOpenHashMap<>();

  /** By {@link TrafficShift#getForkKey}: the unavailable links whose traffic divides there. */
  private final Int2ObjectMap<IntList> linksByFork = new Int2ObjectOpenHashMap<>();

  private @Nullable SharedUplinks sharedUplinks;

  /** Those {@code reservedLinks} count that are among {@code unavailableLinks}. */
  LoadProjection(
      RoutingView routing, LinkLoads loads, BitSet unavailableLinks, BitSet reservedLinks) {
    this.routing = routing;
    this.loads = loads;
    this.unavailableLinks = unavailableLinks;
    this.reservedLinks = reservedLinks;
    topology = routing.getTopology();
    parent = null;
    replacedLinks = new BitSet();
    unavailableLinks.stream().filter(this::hasReplacement).forEach(replacedLinks::set);
    moveTraffic(replacedLinks.stream());
  }

  private LoadProjection(LoadProjection parent, BitSet unavailableLinks, BitSet changedLinks) {
    this.parent = parent;
    this.unavailableLinks = unavailableLinks;
    routing = parent.routing;
    loads = parent.loads;
    reservedLinks = parent.reservedLinks;
    topology = parent.topology;
    replacedLinks = (BitSet) parent.replacedLinks.clone();
    IntSortedSet affectedLinks = new IntRBTreeSet();
    for (int link : changedLinks.stream().toArray()) {
      for (int egress : loads.listParallelLinks(link)) {
        int other = egress >> 1;
        if ((other == link || unavailableLinks.get(other)) && affectedLinks.add(other)) {
          replacedLinks.set(other, unavailableLinks.get(other) && hasReplacement(other));
        }
      }
      for (int directedLink : new int[] {2 * link, 2 * link + 1}) {
        affectedLinks.addAll(
            parent.linksByFork.getOrDefault(
                TrafficShift.getForkKey(topology, directedLink), IntList.of()));
      }
    }
    Map<Gains, Double> formerShares = new LinkedHashMap<>();
    for (int link : affectedLinks) {
      parent
          .getMovedTraffic(link)
          .shareByGains
          .forEach((part, share) -> formerShares.merge(part, -share, Double::sum));
      movedTrafficByLink.put(link, MovedTraffic.NONE);
    }
    formerShares.forEach((part, share) -> addGains(part, share, gains));
    moveTraffic(affectedLinks.intStream().filter(replacedLinks::get));
  }

  /** Returns the projection for {@code otherLinks}, which differ only at one device. */
  LoadProjection createVariant(BitSet otherLinks) {
    loads.budget.spendOperations(otherLinks.size() / 256);
    BitSet changedLinks = (BitSet) otherLinks.clone();
    changedLinks.xor(unavailableLinks);
    return changedLinks.isEmpty() ? this : new LoadProjection(this, otherLinks, changedLinks);
  }

  /** A switch in maintenance or with unknown routes may well keep its traffic. */
  private boolean hasReplacement(int link) {
    return Arrays.stream(loads.listParallelLinks(link))
        .anyMatch(other -> !unavailableLinks.get(other >> 1));
  }

  /**
   * A switch that is unavailable takes an uplink from every rack of its pod. The traffic of those
   * racks goes the same ways, so their sum is followed once. A large rack is followed alone, since
   * it would count as a far end of its own traffic.
   */
  private void moveTraffic(IntStream links) {
    TrafficShift.Fabric fabric = createFabric(Topology.NONE, /* isWorstCase= */ true);
    Map<IntList, List<StartedShift>> shiftsByNextHops = new LinkedHashMap<>();
    for (int link : links.toArray()) {
      if (loads.getLoadGbps(2 * link) + loads.getLoadGbps(2 * link + 1) == 0) {
        continue;
      }
      List<TrafficShift> shifts = TrafficShift.startShifts(fabric, link);
      int upperSwitch = topology.getTargetDevice(2 * link);
      boolean isSummed =
          !reservedLinks.get(link)
              && topology.getTier(topology.getSourceDevice(2 * link)) == 1
              && topology.getTier(upperSwitch) == 2
              && loads.computeRackShare(link) <= TrafficShift.MIN_FAR_SHARE;
      for (TrafficShift shift : shifts) {
        if (!isSummed) {
          addForks(shift.followTraffic(), link);
        } else if (shift.movedGbps > 0) {
          shiftsByNextHops
              .computeIfAbsent(shift.describeNextHops(), _ -> new ArrayList<>())
              .add(new StartedShift(link, shift));
        }
      }
      Gains ownGains = Gains.sumShifts(shifts);
      addGains(ownGains, 1, gains);
      movedTrafficByLink.put(
          link,
          new MovedTraffic(
              new LinkedHashMap<>(Map.of(ownGains, 1.0)),
              reservedLinks.get(link) ? shifts : List.of()));
    }
    shiftsByNextHops.values().forEach(this::followSum);
  }

  private void followSum(List<StartedShift> members) {
    TrafficShift sum =
        new TrafficShift(members.stream().map(StartedShift::shift).toList()).followTraffic();
    Gains commonGains = Gains.sumShifts(List.of(sum));
    addGains(commonGains, 1, gains);
    for (StartedShift member : members) {
      getMovedTraffic(member.link)
          .shareByGains
          .merge(commonGains, member.shift.movedGbps / sum.movedGbps, Double::sum);
      addForks(sum, member.link);
    }
  }

  private void addForks(TrafficShift shift, int link) {
    loads.budget.spendOperations(shift.forkKeys.size());
    shift.forkKeys.forEach(
        (int key) -> linksByFork.computeIfAbsent(key, (int _) -> new IntArrayList()).add(link));
  }

  private void addGains(Gains part, double share, Int2DoubleOpenHashMap sums) {
    loads.budget.spendOperations((long) LOAD_UPDATE_COST / 2 * part.links.length);
    for (int index = 0; index < part.links.length; index++) {
      sums.addTo(part.links[index], share * part.gbps[index]);
    }
  }

  private MovedTraffic getMovedTraffic(int link) {
    return movedTrafficByLink.getOrDefault(
        link, parent == null ? MovedTraffic.NONE : parent.getMovedTraffic(link));
  }

  private double getGainGbps(int directedLink) {
    return gains.get(directedLink) + (parent == null ? 0 : parent.getGainGbps(directedLink));
  }

  /** Returns the fabric in which the traffic of {@code removedLink}, if any, has not moved yet. */
  TrafficShift.Fabric createFabric(int removedLink, boolean isWorstCase) {
    Int2DoubleOpenHashMap ownGains = new Int2DoubleOpenHashMap();
    getMovedTraffic(removedLink)
        .shareByGains
        .forEach((part, share) -> addGains(part, share, ownGains));
    return new TrafficShift.Fabric(
        routing,
        loads,
        link -> loads.getLoadGbps(link) + Math.max(0, getGainGbps(link) - ownGains.get(link)),
        link -> link != removedLink && !unavailableLinks.get(link),
        link -> link != removedLink && !replacedLinks.get(link),
        isWorstCase);
  }

  /** Returns the shifts of the reserved links other than {@code ignoredLink}. */
  List<TrafficShift> listReservedShifts(int ignoredLink) {
    loads.budget.spendOperations((long) LOAD_UPDATE_COST * reservedLinks.cardinality());
    return reservedLinks.stream()
        .filter(link -> link != ignoredLink)
        .boxed()
        .flatMap(link -> getMovedTraffic(link).shifts.stream())
        .toList();
  }

  SharedUplinks getSharedUplinks() {
    if (parent != null) {
      return parent.getSharedUplinks();
    }
    if (sharedUplinks == null) {
      sharedUplinks = new SharedUplinks(topology, loads, unavailableLinks);
    }
    return sharedUplinks;
  }
}
