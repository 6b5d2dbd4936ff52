package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.SampleDetails;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacketSamplingTest {
  /** The transfers of the real-TCP lab. */
  private static final String SCENARIO =
      """
      duration_s: 5
      fabric: {host_gbps: 10}
      routing: {changes_per_minute: 0}
      export: {protocol: sflow5, sampling_mode: packet, sampling_interval: 512, both_directions: true, every_hop: true}
      traffic:
        utilization: 0.005
        mss_bytes: 1448
        burstiness: 0
        drift_amplitude: 0
        services:
          - {median_bytes: 12300, size_sigma: 1, tail_index: 2.2, response_fraction: 1, reuse_fraction: 0.5, host_fraction: 1}
      """;

  @Test
  void eachSwitchSamplesItsOwnShareOfTheLoad() {
    Simulation simulation = Simulations.create(1, SCENARIO + "events: []");
    double[] firstHopOctets = new double[1];
    Map<Long, Integer> recordCountsByFlow = new HashMap<>();
    Simulations.observeAll(
        simulation,
        (flow, slice, _, _, _) -> {
          firstHopOctets[0] += slice.selectSwitch(0) ? 512.0 * (double) slice.octets : 0;
          recordCountsByFlow.merge(flow.id, 1, Integer::sum);
        });
    double payloadBytes = 0.005 * 1.25e9 * 5 * simulation.getNetwork().hostCount;
    assertThat(firstHopOctets[0] / payloadBytes).isBetween(1.02, 1.12);
    assertThat(
            recordCountsByFlow.values().stream()
                .mapToInt(Integer::intValue)
                .average()
                .orElseThrow())
        .isBetween(1.02, 1.3);
  }

  @ParameterizedTest
  @CsvSource({"0.01, 0.063", "0.05, 0.19"})
  void sackShareIsThatOfLinux(double lossRate, double labShare) {
    Simulation simulation =
        Simulations.create(
            1,
            SCENARIO
                + "events: [{type: loss, repeat: 96, start_s: -10, direction: down, loss_rate: %s, target: {tier: host}}]"
                    .formatted(lossRate));
    DoubleSummaryStatistics sacks = new DoubleSummaryStatistics();
    Simulations.observeAll(
        simulation,
        (_, slice, record, _, _) -> {
          if (slice.octets <= 64 && (record.tcpFlags & Capture.SYN) == 0) {
            sacks.accept((record.sampleDetails & SampleDetails.SACK) == 0 ? 0 : 1);
          }
        });
    assertThat(sacks.getAverage() / labShare).isBetween(0.75, 1.1);
  }
}
