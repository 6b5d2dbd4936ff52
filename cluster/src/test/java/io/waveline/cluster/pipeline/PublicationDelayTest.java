package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.ClusterState;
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

  /** Like the Kafka connector's, this sender's live watermark is 11 s behind the present. */
  @Test
  void limitsTheDelayForASenderWithExtendedTimeouts() {
    long startMs = cluster.simulation.getNowMs();
    sender.sender.extendTimeouts();
    sender.sender.setLiveWatermarkSource(
        () -> getWindowStartMs(0) - 11_000 + cluster.simulation.getNowMs() - startMs);

    assertDelayIsLimited();
  }

  /** A fault that starts in a skipped window needs the next run, which takes another 40 s. */
  @Test
  void startsToSkipWithinEightySecondsWhileTheMachineIsThrottled() {
    long startMs = cluster.simulation.getNowMs();
    sender.sender.setLiveWatermarkSource(
        () -> getWindowStartMs(1) + cluster.simulation.getNowMs() - startMs);
    cluster.getMachine(0).setComputeLatencyMs(300, 400);
    cluster.failingSteps.setWorkerCostMs(2 * Windows.LENGTH_MS);
    ClusterState state = cluster.getAnalyzer(0).getState();

    for (int window = 0; state.getSkippedWindows().getLatestDecision() == null; window++) {
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(Windows.LENGTH_MS);
      assertThat(
              getWindowStartMs(window)
                  - Math.max(getWindowStartMs(0), state.getNextWindowStartMs()))
          .as("delay of publication")
          .isLessThanOrEqualTo(80_000);
    }
  }

  /** Loss in one direction needs four consecutive windows. */
  @Test
  @ExpectedFailure(bug = "known-31", message = "time to four consecutive windows")
  void publishesFourConsecutiveWindowsWithin120SecondsOfAnyOnset() {
    long startMs = cluster.simulation.getNowMs();
    sender.sender.setLiveWatermarkSource(
        () -> getWindowStartMs(1) + cluster.simulation.getNowMs() - startMs);
    cluster.failingSteps.setWorkerCostMs(3 * Windows.LENGTH_MS);
    ClusterState state = cluster.getAnalyzer(0).getState();
    int nextWindow = 0;
    int consecutiveCount = 0;
    int firstUncoveredWindow = 0;

    for (int window = 0; window < WINDOW_COUNT; window++) {
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(Windows.LENGTH_MS);
      for (; getWindowStartMs(nextWindow) < state.getNextWindowStartMs(); nextWindow++) {
        boolean isSkipped = state.getSkippedWindows().isSkipped(getWindowStartMs(nextWindow));
        consecutiveCount = isSkipped ? 0 : consecutiveCount + 1;
        if (consecutiveCount >= 4) {
          firstUncoveredWindow = nextWindow - 2;
        }
      }
      assertThat(getWindowStartMs(window + 2) - getWindowStartMs(firstUncoveredWindow))
          .as("time to four consecutive windows")
          .isLessThanOrEqualTo(120_000);
    }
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
