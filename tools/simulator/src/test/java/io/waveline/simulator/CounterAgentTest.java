package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.Datagram;
import io.waveline.flow.InterfaceCounters;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CounterAgentTest {
  private static final int DATAGRAM_HEADER_BYTES = 28;
  private static final int SAMPLE_HEADER_BYTES = 28;
  private static final int COUNTER_BYTES = 88;

  // Offsets in the structure if_counters of sFlow version 5.
  private static final int SPEED = 8;
  private static final int STATUS = 20;
  private static final int INPUT_PACKETS = 32;
  private static final int INPUT_ERRORS = 48;
  private static final int OUTPUT_OCTETS = 56;
  private static final int OUTPUT_PACKETS = 64;
  private static final int OUTPUT_DISCARDS = 76;

  private record Sample(long timeUs, ByteBuffer counters) {}

  /** The first and the last sample of one port. */
  private record Span(Sample first, Sample last) {
    double getIncrease(int offset) {
      return Integer.toUnsignedLong(last.counters.getInt(offset) - first.counters.getInt(offset))
          * 1.0;
    }

    double getUtilization() {
      return 8e6
          * (double) (last.counters.getLong(OUTPUT_OCTETS) - first.counters.getLong(OUTPUT_OCTETS))
          / (double) (last.timeUs - first.timeUs)
          / (double) last.counters.getLong(SPEED);
    }
  }

  @Test
  void countersShowUnsampledLoadCarrierSpeedAndSomeLosses() {
    Map<Integer, Span> ports =
        pollFirstSwitch(
            Simulations.create(
                1,
                """
        fabric: {hosts_per_rack: 12, host_gbps: 10}
        events:
          - {type: bulk_copy, start_s: -60, duration_s: 200, direction: down, loss_rate: 0.01, target: {link: L0}}
          - {type: host_power_off, start_s: -60, duration_s: 200, target: {link: L1}}
          - {type: reduced_rate, start_s: -60, duration_s: 200, rate_factor: 0.1, target: {link: L2}}
          - {type: host_shaper, label: rack, start_s: -60, duration_s: 200, rate_factor: 0.1, target: {link: L3}}
          - {type: loss, repeat: 8, start_s: -60, duration_s: 200, direction: up, loss_rate: 0.02, target: {same_as: rack, tier: host}}
        """));

    Span copy = ports.get(1);
    assertThat(copy.getUtilization()).isBetween(0.9, 1.0);
    assertThat(copy.getIncrease(OUTPUT_DISCARDS) / copy.getIncrease(OUTPUT_PACKETS))
        .isBetween(0.009, 0.011);
    assertThat(ports.get(2).last.counters.getInt(STATUS)).isEqualTo(InterfaceCounters.ADMIN_UP);
    assertThat(ports.get(2).getUtilization()).isZero();
    assertThat(ports.get(3).last.counters.getLong(SPEED)).isEqualTo(1_000_000_000L);
    assertThat(ports.get(4).last.counters.getLong(SPEED)).isEqualTo(10_000_000_000L);
    assertThat(
            IntStream.rangeClosed(5, 12)
                .mapToObj(ports::get)
                .map(
                    port ->
                        Math.round(
                            100
                                * port.getIncrease(INPUT_ERRORS)
                                / port.getIncrease(INPUT_PACKETS))))
        .as("errors in percent, on silent and on reported faults")
        .containsOnly(0L, 2L);
  }

  private static Map<Integer, Span> pollFirstSwitch(Simulation simulation) {
    DatagramQueue queue = new DatagramQueue();
    CounterAgent agent = new CounterAgent(simulation, 0, queue);
    for (int second = 0; second < 90; second++) {
      agent.pollPorts(1000 * simulation.getStartMs() + 1_000_000L * second);
    }
    Map<Integer, Span> spansByIfindex = new TreeMap<>();
    for (Datagram datagram = queue.pollThrough(Long.MAX_VALUE);
        datagram != null;
        datagram = queue.pollThrough(Long.MAX_VALUE)) {
      for (int offset = DATAGRAM_HEADER_BYTES + SAMPLE_HEADER_BYTES;
          offset < datagram.length;
          offset += SAMPLE_HEADER_BYTES + COUNTER_BYTES) {
        Sample sample =
            new Sample(
                datagram.captureTimeUs,
                ByteBuffer.wrap(Arrays.copyOfRange(datagram.data, offset, offset + COUNTER_BYTES)));
        spansByIfindex.merge(
            sample.counters.getInt(0),
            new Span(sample, sample),
            (earlier, _) -> new Span(earlier.first, sample));
      }
    }
    return spansByIfindex;
  }
}
