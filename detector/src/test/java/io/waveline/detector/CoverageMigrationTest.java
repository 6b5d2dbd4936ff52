package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.coverage.ClosingHeaders;
import io.waveline.coverage.CoverageEstimator;
import io.waveline.coverage.RemoteRecords;
import io.waveline.coverage.StreamKey;
import io.waveline.coverage.StreamTally;
import io.waveline.flow.ExportProtocol;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.verdict.ExporterReport;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each release wrote its checkpoint after 18 windows of about 1,500 records from six racks. */
@ParameterizedClass
@ValueSource(strings = {"version-2", "d35e9d7", "a09a53a7", "a712c322", "e9d04f72"})
record CoverageMigrationTest(String release) {
  @Test
  void keepsTheExportersAndTheirVolumes() throws IOException {
    ExporterReport report = analyzeWindow(List.of());

    assertThat(report.silentCount()).isEqualTo(TestFabric.RACK_COUNT);
    assertThat(report.missingRecordCount()).isBetween(1_400L, 1_600L);
  }

  @Test
  void keepsTheSequenceNumbers() throws IOException {
    // The first rack has sent about 4,500 records. Without its number, each result is the forecast.
    int sequence = 4_000;
    while (sequence < 5_000 && measureGap(sequence) >= 100) {
      sequence += 50;
    }

    assertThat(measureGap(sequence + 100) - measureGap(sequence + 50)).isEqualTo(50);
  }

  /** Returns the missing records of the first rack, whose next message has {@code sequence}. */
  private long measureGap(int sequence) throws IOException {
    StreamTally tally =
        new StreamTally(
            new StreamKey(TestFabric.getExporterAddress(0), ExportProtocol.IPFIX.getCode(), 0, 0),
            StreamTally.SequenceUnit.RECORDS);
    tally.addMessage(sequence, 10, 4, 10, 0);
    tally.finish();
    return analyzeWindow(List.of(tally)).lossy().stream()
        .filter(exporter -> exporter.recordCount() > 0)
        .mapToLong(ExporterReport.Exporter::missingRecordCount)
        .sum();
  }

  private ExporterReport analyzeWindow(List<StreamTally> tallies) throws IOException {
    TestFabric fabric = new TestFabric();
    fabric.loadCheckpoint("checkpoint-" + release + ".gz");
    return CoverageEstimator.readFrom(Checkpoint.decode(fabric.checkpoint))
        .advance(fabric.createContext(), tallies, ClosingHeaders.NONE, new RemoteRecords())
        .report();
  }
}
