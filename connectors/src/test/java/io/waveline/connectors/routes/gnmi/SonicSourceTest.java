package io.waveline.connectors.routes.gnmi;

import static io.waveline.connectors.routes.gnmi.SonicMirror.GROUP_TABLE;
import static io.waveline.connectors.routes.gnmi.SonicMirror.LAG_MEMBER_TABLE;
import static io.waveline.connectors.routes.gnmi.SonicMirror.ROUTE_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.Yaml;
import io.waveline.connectors.routes.feed.RunningFeed;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.TopologyBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Port EthernetN has the ifindex N. The ports 3 and 4 are the bundle with the ifindex 100. */
@Tag("integration")
final class SonicSourceTest {
  private static final String RACK = "10.1.0.0/24";
  private static final Map<String, String> TWO_PORTS = Map.of("ifname", "Ethernet1,Ethernet2");

  @TempDir Path directory;
  private final SourceLoop loop = new SourceLoop(3);
  private final FakeSonicServer server = new FakeSonicServer();
  private RunningFeed feed;

  SonicSourceTest() throws IOException {}

  @AfterEach
  void stopSource() throws InterruptedException {
    feed.close();
    server.close();
  }

  @Test
  void resolvesPortsBundlesWeightsAndGroupsOfItsOwnVrf() throws Exception {
    server.replaceEntry(
        ROUTE_TABLE, "0.0.0.0/0", Map.of("ifname", "Ethernet1,PortChannel1", "weight", "2,4"));
    server.replaceEntry(ROUTE_TABLE, "10.0.0.7", Map.of("ifname", "Ethernet2.10", "weight", ""));
    server.replaceEntry(ROUTE_TABLE, "fc00::/64", Map.of("nexthop_group", "12"));
    server.replaceEntry(ROUTE_TABLE, "10.2.0.0/16", Map.of("blackhole", "true"));
    server.replaceEntry(ROUTE_TABLE, "10.3.0.0/16", Map.of("ifname", "Vlan1000"));
    server.replaceEntry(
        ROUTE_TABLE, "10.4.0.0/16", Map.of("ifname", "Ethernet1", "vni_label", "7"));
    server.replaceEntry(ROUTE_TABLE, "Vrf-red:10.5.0.0/16", TWO_PORTS);
    server.replaceEntry(GROUP_TABLE, "12", TWO_PORTS);
    server.replaceEntry(LAG_MEMBER_TABLE, "PortChannel1:Ethernet4", Map.of("status", "enabled"));

    startSource("");

    feed.waitForRoutes(
        Map.of(
            "0.0.0.0/0", "[1, 100, 100]",
            "10.0.0.7/32", "[2]",
            "fc00::/64", "[1, 2]",
            "10.2.0.0/16", "unknown",
            "10.3.0.0/16", "unknown",
            "10.4.0.0/16", "unknown"));
  }

  @Test
  void switchIsUnknownUntilItsVrfHasARoute() throws Exception {
    server.replaceEntry(ROUTE_TABLE, RACK, TWO_PORTS);
    startSource("network_instance: Vrf-red");
    feed.waitForLoss("no route of network_instance Vrf-red");

    server.replaceEntry(ROUTE_TABLE, "Vrf-red:fc00::1", TWO_PORTS);

    feed.waitForRoutes(Map.of("fc00::1/128", "[1, 2]"));
  }

  @Test
  void entryThatTheServerOmitsAfterItsDeletionIsNeverTakenForWithdrawn() throws Exception {
    startWithRack();
    server.replaceEntry(ROUTE_TABLE, RACK, Map.of("ifname", "Ethernet1"));
    feed.waitForRoutes(Map.of(RACK, "[1]"));

    server.replaceEntry(ROUTE_TABLE, RACK, Map.of("ifname", "Ethernet1"));

    long changeMs = System.currentTimeMillis();
    feed.waitUntil(
        () -> {
          feed.published.findRoutes().ifPresent(routes -> assertThat(routes).containsKey(RACK));
          return feed.published.getWatermarkMs() > changeMs + 100;
        });
    feed.waitForRoutes(Map.of(RACK, "[1]"));
  }

  @Test
  void withdrawnEntryReturnsWithItsFormerFields() throws Exception {
    startWithRack();
    server.replaceEntry(ROUTE_TABLE, RACK, Map.of("ifname", "Ethernet1"));

    for (int round = 0; round < 2; round++) {
      server.replaceEntry(ROUTE_TABLE, RACK, Map.of());
      feed.waitForRoutes(Map.of());

      server.replaceEntry(ROUTE_TABLE, RACK, Map.of("ifname", "Ethernet1"));
      feed.waitForRoutes(Map.of(RACK, "[1]"));
    }
  }

  @Test
  void switchIsUnknownWhileItsChangesHaveNoPause() throws Exception {
    startWithRack();

    feed.waitUntil(
        () -> {
          server.replaceEntry(ROUTE_TABLE, RACK, Map.of("ifname", "Ethernet1"));
          server.replaceEntry(ROUTE_TABLE, RACK, TWO_PORTS);
          return feed.published.findRoutes().isEmpty();
        });

    feed.waitForRoutes(Map.of(RACK, "[1, 2]"));
  }

  @Test
  void releaseThatRefusesEmptyTablesIsReadWithoutThem() throws Exception {
    server.refusesEmptyTables = true;
    server.replaceEntry(ROUTE_TABLE, RACK, Map.of("ifname", "PortChannel1"));
    server.replaceEntry(LAG_MEMBER_TABLE, "PortChannel1:Ethernet3", Map.of("status", "enabled"));

    startSource("");

    feed.waitForRoutes(Map.of(RACK, "[100]"));
  }

  @Test
  void flushedDatabaseEndsTheSubscription() throws Exception {
    startWithRack();

    server.portCount = "";

    feed.waitForLoss("restart of swss");
    server.portCount = "32";
    feed.waitForRoutes(Map.of(RACK, "[1, 2]"));
  }

  private void startWithRack() throws Exception {
    server.replaceEntry(ROUTE_TABLE, RACK, TWO_PORTS);
    startSource("");
    feed.waitForRoutes(Map.of(RACK, "[1, 2]"));
  }

  private void startSource(String settings) throws IOException {
    TopologyBuilder builder = new TopologyBuilder();
    IpAddress address = IpAddress.parse("127.0.0.1");
    builder.addDevice(
        new Device("leaf", "tor", "own", address, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0));
    builder.addDevice(
        new Device("spine", "spine", "other", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0));
    for (int port = 1; port <= 4; port++) {
      Link link =
          new Link("L" + port, "leaf", port, "spine", port, 100, "Ethernet" + port, "", false);
      builder.addLink(port > 2 ? link.withBundles(100, 100) : link);
    }
    Path file =
        Files.writeString(
            directory.resolve("routes.yaml"),
            "schema: sonic\nendpoint: '{address}:%d'\nplaintext: true\n%s"
                .formatted(server.getPort(), settings));
    GnmiSource source = new GnmiSource(Yaml.readFile(file, GnmiConfig.class), file, loop);
    feed = new RunningFeed(loop, source, builder.build());
  }
}
