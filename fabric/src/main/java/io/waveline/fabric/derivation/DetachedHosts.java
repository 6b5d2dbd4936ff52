package io.waveline.fabric.derivation;

import io.waveline.fabric.HostRange;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.NextHops;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The hosts with several switches that may have lost all links to one of them. With MLAG the routes
 * to such a host stay as they are, and with host routes they avoid that switch. The inventory does
 * not distinguish the two, so the last route on every path to the host is unknown.
 */
final class DetachedHosts {
  private final Topology topology;
  private final SwitchGraph graph;
  private final BitSet unusableLinks = new BitSet();

  /** For each switch, the prefixes of its detached hosts. */
  private final Map<Integer, Map<Integer, List<Prefix>>> prefixesBySwitch = new HashMap<>();

  DetachedHosts(Topology topology, SwitchGraph graph) {
    this.topology = topology;
    this.graph = graph;
  }

  /** Records the state of a host link, and adds the switches whose tables depend on it. */
  void setLinkState(int link, boolean isUp, BitSet staleSwitches) {
    int source = topology.getSourceDevice(2 * link);
    int host = topology.isHost(source) ? source : topology.getTargetDevice(2 * link);
    int[] switches = topology.listAttachedSwitches(host);
    // The route to a VTEP does not depend on the links of its hosts.
    if (switches.length == 1 || topology.getDevice(switches[0]).getVtepAddress() != null) {
      return;
    }
    unusableLinks.set(link, !isUp);
    List<Prefix> prefixes =
        countReachedSwitches(host) == switches.length
            ? List.of()
            : HostRange.listRangesOfHost(topology, host).stream()
                .map(HostRange::findFirstPrefix)
                .toList();
    for (int device : switches) {
      prefixesBySwitch
          .computeIfAbsent(device, _ -> new HashMap<>())
          .compute(host, (_, _) -> prefixes.isEmpty() ? null : prefixes);
      Arrays.stream(graph.getNeighbors(device)).forEach(staleSwitches::set);
    }
  }

  /** Adds to the table of {@code device} an unknown route to each detached host of a neighbor. */
  void addUnknownRoutes(int device, Map<Prefix, IntArrayList> table) {
    if (unusableLinks.isEmpty()) {
      return;
    }
    for (int neighbor : graph.getNeighbors(device)) {
      prefixesBySwitch
          .getOrDefault(neighbor, Map.of())
          .forEach(
              (host, prefixes) -> {
                if (!topology.isAttached(host, device)) {
                  IntArrayList members = new IntArrayList(createUnknownRoute(device, host));
                  prefixes.forEach(prefix -> table.put(prefix, members));
                }
              });
    }
  }

  private long countReachedSwitches(int host) {
    return topology
        .listEgressLinks(host)
        .filter(link -> !unusableLinks.get(link >> 1))
        .map(topology::getTargetDevice)
        .distinct()
        .count();
  }

  private int[] createUnknownRoute(int device, int host) {
    int[] neighbors = graph.getNeighbors(device);
    int[] ifindexes =
        IntStream.range(0, neighbors.length)
            .filter(port -> topology.isAttached(host, neighbors[port]))
            .map(port -> graph.getIfindexes(device)[port])
            .toArray();
    return new NextHops(ifindexes).toUnknown().ifindexes;
  }
}
