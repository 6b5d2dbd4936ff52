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
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The loads once the traffic of all unavailable links has moved. All assessments of a window share
 * one projection. A variant for other links at one device holds only its differences from that.
 */
final class LoadProjection {
  /** The moved traffic of one link. {@code shifts} is kept only for a reserved link. */
  private record MovedTraffic(int[] links, double[] gainsGbps, List<TrafficShift> shifts) {
    static final MovedTraffic NONE = new MovedTraffic(new int[0], new double[0], List.of());
  }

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
    replacedLinks.stream().forEach(this::moveTraffic);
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
    for (int link : affectedLinks) {
      addGains(parent.getMovedTraffic(link), -1, gains);
      movedTrafficByLink.put(link, MovedTraffic.NONE);
    }
    affectedLinks.intStream().filter(replacedLinks::get).forEach(this::moveTraffic);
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

  private void moveTraffic(int link) {
    if (loads.getLoadGbps(2 * link) + loads.getLoadGbps(2 * link + 1) == 0) {
      return;
    }
    List<TrafficShift> shifts =
        TrafficShift.listShifts(createFabric(Topology.NONE, /* isWorstCase= */ true), link);
    Int2DoubleMap sums = TrafficShift.sumAllGains(shifts);
    MovedTraffic traffic =
        new MovedTraffic(
            sums.keySet().toIntArray(),
            sums.values().toDoubleArray(),
            reservedLinks.get(link) ? shifts : List.of());
    addGains(traffic, 1, gains);
    movedTrafficByLink.put(link, traffic);
    for (TrafficShift shift : shifts) {
      shift.forkKeys.forEach(
          (int key) -> linksByFork.computeIfAbsent(key, (int _) -> new IntArrayList()).add(link));
    }
  }

  private void addGains(MovedTraffic traffic, int sign, Int2DoubleOpenHashMap sums) {
    loads.budget.spendOperations((long) LOAD_UPDATE_COST / 2 * traffic.links.length);
    for (int index = 0; index < traffic.links.length; index++) {
      sums.addTo(traffic.links[index], sign * traffic.gainsGbps[index]);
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
    MovedTraffic ownTraffic = getMovedTraffic(removedLink);
    Int2DoubleOpenHashMap ownGains = new Int2DoubleOpenHashMap(ownTraffic.links.length);
    addGains(ownTraffic, 1, ownGains);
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
