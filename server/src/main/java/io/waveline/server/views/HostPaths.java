package io.waveline.server.views;

import io.waveline.common.IpAddress;
import io.waveline.fabric.HostRange;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.PathSet;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The links on any path between two hosts, in either direction, with their states.
 *
 * @param links ordered by hop
 * @param routeProblems the switches after which the paths are uncertain or end
 */
public record HostPaths(
    String source,
    String destination,
    long timeMs,
    List<PathLink> links,
    List<RouteProblem> routeProblems) {

  /**
   * One link. The shares are those of the flows in each direction, if every hash spreads evenly.
   *
   * @param hop 1 for the source's own links; {@code from} is the end that is nearer to the source
   */
  public record PathLink(
      String link,
      Health.State state,
      String reason,
      int hop,
      FabricViews.LinkEnd from,
      FabricViews.LinkEnd to,
      double forwardShare,
      double reverseShare) {}

  /** {@code dropsTraffic} is false if the route is only unknown. */
  public record RouteProblem(String device, boolean dropsTraffic, String summary) {}

  /** Requires that {@code fabric} has routes, in its own topology, that cover {@code timeMs}. */
  public static HostPaths findPaths(
      FabricAtTime fabric, PathEnd source, PathEnd destination, long timeMs) {
    Topology topology = fabric.topology();
    Search search = new Search(fabric, timeMs);
    if (source.host() != destination.host()) {
      search.addDirection(source, destination, search.forwardShares);
      search.addDirection(destination, source, search.reverseShares);
    }
    return new HostPaths(
        topology.getDeviceName(source.host()),
        topology.getDeviceName(destination.host()),
        timeMs,
        search.listLinks(source.host(), destination.host()),
        List.copyOf(search.problemBySwitch.values()));
  }

  private static final class Search {
    final Map<Integer, Double> forwardShares = new HashMap<>();
    final Map<Integer, Double> reverseShares = new HashMap<>();
    final Map<Integer, RouteProblem> problemBySwitch = new LinkedHashMap<>();
    private final FabricAtTime fabric;
    private final Topology topology;
    private final long timeMs;

    Search(FabricAtTime fabric, long timeMs) {
      this.fabric = fabric;
      this.topology = fabric.topology();
      this.timeMs = timeMs;
    }

    void addDirection(PathEnd sender, PathEnd receiver, Map<Integer, Double> shareByLink) {
      List<HostRange> ranges = receiver.listRangesFor(sender);
      for (HostRange range : ranges) {
        addRange(sender.host(), range, 1.0 / ranges.size(), shareByLink);
      }
    }

    /**
     * Divides {@code weight} evenly among the distinct path sets of {@code range}. The number of
     * destination classes cannot be used, because it depends on a node's earlier views.
     */
    private void addRange(
        int sourceHost, HostRange range, double weight, Map<Integer, Double> shareByLink) {
      RoutingView routing = Objects.requireNonNull(fabric.snapshot().routing());
      Map<PathSet, IpAddress> addressByPaths = new LinkedHashMap<>();
      for (IpAddress address : routing.getForwarding().classes().listClassAddresses(range)) {
        addressByPaths.putIfAbsent(
            PathSet.findPaths(routing, sourceHost, address, timeMs), address);
      }
      for (Map.Entry<PathSet, IpAddress> entry : addressByPaths.entrySet()) {
        PathSet paths = entry.getKey();
        paths
            .shareByLink()
            .forEach(
                (link, share) ->
                    shareByLink.merge(
                        link >> 1, share * weight / addressByPaths.size(), Double::sum));
        paths
            .obstacleBySwitch()
            .forEach(
                (device, obstacle) ->
                    problemBySwitch.putIfAbsent(
                        device, describeObstacle(device, obstacle, entry.getValue())));
      }
    }

    List<PathLink> listLinks(int source, int destination) {
      Map<Integer, Integer> depthByDevice = measureDistances(source);
      if (!depthByDevice.containsKey(destination)) {
        // Neither direction arrives, so the destination's part follows the source's.
        Map<Integer, Integer> distances = measureDistances(destination);
        int maxDepth =
            Collections.max(depthByDevice.values()) + 1 + Collections.max(distances.values());
        distances.forEach((device, distance) -> depthByDevice.put(device, maxDepth - distance));
      }
      return Stream.concat(forwardShares.keySet().stream(), reverseShares.keySet().stream())
          .distinct()
          .sorted()
          .map(link -> describeLink(link, depthByDevice))
          .sorted(Comparator.comparingInt(PathLink::hop))
          .toList();
    }

    private Map<Integer, Integer> measureDistances(int origin) {
      Map<Integer, Integer> distanceByDevice = new HashMap<>();
      List<Integer> frontier = List.of(origin);
      for (int distance = 0; !frontier.isEmpty(); distance++) {
        for (int device : frontier) {
          distanceByDevice.put(device, distance);
        }
        frontier =
            frontier.stream()
                .flatMapToInt(topology::listEgressLinks)
                .filter(
                    link ->
                        forwardShares.containsKey(link >> 1)
                            || reverseShares.containsKey(link >> 1))
                .mapToObj(topology::getTargetDevice)
                .filter(device -> !distanceByDevice.containsKey(device))
                .distinct()
                .toList();
      }
      return distanceByDevice;
    }

    private PathLink describeLink(int link, Map<Integer, Integer> depthByDevice) {
      int[] devices = {topology.getSourceDevice(2 * link), topology.getTargetDevice(2 * link)};
      int[] depths =
          IntStream.of(devices).map(device -> depthByDevice.getOrDefault(device, 0)).toArray();
      int direction = depths[0] <= depths[1] ? 0 : 1;
      Health health = fabric.health().getLinkHealth(link);
      for (int device : devices) {
        RouteProblem problem = problemBySwitch.get(device);
        if (problem != null) {
          health = Health.selectWorse(new Health(Health.State.UNKNOWN, problem.summary), health);
        }
      }
      return new PathLink(
          topology.getLinkId(link),
          health.state(),
          health.reason(),
          depths[direction] + 1,
          FabricViews.describeEnd(topology, 2 * link + direction),
          FabricViews.describeEnd(topology, 2 * link + 1 - direction),
          getShare(forwardShares, link),
          getShare(reverseShares, link));
    }

    /** A loop crosses a link repeatedly. */
    private static double getShare(Map<Integer, Double> shareByLink, int link) {
      return Math.rint(1e6 * Math.min(1, shareByLink.getOrDefault(link, 0.0))) / 1e6;
    }

    private RouteProblem describeObstacle(
        int device, PathSet.Obstacle obstacle, IpAddress address) {
      String name = topology.getDeviceName(device);
      return new RouteProblem(
          name,
          obstacle != PathSet.Obstacle.UNKNOWN_ROUTE,
          switch (obstacle) {
            case UNKNOWN_ROUTE ->
                "The route of switch %s to %s is unknown.".formatted(name, address);
            case NO_ROUTE ->
                "Switch %s has no route to %s, or one that leaves the inventory."
                    .formatted(name, address);
            case LOOP -> "The routes to %s form a loop at switch %s.".formatted(address, name);
          });
    }
  }
}
