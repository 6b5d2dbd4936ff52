package io.waveline.detector.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.detector.shard.SwitchShares.Share;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host has a cable to each of t0 and t1, which are below four spines. */
class SwitchSharesTest {
  private static final int SPINE_COUNT = 4;

  private final Topology topology = createTopology();

  @ParameterizedTest
  @CsvSource({
    "t2, 1, 0, 0.5",
    "t2, 1, 3, 0.875",
    "t2, 1, 4, 1",
    "t0, 1, 0, 1",
    "s0, 0, 3, 0.5",
    "s0, 0, 4, 1"
  })
  void dividesLikeTheRoutesWhileUplinksOfTheSecondSwitchAreDrained(
      String exporter, int direction, int drainedCount, double expectedFraction) {
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    for (int spine = 0; spine < drainedCount; spine++) {
      routes.setLinkState(topology.findLink("t1-s" + spine), false);
    }
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(routes.deriveUpdates(0), 0));

    List<Share> shares =
        new SwitchShares(history.getView(topology, 0, 0))
            .listShares(topology.findDevice("host"), direction, topology.findDevice(exporter));

    assertThat(shares).contains(new Share(topology.findDevice("t0"), expectedFraction));
    assertThat(shares.stream().mapToDouble(Share::fraction).sum()).isEqualTo(1);
  }

  private static Topology createTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    for (String name : List.of("t0", "t1", "t2", "s0", "s1", "s2", "s3")) {
      builder.addDevice(
          new Device(name, "switch", "", null, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0));
    }
    for (int rack = 0; rack < 3; rack++) {
      for (int spine = 0; spine < SPINE_COUNT; spine++) {
        builder.addLink(
            new Link(
                "t" + rack + "-s" + spine, "t" + rack, 10 + spine, "s" + spine, 1 + rack, 100));
      }
    }
    return builder
        .addDevice(Device.ofHost("host", "", IpAddress.parse("10.0.0.1")))
        .addDevice(Device.ofHost("peer", "", IpAddress.parse("10.0.0.2")))
        .addLink(new Link("host-0", "host", 1, "t0", 1, 25))
        .addLink(new Link("host-1", "host", 2, "t1", 1, 25))
        .addLink(new Link("peer-0", "peer", 1, "t2", 1, 25))
        .build();
  }
}
