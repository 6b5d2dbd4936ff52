package io.waveline.fabric.derivation;

import io.waveline.fabric.Link;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.PathColumns;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The links between switches that are up. A bundle is one edge while it has a member that is up.
 */
final class SwitchGraph {
  static final byte UNREACHABLE = Byte.MAX_VALUE;

  private final Topology topology;
  private final BitSet downLinks = new BitSet();

  // For each switch, in ascending order of ifindex.
  private final int[][] neighbors;
  private final int[][] ifindexes;

  private final int[] queue;

  SwitchGraph(Topology topology) {
    this.topology = topology;
    neighbors = new int[topology.getSwitchCount()][];
    ifindexes = new int[topology.getSwitchCount()][];
    queue = new int[topology.getSwitchCount()];
    for (int device = 0; device < neighbors.length; device++) {
      updatePorts(device);
    }
  }

  boolean isUp(int link) {
    return !downLinks.get(link);
  }

  void setLinkState(int link, boolean isUp) {
    downLinks.set(link, !isUp);
    updatePorts(topology.getSourceDevice(2 * link));
    updatePorts(topology.getTargetDevice(2 * link));
  }

  int[] getNeighbors(int device) {
    return neighbors[device];
  }

  int[] getIfindexes(int device) {
    return ifindexes[device];
  }

  /** Returns the hop count from every switch to the nearest of the distinct {@code targets}. */
  byte[] computeDistances(IntArrayList targets) {
    byte[] distances = new byte[neighbors.length];
    Arrays.fill(distances, UNREACHABLE);
    int queueLength = targets.size();
    targets.getElements(0, queue, 0, queueLength);
    for (int index = 0; index < queueLength; index++) {
      distances[queue[index]] = 0;
    }
    for (int head = 0; head < queueLength; head++) {
      int distance = distances[queue[head]] + 1;
      for (int neighbor : neighbors[queue[head]]) {
        if (distances[neighbor] == UNREACHABLE && distance < PathColumns.MAX_HOP_COUNT) {
          distances[neighbor] = (byte) distance;
          queue[queueLength++] = neighbor;
        }
      }
    }
    return distances;
  }

  /** Returns true only if the new state of {@code link} leaves {@code distances} as they are. */
  boolean preservesDistances(int link, byte[] distances) {
    int a = topology.getSourceDevice(2 * link);
    int b = topology.getTargetDevice(2 * link);
    if (isUp(link) || distances[a] == distances[b]) {
      return Math.abs(distances[a] - distances[b]) <= 1;
    }
    int farther = distances[a] > distances[b] ? a : b;
    return Arrays.stream(neighbors[farther])
        .anyMatch(neighbor -> distances[neighbor] == distances[farther] - 1);
  }

  private void updatePorts(int device) {
    int[] links =
        topology
            .listEgressLinks(device)
            .filter(link -> !topology.isHostLink(link >> 1) && isUp(link >> 1))
            .map(topology.getBundles()::getLeader)
            .distinct()
            .toArray();
    IntArrays.stableSort(
        links, (a, b) -> Integer.compareUnsigned(getNextHopIfindex(a), getNextHopIfindex(b)));
    neighbors[device] = Arrays.stream(links).map(topology::getTargetDevice).toArray();
    ifindexes[device] = Arrays.stream(links).map(this::getNextHopIfindex).toArray();
  }

  private int getNextHopIfindex(int directedLink) {
    int bundleIfindex = topology.getSourceBundleIfindex(directedLink);
    return bundleIfindex == Link.NO_BUNDLE
        ? topology.getSourceIfindex(directedLink)
        : bundleIfindex;
  }
}
