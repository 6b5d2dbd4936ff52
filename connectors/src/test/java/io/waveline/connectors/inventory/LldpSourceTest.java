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
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @CsvSource({"240.127.1.1, 192.0.2.1, 0", "172.17.0.1, 172.17.0.1, 1"})
  void keepsTheAddressOfASwitchOrWarnsOfItsChange(
      String announcedAddress, String expectedAddress, int expectedWarningCount)
      throws IOException {
    readDifference("", false);
    writeNeighbors("spine", formatNeighbor("swp1", "leaf", "swp1", announcedAddress, true));
    readDifference("", false);

    assertThat(Files.readAllLines(directory.resolve("devices.csv")))
        .contains("leaf,switch,default,%s,opaque,,,".formatted(expectedAddress));
    assertThat(warnings)
        .hasSize(expectedWarningCount)
        .allMatch(warning -> warning.contains("address of switch leaf"));
  }

  @Test
  void warnsOfRegionsThatDifferOnlyInLetterCase() throws IOException {
    readDifference("switches: [{match: {name: spine}, set: {region: Default}}]", false);

    assertThat(warnings).singleElement().asString().contains("'Default' and 'default'");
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

  @ParameterizedTest
  @CsvSource({"swp2, spine3, swp2", "swp2, spine, swp3", "swp3, spine, swp3"})
  void removesACableWhosePortHearsASwitchWithoutAReport(
      String localPort, String systemName, String remotePort) throws IOException {
    readDifference("", false);
    Files.delete(directory.resolve("spine.neighbors"));
    writeNeighbors(
        "leaf",
        SPINE_1,
        setPortId(
            formatNeighbor(localPort, systemName, remotePort, "192.0.2.3", true),
            "ifname",
            remotePort));

    assertThat(readDifference("", false))
        .filteredOn(line -> line.startsWith("- link"))
        .singleElement()
        .asString()
        .contains("leaf:" + localPort);
    assertThat(warnings).anyMatch(warning -> warning.contains("is removed"));
  }

  @Test
  void keepsTheCableOfAHostThatAnnouncesAnotherNameAsABridge() throws IOException {
    readDifference("", false);
    writeNeighbors(
        "leaf", SPINE_1, SPINE_2, formatNeighbor("swp3", "hypervisor", "eth0", "10.0.0.1", true));

    assertThat(readDifference("", false)).isEmpty();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lowersAKnownSpeedOnlyByARule(boolean prune) throws IOException {
    readDifference("", false);
    replaceInInterfaces("100000", "25000");

    assertThat(readDifference("", prune)).isEmpty();
    assertThat(warnings).hasSize(3).allMatch(warning -> warning.contains("keeps speed_gbps 100"));
    assertThat(readDifference("links: [{match: {a_device: host1}, set: {speed_gbps: 10}}]", prune))
        .containsExactly("~ link host1:eth0-leaf:swp3: speed_gbps '100' -> '10'");
    assertThat(readDifference("", prune))
        .containsExactly("~ link host1:eth0-leaf:swp3: speed_gbps '10' -> '25'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesTheCableOfAMovedHost(boolean hasPortName) throws IOException {
    readDifference("", false);
    Path links = directory.resolve("links.csv");
    Files.writeString(
        links, Files.readString(links).replace(",eth0,", hasPortName ? ",eth0," : ",,"));
    writeNeighbors("leaf", SPINE_1, SPINE_2, HOST.replace("swp3", "swp4"));

    assertThat(readDifference("", false))
        .containsExactly("+ link host1:eth0-leaf:swp4", "- link host1:eth0-leaf:swp3");
  }

  @Test
  void keepsTheKnownCableOfAHostPortThatTwoPortsHaveHeard() throws IOException {
    readDifference("", false);
    writeNeighbors("leaf", SPINE_1, SPINE_2, HOST, HOST.replace("swp3", "swp4"));

    assertThat(readDifference("", false)).isEmpty();
    assertThat(warnings).anyMatch(warning -> warning.matches(".*leaf:swp4.*'eth0' of host.*"));
  }

  @Test
  void importsKeepsAndMovesHostPortsWithOneDescription() throws IOException {
    String first = setPortId(HOST.replace("eth0", "fabric"), "mac", "02:00:00:00:00:0a");
    String second = first.replace("swp3", "swp4").replace(":0a", ":0b");
    writeNeighbors("leaf", SPINE_1, first, second);
    assertThat(readDifference("", false))
        .contains("+ link host1:fabric-leaf:swp3", "+ link host1:fabric-leaf:swp4");
    assertThat(warnings).isEmpty();

    writeNeighbors("leaf", SPINE_1, first);
    assertThat(readDifference("", false)).isEmpty();
    assertThat(warnings).singleElement().asString().contains("host1:fabric-leaf:swp4 is kept");

    writeNeighbors("leaf", SPINE_1, first, second.replace("swp4", "swp2"));
    assertThat(readDifference("", false))
        .filteredOn(line -> !line.startsWith("~"))
        .containsExactly("+ link host1:fabric-leaf:swp2", "- link host1:fabric-leaf:swp4");
  }

  @Test
  void keepsADownCableOfAHostThatGetsAnotherPort() throws IOException {
    readDifference("", false);
    writeNeighbors(
        "leaf", SPINE_1, SPINE_2, formatNeighbor("swp4", "host1", "eth1", "10.0.0.1", false));

    assertThat(readDifference("", false)).containsExactly("+ link host1:eth1-leaf:swp4");
  }

  @ParameterizedTest
  @CsvSource({"other, 10.0.0.2, 0", "other, 10.0.0.1, 2", "same, 10.0.0.2, 2"})
  void leavesOutDifferentHostsWithOneName(String chassisId, String address, int expectedLinkCount)
      throws IOException {
    writeNeighbors(
        "leaf",
        SPINE_1,
        setChassisId(HOST, "same"),
        setChassisId(formatNeighbor("swp4", "host1", "eth1", address, false), chassisId));

    assertThat(readDifference("", false))
        .filteredOn(line -> line.startsWith("+ link host1"))
        .hasSize(expectedLinkCount);
    assertThat(warnings)
        .filteredOn(warning -> warning.contains("'host1'"))
        .hasSize(2 - expectedLinkCount);
  }

  @Test
  void leavesOutAnotherSitesSwitchWithTheSameHostName() throws IOException {
    writeNeighbors(
        "leaf",
        setChassisId(
            formatNeighbor("swp4", "spine.west.test", "swp4", "198.51.100.2", true), "west"),
        setChassisId(SPINE_1, "east"));

    assertThat(readDifference("", false))
        .filteredOn(line -> line.startsWith("+ link"))
        .containsExactly("+ link leaf:swp1-spine:swp1");
    assertThat(directory.resolve("devices.csv")).content().contains("192.0.2.2");
    assertThat(warnings).singleElement().asString().contains("leaf:swp4", "spine.west.test");
  }

  @Test
  void takesAHostsPortIdIfThatIsAName() throws IOException {
    writeNeighbors(
        "leaf", SPINE_1, setPortId(HOST.replace("eth0", "uplink to leaf"), "ifname", "eth0"));

    assertThat(readDifference("", false)).contains("+ link host1:eth0-leaf:swp3");
  }

  /**
   * Each cable is the numbers of the leaf's and the spine's port. Aliases are offset from names.
   */
  @ParameterizedTest
  @CsvSource({"12, 1, true", "12, 0, true", "12 21, 0, true", "12 21, 1, false", "11 22, 2, false"})
  void importsOnlyRealCablesFromPortAliases(String cables, int offset, boolean isResolvable)
      throws IOException {
    List<String> pairs = List.of(cables.split(" ", -1));
    List<String> switches = List.of("leaf", "spine");
    for (int side : new int[] {0, 1}) {
      writeNeighbors(
          switches.get(side),
          Stream.concat(
                  Stream.of(HOST.replace("swp3", "swp4")).limit(1 - side),
                  pairs.stream()
                      .map(
                          pair ->
                              setPortId(
                                  formatNeighbor(
                                      "swp" + pair.charAt(side),
                                      switches.get(1 - side),
                                      "uplink",
                                      "192.0.2." + (2 - side),
                                      true),
                                  "local",
                                  "swp" + (pair.charAt(1 - side) - '0' + offset))))
              .toArray(String[]::new));
    }

    assertThat(readDifference("", false))
        .filteredOn(line -> line.startsWith("+ link leaf"))
        .containsExactlyElementsOf(
            pairs.stream()
                .filter(_ -> isResolvable)
                .map(
                    pair ->
                        "+ link leaf:swp%c-spine:swp%c".formatted(pair.charAt(0), pair.charAt(1)))
                .toList());
    assertThat(warnings).hasSize(isResolvable ? 0 : 2 * pairs.size());
  }

  @Test
  void leavesOutAPortInTheManagementVrfButNotInAnother() throws IOException {
    replaceInInterfaces("\"swp2\":{", "\"swp2\":{\"vrfName\":\"mgmt\",");
    replaceInInterfaces("\"swp3\":{", "\"swp3\":{\"vrfName\":\"tenant\",");

    assertThat(readDifference("", false))
        .contains("+ link host1:eth0-leaf:swp3")
        .noneMatch(line -> line.contains("swp2"));
    assertThat(warnings).singleElement().asString().contains("leaf:swp2", "'mgmt'");
  }

  private void replaceInInterfaces(String text, String replacement) throws IOException {
    for (String name : List.of("leaf", "spine")) {
      Path file = directory.resolve(name + ".interfaces");
      Files.writeString(file, Files.readString(file).replace(text, replacement));
    }
  }

  private static String setChassisId(String neighbor, String id) {
    return neighbor.replace("\"chassis\":[{", "\"chassis\":[{\"id\":[{\"value\":\"" + id + "\"}],");
  }

  private static String setPortId(String neighbor, String type, String id) {
    return neighbor.replace("\"mac\"", "\"" + type + "\"").replace("02:00:00:00:00:01", id);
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
