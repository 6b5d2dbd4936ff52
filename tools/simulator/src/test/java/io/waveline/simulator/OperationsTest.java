package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.simulator.Capture.Entry;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.scenario.OperationCatalog;
import io.waveline.simulator.scenario.ScenarioLoader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The signature that each kind of operation leaves in the records. The target is host 5. */
@Tag("integration")
class OperationsTest {
  private static final int HOST = 5;

  @Test
  void crashedHostSendsNothingWhileClientsRepeatTheirSyn() {
    Capture capture = captureEvent("type: host_crash, detection_s: 600, boot_s: 5");

    assertThat(capture.selectEntries(10, 30, entry -> entry.sender() == HOST)).isEmpty();
    assertThat(capture.selectEntries(10, 22, entry -> entry.receiver() == HOST))
        .hasSizeGreaterThan(50)
        .allMatch(entry -> entry.tcpFlags() == Capture.SYN && entry.destinationPort() <= 81)
        .as("SYNs at 0, 1 and 3 s")
        .allMatch(entry -> entry.packets() == 3 && entry.durationS() == 3);
    assertThat(capture.selectEntries(30, 35, entry -> entry.sender() == HOST))
        .anyMatch(entry -> entry.tcpFlags() == Capture.RST_ACK);
  }

  @Test
  void demandFallsBeforeADrainedHostGoesDown() {
    Capture capture = captureEvent("type: host_reboot, drain_s: 15, residual_share: 0");

    Predicate<Entry> isOnHost = entry -> entry.involvesHost(HOST);
    assertThat(capture.selectEntries(20, 25, isOnHost))
        .hasSizeBetween(1, capture.selectEntries(5, 10, isOnHost).size() / 3)
        .noneMatch(entry -> entry.tcpFlags() == Capture.SYN);
    assertThat(capture.selectEntries(25, 35, isOnHost)).isEmpty();
  }

  @Test
  void closedPortAnswersWithResetWhileTheOtherPortServes() {
    Capture capture = captureEvent("type: closed_port, services: 1");

    Map<Integer, Set<Boolean>> resetsByPort =
        capture
            .selectEntries(11, 29, entry -> entry.sender() == HOST && entry.sourcePort() <= 81)
            .stream()
            .collect(
                Collectors.groupingBy(
                    Entry::sourcePort,
                    Collectors.mapping(
                        entry -> entry.tcpFlags() == Capture.RST_ACK && entry.packets() == 1,
                        Collectors.toSet())));
    assertThat(resetsByPort.values()).containsExactlyInAnyOrder(Set.of(true), Set.of(false));
  }

  @Test
  void starvationMultipliesDurationsAndAddsNoPacket() {
    Predicate<Entry> isShort = entry -> entry.involvesHost(HOST) && entry.packets() < 100;
    List<Entry> healthy =
        captureEvent("type: cpu_starvation, factor: 1, wait_ms: 0").selectEntries(10, 25, isShort);
    List<Entry> starved =
        captureEvent("type: cpu_starvation, factor: 10, wait_ms: 0, duty_cycle: 1")
            .selectEntries(10, 25, isShort);

    assertThat(sumValues(starved, Entry::durationS) / sumValues(healthy, Entry::durationS))
        .isBetween(9.9, 10.1);
    assertThat(sumValues(starved, Entry::packets)).isEqualTo(sumValues(healthy, Entry::packets));
  }

  @Test
  void tenantLimitLeavesTheOtherServiceFast() {
    Capture capture =
        captureEvent(
            "type: tenant_rate_limit, services: 1, inbound: false, flow_mbps: 2, queue_delay_ms: 0, loss_rate: 0");

    List<Double> meansS =
        capture
            .selectEntries(10, 25, entry -> entry.sender() == HOST && !entry.isAckOnly())
            .stream()
            .collect(
                Collectors.groupingBy(
                    entry -> Math.min(entry.sourcePort(), entry.destinationPort()),
                    Collectors.averagingDouble(Entry::durationS)))
            .values()
            .stream()
            .sorted()
            .toList();
    assertThat(meansS.getFirst()).isLessThan(0.02);
    assertThat(meansS.getLast()).isGreaterThan(0.3);
  }

  @Test
  void sweepHasOneSourceAndItsRateAfterSampling() {
    Capture capture =
        captureEvent(
            "type: host_sweep, scope: fabric, probes_per_second: 5000, filtered_fraction: 0");

    List<Entry> probes = capture.selectEntries(0, 40, entry -> entry.tcpFlags() == Capture.SYN);
    assertThat(probes).allMatch(entry -> entry.sender() == HOST);
    assertThat(probes.size() * capture.simulation().getTraffic().getSampling().interval())
        .isBetween(85_000, 115_000);
    assertThat(capture.selectEntries(0, 40, entry -> entry.tcpFlags() == Capture.RST_ACK))
        .hasSameSizeAs(probes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"both_directions: true", "sampling_mode: packet, sampling_interval: 65536"})
  void partitionsOfARunWithEveryKindAddUpToTheWhole(String exportKey) {
    Simulation simulation =
        Simulations.create(
            2,
            """
        duration_s: 30
        export: {%s}
        events: [{type: operations, kinds: %s, mix: uniform, repeat: 330, start_s: {uniform: [0, 25]}, duration_s: 3}]
        """
                .formatted(exportKey, OperationCatalog.BUILT_IN.kinds().keySet()));

    assertThat(simulation.getOtherEvents().stream().map(placed -> placed.event().type()))
        .hasSameElementsAs(OperationCatalog.BUILT_IN.kinds().keySet());
    assertThat(
            sumOctets(simulation, new Partition(0, 2)) + sumOctets(simulation, new Partition(1, 2)))
        .isPositive()
        .isEqualTo(sumOctets(simulation, Partition.ALL));
  }

  @Test
  void kindsAreDrawnByTheirWeeklyCountsAtTheGivenRate() {
    List<Event> events =
        ScenarioLoader.parse(
                "test",
                "extends: tiny\nduration_s: 3900\nevents: [{type: operations, per_host_hour: 25}]"
                    .getBytes(StandardCharsets.UTF_8),
                1,
                Map.of())
            .events();

    assertThat(events)
        .hasSize(96 * 25)
        .extracting(Event::type)
        .isSubsetOf(OperationCatalog.BUILT_IN.kinds().keySet());
    assertThat(events.stream().filter(event -> event.type().equals("host_reboot")))
        .as("one sixth")
        .hasSizeBetween(340, 460);
    assertThat(
            OperationCatalog.BUILT_IN.kinds().values().stream()
                .mapToInt(OperationCatalog.Kind::weeklyCount)
                .sum())
        .isBetween(280_000, 350_000);
  }

  @Test
  void followingEventHasTheSameLinkAndARelativeStart() {
    Simulation simulation =
        Simulations.create(
            1, "events: [{type: shuffle, repeat: 3, every_s: 4, then: {type: loss, start_s: 7}}]");

    assertThat(simulation.getFaults())
        .hasSize(3)
        .zipSatisfy(
            simulation.getOtherEvents(),
            (fault, event) -> {
              assertThat(fault.link()).isEqualTo(event.link());
              assertThat(fault.getStartMs()).isEqualTo(event.getStartMs() + 7000);
            });
  }

  @Test
  void invalidOperationsAreRefusedWithTheirCause() {
    assertThatThrownBy(() -> captureEvent("type: operations, kinds: [reboot]"))
        .hasMessageContainingAll("events.0.kinds", "host_reboot");
    assertThatThrownBy(() -> captureEvent("type: host_crash, residual_share: 2"))
        .hasMessageContaining("residual_share is 2");
    assertThatThrownBy(() -> captureEvent("type: link_drain"))
        .hasMessageContaining("expected rack or spine");
  }

  private static Capture captureEvent(String keys) {
    return Capture.create(
        "",
        """
      duration_s: 40
      traffic:
        host_skew: 0
        connect_timeout_s: 7
        host_pause_probability: 0
        background_loss_rate: 0
        services:
          - {port: 80, host_fraction: 1, reuse_fraction: 0, median_bytes: 1.0e+5}
          - {port: 81, host_fraction: 1, reuse_fraction: 0, median_bytes: 1.0e+5}
      events: [{start_s: 10, duration_s: 20, target: {link: L5}, %s}]
      """
            .formatted(keys));
  }

  private static double sumValues(List<Entry> entries, ToDoubleFunction<Entry> value) {
    return entries.stream().mapToDouble(value).sum();
  }

  private static long sumOctets(Simulation simulation, Partition partition) {
    long[] octets = {0};
    Simulations.drainSource(
        simulation.openSource(
            partition,
            simulation.getStartMs(),
            simulation.getEndMs(),
            (_, _, record, _, _) -> octets[0] += record.octets));
    return octets[0];
  }
}
