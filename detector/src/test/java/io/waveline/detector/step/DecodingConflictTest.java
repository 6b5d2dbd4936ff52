package io.waveline.detector.step;

import static io.waveline.window.StarFabric.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.window.StarFabric;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecodingConflictTest {
  private static final int EXPORTER_COUNT = 6;
  private static final StarFabric FABRIC = new StarFabric(EXPORTER_COUNT);
  private static final byte[] NO_CHECKPOINT = {};

  /** A copy that lacks the interval is a worse decoding, and so is an unconfirmed one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictingCopiesCountAsUndecodedInAnyOrderUnlessABetterOneArrives(boolean hasBetterCopy) {
    List<byte[]> copies =
        new ArrayList<>(
            List.of(
                createCopy(1000, 64, false),
                createCopy(2000, 64, false),
                createCopy(1000, 1, false),
                createCopy(1000, 64, false),
                createCopy(3000, 0, true)));
    if (hasBetterCopy) {
      copies.add(createCopy(2000, 64, true));
    }
    WindowResult expected = WindowAnalyzer.analyze(FABRIC.createContext(0), NO_CHECKPOINT, copies);
    assertThat(expected.verdict().window().recordCount()).isEqualTo(hasBetterCopy ? 1 : 0);
    assertThat(expected.verdict().window().status())
        .isEqualTo(hasBetterCopy ? WindowLine.Status.COMPLETE : WindowLine.Status.INCOMPLETE);

    Random random = new Random(1);
    for (int trial = 0; trial < 30; trial++) {
      Collections.shuffle(copies, random);
      WindowResult actual = WindowAnalyzer.analyze(FABRIC.createContext(0), NO_CHECKPOINT, copies);
      assertThat(actual.verdict().encode()).isEqualTo(expected.verdict().encode());
      assertThat(actual.checkpoint()).isEqualTo(expected.checkpoint());
    }
  }

  private static byte[] createCopy(long octets, int samplingInterval, boolean isConfirmed) {
    FlowRecord record = new FlowRecord();
    record.octets = octets;
    record.samplingInterval = samplingInterval;
    FlowMessageWriter writer =
        new FlowMessageWriter().start(StarFabric.getExporter(0), 0, 0, START_MS).addRecord(record);
    return (isConfirmed ? writer : writer.markTemplateUnconfirmed()).finish(7, 1, 0).toByteArray();
  }
}
