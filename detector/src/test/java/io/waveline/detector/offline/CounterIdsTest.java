package io.waveline.detector.offline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.common.IpAddress;
import io.waveline.detector.step.WindowResult;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.window.StarFabric;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Streams with three templates or sFlow source ports pass through the whole step. */
class CounterIdsTest {
  private static final int EXPORTER_COUNT = 30;
  private static final int MESSAGES_PER_WINDOW = 40;
  private static final int RECORDS_PER_MESSAGE = 5;
  private static final int RESTART_WINDOW = 6;
  private static final int FIRST_LOSSY_WINDOW = 10;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "IPFIX, true",
    "IPFIX, false",
    "NETFLOW9, true",
    "NETFLOW9, false",
    "SFLOW5, true",
    "SFLOW5, false"
  })
  void measuresCoverageThroughARestartAndLoss(ExportProtocol protocol, boolean isCounterShared) {
    StarFabric fabric = new StarFabric(EXPORTER_COUNT);
    int[][] sequences = new int[EXPORTER_COUNT][];
    Arrays.setAll(sequences, _ -> random.ints(3, 100, 2_000).toArray());
    byte[] checkpoint = {};
    for (int window = 0; window < 16; window++) {
      List<byte[]> messages = new ArrayList<>();
      for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
        for (int index = 0; index < MESSAGES_PER_WINDOW; index++) {
          if (window == RESTART_WINDOW && index == exporter) {
            Arrays.fill(sequences[exporter], 0);
          }
          int id = random.nextInt(3);
          int counter = isCounterShared ? 0 : id;
          long timeMs = StarFabric.START_MS + 5_000L * window + 5_000 * index / MESSAGES_PER_WINDOW;
          if (window < FIRST_LOSSY_WINDOW || random.nextInt(10) > 0) {
            messages.add(
                createMessage(protocol, exporter, 256 + id, sequences[exporter][counter], timeMs));
          }
          sequences[exporter][counter] += protocol.countsRecords() ? RECORDS_PER_MESSAGE : 1;
        }
      }
      WindowResult result =
          WindowAnalyzer.analyze(fabric.createContext(window), checkpoint, messages);
      checkpoint = result.checkpoint();

      assertThat(result.verdict().window().recordCount())
          .isEqualTo((long) RECORDS_PER_MESSAGE * messages.size());
      assertThat(result.verdict().window().coverage())
          .as("coverage of window %d", window)
          .isCloseTo((double) messages.size() / EXPORTER_COUNT / MESSAGES_PER_WINDOW, within(0.02));
    }
  }

  @Test
  void givesASharedCounterTheSameDigestWithoutTemplateIds() {
    List<String> digests = new ArrayList<>();
    for (boolean statesIds : new boolean[] {true, false}) {
      List<byte[]> messages = new ArrayList<>();
      for (int sequence = 0; sequence < 10; sequence++) {
        int id = statesIds ? 256 + sequence % 2 : 0;
        messages.add(
            createMessage(
                ExportProtocol.NETFLOW9, 0, id, sequence, StarFabric.START_MS + 500L * sequence));
      }
      digests.add(
          WindowAnalyzer.analyze(new StarFabric(1).createContext(0), new byte[0], messages)
              .verdict()
              .window()
              .digest());
    }

    assertThat(digests.getFirst()).isEqualTo(digests.getLast());
  }

  private byte[] createMessage(
      ExportProtocol protocol, int exporter, int id, int sequence, long timeMs) {
    IpAddress address = StarFabric.getExporter(exporter);
    boolean isSflow = protocol == ExportProtocol.SFLOW5;
    FlowMessageWriter writer =
        new FlowMessageWriter()
            .start(protocol, address.high(), address.low(), isSflow ? id : 0, 0, sequence, timeMs);
    if (!isSflow && id != 0) {
      writer.addTemplateId(id);
    }
    for (int index = 0; index < RECORDS_PER_MESSAGE; index++) {
      writer.addRecord(new FlowRecord());
    }
    return writer
        .finish(
            isSflow ? random.nextLong() : timeMs,
            protocol.countsRecords() ? RECORDS_PER_MESSAGE : 1,
            0)
        .toByteArray();
  }
}
