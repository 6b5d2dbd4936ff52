package io.waveline.connectors.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.Yaml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

@Tag("integration")
class NetboxSourceTest {
  @TempDir Path directory;
  private final List<String> warnings = new ArrayList<>();
  private FakeNetbox netbox;
  private ObjectNode leaf;
  private ObjectNode spine;

  @BeforeEach
  void createFabric() throws IOException {
    netbox = new FakeNetbox();
    Files.writeString(directory.resolve("token"), "nbt_key.secret\r\n");
    netbox.addDevice("panel", "patch-panel");
    leaf = netbox.addDevice("leaf \"1\", östra", "tor");
    leaf.putObject("primary_ip4").put("address", "192.0.2.1/24");
    spine = netbox.addDevice("spine1", "spine");
    ObjectNode leafLag = netbox.addInterface(leaf, "Po1", "lag", 1001);
    ObjectNode spineLag = netbox.addInterface(spine, "Po7", "lag", 1007);
    for (int index = 1; index <= 2; index++) {
      FakeNetbox.connectInterfaces(
          netbox
              .addInterface(leaf, "Et" + index, "400gbase-x-osfp", index)
              .put("speed", 100_000_000)
              .set("lag", FakeNetbox.toBrief(leafLag)),
          netbox
              .addInterface(spine, "Et" + index, "1.6tbase-dr8", 10 + index)
              .set("lag", FakeNetbox.toBrief(spineLag)));
    }
    ObjectNode host = netbox.addDevice("host1", "server");
    ObjectNode hostPort = netbox.addInterface(host, "eth0", "2.5gbase-t", null);
    FakeNetbox.connectInterfaces(hostPort, netbox.addInterface(leaf, "Et3", "10gbase-t", 3));
    netbox.addAddress(hostPort, "10.0.0.1/24");
    netbox.addAddress(hostPort, "10.9.9.9/32").putObject("role").put("value", "vip");
    ObjectNode managementPort =
        netbox.addInterface(host, "bmc", "1000base-t", null).put("mgmt_only", true);
    netbox.addAddress(managementPort, "192.0.2.77/24");
    FakeNetbox.connectInterfaces(managementPort, netbox.addInterface(leaf, "Et4", "1000base-t", 4));
  }

  @AfterEach
  void stopServer() {
    netbox.close();
  }

  @Test
  void readsDevicesCablesAndBundlesAcrossPages() throws IOException {
    Inventory inventory = readInventory(netbox.getUrl(), "");

    assertThat(inventory.devices())
        .containsExactly(
            Row.ofDevice("leaf \"1\", östra", "tor", "east", "192.0.2.1"),
            Row.ofDevice("spine1", "spine", "east", ""),
            Row.ofDevice("host1", "host", "east", "10.0.0.1"));
    assertThat(inventory.links())
        .map(
            link ->
                Stream.of("a_ifindex", "a_bundle", "b_ifindex", "b_bundle", "speed_gbps")
                    .map(link::get)
                    .collect(Collectors.joining(",")))
        .containsExactly("1,1001,11,1007,100", "2,1001,12,1007,100", ",,3,,2.5");
    assertThat(inventory.completeHosts().toTopology(directory).getLinkCount()).isEqualTo(3);
    assertThat(warnings).isEmpty();
  }

  @Test
  void losesNoDeviceWhenAnEarlierOneIsDeletedBetweenPages() throws IOException {
    netbox.maxPageSize = 1;
    netbox.afterDevicePage = () -> netbox.tables.get(FakeNetbox.DEVICES).remove(1L);

    assertThat(readInventory(netbox.getUrl(), "").devices()).hasSize(3);
  }

  @Test
  void leavesOutPlannedDevicesUnlessTheFilterNamesThem() throws IOException {
    spine.putObject("status").put("value", "planned");

    assertThat(readInventory(netbox.getUrl(), "").links()).hasSize(1);
    assertThat(
            readInventory(netbox.getUrl(), "filter: {site: east, status: [active, planned]}")
                .links())
        .hasSize(3);
  }

  @Test
  void retriesAfterAGatewayError() throws IOException {
    netbox.remainingFailureCount.set(1);

    assertThat(readInventory(netbox.getUrl(), "").links()).hasSize(3);
  }

  @Test
  void sendsAVersion1TokenWithItsOwnKeyword() throws IOException {
    Files.writeString(directory.resolve("token"), "0123abcd");
    netbox.authorization = "Token 0123abcd";

    assertThat(readInventory(netbox.getUrl(), "").links()).hasSize(3);
  }

  @Test
  void namesARefusedTokenWithoutShowingIt() {
    netbox.authorization = "Bearer nbt_other";

    assertThatThrownBy(() -> readInventory(netbox.getUrl(), ""))
        .hasMessageContainingAll("403", "Invalid v2 token")
        .hasMessageNotContaining("secret");
  }

  @Test
  void followsNoRedirect() {
    assertThatThrownBy(() -> readInventory(netbox.getUrl() + "other", ""))
        .hasMessageContaining("redirected to /login/");
  }

  @Test
  void namesAnInterfaceWithoutAnIfindex() {
    FakeNetbox.connectInterfaces(
        netbox.addInterface(leaf, "Et9", "other", 9),
        netbox.addInterface(spine, "Et9", "other", null));

    assertThatThrownBy(() -> readInventory(netbox.getUrl(), ""))
        .hasMessageContaining("interface Et9 of spine1 has no ifindex");
  }

  @Test
  void warnsAboutABreakoutCableOnOneInterface() throws IOException {
    ObjectNode trunk = netbox.addInterface(spine, "Et9", "400gbase-dr4", 9);
    FakeNetbox.connectInterfaces(trunk, netbox.addInterface(leaf, "Et8", "100gbase-dr", 8));
    FakeNetbox.connectInterfaces(trunk, netbox.addInterface(leaf, "Et9", "100gbase-dr", 9));

    assertThat(readInventory(netbox.getUrl(), "").links()).hasSize(3);
    assertThat(warnings).singleElement().asString().contains("Et9 of spine1", "breakout");
  }

  @Test
  void lowersAKnownSpeedOnlyByARule() throws IOException {
    ObjectNode port = netbox.addInterface(leaf, "Et9", "100gbase-dr", 9);
    FakeNetbox.connectInterfaces(port, netbox.addInterface(spine, "Et9", "100gbase-dr", 9));
    readDifference("");
    port.put("speed", 25_000_000);

    assertThat(readDifference("")).isEmpty();
    assertThat(warnings).singleElement().asString().contains("keeps speed_gbps 100", "25");
    assertThat(readDifference("links: [{match: {a_interface: Et9}, set: {speed_gbps: 25}}]"))
        .singleElement()
        .asString()
        .endsWith("speed_gbps '100' -> '25'");
    assertThat(readDifference("")).isEmpty();
  }

  private List<String> readDifference(String rules) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("inventory.yaml"),
            "netbox: {url: '%s', token_file: token, host_roles: [server]}\n%s"
                .formatted(netbox.getUrl(), rules));
    try (InventorySync sync = new InventorySync(file, directory)) {
      return sync.readSource(false, warnings::add).difference().getLines();
    }
  }

  private Inventory readInventory(String url, String extraYaml) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("netbox.yaml"),
            "url: " + url + "\ntoken_file: token\nhost_roles: [server]\n" + extraYaml);
    return new NetboxSource(Yaml.readFile(file, NetboxConfig.class), file)
        .readInventory(Inventory.EMPTY, warnings::add);
  }
}
