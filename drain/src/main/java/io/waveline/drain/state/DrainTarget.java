package io.waveline.drain.state;

import io.waveline.fabric.Topology;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The cable of a drain, which stays the same when the inventory changes its id, its ifindex or its
 * devices' names.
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

  public DrainTarget withLink(String newLink) {
    return new DrainTarget(newLink, device, ifindex, peer, regions);
  }

  /** Returns what stands for the id of a removed cable once another cable has {@code link}. */
  public static String markRemoved(String link) {
    return link + " (removed)";
  }

  /** Returns what stands for the id of this cable while it is absent. It names only this cable. */
  public String formatAbsentId() {
    return markRemoved(device + ":" + ifindex + " to " + peer);
  }

  /** Returns the cable's id in {@code topology}, and never that of another cable. */
  public String findLinkId(Topology topology) {
    int cable = findLink(topology);
    if (cable != Topology.NONE) {
      return topology.getLinkId(cable);
    }
    return topology.findLink(link) == Topology.NONE ? link : markRemoved(link);
  }

  /** Returns the cable, even if one or both of its devices have another name, or else none. */
  public int findLink(Topology topology) {
    int upper = topology.findDevice(device);
    int lower = topology.findDevice(peer);
    if (upper != Topology.NONE && lower != Topology.NONE) {
      return selectLink(
          topology,
          topology
              .listEgressLinks(upper)
              .filter(egress -> topology.getTargetDevice(egress) == lower));
    }
    if (upper != Topology.NONE) {
      int egress = topology.findEgressLink(upper, ifindex);
      return egress == Topology.NONE ? Topology.NONE : egress >> 1;
    }
    int sameId = topology.findLink(link);
    if (sameId != Topology.NONE
        && topology.getSourceIfindex(2 * sameId + 1) == ifindex
        && (lower == Topology.NONE || topology.getSourceDevice(2 * sameId) == lower)) {
      return sameId;
    }
    // Different switches often use the same ifindex for one neighbor.
    return lower != Topology.NONE
            && topology.listEgressLinks(lower).map(topology::getTargetDevice).distinct().count()
                == 1
        ? selectLink(topology, topology.listEgressLinks(lower).map(egress -> egress ^ 1))
        : Topology.NONE;
  }

  /** Returns the one of {@code downlinks} that has the id, or else the ifindex, or else none. */
  private int selectLink(Topology topology, IntStream downlinks) {
    int match = Topology.NONE;
    for (int downlink : downlinks.toArray()) {
      if (topology.getLinkId(downlink >> 1).equals(link)) {
        return downlink >> 1;
      }
      match = topology.getSourceIfindex(downlink) == ifindex ? downlink >> 1 : match;
    }
    return match;
  }
}
