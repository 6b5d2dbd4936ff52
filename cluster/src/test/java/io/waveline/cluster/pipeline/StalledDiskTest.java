package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.RoutePayload;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledDiskTest {
  @Test
  void soleAnalyzerThatCannotWriteIsUnreadyAndExpiresNoRouteFeed() {
    PipelineCluster cluster = new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);
    cluster.commitRoutes(getWindowStartMs(2));
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);

    cluster.getMachine(0).getDisk().setFailingPrefix("control/");
    // The feed is healthy, but its batch cannot commit.
    cluster
        .getAnalyzer(0)
        .getStateLog()
        .propose(
            new Command.AppendRoutes(
                getWindowStartMs(3), new RoutePayload.Empty(), List.of(), List.of()),
            _ -> {});
    for (int window = 1; window < 16; window++) {
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(5_000);
    }
    boolean wasReady = cluster.getAnalyzer(0).isReady();
    cluster.getMachine(0).getDisk().setFailingPrefix(null);
    cluster.simulation.runFor(5_000);

    assertThat(cluster.getAnalyzer(0).getState().getExpiredRouteFeeds()).isEmpty();
    assertThat(wasReady).isFalse();
    assertThat(cluster.getAnalyzer(0).isReady()).isTrue();
  }
}
