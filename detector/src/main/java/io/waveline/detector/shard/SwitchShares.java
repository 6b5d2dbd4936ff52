package io.waveline.detector.shard;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Divides the load of a flow without a path among the switches of its host, by the routes at the
 * end of the window.
 */
final class SwitchShares {
  /** The switch {@code device} has {@code fraction} of a host's traffic. */
  record Share(int device, double fraction) {
    long scaleLoad(long load) {
      return fraction == 1 ? load : (long) Math.ceil(fraction * (double) load);
    }
  }

  private record Division(int host, int direction, List<Share> shares) {}

  private final Topology topology;
  private RoutingView routing;

  /** By twice the attachment group, plus the direction. */
  private final Map<Integer, Division> divisionsByKey = new HashMap<>();

  SwitchShares(RoutingView routing) {
    this.routing = routing;
    topology = routing.getTopology();
  }

  /**
   * A switch of {@code host} that is the flow's {@code exporter} has all of it.
   *
   * @param direction 0 for a flow that the host sends, and 1 for one that it receives
   */
  List<Share> listShares(int host, int direction, int exporter) {
    if (exporter != Topology.NONE && topology.isAttached(host, exporter)) {
      return List.of(new Share(exporter, 1));
    }
    return divisionsByKey
        .computeIfAbsent(
            2 * topology.getAttachmentGroup(host) + direction, _ -> divideTraffic(host, direction))
        .shares();
  }

  /** Continues with later routes, and returns whether they give all shares that were listed. */
  boolean extendRoutes(RoutingView laterRouting) {
    boolean hasSameLinks = routing.hasSameRoutedLinks(laterRouting);
    routing = laterRouting;
    return hasSameLinks
        || !topology.hasMultihomedHosts()
        || divisionsByKey.values().stream()
            .allMatch(listed -> listed.equals(divideTraffic(listed.host(), listed.direction())));
  }

  private Division divideTraffic(int host, int direction) {
    int[] racks = topology.listAttachedSwitches(host);
    return new Division(
        host, direction, direction == 0 ? divideSentTraffic(racks) : divideReceivedTraffic(racks));
  }

  /** A host does not know how many uplinks its switches have, but leaves one that has none. */
  private List<Share> divideSentTraffic(int[] racks) {
    int[] connectedRacks =
        Arrays.stream(racks).filter(rack -> listSenders(rack).length > 0).toArray();
    int[] usedRacks = connectedRacks.length == 0 ? racks : connectedRacks;
    return Arrays.stream(usedRacks)
        .mapToObj(rack -> new Share(rack, 1.0 / usedRacks.length))
        .toList();
  }

  /** Each upper switch divides its traffic evenly among those {@code racks} that it routes to. */
  private List<Share> divideReceivedTraffic(int[] racks) {
    int[][] senders = Arrays.stream(racks).mapToObj(this::listSenders).toArray(int[][]::new);
    Map<Integer, Integer> rackCountBySender = new HashMap<>();
    Arrays.stream(senders)
        .flatMapToInt(Arrays::stream)
        .forEach(sender -> rackCountBySender.merge(sender, 1, Integer::sum));
    return IntStream.range(0, racks.length)
        .mapToObj(
            index ->
                new Share(
                    racks[index],
                    racks.length == 1 || rackCountBySender.isEmpty()
                        ? 1.0 / racks.length
                        : Arrays.stream(senders[index])
                                .mapToDouble(
                                    sender -> 1.0 / rackCountBySender.getOrDefault(sender, 1))
                                .reduce(0, Double::sum)
                            / rackCountBySender.size()))
        .toList();
  }

  private int[] listSenders(int rack) {
    return topology
        .listEgressLinks(rack)
        .filter(link -> topology.getTier(topology.getTargetDevice(link)) > topology.getTier(rack))
        .filter(link -> routing.isRouted(link ^ 1))
        .map(topology::getTargetDevice)
        .distinct()
        .toArray();
  }
}
