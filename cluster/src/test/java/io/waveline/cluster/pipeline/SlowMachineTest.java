package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.ClusterState;
import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** One machine loses three quarters of its CPU time. All times are simulated. */
class SlowMachineTest {
  /** In the measured surge, the analyzers used 18.4 of their 64 cores. */
  private static final long WORKER_COST_MS = Windows.LENGTH_MS * 184 / 640;

  private final PipelineCluster cluster = new PipelineCluster(7);
  private final TestSender sender = cluster.startSender();

  @Test
  @ExpectedFailure(bug = "known-58", message = "added delay")
  void slowOwnerAddsAtMostTwoSeconds() {
    cluster.failingSteps.setWorkerCostMs(WORKER_COST_MS);
    long usualDelayMs = measureLongestDelayMs(0, 4);

    cluster.failingSteps.slowWorkersOn(cluster.getMachine(cluster.findPlainOwnerId()), 4);

    assertThat(measureLongestDelayMs(4, 10) - usualDelayMs)
        .as("added delay")
        .isLessThanOrEqualTo(2_000);
  }

  /** Sends the windows in real time, and omits the delay of the cluster's first one. */
  private long measureLongestDelayMs(int firstWindow, int endWindow) {
    ClusterState state = cluster.getAnalyzer(cluster.getLeaderId()).getState();
    long longestMs = 0;
    for (int window = firstWindow; window < endWindow; window++) {
      long sentMs = cluster.simulation.getNowMs();
      long endMs = getWindowStartMs(window + 1);
      sender.sendWindows(window, window + 1);
      cluster.waitUntil(() -> state.getNextWindowStartMs() >= endMs);
      long delayMs = cluster.simulation.getNowMs() - sentMs;
      longestMs = window == 0 ? 0 : Math.max(longestMs, delayMs);
      cluster.simulation.runFor(Math.max(0, Windows.LENGTH_MS - delayMs));
    }
    return longestMs;
  }
}
