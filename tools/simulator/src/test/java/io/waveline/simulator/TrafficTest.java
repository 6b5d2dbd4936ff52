package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.scenario.Event.Tier;
import io.waveline.simulator.traffic.LinkLoads;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
  /** Sizes without a heavy tail, so that half a minute of samples measures a load. */
  private static final String STEADY =
      """
      duration_s: 40
      routing: {changes_per_minute: 0}
      traffic:
        drift_amplitude: 0
        services:
          - {name: files, port: 1, median_bytes: 5.0e+5, size_sigma: 0.5, tail_index: 5, paced_fraction: 0}
          - {name: calls, port: 2, median_bytes: 2.0e+4, size_sigma: 0.5, tail_index: 5}
          - {name: logs, port: 3, persistent: true, share: 1, paced_mbps: 1, paced_sigma: 0.3}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"flow", "packet"})
  void sampledBytesAddUpToTheLinkLoads(String mode) {
    Simulation simulation =
        Simulations.create(
            1,
            STEADY
                + "fabric: {regions: 2, border_switches: true}\nevents: []\nexport: {sampling_mode: "
                + mode
                + "}");
    double[] measured = measureLoads(simulation);
    ClosNetwork network = simulation.getNetwork();
    LinkLoads loads = simulation.getTraffic().getLoads();

    for (Tier tier : Tier.values()) {
      double expected = 0;
      double actual = 0;
      double error = 0;
      for (int link = 2 * network.getFirstLink(tier); link < 2 * network.getEndLink(tier); link++) {
        expected += loads.getLoad(link);
        actual += measured[link];
        error += Math.abs(measured[link] - loads.getLoad(link));
        assertThat(measured[link]).isLessThan(loads.getCapacity(link));
      }
      assertThat(actual).as("%s", tier).isCloseTo(expected, withinPercentage(12));
      assertThat(error / expected).as("%s", tier).isLessThan(0.2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "flow, 'incast, block_bytes: 1.0e+6'",
    "packet, 'incast, block_bytes: 1.0e+6'",
    "flow, 'elephants, direction: down, target: {tier: spine}'",
    "packet, 'elephants, direction: down, target: {tier: rack}'"
  })
  void congestionFillsItsLinkAndSlowsTheBystanders(String mode, String event) {
    String base = STEADY + "export: {sampling_mode: " + mode + "}\n";
    Simulation simulation =
        Simulations.create(2, base + "events: [{type: " + event + ", start_s: -20}]");
    int downlink = 2 * simulation.getOtherEvents().getFirst().link() + 1;

    assertThat(measureLoads(simulation)[downlink])
        .isCloseTo(simulation.getTraffic().getLoads().getCapacity(downlink), withinPercentage(10));
    if (mode.equals("flow")) {
      assertThat(findSlowedFlows(simulation, Simulations.create(2, base + "events: []"), 2))
          .hasSizeGreaterThan(50);
    }
  }

  @Test
  void elephantsFillTheirLinkAfterADrainChangesThePaths() {
    String elephants =
        "{type: elephants, label: full, start_s: -20, direction: up, target: {tier: rack}}";
    String drain = "{type: drain, start_s: -10, target: {same_as: full, tier: rack}}";
    Simulation simulation =
        Simulations.create(
            2, STEADY + "fabric: {planes: 4}\nevents: [%s, %s]".formatted(elephants, drain));
    int uplink = 2 * simulation.getOtherEvents().getFirst().link();

    assertThat(measureLoads(simulation)[uplink])
        .isGreaterThan(0.9 * simulation.getTraffic().getLoads().getCapacity(uplink));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "loss, loss_rate: 0.05",
        "latency, added_latency_ms: 5",
        "reduced_rate, rate_factor: 0.01",
        "blackhole",
        "flapping"
      })
  void hurtFlowsAreThoseAtLeastTwiceAsSlowAsWithoutTheFault(String fault) {
    String base =
        "duration_s: 30\nrouting: {changes_per_minute: 0}\nexport: {active_timeout_s: 600}\n";
    Simulation faulty =
        Simulations.create(
            3,
            base
                + "events: [{type: "
                + fault
                + ", start_s: 1, direction: down, target: {tier: rack}}]");
    Set<Long> hurt = new HashSet<>();
    Set<Long> hurtThroughAcks = new HashSet<>();
    Set<Long> comparable = readDurations(Simulations.create(3, base + "events: []")).keySet();
    int downlink = 2 * faulty.getFaults().getFirst().link() + 1;
    Simulations.observeAll(
        faulty,
        (flow, slice, _, _, _) -> {
          if (!slice.hurtingFaults.isEmpty() && comparable.contains(flow.id)) {
            hurt.add(flow.id);
            if (!Simulations.traceData(faulty, flow, slice.startUs).contains(downlink)) {
              hurtThroughAcks.add(flow.id);
            }
          }
        });

    assertThat(hurt)
        .hasSizeGreaterThan(50)
        .containsAll(findSlowedFlows(faulty, Simulations.create(3, base + "events: []"), 2));
    assertThat(hurtThroughAcks).isNotEmpty();
  }

  @Test
  void surgeMultipliesTheRecordsButNotTheBytes() {
    String base = "duration_s: 8\n";
    List<Simulation> simulations =
        List.of(
            Simulations.create(4, STEADY.replace("duration_s: 40\n", base) + "events: []"),
            Simulations.create(
                4,
                STEADY.replace("duration_s: 40\n", base)
                    + "events: [{type: surge, start_s: -20, load_factor: 1.3}]"));
    double[] records = new double[2];
    double[] octets = new double[2];
    IntStream.range(0, 2)
        .forEach(
            index ->
                Simulations.observeAll(
                    simulations.get(index),
                    (_, _, record, _, _) -> {
                      records[index]++;
                      octets[index] += (double) record.octets;
                    }));

    assertThat(records[1] / records[0]).isBetween(9.0, 11.0);
    assertThat(octets[1] / octets[0]).isBetween(1.15, 1.5);
  }

  /** Returns bytes per microsecond on each directed link, from the exported data records. */
  private static double[] measureLoads(Simulation simulation) {
    double[] loads = new double[2 * simulation.getNetwork().getLinkCount()];
    double scale =
        simulation.getTraffic().getSampling().interval()
            / (1e6 * simulation.getScenario().durationS());
    Simulations.observeAll(
        simulation,
        (flow, slice, record, _, _) -> {
          Route route = Simulations.traceData(simulation, flow, slice.startUs);
          for (int hop = 0; !flow.isAckOnly && hop < route.getLinkCount(); hop++) {
            loads[route.getLink(hop)] += record.octets * scale;
          }
        });
    return loads;
  }

  private static Set<Long> findSlowedFlows(Simulation disturbed, Simulation healthy, int factor) {
    Map<Long, Long> healthyDurationsUs = readDurations(healthy);
    Set<Long> slowed = new HashSet<>();
    readDurations(disturbed)
        .forEach(
            (id, durationUs) -> {
              if (healthyDurationsUs.containsKey(id)
                  && durationUs > factor * healthyDurationsUs.get(id)) {
                slowed.add(id);
              }
            });
    return slowed;
  }

  /** Returns the durations of the transfers that have more than one packet. */
  private static Map<Long, Long> readDurations(Simulation simulation) {
    Map<Long, Long> durationsUs = new HashMap<>();
    Simulations.observeAll(
        simulation,
        (flow, slice, _, _, _) -> {
          if (!flow.isPersistent && slice.packets > 1) {
            durationsUs.merge(flow.id, slice.endUs - slice.startUs, Long::sum);
          }
        });
    return durationsUs;
  }
}
