package io.waveline.fabric.derivation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IntermediateRoutesTest {
  @Test
  void restatesAPendingGroupWithTheLaterEventsOfItsTime() {
    Topology topology = createTopology();
    IntermediateRoutes routes = new IntermediateRoutes(topology, _ -> {});
    int link = topology.findLink("L0");
    routes.addGroup(List.of(new LinkEvent(5_000, link, false), new LinkEvent(5_000, link, true)));
    List<RouteUpdate> updates = new ArrayList<>(routes.runNextStep());

    routes.addGroup(List.of(new LinkEvent(5_000, link, false)));
    while (routes.hasNextStep()) {
      updates.addAll(routes.runNextStep());
    }

    assertThat(updates).extracting(RouteUpdate::nextHops).containsOnly(new int[] {2});
  }

  /** Two racks with two parallel cables. */
  private static Topology createTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    for (int index = 0; index < 2; index++) {
      builder
          .addDevice(
              new Device("s" + index, "tor", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0))
          .addDevice(Device.ofHost("h" + index, "", IpAddress.ofIpv4(0x0a00_0001 + index)))
          .addLink(new Link("edge" + index, "h" + index, 1, "s" + index, 9, 25));
    }
    return builder
        .addLink(new Link("L0", "s0", 1, "s1", 1, 100))
        .addLink(new Link("L1", "s0", 2, "s1", 2, 100))
        .build();
  }
}
