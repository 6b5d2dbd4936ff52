package io.waveline.simulator.network;

import io.waveline.simulator.scenario.Effect.Scope;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Computes the entries that a routing protocol would converge to. A switch has a default route and
 * one entry for each child; after a drain, every switch that could still send towards the drained
 * link gets a more specific entry that avoids it.
 */
final class RoutePlanner {
  private static final int[] WITHDRAWN = {};

  private final ClosNetwork network;
  private final RackRange allRacks;
  private final Int2IntOpenHashMap drainCounts = new Int2IntOpenHashMap();
  private final Map<Integer, int[]> uplinkWeights = new HashMap<>();
  private final Map<EntryKey, int[]> installed = new HashMap<>();
  private final Map<EntryKey, Boolean> reachability = new HashMap<>();

  /** The ports of ordinary rack switches, by the switch that their first uplink leads to. */
  private final Map<EntryKey, int[]> portsByUplinks = new HashMap<>();

  /** The switches that have ever had a drained uplink. */
  private final BitSet switchesWithDrains = new BitSet();

  /** An entry with its ports in member order; none withdraws it. */
  record Entry(Switch device, RackRange destination, int[] ports) {}

  private record EntryKey(int switchIndex, RackRange destination) {
    /** The default is a sum with small factors, which many keys would share. */
    @Override
    public int hashCode() {
      return HashCommon.mix(HashCommon.mix(destination.hashCode()) + switchIndex);
    }
  }

  RoutePlanner(ClosNetwork network) {
    this.network = network;
    allRacks = new RackRange(0, network.rackCount);
  }

  /** Returns the entries of {@code device} before any change. */
  List<Entry> createInitialEntries(Switch device) {
    List<Entry> entries = new ArrayList<>();
    if (!device.isRackSwitch()) {
      for (int rack = device.racks.first();
          rack < device.racks.end();
          rack += device.racksPerChild) {
        RackRange child = new RackRange(rack, rack + device.racksPerChild);
        entries.add(new Entry(device, child, getGroupPorts(device, child)));
      }
    }
    if (device.cablesPerRegion == 0) {
      entries.add(new Entry(device, allRacks, getGroupPorts(device, allRacks)));
    } else {
      for (int rack = 0; rack < network.rackCount; rack += network.racksPerRegion) {
        if (!device.racks.contains(rack)) {
          RackRange region = network.getRacks(Scope.REGION, rack);
          entries.add(new Entry(device, region, getGroupPorts(device, region)));
        }
      }
    }
    return entries;
  }

  /** The next {@link #applyChange} of a drain returns the entries that this one changes too. */
  void recordDrain(RouteChange.Drain drain) {
    drainCounts.addTo(drain.link(), drain.isDrained() ? 1 : -1);
    reachability.clear();
    portsByUplinks.clear();
    switchesWithDrains.set(network.getLowerSwitch(drain.link()).index);
  }

  /** Applies {@code change} and returns the entries that differ as a result. */
  List<Entry> applyChange(RouteChange change) {
    Set<RackRange> destinations =
        new TreeSet<>(Comparator.comparingInt(RackRange::size).thenComparingInt(RackRange::first));
    destinations.add(allRacks);
    List<Switch> devices = network.getSwitches();
    switch (change) {
      case RouteChange.Drain drain -> recordDrain(drain);
      case RouteChange.MemberState _ -> {
        return List.of();
      }
      case RouteChange.Reweight reweight -> {
        uplinkWeights.put(reweight.switchIndex(), reweight.uplinks());
        devices = List.of(network.getSwitch(reweight.switchIndex()));
      }
    }
    for (int link : drainCounts.keySet()) {
      destinations.add(network.getLowerSwitch(link).racks);
      if (network.getUpperSwitch(link).cablesPerRegion > 0) {
        destinations.add(network.getUpperSwitch(link).racks);
      }
      if (network.getLowerSwitch(link).racks.size() == network.racksPerRegion) {
        // A drain above the spines also affects what leaves the region.
        for (int rack = 0; rack < network.rackCount; rack += network.racksPerRegion) {
          destinations.add(network.getRacks(Scope.REGION, rack));
        }
      }
    }
    drainCounts.values().removeIf(count -> count == 0);
    List<Entry> changed = new ArrayList<>();
    for (RackRange destination : destinations) {
      for (Switch device : devices) {
        updateEntry(device, destination, changed);
      }
    }
    return changed;
  }

  private void updateEntry(Switch device, RackRange destination, List<Entry> changed) {
    boolean isInitial = isInitialEntry(device, destination);
    if (!isInitial && destination.contains(device.racks)) {
      return;
    }
    int[] ports = selectPorts(device, destination);
    if (!isInitial && Arrays.equals(ports, selectPorts(device, getParent(destination)))) {
      ports = WITHDRAWN;
    }
    int[] initialPorts = isInitial ? getGroupPorts(device, destination) : WITHDRAWN;
    EntryKey key = new EntryKey(device.index, destination);
    if (!Arrays.equals(ports, installed.getOrDefault(key, initialPorts))) {
      installed.put(key, ports);
      changed.add(new Entry(device, destination, ports));
    }
  }

  private boolean isInitialEntry(Switch device, RackRange destination) {
    if (destination.equals(allRacks)) {
      return device.cablesPerRegion == 0;
    }
    return device.racks.contains(destination)
        ? !device.isRackSwitch() && destination.size() == device.racksPerChild
        : device.cablesPerRegion > 0 && destination.size() == network.racksPerRegion;
  }

  /** Most rack switches of a pod have the same ports for a destination. */
  private int[] selectPorts(Switch device, RackRange destination) {
    if (!device.isRackSwitch()
        || switchesWithDrains.get(device.index)
        || uplinkWeights.containsKey(device.index)
        || (destination.contains(device.racks) && !destination.equals(allRacks))) {
      return computePorts(device, destination);
    }
    EntryKey key = new EntryKey(network.getSourceSwitch(device.getUplink(0) ^ 1), destination);
    int[] ports = portsByUplinks.get(key);
    if (ports == null) {
      ports = computePorts(device, destination);
      portsByUplinks.put(key, ports);
    }
    return ports;
  }

  /** Returns the usable ports; a destination that is cut off keeps the covering entry's ports. */
  private int[] computePorts(Switch device, RackRange destination) {
    boolean isInitial = isInitialEntry(device, destination);
    if (!isInitial && destination.contains(device.racks)) {
      return selectPorts(device, allRacks);
    }
    int[] group = getGroupPorts(device, destination);
    int[] weights = uplinkWeights.getOrDefault(device.index, WITHDRAWN);
    boolean isUpward = group[0] == device.downPortCount && weights.length > 0;
    int[] weighted = isUpward ? Arrays.stream(weights).map(index -> group[index]).toArray() : group;
    for (int[] candidates : List.of(weighted, group)) {
      int[] usable =
          Arrays.stream(candidates).filter(port -> isUsable(device, port, destination)).toArray();
      if (usable.length > 0) {
        return usable;
      }
    }
    return isInitial ? group : selectPorts(device, getParent(destination));
  }

  private boolean isUsable(Switch device, int port, RackRange destination) {
    int directedLink = device.getEgressLink(port);
    if (drainCounts.get(directedLink / 2) > 0) {
      return false;
    }
    Switch next = network.getSwitch(network.getSourceSwitch(directedLink ^ 1));
    if (destination.contains(next.racks)) {
      return true;
    }
    EntryKey key = new EntryKey(next.index, destination);
    Boolean isReachable = reachability.get(key);
    if (isReachable == null) {
      isReachable =
          Arrays.stream(getGroupPorts(next, destination))
              .anyMatch(nextPort -> isUsable(next, nextPort, destination));
      reachability.put(key, isReachable);
    }
    return isReachable;
  }

  private int[] getGroupPorts(Switch device, RackRange destination) {
    int rack = destination.equals(allRacks) ? -1 : destination.first();
    int firstPort = device.getFirstPort(rack);
    return IntStream.range(firstPort, firstPort + device.getGroupSize(rack)).toArray();
  }

  private RackRange getParent(RackRange racks) {
    Scope scope =
        racks.size() == 1
            ? Scope.POD
            : racks.size() < network.racksPerRegion ? Scope.REGION : Scope.FABRIC;
    return network.getRacks(scope, racks.first());
  }
}
