package io.waveline.drain;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;

/**
 * Groups the racks of a topology that have the same upper switches and no link to another rack.
 * While none of their uplinks is excluded, a path reaches all racks of a class or none. Immutable.
 */
final class RackClasses {
  private static final Map<Topology, RackClasses> CACHE =
      Collections.synchronizedMap(new WeakHashMap<>());

  /**
   * The racks of each class, in ascending order. A rack without uplinks, or with a link to another
   * rack, is alone.
   */
  final List<int[]> classes;

  /** By switch above the racks: its egress links to other such switches. */
  final int[][] upperLinks;

  private RackClasses(Topology topology) {
    upperLinks = new int[topology.getSwitchCount()][];
    Map<IntList, IntList> racksByNeighbors = new LinkedHashMap<>();
    for (int device = 0; device < upperLinks.length; device++) {
      if (topology.getTier(device) == 1) {
        racksByNeighbors
            .computeIfAbsent(createKey(topology, device), _ -> new IntArrayList())
            .add(device);
      } else {
        upperLinks[device] =
            listSwitchLinks(topology, device)
                .filter(link -> topology.getTier(topology.getTargetDevice(link)) != 1)
                .toArray();
      }
    }
    classes = racksByNeighbors.values().stream().map(IntList::toIntArray).toList();
  }

  /** Returns the classes of {@code topology}, which are computed once for each instance. */
  static RackClasses of(Topology topology) {
    return CACHE.computeIfAbsent(topology, RackClasses::new);
  }

  /** Returns the egress links of {@code device} that do not lead to a host. */
  static IntStream listSwitchLinks(Topology topology, int device) {
    return topology.listEgressLinks(device).filter(link -> !topology.isHostLink(link >> 1));
  }

  private static IntList createKey(Topology topology, int rack) {
    int[] neighbors = listSwitchLinks(topology, rack).map(topology::getTargetDevice).toArray();
    Arrays.sort(neighbors);
    return neighbors.length == 0
            || Arrays.stream(neighbors).anyMatch(neighbor -> topology.getTier(neighbor) == 1)
        ? IntList.of(rack)
        : IntList.of(neighbors);
  }
}
