package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.client.protocol.Frame;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SenderTimeoutTest {
  @Test
  void grantsTheWholeGracePeriodAfterARestartOfAllNodes() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender live = cluster.startSender("live", 0, 32);
    TestSender delayed = cluster.startSender("delayed", 32, 64);
    delayed.sendWindows(0, 1);
    live.sendWindows(0, 1);
    cluster.waitUntil(delayed::isResolved);
    cluster.simulation.getMachine("delayed").pause();
    cluster.simulation.runFor(10_000);

    int restartedId = cluster.findPlainOwnerId();
    cluster.getMachine(restartedId).kill();
    cluster.startNode(restartedId);
    cluster.simulation.runFor(12_000);
    cluster.simulation.getMachine("delayed").resume();
    cluster.simulation.runFor(3_000);

    IntStream.range(0, 3).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(1_000);
    delayed.sendWindows(1, 3);
    live.sendWindows(1, 3);
    cluster.simulation.getMachine("delayed").pause();
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.waitUntilAllOwnShards();
    cluster.simulation.runFor(6_000);
    cluster.simulation.getMachine("delayed").resume();
    cluster.waitUntil(delayed::isResolved);

    assertThat(delayed.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 3 * 32));
  }
}
