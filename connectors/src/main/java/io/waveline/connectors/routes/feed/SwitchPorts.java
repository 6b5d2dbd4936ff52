package io.waveline.connectors.routes.feed;

import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Topology;
import java.util.OptionalInt;

/** The links of one switch in the inventory. */
record SwitchPorts(Topology topology, int device) {
  /** Returns nothing if the switch and the inventory give the interface different ifindexes. */
  OptionalInt findIfindex(Egress egress) {
    Integer reported = egress.ifindex();
    for (int port = 0; !egress.name().isEmpty() && port < topology.getPortCount(device); port++) {
      int link = topology.getEgressLink(device, port);
      if (topology.getSourceInterface(link).equals(egress.name())) {
        // A bundle of one cable may be in the inventory as that cable.
        int ifindex =
            egress.isBundle() && topology.getSourceBundleIfindex(link) != Link.NO_BUNDLE
                ? topology.getSourceBundleIfindex(link)
                : topology.getSourceIfindex(link);
        return reported == null || reported == ifindex
            ? OptionalInt.of(ifindex)
            : OptionalInt.empty();
      }
    }
    return reported == null ? OptionalInt.empty() : OptionalInt.of(reported);
  }

  boolean hasStatedHash() {
    return topology.getDevice(device).ecmpHash() != EcmpHash.OPAQUE;
  }

  boolean isLink(int ifindex) {
    return topology.findEgressLink(device, ifindex) != Topology.NONE
        || topology.getBundles().findEgressLinks(device, ifindex).length > 0;
  }
}
