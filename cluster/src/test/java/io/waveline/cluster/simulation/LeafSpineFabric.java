package io.waveline.cluster.simulation;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Racks of a few hosts, each connected to every spine, and the racks' present uplinks. */
final class LeafSpineFabric {
  static final int HOSTS_PER_RACK = 4;
  static final int SPINE_COUNT = 4;

  /** The racks and their hosts have the region with the empty name. */
  static final String SPINE_REGION = "spine";

  private static final int FIRST_UPLINK_IFINDEX = 101;

  private final int rackCount;
  private final int[][] uplinkIfindexes;

  LeafSpineFabric(int rackCount) {
    this.rackCount = rackCount;
    this.uplinkIfindexes = new int[rackCount][];
  }

  static String getUplinkId(int rack, int spine) {
    return "rack" + rack + "-spine" + spine;
  }

  static IpAddress getExporterAddress(int rack) {
    return IpAddress.ofIpv4(172 << 24 | 16 << 16 | (rack + 1));
  }

  static IpAddress getHostAddress(int rack, int host) {
    return IpAddress.ofIpv4(10 << 24 | rack << 8 | (host + 1));
  }

  /** Hosts without traffic change the indexes of most links, and nothing else. */
  Topology createTopology(int idleHostsPerRack) {
    return createTopology(idleHostsPerRack, "");
  }

  /**
   * Unless {@code oddFeed} is empty, it is the route feed of every other switch of both regions.
   */
  Topology createTopology(int idleHostsPerRack, String oddFeed) {
    TopologyBuilder builder = new TopologyBuilder();
    for (int spine = 0; spine < SPINE_COUNT; spine++) {
      builder.addDevice(
          new Device(
                  "spine" + spine,
                  "spine",
                  SPINE_REGION,
                  null,
                  EcmpHash.MURMUR3,
                  0,
                  SamplingMode.NONE,
                  0)
              .withRouteFeed(spine % 2 == 1 ? oddFeed : ""));
    }
    for (int rack = 0; rack < rackCount; rack++) {
      String name = "rack" + rack;
      IpAddress address = getExporterAddress(rack);
      builder.addDevice(
          new Device(name, "tor", "", address, EcmpHash.MURMUR3, rack, SamplingMode.FLOW, 1)
              .withRouteFeed(rack % 2 == 1 ? oddFeed : ""));
      for (int host = 0; host < HOSTS_PER_RACK + idleHostsPerRack; host++) {
        String hostName = name + "-host" + host;
        builder.addDevice(Device.ofHost(hostName, "", getHostAddress(rack, host)));
        builder.addLink(new Link(hostName, hostName, 1, name, host + 1, 25));
      }
      for (int spine = 0; spine < SPINE_COUNT; spine++) {
        int ifindex = FIRST_UPLINK_IFINDEX + spine;
        builder.addLink(
            new Link(getUplinkId(rack, spine), name, ifindex, "spine" + spine, rack + 1, 100));
      }
    }
    return builder.build();
  }

  List<RouteUpdate> createInitialRoutes(long timeMs) {
    List<RouteUpdate> updates = new ArrayList<>();
    for (int rack = 0; rack < rackCount; rack++) {
      updates.add(setDrainedSpine(timeMs, rack, -1));
      Prefix prefix = Prefix.containing(getHostAddress(rack, 0), 24);
      for (int spine = 0; spine < SPINE_COUNT; spine++) {
        updates.add(new RouteUpdate(timeMs, "spine" + spine, prefix, new int[] {rack + 1}));
      }
    }
    return updates;
  }

  /** Routes a rack's traffic over all spines but one, or over all if there is no such spine. */
  RouteUpdate setDrainedSpine(long timeMs, int rack, int drainedSpine) {
    uplinkIfindexes[rack] =
        IntStream.range(0, SPINE_COUNT)
            .filter(spine -> spine != drainedSpine)
            .map(spine -> FIRST_UPLINK_IFINDEX + spine)
            .toArray();
    return new RouteUpdate(timeMs, "rack" + rack, Prefix.parse("0.0.0.0/0"), uplinkIfindexes[rack]);
  }

  int selectSpine(int rack, FlowKey key) {
    int[] ifindexes = uplinkIfindexes[rack];
    int hash = Ecmp.computeHash(EcmpHash.MURMUR3, rack, key);
    return ifindexes[Ecmp.selectMember(hash, ifindexes.length)] - FIRST_UPLINK_IFINDEX;
  }
}
