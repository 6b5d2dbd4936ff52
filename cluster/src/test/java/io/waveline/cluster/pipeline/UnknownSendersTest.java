package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.Frame.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two senders with backlogs find a history that knows neither, one after the other. */
final class UnknownSendersTest {
  private static final int END_WINDOW = 8;

  private final PipelineCluster cluster = new PipelineCluster(1);

  @ParameterizedTest
  @ValueSource(longs = {3_000, 7_000, 10_000})
  void newClusterCountsTheBacklogOfALaterSender(long delayMs) {
    TestSender first = cluster.startSender("first", 0, 1);
    first.sender.setLiveWatermarkSource(() -> getWindowStartMs(END_WINDOW));

    assertBothBacklogsCount(first, 0, delayMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 7_000, 10_000})
  void restoredClusterCountsTheBacklogOfALaterSender(long delayMs) throws IOException {
    TestSender former = cluster.startSender();
    former.sendWindows(0, 1);
    former.sender.finish(former.sender::close);
    cluster.waitUntil(
        () -> former.isResolved() && cluster.getAnalyzer(0).getState().getSenders().isEmpty());
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, backup);
    TestBackups.restoreDisk(cluster, 0, backup.toByteArray());
    cluster.startNode(0);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getState().isRestored());
    cluster.simulation.runFor(60_000);

    assertBothBacklogsCount(cluster.startSender("first", 0, 1), 1, delayMs);
  }

  private void assertBothBacklogsCount(TestSender first, int firstWindow, long delayMs) {
    first.sendWindows(firstWindow, END_WINDOW);
    cluster.simulation.runFor(delayMs);
    TestSender second = cluster.startSender("second", 1, TestFabric.RACK_COUNT);
    second.sendWindows(firstWindow, END_WINDOW);

    cluster.waitUntil(() -> first.isResolved() && second.isResolved());

    assertThat(first.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
    assertThat(second.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
  }
}
