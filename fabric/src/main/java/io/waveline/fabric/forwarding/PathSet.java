package io.waveline.fabric.forwarding;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * All paths from one host to one address at one time, whatever the hashes select.
 *
 * @param shareByLink the share of the flows on each directed link, if every hash spreads evenly
 * @param obstacleBySwitch the switches after which the paths are uncertain or end
 */
public record PathSet(Int2DoubleMap shareByLink, SortedMap<Integer, Obstacle> obstacleBySwitch) {
  private static final int MAX_LINK_COUNT = 64;

  /** Why a switch does not forward all flows with certainty. */
  public enum Obstacle {
    /** The paths continue over its last known next hops. */
    UNKNOWN_ROUTE,
    /** It has no route, or a next hop that is no link of the inventory. */
    NO_ROUTE,
    LOOP
  }

  /** {@code destination} must be an address of a host, and {@code timeMs} within the view. */
  public static PathSet findPaths(
      RoutingView routing, int sourceHost, IpAddress destination, long timeMs) {
    Search search = new Search(routing, destination, timeMs);
    search.spreadShare(routing.getTopology().listEgressLinks(sourceHost).toArray(), 1);
    for (int linkCount = 1; linkCount < MAX_LINK_COUNT; linkCount++) {
      Int2DoubleMap frontier = search.shareBySwitch;
      search.shareBySwitch = new Int2DoubleLinkedOpenHashMap();
      for (Int2DoubleMap.Entry entry : frontier.int2DoubleEntrySet()) {
        search.forwardShare(entry.getIntKey(), entry.getDoubleValue());
      }
    }
    for (int device : search.shareBySwitch.keySet()) {
      search.paths.obstacleBySwitch.putIfAbsent(device, Obstacle.LOOP);
    }
    return search.paths;
  }

  private static final class Search {
    final PathSet paths = new PathSet(new Int2DoubleLinkedOpenHashMap(), new TreeMap<>());
    Int2DoubleMap shareBySwitch = new Int2DoubleLinkedOpenHashMap();
    private final Topology topology;
    private final DeviceTable[] tables;
    private final int destinationHost;
    private final int destinationClass;
    private final long timeMs;

    Search(RoutingView routing, IpAddress destination, long timeMs) {
      topology = routing.getTopology();
      tables = routing.getForwarding().tables();
      destinationHost = topology.findHost(destination);
      destinationClass = (int) (routing.getForwarding().classes().getLocation(destination) >>> 32);
      this.timeMs = timeMs;
    }

    void forwardShare(int device, double share) {
      int uplink = topology.findUplink(destinationHost, device);
      if (uplink != Topology.NONE) {
        spreadShare(topology.getBundles().expandLink(uplink ^ 1), share);
        return;
      }
      int[] group = tables[device].getTimeline(destinationClass).getGroup(timeMs);
      int[] members =
          Arrays.stream(group).filter(link -> link != GroupTimeline.AMBIGUOUS).toArray();
      if (members.length < group.length) {
        paths.obstacleBySwitch.put(device, Obstacle.UNKNOWN_ROUTE);
      } else if (group.length == 0 || IntArrayList.wrap(group).contains(Topology.NONE)) {
        paths.obstacleBySwitch.put(device, Obstacle.NO_ROUTE);
      }
      for (int leader : members) {
        if (leader != Topology.NONE) {
          spreadShare(topology.getBundles().expandLink(leader), share / members.length);
        }
      }
    }

    void spreadShare(int[] directedLinks, double share) {
      for (int link : directedLinks) {
        paths.shareByLink.mergeDouble(link, share / directedLinks.length, Double::sum);
        int target = topology.getTargetDevice(link);
        if (!topology.isHost(target)) {
          shareBySwitch.mergeDouble(target, share / directedLinks.length, Double::sum);
        }
      }
    }
  }
}
