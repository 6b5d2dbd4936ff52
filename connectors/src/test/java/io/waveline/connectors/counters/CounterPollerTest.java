package io.waveline.connectors.counters;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.connectors.TopologySchedule;
import io.waveline.connectors.counters.CounterSource.PortSample;
import io.waveline.connectors.counters.MetricSchema.Preset;
import io.waveline.fabric.Topology;
import io.waveline.flow.InterfaceCounters;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sample's octet count is an id, so each test can state the link that must receive it. */
class CounterPollerTest {
  private static final long START_MS = 1_000_000;
  private static final Topology TOPOLOGY =
      Topology.parse(
          """
          name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
          leaf,tor,r,192.0.2.1,opaque,,,
          spine,spine,r,192.0.2.2,opaque,,,
          numbered,host,r,10.0.0.1,,,,
          repeated,host,r,10.0.0.2,,,,
          unnamed,host,r,10.0.0.3,,,,
          outer,host,r,10.0.0.4/30,,,,
          inner,host,r,10.0.0.4,,,,
          covered,host,r,10.0.0.2/31,,,,
          """
              .getBytes(StandardCharsets.UTF_8),
          """
          id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps,a_interface,b_interface
          up1,leaf,51,spine,1,100,swp49,swp1
          up2,leaf,52,spine,2,100,swp50,swp2
          numbered0,numbered,1,leaf,1,25,eth0,swp1
          numbered1,numbered,2,leaf,2,25,eth1,swp2
          repeated0,repeated,1,leaf,3,25,eth0,swp3
          repeated1,repeated,1,leaf,4,25,eth1,swp4
          unnamed0,unnamed,2,leaf,5,25,,swp5
          outer0,outer,1,leaf,6,25,eth0,swp6
          inner0,inner,1,leaf,7,25,eth0,swp7
          covered0,covered,1,leaf,8,25,eth0,swp8
          """
              .getBytes(StandardCharsets.UTF_8));

  private final CounterPoller.Context context =
      new CounterPoller.Context(new TopologySchedule.Version(START_MS, Long.MAX_VALUE, TOPOLOGY));
  private final List<String> warnings = new CopyOnWriteArrayList<>();
  private final List<InterfaceCounters> sentCounters = new CopyOnWriteArrayList<>();
  private final Exporter snmp = new Exporter(Preset.SNMP_EXPORTER);
  private final Exporter node = new Exporter(Preset.NODE_EXPORTER);
  private long nowMs = START_MS;

  @Test
  void matchesTheNamedPortsOfAHostOnlyByName() throws IOException {
    snmp.addSample("numbered", "1", "lo", 1).addSample("numbered", "2", "eth0", 2);
    snmp.addSample("numbered", "3", "eth1", 3).addSample("unnamed", "2", "eth0", 4);

    assertThat(snmp.pollSamples())
        .containsExactlyInAnyOrder("numbered0=2", "numbered1=3", "unnamed0=4");
    assertThat(snmp.addSample("numbered", "2", "", 5).pollSamples()).isEmpty();
    assertThat(warnings).singleElement().asString().contains("'numbered' has no port");
  }

  @Test
  void keepsTheCountersOfAHostWhosePrefixBeginsWithAnotherHostsAddress() throws IOException {
    node.addSample("outer", "", "eth0", 1).addSample("inner", "", "eth0", 2);

    assertThat(node.pollSamples()).containsExactlyInAnyOrder("outer0=1", "inner0=2");
  }

  @Test
  void omitsAHostWhoseAddressesAllBelongToOtherHosts() throws IOException {
    node.addSample("covered", "", "eth0", 1).addSample("inner", "", "eth0", 2);

    assertThat(node.pollSamples()).containsExactly("inner0=2");
    assertThat(warnings).singleElement().asString().contains("'covered'", "longer prefixes");
  }

  @Test
  void omitsHostPortsThatShareAnIfindex() throws IOException {
    node.addSample("repeated", "", "eth0", 1).addSample("repeated", "", "eth1", 2);

    assertThat(node.pollSamples()).isEmpty();
    assertThat(warnings).anyMatch(warning -> warning.matches("port 'eth1'.*several ports.*"));
  }

  @Test
  void omitsSwitchPortsWhoseNameAndIfindexDisagree() throws IOException {
    snmp.addSample("leaf", "51", "swp50", 1).addSample("leaf", "53", "swp49", 2);
    snmp.addSample("leaf", "1", "port 1", 3).addSample("leaf", "2", "", 4);

    assertThat(snmp.pollSamples()).containsExactlyInAnyOrder("numbered0=3", "numbered1=4");
    assertThat(warnings).hasSize(2).allMatch(warning -> warning.contains("another ifindex"));
  }

  @Test
  void omitsADeviceThatTwoDomainsMatchEvenWhileOneIsDown() throws IOException {
    snmp.addSample("leaf.east.test", "51", "", 1).addSample("leaf.west.test:161", "51", "", 2);
    snmp.addSample("spine.east.test:161", "1", "", 3).addSample("SPINE.east.test", "2", "", 4);

    assertThat(snmp.pollSamples()).containsExactlyInAnyOrder("up1=3", "up2=4");
    assertThat(warnings)
        .hasSize(2)
        .allMatch(warning -> warning.contains("leaf.east.test") && warning.contains("leaf.west"));
    assertThat(snmp.addSample("leaf.west.test:161", "51", "", 5).pollSamples()).isEmpty();
  }

  @Test
  void omitsAnotherDomainThatAppearsWhileTheScrapesOfTheFirstFail() throws IOException {
    assertThat(snmp.addSample("leaf.east.test", "51", "", 1).pollSamples()).hasSize(1);
    snmp.failingTargets = Set.of("leaf.east.test");

    assertThat(snmp.addSample("leaf.west.test", "51", "", 2).pollSamples()).isEmpty();
  }

  @Test
  void prefersAWholeNameOrAnAddressToANameWithADomain() throws IOException {
    snmp.addSample("leaf:161", "51", "", 1).addSample("leaf.west.test", "51", "", 2);
    snmp.addSample("192.0.2.2", "2", "", 3).addSample("spine.west.test", "2", "", 4);

    assertThat(snmp.pollSamples()).containsExactlyInAnyOrder("up1=1", "up2=3");
  }

  @Test
  void keepsAPortToThePresetWithErrorCountersWhileThatIsScraped() throws IOException {
    Exporter gnmic = new Exporter(Preset.GNMIC);
    assertThat(node.addSample("leaf", "", "swp49", 1).pollSamples()).containsExactly("up1=1");
    for (int round = 0; round < 10; round++) {
      assertThat(gnmic.addSample("leaf", "", "swp49", 2).pollSamples()).containsExactly("up1=2");
      node.addSample("leaf", "", "swp49", 3).addSample("leaf", "", "swp50", 4);
      assertThat(node.pollSamples()).containsExactly("up2=4");
    }

    nowMs += 60_000;
    assertThat(node.addSample("leaf", "", "swp49", 5).pollSamples()).containsExactly("up1=5");
  }

  @Test
  void takesSpeedAndStatusFromAnotherPresetWhileThatIsScraped() throws IOException {
    Exporter gnmic = new Exporter(Preset.GNMIC);
    for (int speedGbps : new int[] {100, 25, 100}) {
      node.addSample("leaf", "", "swp49", 1).setGauges(speedGbps, 0).pollSamples();
      for (int status : new int[] {1, 0}) {
        node.addSample("leaf", "", "swp49", 1).setGauges(speedGbps, status).pollSamples();

        assertThat(gnmic.addSample("leaf", "", "swp49", 2).pollSamples()).containsExactly("up1=2");
        assertLastGauges(speedGbps, status);
      }
    }

    nowMs += 60_000;
    gnmic.addSample("leaf", "", "swp49", 3).pollSamples();
    assertLastGauges(0, 1);
  }

  @Test
  void prefersTheGaugesOfTheSelectedPresetUnlessTheyAreUnknown() throws IOException {
    node.addSample("leaf", "", "swp49", 1).setGauges(25, 0).pollSamples();
    node.addSample("leaf", "", "swp49", 1).setGauges(25, 0).pollSamples();

    snmp.addSample("leaf", "51", "swp49", 2).setGauges(100, 1).pollSamples();
    assertLastGauges(100, 1);
    snmp.addSample("leaf", "51", "swp49", 3).setGauges(0, 1).pollSamples();
    assertLastGauges(25, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.0.2.1:161", "leaf", "leaf.former.test"})
  void followsARenamedTargetOnceTheFormerIsNoLongerListed(String formerTarget) throws IOException {
    assertThat(snmp.addSample(formerTarget, "51", "", 1).pollSamples()).containsExactly("up1=1");
    snmp.samples.add(new PortSample(formerTarget, "51", "", START_MS, Map.of()));
    assertThat(snmp.addSample("leaf.east.test", "51", "", 2).pollSamples()).isEmpty();

    assertThat(snmp.addSample("leaf.east.test", "51", "", 3).pollSamples())
        .containsExactly("up1=3");
  }

  @Test
  void omitsAnotherSitesTargetThatAppearedWhileTheDeviceWasScraped() throws IOException {
    snmp.addSample("192.0.2.1", "51", "", 1).pollSamples();
    snmp.addSample("leaf.west.test", "51", "", 2);
    nowMs += 1_000;
    assertThat(snmp.addSample("192.0.2.1", "51", "", 3).pollSamples()).containsExactly("up1=3");

    nowMs += 3_600_000;
    assertThat(snmp.addSample("leaf.west.test", "51", "", 4).pollSamples()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "sw49, 51, up1=1, 0",
    "sw50, 51, , 1",
    "swport50, 51, , 1",
    "sw49, 53, , 1",
    "sw4, 51, , 1",
    "swx50, 51, up1=1, 0",
    "swp490, 53, , 0",
    "sw49, '', , 0"
  })
  void checksAnAbbreviatedNameAgainstTheIfindex(
      String name, String ifindex, @Nullable String expected, int expectedWarningCount)
      throws IOException {
    assertThat(snmp.addSample("leaf", ifindex, name, 1).pollSamples())
        .isEqualTo(Stream.ofNullable(expected).toList());
    assertThat(warnings)
        .filteredOn(warning -> warning.contains("another ifindex"))
        .hasSize(expectedWarningCount);
  }

  @Test
  void omitsASampleFromBeforeTheTopology() throws IOException {
    nowMs = START_MS - 1;

    assertThat(snmp.addSample("leaf", "51", "", 1).pollSamples()).isEmpty();
    assertThat(snmp.addSample("leaf", "51", "", 2).pollSamples()).containsExactly("up1=2");
  }

  @ParameterizedTest
  @CsvSource({
    "900, 0, , 0, false",
    "900, 30, 700, 30, false",
    "900, , 700, 200, true",
    "900, , , 900, true",
    "0, , 700, 0, true"
  })
  void countsOnlyDamagedFramesAsFarAsTheCountersAllow(
      double errorCount,
      @Nullable Double damagedCount,
      @Nullable Double oversizedCount,
      int expectedCount,
      boolean isUnclassified)
      throws IOException {
    Map<PortMetric, Double> values = snmp.addSample("leaf", "51", "", 1).samples.getLast().values();
    values.put(PortMetric.INPUT_ERRORS, errorCount);
    values.compute(PortMetric.INPUT_DAMAGED_FRAMES, (_, _) -> damagedCount);
    values.compute(PortMetric.INPUT_OVERSIZED_FRAMES, (_, _) -> oversizedCount);
    snmp.pollSamples();

    assertThat(sentCounters.getLast().inputErrors()).isEqualTo(expectedCount);
    assertThat((sentCounters.getLast().status() & InterfaceCounters.UNCLASSIFIED_ERRORS) != 0)
        .isEqualTo(isUnclassified);
  }

  @Test
  void sendsEachPortOnceIfAScrapeArrivesInParts() throws IOException {
    snmp.addSample("leaf", "51", "", 1).addSample("leaf", "52", "", 2);
    PortSample formerSample = snmp.samples.getLast();
    assertThat(snmp.pollSamples()).hasSize(2);
    List<PortSample> scrape =
        List.copyOf(snmp.addSample("leaf", "51", "", 3).addSample("leaf", "52", "", 4).samples);

    snmp.samples.set(1, formerSample);
    assertThat(snmp.pollSamples()).containsExactly("up1=3");
    snmp.samples.addAll(scrape);
    assertThat(snmp.pollSamples()).containsExactly("up2=4");
    snmp.samples.addAll(scrape);
    assertThat(snmp.pollSamples()).isEmpty();
  }

  private void assertLastGauges(long expectedSpeedGbps, int expectedStatus) {
    InterfaceCounters counters = sentCounters.getLast();
    assertThat(counters.speedBps()).isEqualTo(expectedSpeedGbps * 1_000_000_000);
    assertThat((counters.status() & InterfaceCounters.OPERATIONAL_UP) != 0)
        .isEqualTo(expectedStatus == 1);
  }

  private final class Exporter implements CounterSource {
    private final Preset preset;
    private final CounterPoller poller;
    private final List<PortSample> samples = new ArrayList<>();
    private Set<String> failingTargets = Set.of();

    Exporter(Preset preset) {
      this.preset = preset;
      poller = new CounterPoller(this, preset, warnings::add);
    }

    Exporter addSample(String target, String ifindex, String name, double id) {
      Map<PortMetric, Double> values =
          new EnumMap<>(Map.of(PortMetric.INPUT_OCTETS, id, PortMetric.OUTPUT_OCTETS, id));
      if (preset != Preset.NODE_EXPORTER) {
        values.put(PortMetric.INPUT_ERRORS, 0.0);
      }
      samples.add(new PortSample(target, ifindex, name, nowMs, values));
      return this;
    }

    Exporter setGauges(int speedGbps, double status) {
      samples
          .getLast()
          .values()
          .putAll(Map.of(PortMetric.SPEED, speedGbps * 1e9, PortMetric.UP, status));
      return this;
    }

    /** Returns "link=id" for each sent sample, with the link that the cluster would look up. */
    List<String> pollSamples() throws IOException {
      nowMs += 5_000;
      List<String> results = new CopyOnWriteArrayList<>();
      poller.pollSource(
          context,
          nowMs,
          sample -> {
            int device =
                sample.isHost()
                    ? TOPOLOGY.findHost(sample.address())
                    : TOPOLOGY.findSwitch(sample.address());
            sentCounters.addAll(sample.ports());
            for (var port : sample.ports()) {
              int link = TOPOLOGY.findEgressLink(device, port.ifindex()) >> 1;
              results.add(TOPOLOGY.getLink(link).id() + "=" + port.inputOctets());
            }
          });
      samples.clear();
      return results;
    }

    @Override
    public Map<String, Long> listTargets(long timeMs) {
      return samples.stream()
          .collect(Collectors.toMap(PortSample::target, PortSample::timeMs, Math::max));
    }

    @Override
    public Set<String> listFailingTargets(Set<String> absentTargets, long timeMs) {
      return failingTargets;
    }

    @Override
    public List<PortSample> readSamples(List<String> targets, long timeMs) {
      return samples.stream().filter(sample -> targets.contains(sample.target())).toList();
    }

    @Override
    public void close() {}
  }
}
