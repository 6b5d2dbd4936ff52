package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.drain.state.Drain;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time of a commit decides the timeouts of requests for drains and the expiry of grants. */
@Tag("integration")
class DrainClockTest {
  @ParameterizedTest
  @ValueSource(longs = {120_000, -120_000})
  void aTieOfClocksDatesACommitLikeARequest(long offsetMs) {
    PipelineCluster cluster = new PipelineCluster(2);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);
    cluster.getMachine(cluster.getLocalizerId()).jumpWallClock(offsetMs);
    DrainTarget target = new DrainTarget("L1", "s0", 1, "s1", List.of(""));
    long requestMs = getWindowStartMs(0) + cluster.simulation.getNowMs();
    new ClusterWrites(cluster)
        .commit(new Command.RequestDrain(new DrainRequest("a", target, "test", requestMs)));
    cluster.simulation.runFor(3_000);
    ClusterState state = cluster.getAnalyzer(0).getState();

    sender.sendWindows(1, 2);
    cluster.waitUntil(sender::isResolved);

    assertThat(state.getLastWindow().line().publishedMs()).isBetween(requestMs, requestMs + 10_000);
    assertThat(state.getDrains().findDrain("a").orElseThrow().state())
        .isEqualTo(Drain.State.PENDING);
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, -900_000})
  void aCommitHasTheTimeOfMostClocksAlthoughTheLocalizersIsWrong(long offsetMs) {
    PipelineCluster cluster = new PipelineCluster(3);
    cluster.waitUntilAllOwnShards();
    cluster.getMachine(cluster.getLocalizerId()).jumpWallClock(offsetMs);
    DrainTarget target = new DrainTarget("L1", "s0", 1, "s1", List.of(""));
    long requestMs = getWindowStartMs(0) + cluster.simulation.getNowMs();
    new ClusterWrites(cluster)
        .commit(new Command.RequestDrain(new DrainRequest("a", target, "test", requestMs)));
    cluster.simulation.runFor(3_000);
    ClusterState state = cluster.getAnalyzer(0).getState();

    cluster.startSender().sendWindows(0, 2);
    cluster.waitUntil(() -> state.getLastWindow() != null);

    long nowMs = getWindowStartMs(0) + cluster.simulation.getNowMs();
    assertThat(state.getLastWindow().line().publishedMs()).isBetween(nowMs - 5_000, nowMs + 5_000);
    assertThat(state.getDrains().findDrain("a").orElseThrow().state())
        .isEqualTo(Drain.State.PENDING);
  }
}
