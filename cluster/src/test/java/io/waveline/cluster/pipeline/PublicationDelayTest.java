package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A sender delivers in real time for five minutes, at three times the cluster's capacity. */
@Tag("integration")
class PublicationDelayTest {
  private static final int WINDOW_COUNT = 60;

  private final PipelineCluster cluster = new PipelineCluster(1);
  private final TestSender sender = cluster.startSender();

  @Test
  void limitsTheDelayForALiveSender() {
    long startMs = cluster.simulation.getNowMs();
    sender.sender.setLiveWatermarkSource(
        () -> getWindowStartMs(1) + cluster.simulation.getNowMs() - startMs);

    assertDelayIsLimited();
  }

  /** Like the Kafka connector, this sender states no live watermark. */
  @Test
  @ExpectedFailure(bug = "known-29", message = "delay of publication")
  void limitsTheDelayForASenderWithoutALiveWatermark() {
    assertDelayIsLimited();
  }

  private void assertDelayIsLimited() {
    cluster.failingSteps.setWorkerCostMs(3 * Windows.LENGTH_MS);
    for (int window = 0; window < WINDOW_COUNT; window++) {
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }

    assertThat(
            getWindowStartMs(WINDOW_COUNT)
                - cluster.getAnalyzer(0).getState().getNextWindowStartMs())
        .as("delay of publication")
        .isLessThanOrEqualTo(120_000);
  }
}
