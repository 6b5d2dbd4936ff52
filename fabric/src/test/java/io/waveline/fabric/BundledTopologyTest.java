package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.IpAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BundledTopologyTest {
  static final String DEVICES =
      """
      name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
      t1,tor,east,192.0.2.1,murmur3,1,flow,64
      t2,tor,east,192.0.2.2,murmur3,2,flow,64
      s1,spine,east,,,,,
      dual,host,east,10.0.0.1 fd00::1 10.8.0.0/24,,,,
      bonded,host,east,10.8.0.64/26  10.0.0.2,,,,
      single,host,east,fd00:1::/64,,,,
      """;
  static final String LINKS =
      """
      id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps,a_bundle,b_bundle
      D1,dual,1,t1,1,25,9,101
      D2,t2,1,dual,1,25,101,9
      B1,bonded,1,t1,2,25,,
      B2,bonded,2,t1,3,25,,
      S1,single,1,t2,2,25,,
      U1,t1,49,s1,1,100,500,501
      U2,s1,2,t1,50,100,501,500
      U3,t2,49,s1,3,100,,
      U4,t2,50,s1,4,100,0,0
      """;

  private final Topology topology = parseTopology(DEVICES, LINKS);

  @Test
  void numbersHostLinksBeforeOtherLinks() {
    assertThat(IntStream.range(0, topology.getLinkCount()).mapToObj(topology::getLinkId))
        .containsExactly("D1", "B1", "S1", "D2", "B2", "U1", "U2", "U3", "U4");
    assertThat(topology.getHostLinkCount()).isEqualTo(5);
    assertThat(topology.listAttachedSwitches(topology.findDevice("dual")))
        .containsExactly(topology.findDevice("t1"), topology.findDevice("t2"));
  }

  @Test
  void givesAHostAnAddressOutsideTheLongerPrefixesOfOthers() {
    Topology nested = parseTopology(DEVICES.replace("fd00:1::/64", "10.8.0.0/16"), LINKS);

    assertThat(nested.getHostAddress(nested.findDevice("single"))).hasToString("10.8.1.0");
    assertThat(nested.getHostAddress(nested.findDevice("dual"))).hasToString("10.0.0.1");
  }

  @Test
  void selectsAddressesFromAllPrefixesOfAHostAndFromNoOtherHost() {
    int host = topology.findDevice("dual");

    assertThat(new Random(1).longs(200).mapToObj(bits -> topology.selectHostAddress(host, bits)))
        .allMatch(address -> topology.findHost(address) == host)
        .contains(IpAddress.parse("10.0.0.1"), IpAddress.parse("fd00::1"))
        .anyMatch(Prefix.parse("10.8.0.128/25")::contains);
  }

  @Test
  void bundlesLinksWithOneLagOrOneHost() {
    Bundles bundles = topology.getBundles();
    assertThat(listIds(bundles.findEgressLinks(topology.findDevice("s1"), 501)))
        .containsExactly("U1", "U2");
    assertThat(listIds(bundles.expandLink(2 * topology.findLink("B2") + 1)))
        .containsExactly("B1", "B2");
    assertThat(listIds(bundles.expandLink(2 * topology.findLink("D1")))).containsExactly("D1");
    assertThat(listIds(bundles.expandLink(2 * topology.findLink("U3")))).containsExactly("U3");
  }

  @Test
  void encodingIgnoresRowOrderAndSurvivesRoundTrips(@TempDir Path directory) throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      assertThat(parseTopology(shuffleRows(DEVICES, seed), shuffleRows(LINKS, seed)).encode())
          .isEqualTo(topology.encode());
    }
    Topology.decode(topology.encode()).writeCsv(directory);
    assertThat(Topology.load(directory).encode()).isEqualTo(topology.encode());
  }

  @Test
  void findsTheHostWithTheLongestMatch() {
    Random random = new Random(1);
    for (int run = 0; run < 50; run++) {
      Map<Prefix, String> hostByPrefix = new TreeMap<>();
      for (int index = 0; index < 40; index++) {
        IpAddress address = createAddress(random);
        int length = (address.isIpv4() ? 32 : 68) - random.nextInt(9);
        hostByPrefix.put(Prefix.containing(address, length), "h" + index);
      }
      TopologyBuilder builder = new TopologyBuilder().addDevice(topology.getDevice(0));
      int ifindex = 0;
      for (Map.Entry<Prefix, String> entry : hostByPrefix.entrySet()) {
        builder.addDevice(Device.ofHost(entry.getValue(), "east", List.of(entry.getKey())));
        builder.addLink(new Link(entry.getValue(), entry.getValue(), 1, "t1", ++ifindex, 25));
      }
      Topology nested = builder.build();
      for (int index = 0; index < 500; index++) {
        IpAddress address = createAddress(random);
        int expected =
            hostByPrefix.keySet().stream()
                .filter(prefix -> prefix.contains(address))
                .max(Comparator.comparingInt(Prefix::length))
                .map(prefix -> nested.findDevice(hostByPrefix.get(prefix)))
                .orElse(Topology.NONE);
        assertThat(nested.findHost(address)).isEqualTo(expected);
        IpAddress other = createAddress(random);
        int[] hosts = new int[2];
        nested
            .getHostIndex()
            .findDevices(
                new long[] {address.high(), other.high()},
                new long[] {address.low(), other.low()},
                2,
                hosts,
                new long[2]);
        assertThat(hosts).containsExactly(expected, nested.findHost(other));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          10.8.0.64/26 | 10.8.0.0/24 | devices.csv:6: duplicate address 10.8.0.0/24
          10.8.0.64/26 | 10.8.0.65/26 | has host bits set; expected 10.8.0.64/26
          100,500,501 | 100,2,501 | links.csv:7: bundle 2 of 't1' is the ifindex of link 'B1'
          t1,50,100 | t1,500,100 | links.csv:8: ifindex 500 of 't1' is the bundle of link 'U1'
          t1,2,25,, | t1,2,25,,101 | links.csv:4: bundle 101 of 't1' leads to both 'dual' and 'bonded'
          100,500,501 | 100,Po1,501 | links.csv:7: a_bundle is 'Po1'; expected an integer
          """)
  void reportsInvalidRows(String original, String replacement, String message) {
    assertThatThrownBy(
            () ->
                parseTopology(
                    DEVICES.replace(original, replacement), LINKS.replace(original, replacement)))
        .hasMessageContaining(message);
  }

  /** The IPv6 addresses differ on both sides of the boundary between the halves. */
  private static IpAddress createAddress(Random random) {
    return random.nextBoolean()
        ? IpAddress.ofIpv4(random.nextInt(512))
        : new IpAddress(0xfd00L << 48 | random.nextInt(32), (long) random.nextInt(16) << 60);
  }

  private List<String> listIds(int[] directedLinks) {
    return Arrays.stream(directedLinks).mapToObj(link -> topology.getLinkId(link >> 1)).toList();
  }

  private static String shuffleRows(String table, int seed) {
    List<String> lines = new ArrayList<>(table.lines().toList());
    Collections.shuffle(lines.subList(1, lines.size()), new Random(seed));
    return String.join("\n", lines);
  }

  static Topology parseTopology(String devices, String links) {
    return Topology.parse(
        devices.getBytes(StandardCharsets.UTF_8), links.getBytes(StandardCharsets.UTF_8));
  }
}
