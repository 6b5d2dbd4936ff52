package io.waveline.simulator.network;

import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.simulator.scenario.Effect.Scope;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Turns the planner's entries, in the order in which they apply, into route updates. With a prefix
 * for each rack, an entry stands for the racks that no more specific entry covers, as one set.
 */
final class RouteReporter {
  private final ClosNetwork network;
  private final boolean hasPrefixPerRack;
  private final List<RouteUpdate> updates = new ArrayList<>();
  private final Map<RackRange, PrefixSet> prefixesByRange = new HashMap<>();
  private final Map<IntList, int[]> sharedIfindexes = new HashMap<>();

  /** For each switch, the ports of the entries that are not withdrawn. */
  private final Map<Integer, Map<RackRange, int[]>> tables = new HashMap<>();

  RouteReporter(ClosNetwork network, boolean hasPrefixPerRack) {
    this.network = network;
    this.hasPrefixPerRack = hasPrefixPerRack;
  }

  List<RouteUpdate> getUpdates() {
    return updates;
  }

  void addTable(long timeMs, List<RoutePlanner.Entry> entries) {
    for (RoutePlanner.Entry entry : hasPrefixPerRack ? entries : List.<RoutePlanner.Entry>of()) {
      getTable(entry.device()).put(entry.destination(), entry.ports());
    }
    entries.forEach(entry -> addUpdates(timeMs, entry, entry.ports()));
  }

  void addChange(long timeMs, RoutePlanner.Entry entry) {
    if (!hasPrefixPerRack) {
      addUpdates(timeMs, entry, entry.ports());
      return;
    }
    Map<RackRange, int[]> table = getTable(entry.device());
    int[] previousPorts = findPorts(table, entry.destination());
    table.compute(entry.destination(), (_, _) -> entry.ports().length == 0 ? null : entry.ports());
    int[] ports = findPorts(table, entry.destination());
    if (!Arrays.equals(ports, previousPorts)) {
      addUpdates(timeMs, entry, ports);
    }
  }

  private Map<RackRange, int[]> getTable(Switch device) {
    return tables.computeIfAbsent(device.index, _ -> new LinkedHashMap<>());
  }

  /** Returns the ports of the most specific entry that covers all of {@code racks}. */
  private int[] findPorts(Map<RackRange, int[]> table, RackRange racks) {
    for (Scope scope : List.of(Scope.RACK, Scope.POD, Scope.REGION, Scope.FABRIC)) {
      RackRange covering = network.getRacks(scope, racks.first());
      int[] ports = covering.contains(racks) ? table.get(covering) : null;
      if (ports != null) {
        return ports;
      }
    }
    return new int[0];
  }

  private void addUpdates(long timeMs, RoutePlanner.Entry entry, int[] ports) {
    Switch device = entry.device();
    int[] ifindexes =
        sharedIfindexes.computeIfAbsent(
            IntList.of(
                Arrays.stream(ports)
                    .map(device::getEgressLink)
                    .map(network::getLogicalIfindex)
                    .toArray()),
            IntList::toIntArray);
    if (!hasPrefixPerRack) {
      network
          .listPrefixes(entry.destination())
          .forEach(prefix -> updates.add(new RouteUpdate(timeMs, device.name, prefix, ifindexes)));
      return;
    }
    PrefixSet prefixes = selectRacks(device, entry.destination());
    if (!prefixes.isEmpty()) {
      updates.add(new RouteUpdate(timeMs, device.name, prefixes, ifindexes, timeMs));
    }
  }

  /** Returns the prefixes of the racks whose longest match is {@code destination}. */
  private PrefixSet selectRacks(Switch device, RackRange destination) {
    PrefixSet prefixes = getPrefixes(destination);
    if (destination.size() == 1) {
      return prefixes;
    }
    if (device.isRackSwitch()) {
      prefixes = prefixes.subtract(getPrefixes(device.racks));
    }
    for (RackRange other : getTable(device).keySet()) {
      if (destination.contains(other) && !destination.equals(other)) {
        prefixes = prefixes.subtract(getPrefixes(other));
      }
    }
    return prefixes;
  }

  private PrefixSet getPrefixes(RackRange racks) {
    return prefixesByRange.computeIfAbsent(
        racks,
        _ ->
            PrefixSet.of(
                IntStream.range(racks.first(), racks.end())
                    .boxed()
                    .flatMap(rack -> network.listPrefixes(new RackRange(rack, rack + 1)))
                    .toList()));
  }
}
