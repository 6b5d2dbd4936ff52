package io.waveline.detector.observation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnknownEntriesTest {
  private static final long WINDOW_START_MS = 1_000_000;

  @Test
  void restoredEntryThatNoFeedHasStatedHidesLoadButNotTheLinksOfItsSwitch() {
    TopologyBuilder builder = new TopologyBuilder();
    for (int rack = 0; rack < 2; rack++) {
      builder
          .addDevice(
              new Device("t" + rack, "tor", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0))
          .addDevice(Device.ofHost("h" + rack, "", IpAddress.parse("10.0." + rack + ".1")))
          .addLink(new Link("edge" + rack, "h" + rack, 1, "t" + rack, 1, 25));
    }
    Topology topology = builder.addLink(new Link("core", "t0", 2, "t1", 2, 100)).build();
    RoutingHistory history = new RoutingHistory();
    history.apply(createBatch("0.0.0.0/0", 1_000));
    history.markRestored();
    history.apply(createBatch("192.0.2.0/24", 2 * WINDOW_START_MS));

    UnknownRoutes routes =
        new UnknownRoutes(
            WindowContext.create(
                WINDOW_START_MS, topology, topology, history, AnalysisSettings.DEFAULT),
            new CounterMap());

    assertThat(routes.hasRecentSpan()).isTrue();
    assertThat(routes.containsLink(topology.findLink("core"))).isFalse();
  }

  private static RouteBatch createBatch(String prefix, long watermarkMs) {
    return RouteBatch.of(
        List.of(new RouteUpdate(0, "t0", Prefix.parse(prefix), new int[] {2})), watermarkMs);
  }
}
