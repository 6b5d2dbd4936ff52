package io.waveline.fabric.forwarding;

import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Finds the stated hashes that select a flow's link from the key in its record. */
final class UsableHashes {
  private static final int UNREACHABLE = -1;

  private UsableHashes() {}

  /** Returns each switch's stated hash, or {@link EcmpHash#OPAQUE} if that is of no use. */
  static EcmpHash[] listHashes(Topology topology) {
    BitSet transitSwitches = findTransitSwitches(topology);
    EcmpHash[] hashes = new EcmpHash[topology.getSwitchCount()];
    for (int index = 0; index < hashes.length; index++) {
      Device device = topology.getDevice(index);
      // Linux routes the packet after it has encapsulated it.
      boolean hashesOuterHeader =
          transitSwitches.get(index)
              || (device.getVtepAddress() != null && device.ecmpHash().isLinux());
      // The ECMP hash does not select the neighbor within a multi-chassis LAG.
      hashes[index] =
          hashesOuterHeader || topology.getBundles().hasMultiChassisLag(index)
              ? EcmpHash.OPAQUE
              : device.ecmpHash();
    }
    return hashes;
  }

  /**
   * Returns the switches on a shortest path between two tunnel endpoints, such as border leaves.
   */
  private static BitSet findTransitSwitches(Topology topology) {
    BitSet transitSwitches = new BitSet();
    if (!topology.hasVteps()) {
      return transitSwitches;
    }
    int[][] neighbors = new int[topology.getSwitchCount()][];
    Arrays.setAll(neighbors, device -> listNeighbors(topology, device));
    BitSet endpoints = findTunnelEndpoints(topology);
    // Switches with the same neighbors, such as the racks of a pod, have the same distances.
    Set<List<Integer>> searchedNeighbors = new HashSet<>();
    endpoints.stream()
        .filter(target -> searchedNeighbors.add(Arrays.stream(neighbors[target]).boxed().toList()))
        .forEach(
            target ->
                transitSwitches.or(
                    findTransitSwitchesToTarget(topology, neighbors, endpoints, target)));
    return transitSwitches;
  }

  /** Returns the VTEPs with hosts. No traced flow enters or leaves a tunnel elsewhere. */
  private static BitSet findTunnelEndpoints(Topology topology) {
    BitSet endpoints = new BitSet();
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      if (topology.getDevice(device).getVtepAddress() != null
          && topology.listLinks(device).anyMatch(topology::isHostLink)) {
        endpoints.set(device);
      }
    }
    return endpoints;
  }

  /** Returns the switches that forward another endpoint's tunnel to {@code target}. */
  private static BitSet findTransitSwitchesToTarget(
      Topology topology, int[][] neighbors, BitSet endpoints, int target) {
    int[] distances = new int[neighbors.length];
    int[] order = searchBreadthFirst(neighbors, target, distances);
    BitSet transitSwitches = new BitSet();
    for (int index = order.length - 1; index > 0; index--) {
      int device = order[index];
      if (!transitSwitches.get(device) && !endpoints.get(device)) {
        continue;
      }
      for (int next : neighbors[device]) {
        if (distances[next] < distances[device]
            && !hasSameVtep(topology, next, target)
            && (transitSwitches.get(device) || !hasSameVtep(topology, next, device))) {
          transitSwitches.set(next);
        }
      }
    }
    return transitSwitches;
  }

  /** The two switches of an MLAG pair share their VTEP, and send each other no tunnel traffic. */
  private static boolean hasSameVtep(Topology topology, int first, int second) {
    return Objects.equals(
        topology.getDevice(first).getVtepAddress(), topology.getDevice(second).getVtepAddress());
  }

  private static int[] listNeighbors(Topology topology, int device) {
    return topology
        .listEgressLinks(device)
        .map(topology::getTargetDevice)
        .filter(neighbor -> !topology.isHost(neighbor))
        .sorted()
        .distinct()
        .toArray();
  }

  /** Fills {@code distances}, and returns the reachable switches in order of distance. */
  private static int[] searchBreadthFirst(int[][] neighbors, int target, int[] distances) {
    Arrays.fill(distances, UNREACHABLE);
    distances[target] = 0;
    int[] queue = new int[neighbors.length];
    queue[0] = target;
    int queueLength = 1;
    for (int head = 0; head < queueLength; head++) {
      for (int neighbor : neighbors[queue[head]]) {
        if (distances[neighbor] == UNREACHABLE) {
          distances[neighbor] = distances[queue[head]] + 1;
          queue[queueLength++] = neighbor;
        }
      }
    }
    return Arrays.copyOf(queue, queueLength);
  }
}
