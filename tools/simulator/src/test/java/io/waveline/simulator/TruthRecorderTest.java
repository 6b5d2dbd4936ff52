package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.decoding.DatagramDecoder;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TruthRecorderTest {
  @ParameterizedTest
  @ValueSource(strings = {"ipfix", "netflow9", "netflow5"})
  void countsEachRecordInTheWindowOfItsDatagram(String protocol) throws Exception {
    Simulation simulation =
        Simulations.create(
            1,
            """
            duration_s: 15
            events: []
            export: {both_directions: true, loss_rate: 0, duplicate_rate: 0, reorder_rate: 0, protocol: %s}
            """
                .formatted(protocol));
    TruthRecorder recorder = new TruthRecorder(simulation);
    DatagramDecoder decoder = new DatagramDecoder((_, _) -> {});
    Map<Long, Long> countsByWindow = new TreeMap<>();
    try (DatagramSource source =
        simulation.openSource(
            Partition.ALL, simulation.getStartMs(), simulation.getEndMs(), recorder)) {
      for (Datagram datagram = source.readNext(); datagram != null; datagram = source.readNext()) {
        FlowMessage message = decoder.decode(datagram);
        countsByWindow.merge(
            Windows.getStartMs(message.getExportTimeMs()),
            (long) message.getRecordCount(),
            Long::sum);
      }
    }
    assertThat(countsByWindow)
        .hasSize(3)
        .allSatisfy(
            (startMs, count) -> assertThat(recorder.getRecordCount(startMs)).isEqualTo(count));
  }
}
