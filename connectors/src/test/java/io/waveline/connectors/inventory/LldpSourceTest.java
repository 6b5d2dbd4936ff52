package io.waveline.connectors.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.Yaml;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LldpSourceTest {
  private static final String CONFIG =
      """
      lldp:
        switches: [leaf, spine]
        neighbors_command: [cat, "{switch}.neighbors"]
        interfaces_command: [cat, "{switch}.interfaces"]
        bundles_command: [cat, "{switch}.bundles"]
      """;
  private static final String HOST = formatNeighbor("swp3", "host1", "eth0", "10.0.0.1", false);
  private static final String SPINE_1 =
      formatNeighbor("swp1", "SPINE.example.net", "swp1", "192.0.2.2", true);
  private static final String SPINE_2 =
      formatNeighbor("swp2", "SPINE.example.net", "swp2", "192.0.2.2", true);
  private static final String LEAF_1 = formatNeighbor("swp1", "leaf", "swp1", "192.0.2.1", true);

  @TempDir Path directory;
  private final List<String> warnings = new CopyOnWriteArrayList<>();

  @BeforeEach
  void createFabric() throws IOException {
    writeInterfaces("leaf", 0, "None");
    writeInterfaces("spine", 10, "None");
    writeNeighbors("leaf", SPINE_1, SPINE_2, HOST);
    writeNeighbors("spine", LEAF_1);
  }

  @Test
  void buildsTheFilesFromBothEndsOrOne() throws IOException {
    readDifference(
        """
        switches:
        - {match: {name: "l.*"}, set: {role: tor, sampling_mode: packet, sampling_interval: 4096}}
        links:
        - {match: {a_device: host1}, set: {speed_gbps: 2.5}}
        """,
        false);

    assertThat(Files.readAllLines(directory.resolve("devices.csv")))
        .contains(
            "leaf,tor,default,192.0.2.1,opaque,,packet,4096",
            "spine,switch,default,192.0.2.2,opaque,,,",
            "host1,host,default,10.0.0.1,,,,")
        .hasSize(4);
    assertThat(Files.readAllLines(directory.resolve("links.csv")))
        .contains(
            "leaf:swp1-spine:swp1,leaf,1,spine,11,100,swp1,swp1",
            "leaf:swp2-spine:swp2,leaf,2,spine,12,100,swp2,swp2",
            "host1:eth0-leaf:swp3,host1,1,leaf,3,2.5,eth0,swp3")
        .hasSize(4);
    assertThat(warnings).isEmpty();
  }

  @Test
  void keepsACableThatIsDownUntilItIsPruned() throws IOException {
    readDifference("", false);
    writeNeighbors("leaf", SPINE_1);

    assertThat(readDifference("", false)).isEmpty();
    assertThat(warnings).hasSize(2).allMatch(warning -> warning.contains("is kept"));
    assertThat(readDifference("", true))
        .containsExactlyInAnyOrder(
            "- device host1", "- link host1:eth0-leaf:swp3", "- link leaf:swp2-spine:swp2");
  }

  @Test
  void replacesAMovedCable() throws IOException {
    readDifference("", false);
    writeNeighbors(
        "leaf", SPINE_1, HOST, formatNeighbor("swp2", "spine", "swp3", "192.0.2.2", true));

    assertThat(readDifference("", false))
        .containsExactly("+ link leaf:swp2-spine:swp3", "- link leaf:swp2-spine:swp2");
  }

  @Test
  void followsNewIfindexesAlsoOfACableThatIsDown() throws IOException {
    readDifference("", false);
    writeNeighbors("leaf", SPINE_1, HOST);
    writeInterfaces("spine", 11, "None");

    assertThat(readDifference("", false))
        .containsExactly(
            "~ link leaf:swp1-spine:swp1: b_ifindex '11' -> '12'",
            "~ link leaf:swp2-spine:swp2: b_ifindex '12' -> '13'");
  }

  @Test
  void keepsTheIdsOfAHandWrittenInventory() throws IOException {
    readDifference("", false);
    Files.writeString(
        directory.resolve("links.csv"),
        """
        id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps
        L1,spine,11,leaf,1,100
        L2,leaf,2,spine,12,100
        L3,leaf,3,host1,7,100
        """);

    assertThat(readDifference("", false)).hasSize(3).allMatch(line -> line.startsWith("~ link L"));
    assertThat(readDifference("", true)).isEmpty();
  }

  @Test
  void keepsAKnownSwitchThatDoesNotAnswer() throws IOException {
    readDifference("", false);
    Files.delete(directory.resolve("spine.neighbors"));

    assertThat(readDifference("", false)).isEmpty();
    assertThat(warnings)
        .anyMatch(warning -> warning.contains("'cat spine.neighbors' exited with status 1"));
    assertThatThrownBy(() -> readDifference("", true)).hasMessageContaining("spine.neighbors");
  }

  @Test
  void leavesOutAPortWhoseEndsDisagree() throws IOException {
    writeNeighbors("spine", LEAF_1, formatNeighbor("swp3", "leaf", "swp2", "192.0.2.1", true));

    assertThat(readDifference("", false)).noneMatch(line -> line.contains("leaf:swp2"));
    assertThat(warnings).singleElement().asString().contains("leaf:swp2", "2 switch ports");
  }

  @Test
  void readsTheBundlesOfBondMembers() throws IOException {
    writeInterfaces("spine", 10, "Bond");
    Files.writeString(
        directory.resolve("spine.bundles"),
        """
        [{"ifname":"swp1","master":"swp4","linkinfo":{"info_slave_kind":"bond"}},
         {"ifname":"swp2","master":"swp3","linkinfo":{"info_slave_kind":"bridge"}}]
        """);
    InventoryConfig config =
        Yaml.parse("test", CONFIG.getBytes(StandardCharsets.UTF_8), InventoryConfig.class);

    assertThat(
            config
                .createSource(directory.resolve("config"))
                .readInventory(Inventory.EMPTY, warnings::add)
                .links())
        .map(link -> link.get("b_bundle"))
        .containsExactly("14", "", "");
  }

  @Test
  void keepsTheFilesInUseWhenTheResultIsInvalid() throws IOException {
    readDifference("", false);

    assertThatThrownBy(() -> readDifference("links: [{set: {speed_gbps: fast}}]", false))
        .hasMessageContainingAll("pending/links.csv", "speed_gbps");
    assertThatThrownBy(() -> readDifference("links: [{set: {speed: 10}}]", false))
        .hasMessageContaining("unknown column 'speed'");
    assertThat(readDifference("", false)).isEmpty();
  }

  private List<String> readDifference(String rules, boolean prune) throws IOException {
    try (InventorySync sync =
        new InventorySync(
            Files.writeString(directory.resolve("inventory.yaml"), CONFIG + rules), directory)) {
      return sync.readSource(prune, warnings::add).difference().getLines();
    }
  }

  private void writeInterfaces(String name, int ifindexOffset, String slaveType)
      throws IOException {
    Files.writeString(
        directory.resolve(name + ".interfaces"),
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                port ->
                    "\"swp%d\":{\"index\":%d,\"speed\":100000,\"interfaceSlaveType\":\"%s\"}"
                        .formatted(port, ifindexOffset + port, slaveType))
            .collect(Collectors.joining(",", "{", "}")));
  }

  private void writeNeighbors(String name, String... neighbors) throws IOException {
    Files.writeString(
        directory.resolve(name + ".neighbors"),
        "{\"lldp\":[{\"interface\":[" + String.join(",", neighbors) + "]}]}");
  }

  private static String formatNeighbor(
      String localPort, String name, String port, String address, boolean isRouter) {
    return """
        {"name":"%s","chassis":[{"name":[{"value":"%s"}],
          "mgmt-ip":[{"value":"fe80::1"},{"value":"%s"}],
          "capability":[{"type":"Router","enabled":%s}]}],
         "port":[{"id":[{"type":"mac","value":"02:00:00:00:00:01"}],"descr":[{"value":"%s"}]}]}
        """
        .formatted(localPort, name, address, isRouter, port);
  }
}
