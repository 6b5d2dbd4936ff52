package io.waveline.detector.offline;

import static io.waveline.window.StarFabric.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.MessageFeed;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.StarFabric;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class FeedAnalysisTest {
  private static final int EXPORTER_COUNT = 10;
  private static final int WINDOW_COUNT = 12;
  private static final int LOSSY_SECOND = 42;

  /** One exporter a second flushes three messages. One flush loses its last two. */
  private static final class FlushFeed implements MessageFeed {
    private final AdmissionSink sink;
    private int second;

    FlushFeed(AdmissionSink sink) {
      this.sink = sink;
    }

    @Override
    public boolean advance() {
      for (int offset = 0; offset < (second == LOSSY_SECOND ? 10 : 25); offset += 10) {
        FlowMessageWriter writer =
            new FlowMessageWriter()
                .start(
                    StarFabric.getExporter(second % EXPORTER_COUNT),
                    0,
                    25L * (second / EXPORTER_COUNT) + offset,
                    getWatermarkMs());
        for (int index = offset; index < Math.min(25, offset + 10); index++) {
          writer.addRecord(new FlowRecord());
        }
        sink.onMessage(writer.finish());
      }
      return ++second < 5 * WINDOW_COUNT;
    }

    @Override
    public long getWatermarkMs() {
      return START_MS + 1_000L * second;
    }

    @Override
    public OptionalLong getFirstWindowStartMs() {
      return OptionalLong.of(START_MS);
    }

    @Override
    public void close() {}
  }

  @Test
  void readsAheadToTheNumberThatStatesAWindowsLoss() throws IOException {
    List<WindowLine> lines = analyzeFeed(1);

    assertThat(lines)
        .extracting(WindowLine::coverage)
        .containsExactly(1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 0.88, 1.0, 1.0, 1.0);
    assertThat(analyzeFeed(3)).isEqualTo(lines);
  }

  private static List<WindowLine> analyzeFeed(int threadCount) throws IOException {
    List<WindowLine> lines = new ArrayList<>();
    try (FeedAnalysis analysis =
        new FeedAnalysis(
            new StarFabric(EXPORTER_COUNT).createContext(0).topology(),
            watermarkMs -> RouteBatch.of(List.of(), watermarkMs),
            FlushFeed::new,
            AnalysisSettings.DEFAULT,
            AlarmPolicy.DEFAULT,
            threadCount)) {
      for (FeedAnalysis.AnalyzedWindow window; (window = analysis.analyzeNextWindow()) != null; ) {
        lines.add(window.verdict().window());
      }
    }
    return lines;
  }
}
