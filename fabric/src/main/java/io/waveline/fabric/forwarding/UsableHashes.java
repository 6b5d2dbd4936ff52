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
    BitSet transitVteps = findTransitVteps(topology);
    EcmpHash[] hashes = new EcmpHash[topology.getSwitchCount()];
    for (int index = 0; index < hashes.length; index++) {
      Device device = topology.getDevice(index);
      // Linux routes the packet after it has encapsulated it.
      boolean hashesOuterHeader =
          transitVteps.get(index)
              || (device.getVtepAddress() != null && device.ecmpHash().isLinux());
      // The ECMP hash does not select the neighbor within a multi-chassis LAG.
      hashes[index] =
          hashesOuterHeader || topology.getBundles().hasMultiChassisLag(index)
              ? EcmpHash.OPAQUE
              : device.ecmpHash();
    }
    return hashes;
  }

  /** Returns the VTEPs on a shortest path from another switch to a VTEP, such as border leaves. */
  private static BitSet findTransitVteps(Topology topology) {
    BitSet transitVteps = new BitSet();
    if (!topology.hasVteps()) {
      return transitVteps;
    }
    int[][] neighbors = new int[topology.getSwitchCount()][];
    Arrays.setAll(neighbors, device -> listNeighbors(topology, device));
    // Switches with the same neighbors, such as the racks of a pod, have the same distances.
    Set<List<Integer>> searchedNeighbors = new HashSet<>();
    for (int target = 0; target < neighbors.length; target++) {
      if (topology.getDevice(target).getVtepAddress() != null
          && searchedNeighbors.add(Arrays.stream(neighbors[target]).boxed().toList())) {
        int[] distances = computeDistances(neighbors, target);
        for (int device = 0; device < neighbors.length; device++) {
          if (distances[device] > 0
              && isTransitVtep(topology, device, neighbors[device], distances)) {
            transitVteps.set(device);
          }
        }
      }
    }
    return transitVteps;
  }

  /** The two switches of an MLAG pair share their VTEP, and send each other no tunnel traffic. */
  private static boolean isTransitVtep(
      Topology topology, int device, int[] neighbors, int[] distances) {
    var address = topology.getDevice(device).getVtepAddress();
    return address != null
        && Arrays.stream(neighbors)
            .filter(neighbor -> distances[neighbor] > distances[device])
            .anyMatch(
                neighbor ->
                    !Objects.equals(address, topology.getDevice(neighbor).getVtepAddress()));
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

  private static int[] computeDistances(int[][] neighbors, int target) {
    int[] distances = new int[neighbors.length];
    Arrays.fill(distances, UNREACHABLE);
    distances[target] = 0;
    int[] queue = new int[neighbors.length];
    queue[0] = target;
    for (int head = 0, queueLength = 1; head < queueLength; head++) {
      for (int neighbor : neighbors[queue[head]]) {
        if (distances[neighbor] == UNREACHABLE) {
          distances[neighbor] = distances[queue[head]] + 1;
          queue[queueLength++] = neighbor;
        }
      }
    }
    return distances;
  }
}
