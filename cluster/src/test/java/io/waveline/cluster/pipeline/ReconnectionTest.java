package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.Frame.Outcome;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sender's connections fail while its batches of window 0 have receipts. */
class ReconnectionTest {
  private final PipelineCluster cluster = new PipelineCluster(3);
  private final TestSender sender = cluster.startSender("relay", 0, RACK_COUNT);

  @BeforeEach
  void deliverBatches() {
    IntStream.range(0, RACK_COUNT).forEach(rack -> sender.addMessage(rack, 0, 4));
    sender.advanceWatermark(0);
    sender.sender.flushMessages();
    cluster.simulation.runFor(2_000);
  }

  @Test
  void answersHeldBatchesOnTheNewConnection() {
    cluster.simulation.getNetwork().resetConnections("relay");
    cluster.simulation.runFor(1_000);

    sender.advanceWatermark(1);
    cluster.simulation.runFor(3_000);

    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(Outcome.ACKED, RACK_COUNT));
  }

  @Test
  void countsBatchesWithoutResendingThemAndLooksUpTheLostAnswers() {
    String owner = PipelineCluster.getHost(cluster.findPlainOwnerId());
    cluster.simulation.getNetwork().resetConnections("relay");
    cluster.simulation.getNetwork().partition(List.of("relay"), List.of(owner));

    sender.advanceWatermark(1);
    cluster.simulation.runFor(3_000);
    assertThat(cluster.getWindowLine(0).recordCount()).isEqualTo(4L * RACK_COUNT);

    cluster.simulation.getNetwork().heal();
    cluster.simulation.runFor(3_000);
    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(Outcome.ACKED, RACK_COUNT));
  }
}
