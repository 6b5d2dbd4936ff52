package io.waveline.detector.offline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.detector.step.WindowResult;
import io.waveline.flow.Datagram;
import io.waveline.flow.decoding.DatagramDecoder;
import io.waveline.flow.decoding.MalformedDatagramException;
import io.waveline.window.StarFabric;
import io.waveline.window.verdict.WindowLine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Coverage of NetFlow v9 datagrams that pass through the decoder and the whole step. */
class Netflow9CoverageTest {
  private static final int EXPORTER_COUNT = 50;
  private static final int DATAGRAMS_PER_SECOND = 4;
  private static final int RECORDS_PER_DATAGRAM = 10;
  private static final int LOSSLESS_WINDOW_COUNT = 5;
  private static final int FIRST_TEMPLATE_ID = 256;

  /** The types and lengths of the fields: addresses, octets, packets, first and last uptime. */
  private static final int[] FIELDS = {8, 4, 12, 4, 1, 4, 2, 4, 22, 4, 21, 4};

  private static final int RECORD_BYTES = 24;

  enum Numbering {
    DATAGRAMS,
    SETS,
    DATAGRAMS_OF_EACH_TEMPLATE
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final int[][] sequences = new int[EXPORTER_COUNT][2];
  private final DatagramDecoder decoder = new DatagramDecoder((_, _) -> {});

  @ParameterizedTest
  @CsvSource({
    "DATAGRAMS, 0",
    "DATAGRAMS, 0.1",
    "SETS, 0",
    "SETS, 0.01",
    "SETS, 0.1",
    "DATAGRAMS_OF_EACH_TEMPLATE, 0",
    "DATAGRAMS_OF_EACH_TEMPLATE, 0.1"
  })
  void reportsTheDeliveredShareOfRecords(Numbering numbering, double lossRate)
      throws MalformedDatagramException {
    StarFabric fabric = new StarFabric(EXPORTER_COUNT);
    byte[] checkpoint = {};
    for (int windowIndex = 0; windowIndex < 30; windowIndex++) {
      boolean isLearning = windowIndex < LOSSLESS_WINDOW_COUNT;
      List<byte[]> messages = decodeWindow(windowIndex, numbering, isLearning ? 0 : lossRate);
      WindowResult result =
          WindowAnalyzer.analyze(fabric.createContext(windowIndex), checkpoint, messages);
      checkpoint = result.checkpoint();
      WindowLine window = result.verdict().window();
      assertThat(window.recordCount()).isEqualTo((long) RECORDS_PER_DATAGRAM * messages.size());
      if (!isLearning) {
        assertThat(window.coverage())
            .as("coverage of window %d", windowIndex)
            .isCloseTo(
                messages.size() / (5.0 * DATAGRAMS_PER_SECOND * EXPORTER_COUNT), within(0.02));
      }
    }
  }

  private List<byte[]> decodeWindow(int windowIndex, Numbering numbering, double lossRate)
      throws MalformedDatagramException {
    List<byte[]> messages = new ArrayList<>();
    for (int index = 0; index < 5 * DATAGRAMS_PER_SECOND; index++) {
      int second = 5 * windowIndex + index / DATAGRAMS_PER_SECOND;
      for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
        Datagram datagram =
            createDatagram(exporter, second, numbering, index % DATAGRAMS_PER_SECOND == 0);
        if (random.nextDouble() >= lossRate) {
          messages.add(decoder.decode(datagram).toByteArray());
        }
      }
    }
    return messages;
  }

  /** Returns a datagram with one data set, after a set of both templates if requested. */
  private Datagram createDatagram(
      int exporter, int second, Numbering numbering, boolean hasTemplates) {
    int template = random.nextInt(2);
    int counter = numbering == Numbering.DATAGRAMS_OF_EACH_TEMPLATE ? template : 0;
    int uptimeMs = 1_000_000 + 1000 * second;
    long exportMs = StarFabric.START_MS + 1000L * second;
    ByteBuffer buffer = ByteBuffer.allocate(512);
    buffer.putShort((short) 9).putShort((short) (RECORDS_PER_DATAGRAM + (hasTemplates ? 2 : 0)));
    buffer.putInt(uptimeMs).putInt((int) (exportMs / 1000));
    buffer.putInt(sequences[exporter][counter]).putInt(0);
    sequences[exporter][counter] += numbering == Numbering.SETS && hasTemplates ? 2 : 1;
    if (hasTemplates) {
      putTemplateSet(buffer);
    }
    buffer.putShort((short) (FIRST_TEMPLATE_ID + template));
    buffer.putShort((short) (4 + RECORDS_PER_DATAGRAM * RECORD_BYTES));
    for (int index = 0; index < RECORDS_PER_DATAGRAM; index++) {
      buffer.putInt(0x0a000001 + exporter).putInt(0x0a000001 + (exporter + 1) % EXPORTER_COUNT);
      buffer.putInt(random.nextInt(5_000, 10_000)).putInt(10);
      buffer.putInt(uptimeMs - 200).putInt(uptimeMs - 100);
    }
    Datagram datagram = new Datagram().setPayload(buffer.array(), 0, buffer.position());
    datagram.captureTimeUs = 1000 * exportMs;
    datagram.sourceHigh = StarFabric.getExporter(exporter).high();
    datagram.sourceLow = StarFabric.getExporter(exporter).low();
    return datagram;
  }

  private static void putTemplateSet(ByteBuffer buffer) {
    buffer.putShort((short) 0).putShort((short) (4 + 2 * (4 + 2 * FIELDS.length)));
    for (int template = 0; template < 2; template++) {
      buffer.putShort((short) (FIRST_TEMPLATE_ID + template)).putShort((short) (FIELDS.length / 2));
      for (int value : FIELDS) {
        buffer.putShort((short) value);
      }
    }
  }
}
