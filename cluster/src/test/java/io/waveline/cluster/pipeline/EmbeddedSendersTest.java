package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.protocol.Frame.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The sender of each of three nodes has a third of the racks, and not the node's first shards. */
@Tag("integration")
class EmbeddedSendersTest {
  private static final int NODE_COUNT = 3;
  private static final int RECORD_COUNT = 4;

  /** In the order of the shards. */
  private static final int[] RACKS =
      IntStream.range(0, TestFabric.TOPOLOGY.getSwitchCount())
          .mapToObj(TestFabric.TOPOLOGY::getDeviceName)
          .filter(name -> name.startsWith("t"))
          .mapToInt(name -> Integer.parseInt(name.substring(1)))
          .toArray();

  @Test
  void movesShardsToTheNodesThatReceiveThem() {
    PipelineCluster cluster =
        new PipelineCluster(NODE_COUNT, 1, 64 << 20, PipelineCluster.RETENTION);
    cluster.commitRoutes(PipelineCluster.getWindowStartMs(100));
    List<TestSender> senders = startSenders(cluster);
    for (int window = 0; window < 10; window++) {
      sendWindow(senders, window);
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }

    sendWindow(senders.get(1), 1, 10);
    cluster.simulation.runFor(1_000);

    assertThat(cluster.getStatistics(1).bufferedBytes())
        .isGreaterThan(
            3
                * (cluster.getStatistics(0).bufferedBytes()
                    + cluster.getStatistics(2).bufferedBytes()));
  }

  /** A restarted sender repeats all its messages, as from a spool. */
  @Property(seed = "1", tries = 8, shrinking = ShrinkingMode.OFF)
  void countsEachRecordOnceThroughRestartsOfTheirNodes(@ForAll long seed) {
    PipelineCluster cluster = PipelineCluster.startWithSeed(seed, NODE_COUNT);
    RandomGenerator random = cluster.simulation.getRandom();
    List<TestSender> senders = startSenders(cluster);
    int windowCount = 12;
    for (int window = 0; window < windowCount; window++) {
      sendWindow(senders, window);
      cluster.simulation.runFor(random.nextInt(40));
      if (window > 0 && random.nextInt(4) == 0) {
        int id = random.nextInt(NODE_COUNT);
        cluster.getMachine(id).cutPower();
        cluster.startNode(id);
        senders.set(id, cluster.startEmbeddedSender(id));
        IntStream.rangeClosed(0, window)
            .forEach(spooled -> sendWindow(senders.get(id), id, spooled));
      }
      cluster.simulation.runFor(Windows.LENGTH_MS);
      cluster.waitUntil(() -> senders.stream().allMatch(TestSender::isResolved));
    }

    cluster.assertOfflineDigests(0, windowCount);
    assertThat(senders)
        .flatMap(sender -> sender.getOutcomeCounts().keySet())
        .containsOnly(Outcome.ACKED);
    assertThat(
            IntStream.range(0, windowCount)
                .mapToLong(window -> cluster.getWindowLine(window).recordCount()))
        .containsOnly((long) RECORD_COUNT * RACKS.length);
  }

  private static List<TestSender> startSenders(PipelineCluster cluster) {
    return new ArrayList<>(
        IntStream.range(0, NODE_COUNT).mapToObj(cluster::startEmbeddedSender).toList());
  }

  private static void sendWindow(List<TestSender> senders, int window) {
    IntStream.range(0, NODE_COUNT).forEach(id -> sendWindow(senders.get(id), id, window));
  }

  private static void sendWindow(TestSender sender, int id, int window) {
    for (int index = 0; index < RACKS.length; index++) {
      if (NODE_COUNT * index / RACKS.length == (id + 1) % NODE_COUNT) {
        sender.addMessage(RACKS[index], window, RECORD_COUNT);
      }
    }
    sender.advanceWatermark(window + 1);
  }
}
