package io.waveline.window.drain;

import io.waveline.fabric.Topology;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The cable of a drain, which stays the same when the inventory changes its id or its ifindex.
 *
 * @param device the upper end, because the ifindexes of a host need not differ
 */
public record DrainTarget(
    String link, String device, int ifindex, String peer, List<String> regions) {
  public static DrainTarget of(Topology topology, int link) {
    int device = topology.getSourceDevice(2 * link + 1);
    int peer = topology.getTargetDevice(2 * link + 1);
    return new DrainTarget(
        topology.getLinkId(link),
        topology.getDeviceName(device),
        topology.getSourceIfindex(2 * link + 1),
        topology.getDeviceName(peer),
        IntStream.of(device, peer)
            .mapToObj(end -> topology.getDevice(end).region())
            .distinct()
            .toList());
  }

  /**
   * Returns the link between the two devices that has the id, or else the ifindex, or else none.
   */
  public int findLink(Topology topology) {
    int source = topology.findDevice(device);
    int target = topology.findDevice(peer);
    int match = Topology.NONE;
    for (int port = 0; source != Topology.NONE && port < topology.getPortCount(source); port++) {
      int egress = topology.getEgressLink(source, port);
      if (topology.getTargetDevice(egress) != target) {
        continue;
      }
      if (topology.getLinkId(egress >> 1).equals(link)) {
        return egress >> 1;
      }
      match = topology.getSourceIfindex(egress) == ifindex ? egress >> 1 : match;
    }
    return match;
  }
}
