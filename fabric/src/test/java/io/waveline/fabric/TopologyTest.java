package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TopologyTest {
  private static final String DEVICES =
      """
      name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
      t1,tor,east,192.0.2.1,murmur3,4294967295,flow,64
      "s,1",spine,east,,opaque,,,
      h1,host,east,10.0.0.1,,,,
      h2,host,east,fd00::2,,,,
      """;
  private static final String LINKS =
      """
      id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps
      L1,t1,1,h1,1,25
      L2,h2,1,t1,2,2.5
      L3,"s,1",7,t1,4000000000,400
      """;

  @Test
  void readsEveryColumn() {
    Topology topology = parse(DEVICES, LINKS);
    int rack = topology.findSwitch(IpAddress.parse("192.0.2.1"));
    assertThat(topology.getDevice(rack))
        .isEqualTo(
            new Device(
                "t1",
                "tor",
                "east",
                IpAddress.parse("192.0.2.1"),
                EcmpHash.MURMUR3,
                -1,
                SamplingMode.FLOW,
                64));
    int host = topology.findHost(IpAddress.parse("fd00::2"));
    assertThat(topology.getAttachedSwitch(host)).isEqualTo(rack);
    assertThat(topology.findIngressLink(rack, 2)).isEqualTo(topology.getUplink(host));
    assertThat(topology.getSpeedGbps(topology.findLink("L2"))).isEqualTo(2.5);
    int uplink = topology.findEgressLink(rack, (int) 4_000_000_000L);
    assertThat(topology.getDeviceName(topology.getTargetDevice(uplink))).isEqualTo("s,1");
    assertThat(topology.getTargetIfindex(uplink)).isEqualTo(7);
    assertThat(topology.findEgressLink(rack, 3)).isEqualTo(Topology.NONE);
    assertThat(topology.findHost(IpAddress.parse("192.0.2.1"))).isEqualTo(Topology.NONE);
  }

  @Test
  void fileSavedBySpreadsheetEqualsCleanFile() {
    String devices =
        "\ufeffNotes, Name ,ROLE,Region,Address,ECMP Hash,ecmp_seed,sampling_mode,"
            + "sampling_interval,\r\n\r\n"
            + "\"two\nlines\", t1 ,tor,east,192.0.2.1\u00a0,Murmur3,4294967295,Flow,64,\r\n"
            + ",,,,,,,,,\r\n"
            + ", \"s,1\" ,spine,east,,opaque,17,,0\r\n"
            + ",h1,Host,east,\"10.0.0.1\"\r\n"
            + ",h2,host,east,FD00:0::2,,,,";
    assertThat(parse(devices, LINKS.replace("\n", "\r")).encode())
        .isEqualTo(parse(DEVICES, LINKS).encode());
  }

  @Test
  void acceptsASeparatorLineATitleAndDecimalCommas() {
    String links = LINKS.replace(',', ';').replace("s;1", "s,1").replace("2.5", "2,5");
    assertThat(
            parse(
                    "Devices; exported 8 January\n\n" + DEVICES,
                    "\ufeffsep=;\r\n" + links.replace(";7;", ";7,00;"))
                .encode())
        .isEqualTo(parse(DEVICES, LINKS).encode());
    assertThatThrownBy(() -> parse(DEVICES, "sep=;\n" + links.replace("2,5", "1,600")))
        .hasMessageContaining("links.csv:4: speed_gbps is '1,600'; expected 1600 or 1.600");
  }

  @Test
  void refusesAPointThatCouldSeparateThousands() {
    String links = LINKS.replace("2.5", "1.600");
    assertThat(parse(DEVICES, links).encode())
        .isEqualTo(parse(DEVICES, LINKS.replace("2.5", "1.6")).encode());
    assertThatThrownBy(() -> parse(DEVICES, links.replace(',', ';').replace("s;1", "s,1")))
        .hasMessageContaining("speed_gbps is '1.600'; expected 1600 or 1.6000");
    String tabbedLinks =
        """
        id a_device a_ifindex b_device b_ifindex speed_gbps
        first a 1 b 1 1.600
        second a 2 b 2 2,5
        """
            .replace(' ', '\t');
    String devices =
        DEVICES.lines().findFirst().orElseThrow() + "\na,spine,r,,opaque\nb,spine,r,,opaque";
    assertThatThrownBy(() -> parse(devices, tabbedLinks))
        .hasMessageContaining("links.csv:2: speed_gbps is '1.600'");
  }

  @Test
  void findsTheSeparatorAfterAColumnNameWithAComma() {
    String links = LINKS.replace(',', ';').replace("s;1", "s,1");
    for (String name : List.of("\"Site, hall\";", "Site, hall;")) {
      assertThat(parse(DEVICES, links.replaceAll("(?m)^", name)).encode())
          .isEqualTo(parse(DEVICES, LINKS).encode());
    }
  }

  @Test
  void acceptsSemicolonsTabsAndIntegersWithAPoint() {
    String devices = DEVICES.replace(',', '\t').replace("s\t1", "s,1").replace("64", "64.0");
    String links = LINKS.replace(',', ';').replace("s;1", "s,1");
    assertThat(parse(devices, links).encode()).isEqualTo(parse(DEVICES, LINKS).encode());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          name,role | title,role | devices.csv:1: the header has no column 'name'
          region,address | region,address,Address | devices.csv:1: the header has two columns
          h2,host | h1,host | devices.csv:5: duplicate device name 'h1'
          fd00::2 | 10.0.0.1 | devices.csv:5: duplicate address 10.0.0.1
          10.0.0.1 | 10.0.1 | devices.csv:4: address is '10.0.1'
          10.0.0.1 | `` | devices.csv:4: address is ''
          192.0.2.1 | `` | devices.csv:2: exporting switch 't1' has no address
          murmur3 | md5 | devices.csv:2: ecmp_hash is 'md5'
          4294967295 | 4.29E+09 | devices.csv:2: ecmp_seed is '4.29E+09'
          4294967295 | 4294967296 | devices.csv:2: ecmp_seed is '4294967296'
          flow,64 | flows,64 | devices.csv:2: sampling_mode is 'flows'
          flow,64 | flow,0 | devices.csv:2: sampling_interval is '0'
          flow,64 | flow,4,096 | devices.csv:2: the row has 9 fields
          h1,host | "h1,host | devices.csv:4: invalid UTF-8 CSV
          L2,h2,1,t1,2,2.5 | `` | devices.csv:5: host 'h2' has no link
          L2,h2 | L1,h2 | links.csv:3: duplicate link id 'L1'
          L2,h2 | L2,h3 | links.csv:3: unknown device 'h3'
          L2,h2 | L2,h1 | devices.csv:5: host 'h2' has no link
          L1,t1 | L1,h2 | links.csv:2: link 'L1' connects two hosts
          L2,h2 | L2,t1 | links.csv:3: both ends are on 't1'
          t1,2,2.5 | t1,1,2.5 | links.csv:3: ifindex 1 of 't1' is already used by link 'L1'
          2.5 | 100G | links.csv:3: speed_gbps is '100G'
          2.5 | 0 | links.csv:3: speed_gbps 0.0 is not a positive number
          """)
  void refusesWithFileLineAndCause(String original, String replacement, String expectedMessage) {
    String devices = DEVICES.replace(original, replacement);
    String links = devices.equals(DEVICES) ? LINKS.replace(original, replacement) : LINKS;
    assertThatThrownBy(() -> parse(devices, links))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void encodingDoesNotDependOnRowOrderOrLinkOrientation(@TempDir Path directory)
      throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.values());
      byte[] expected = fabric.topology.encode();
      Collections.shuffle(fabric.devices, new Random(seed));
      Collections.shuffle(fabric.links, new Random(seed));
      fabric.links.replaceAll(
          link ->
              new Link(
                  link.id(),
                  link.bDevice(),
                  link.bIfindex(),
                  link.aDevice(),
                  link.aIfindex(),
                  link.speedGbps()));
      RandomFabric.buildTopology(fabric.devices, fabric.links).writeCsv(directory);
      assertThat(Topology.load(directory).encode()).isEqualTo(expected);
      assertThat(Topology.decode(expected).encode()).isEqualTo(expected);
    }
  }

  @Test
  void switchesOfOnePodAreAdjacentWhateverTheirNamesAndAddresses() {
    List<Device> devices = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    for (String name : List.of("spine", "agg0", "agg1", "tor0", "tor1", "tor2", "tor3")) {
      devices.add(new Device(name, "switch", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0));
    }
    for (int rack = 0; rack < 4; rack++) {
      devices.add(Device.ofHost("host" + rack, "", IpAddress.ofIpv4(rack + 1)));
      links.add(new Link("edge" + rack, "host" + rack, 1, "tor" + rack, 1, 25));
      links.add(new Link("rack" + rack, "tor" + rack, 2, "agg" + rack % 2, rack, 100));
      links.add(new Link("core" + rack, "agg" + rack % 2, 10 + rack, "spine", rack, 100));
    }
    Topology topology = RandomFabric.buildTopology(devices, links);
    assertThat(IntStream.range(0, topology.getDeviceCount()).mapToObj(topology::getDeviceName))
        .containsExactly(
            "tor0", "tor2", "agg0", "tor1", "tor3", "agg1", "spine", "host0", "host2", "host1",
            "host3");
  }

  @Test
  void addressIndexMatchesAMapForDenseAndScatteredAddresses() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Map<IpAddress, Integer> expected = new HashMap<>();
      List<Device> devices = new ArrayList<>();
      int alignmentBits = random.nextInt(40);
      for (int rack = random.nextInt(30); rack > 0; rack--) {
        long high = random.nextInt(2);
        long low = ((long) random.nextInt(-50, 50) << alignmentBits) + seed % 3;
        for (int host = random.nextInt(20); host > 0; host--) {
          IpAddress address = new IpAddress(high, low++);
          if (expected.putIfAbsent(address, devices.size()) == null) {
            devices.add(Device.ofHost("host", "", address));
          }
        }
      }
      AddressIndex index =
          new BlockAddressIndex(devices.toArray(Device[]::new), 0, devices.size(), _ -> 0);
      assertThat(index.findDevice(5, 0)).isEqualTo(Topology.NONE);
      for (IpAddress address : expected.keySet()) {
        for (long step : new long[] {0, -1, 1, 1L << random.nextInt(64)}) {
          IpAddress probe = new IpAddress(address.high(), address.low() + step);
          assertThat(index.findDevice(probe.high(), probe.low()))
              .isEqualTo(expected.getOrDefault(probe, Topology.NONE));
        }
      }
    }
  }

  private static Topology parse(String devices, String links) {
    return Topology.parse(devices.getBytes(UTF_8), links.getBytes(UTF_8));
  }

  @Test
  void keepsInterfaceNamesWithTheirEnds(@TempDir Path output) throws IOException {
    Topology topology =
        new TopologyBuilder()
            .addDevice(new Device("s", "tor", "", null, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0))
            .addDevice(Device.ofHost("h", "", IpAddress.parse("10.0.0.1")))
            .addLink(new Link("edge", "s", 7, "h", 1, 25, "Ethernet1/7", "eth0", false))
            .build();
    topology.writeCsv(output);

    assertThat(List.of(topology, Topology.decode(topology.encode()), Topology.load(output)))
        .map(copy -> copy.getLink(0))
        .containsOnly(new Link("edge", "h", 1, "s", 7, 25, "eth0", "Ethernet1/7", false));
  }

  @ParameterizedTest
  @CsvSource({"TRUE,'',no", "0,yes,false", "'',False,1"})
  void keepsVerifiedColumns(String ecmp, String sampling, String speed, @TempDir Path output)
      throws IOException {
    Topology topology =
        parse(
            DEVICES
                .replace(
                    "interval\n", "interval,ecmp_verified,sampling_verified,counters_verified\n")
                .replace(",64\n", ",64," + ecmp + "," + sampling + "," + speed + "\n"),
            LINKS
                .replace("gbps\n", "gbps,speed_verified\n")
                .replace(",400\n", ",400," + speed + "\n"));
    topology.writeCsv(output);

    for (Topology copy :
        List.of(topology, Topology.decode(topology.encode()), Topology.load(output))) {
      int rack = copy.findDevice("t1");
      assertThat(copy.isEcmpVerified(rack)).isEqualTo(ecmp.equals("TRUE"));
      assertThat(copy.getDevice(rack).isSamplingVerified()).isEqualTo(sampling.equals("yes"));
      assertThat(copy.isSpeedVerified(copy.findLink("L3"))).isEqualTo(speed.equals("1"));
      assertThat(copy.getDevice(rack).isCountersVerified()).isEqualTo(speed.equals("1"));
      assertThat(copy.isSpeedVerified(copy.findLink("L1"))).isFalse();
      assertThat(copy.isEcmpVerified(copy.findDevice("h1"))).isFalse();
      assertThat(copy.encode()).isEqualTo(topology.encode());
    }
  }

  @Test
  void refusesAnInvalidBoolean() {
    String devices =
        DEVICES.replace("interval\n", "interval,ecmp_verified\n").replace(",64\n", ",64,maybe\n");
    assertThatThrownBy(() -> parse(devices, LINKS))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("ecmp_verified is 'maybe'; expected true, false or an empty field");
  }

  @Test
  void keepsVtepAddresses(@TempDir Path output) throws IOException {
    Topology topology =
        parse(
            DEVICES
                .replace("interval\n", "interval,vtep_address\n")
                .replace(",64\n", ",64,10.9.0.1\n"),
            LINKS);
    topology.writeCsv(output);

    Topology copy = Topology.load(output);
    assertThat(copy.getDevice(copy.findDevice("t1")).getVtepAddress())
        .isEqualTo(IpAddress.parse("10.9.0.1"));
    assertThat(copy.getContentHash()).isEqualTo(topology.getContentHash());
  }

  @Test
  void failedExportLeavesTheExistingFiles(@TempDir Path output) throws IOException {
    Path devices = Files.writeString(output.resolve("devices.csv"), "earlier");
    Path links = Files.createDirectory(output.resolve("links.csv"));

    assertThatIOException().isThrownBy(() -> parse(DEVICES, LINKS).writeCsv(output));

    assertThat(devices).hasContent("earlier");
    try (Stream<Path> files = Files.list(output)) {
      assertThat(files).containsExactlyInAnyOrder(devices, links);
    }
  }
}
