package io.waveline.detector.observation;

import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;

/** Load without a known path. It is assumed to cross every tier, evenly divided. */
public final class PathlessLoad {
  private final RoutingView routing;
  private final Topology topology;

  /** By direction, upward first, and by switch: the bytes of a window at or below it. */
  private final double[][] subtreeBytes;

  /** By switch, within its tier and then toward the next: 0 until the count is needed. */
  private final int[][] nextHopCounts;

  /** Takes ownership of the arrays, which have by switch the bytes that it sends and receives. */
  public PathlessLoad(RoutingView routing, double[] sentBytes, double[] receivedBytes) {
    this.routing = routing;
    topology = routing.getTopology();
    nextHopCounts = new int[2][topology.getSwitchCount()];
    subtreeBytes = new double[][] {sentBytes, receivedBytes};
    FabricLayout.of(topology).listSwitchesByTier().forEachOrdered(this::propagateUpward);
  }

  /** Returns the share of {@code directedLink}, which must connect two switches. */
  public double estimateShare(int directedLink) {
    int link = directedLink >> 1;
    double bytes = divideBytes(2 * link, directedLink & 1);
    return isWithinTier(link, topology)
        ? Math.max(bytes, divideBytes(2 * link + 1, ~directedLink & 1))
        : bytes;
  }

  public static boolean isWithinTier(int link, Topology topology) {
    return topology.getTier(topology.getSourceDevice(2 * link))
        == topology.getTier(topology.getTargetDevice(2 * link));
  }

  /** Returns the share of {@code egressLink} in the load of its source. */
  private double divideBytes(int egressLink, int direction) {
    double bytes = subtreeBytes[direction][topology.getSourceDevice(egressLink)];
    return bytes == 0 || !routing.isRouted(egressLink) ? 0 : bytes * computeShare(egressLink);
  }

  /** A hash selects a next hop, and then a member of its bundle. */
  private double computeShare(int egressLink) {
    int device = topology.getSourceDevice(egressLink);
    int tier = topology.getTier(topology.getTargetDevice(egressLink));
    int[] counts = nextHopCounts[tier - topology.getTier(device)];
    if (counts[device] == 0) {
      for (int link : routing.listRoutedLinks(device, tier)) {
        counts[device] += topology.getBundles().getLeader(link) == link ? 1 : 0;
      }
    }
    return 1.0 / counts[device] / topology.getBundles().expandLink(egressLink).length;
  }

  private void propagateUpward(int device) {
    if (subtreeBytes[0][device] + subtreeBytes[1][device] == 0) {
      return;
    }
    int[] uplinks = listUplinks(routing, device);
    double[] shares = computeShares(routing, uplinks);
    for (int index = 0; index < uplinks.length; index++) {
      for (double[] bytes : subtreeBytes) {
        bytes[topology.getTargetDevice(uplinks[index])] += bytes[device] * shares[index];
      }
    }
  }

  /** Returns the routed uplinks, or all of them if the feed states no route of {@code device}. */
  public static int[] listUplinks(RoutingView routing, int device) {
    Topology topology = routing.getTopology();
    int upperTier = topology.getTier(device) + 1;
    int[] routedLinks = routing.listRoutedLinks(device, upperTier);
    return routedLinks.length > 0
        ? routedLinks
        : topology
            .listEgressLinks(device)
            .filter(link -> topology.getTier(topology.getTargetDevice(link)) == upperTier)
            .toArray();
  }

  /** Returns the share of each of {@link #listUplinks} in the traffic of their switch. */
  public static double[] computeShares(RoutingView routing, int[] uplinks) {
    Topology topology = routing.getTopology();
    int nextHopCount = 0;
    for (int link : uplinks) {
      nextHopCount += topology.getBundles().getLeader(link) == link ? 1 : 0;
    }
    double[] shares = new double[uplinks.length];
    for (int index = 0; index < uplinks.length; index++) {
      shares[index] = 1.0 / nextHopCount / topology.getBundles().expandLink(uplinks[index]).length;
    }
    return shares;
  }
}
