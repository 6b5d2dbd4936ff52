package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Stored data that an export does not deliver yet. */
@Tag("integration")
class OpenStorageBugsTest {
  private final PipelineCluster cluster =
      new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);

  @Test
  @ExpectedFailure(bug = "known-8", message = "start of the exported routes")
  void exportsTheRoutesOfAWindowThatIsOverAnHourOld() throws IOException {
    int endWindow = 900;
    cluster.commitRoutes(getWindowStartMs(endWindow + 1));
    TestSender sender = cluster.startSender();
    publishWindows(sender, 1);

    for (int window = 50; window <= endWindow; window += 50) {
      long endMs = getWindowStartMs(window);
      sender.advanceWatermark(window);
      cluster.waitUntil(() -> sender.sender.getCommittedMs() == endMs);
    }
    // A live feed's watermarks fill the route log, which is then compacted.
    for (int index = 1; index <= 2_200; index++) {
      cluster.commitRoutes(getWindowStartMs(endWindow + 1) + index);
      cluster.simulation.runFor(50);
    }

    assertThat(TestBackups.loadRoutes(cluster).getRetainedFromMs())
        .as("start of the exported routes")
        .isLessThanOrEqualTo(getWindowStartMs(0));
  }

  private void publishWindows(TestSender sender, int windowCount) {
    sender.sendWindows(0, windowCount);
    cluster.waitUntil(sender::isResolved);
  }
}
