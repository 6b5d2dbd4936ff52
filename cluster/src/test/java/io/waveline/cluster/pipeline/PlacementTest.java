package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void givesRecordsToOwnersInTheirSendersSite() {
    PipelineCluster cluster = new PipelineCluster(9);
    cluster
        .simulation
        .getNetwork()
        .setSites(IntStream.range(0, 3).mapToObj(SiteCutTest::listHosts).toList(), 35);
    List<TestSender> senders =
        IntStream.range(0, 3).mapToObj(site -> cluster.startSender("relay" + site, 0, 0)).toList();
    int[] racks =
        IntStream.range(0, TestFabric.TOPOLOGY.getSwitchCount())
            .mapToObj(TestFabric.TOPOLOGY::getDeviceName)
            .filter(name -> name.startsWith("t"))
            .mapToInt(name -> Integer.parseInt(name.substring(1)))
            .toArray();
    int windowCount = 10;
    for (int window = 0; window < windowCount; window++) {
      for (int index = 0; index < racks.length; index++) {
        senders.get(3 * index / racks.length).addMessage(racks[index], window, 4);
      }
      for (TestSender sender : senders) {
        sender.advanceWatermark(window + 1);
      }
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }

    // A shard at either end of the second site's racks may have racks of another site.
    for (int index = racks.length / 3 + 2; index < 2 * racks.length / 3 - 1; index++) {
      senders.get(1).addMessage(racks[index], windowCount, 4);
    }
    senders.get(1).advanceWatermark(windowCount + 1);
    cluster.simulation.runFor(1_000);

    assertThat(
            cluster.listRunningIds().stream()
                .filter(id -> cluster.getStatistics(id).bufferedBytes() > 0))
        .containsExactly(1, 4, 7);
  }

  @Test
  void movesShardsFromSlowOwnerAndBackAfterItsRecovery() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    int slowId = cluster.findPlainOwnerId();
    int[] shardCounts = new int[2];

    for (int window = 0; window < 30; window++) {
      // Too little for the machine to report itself, and then in proportion to its one shard.
      double latencyMs = window < 15 ? 140 : 0.5;
      cluster.getMachine(slowId).setComputeLatencyMs(latencyMs, latencyMs);
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(Windows.LENGTH_MS);
      shardCounts[window / 15] = cluster.getStatistics(slowId).ownedShardCount();
    }

    assertThat(shardCounts[0]).isEqualTo(1);
    assertThat(shardCounts[1]).isGreaterThanOrEqualTo(3);
  }

  @Test
  void firstLocalizerIsInTheZoneOfTheLeader() {
    PipelineCluster sites = new PipelineCluster(6);

    assertThat(sites.getLocalizerId()).isEqualTo((sites.getLeaderId() + 3) % 6);
  }
}
