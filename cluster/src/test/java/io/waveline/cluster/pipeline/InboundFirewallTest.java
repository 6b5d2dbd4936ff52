package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class InboundFirewallTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 11})
  void replacesALeaderThatAcceptsNoConnections(int nodeCount) {
    PipelineCluster cluster = new PipelineCluster(nodeCount);
    assertThat(cluster.getLeaderId()).isZero();

    publishWithBlockedNode(cluster, 0);

    assertThat(cluster.getAnalyzer(0).getControlLog().isLeader()).isFalse();
    cluster.simulation.getNetwork().heal();
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);
  }

  @Test
  void keepsTheLeaderIfAFollowerAcceptsNoConnections() {
    PipelineCluster cluster = new PipelineCluster(3);
    int term = cluster.getAnalyzer(0).getControlLog().getTerm();

    publishWithBlockedNode(cluster, 2);

    assertThat(cluster.getAnalyzer(0).getControlLog().getTerm()).isEqualTo(term);
  }

  @Test
  void keepsALeaderThatAcceptsNoConnectionsIfNoOtherCanBeElected() {
    PipelineCluster cluster = new PipelineCluster(3);
    cluster.getMachine(2).kill();
    cluster.simulation.getNetwork().blockInboundConnections(PipelineCluster.getHost(0));
    cluster.simulation.getNetwork().resetConnections(PipelineCluster.getHost(0));

    cluster.simulation.runFor(45_000);

    assertThat(cluster.listRunningIds()).allMatch(id -> cluster.getAnalyzer(id).isReady());
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 20_000, 55_000, 320_000})
  void replacesABlockedLeaderWhenAFollowerReturns(int downtimeMs) {
    PipelineCluster cluster = new PipelineCluster(3);
    cluster.getMachine(2).kill();
    blockLeader(cluster);
    cluster.simulation.runFor(downtimeMs);

    cluster.startNode(2);

    assertLeaderIsReplaced(cluster, 30_000);
  }

  @Test
  void replacesABlockedLeaderAfterAPartitionBetweenItsFollowers() {
    PipelineCluster cluster = new PipelineCluster(3);
    cluster
        .simulation
        .getNetwork()
        .partition(List.of(PipelineCluster.getHost(1)), List.of(PipelineCluster.getHost(2)));
    blockLeader(cluster);
    cluster.simulation.runFor(45_000);
    assertThat(cluster.getLeaderId()).isZero();

    cluster.simulation.getNetwork().heal();
    cluster.simulation.getNetwork().blockInboundConnections(PipelineCluster.getHost(0));

    assertLeaderIsReplaced(cluster, 60_000);
  }

  @Test
  void doesNotInterruptTheOnlyElectableLeaderAgainWithinFiveMinutes() {
    PipelineCluster cluster = new PipelineCluster(3);
    cluster.getMachine(2).kill();
    blockLeader(cluster);
    cluster.simulation.runFor(45_000);

    assertThat(cluster.simulation.runUntil(() -> !cluster.getAnalyzer(1).isReady(), 240_000))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 0", "3, 0, 1", "5, 1, 0", "5, 0, 1", "5, 1, 2", "5, 2, 1"})
  void bareMajorityKeepsPublishingAcrossAOneWayCut(int nodeCount, int sourceId, int targetId) {
    PipelineCluster cluster = new PipelineCluster(nodeCount);
    IntStream.range(nodeCount / 2 + 1, nodeCount).forEach(id -> cluster.getMachine(id).kill());
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);
    cluster
        .simulation
        .getNetwork()
        .blockNewConnections(PipelineCluster.getHost(sourceId), PipelineCluster.getHost(targetId));
    cluster.simulation.getNetwork().resetConnections(PipelineCluster.getHost(targetId));

    int windowCount = 10;
    for (int window = 1; window < windowCount; window++) {
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(window == 1 ? 10_000 : 5_000);
      assertThat(sender.isResolved()).as("acknowledgement of window %d", window).isTrue();
    }

    cluster.assertOfflineDigests(1, windowCount);
  }

  @Test
  void replacesALeaderThatNeitherAcceptsNorOpensConnections() {
    PipelineCluster cluster = new PipelineCluster(3);
    cluster.simulation.getNetwork().blockInboundConnections(PipelineCluster.getHost(0));
    for (int id = 1; id < 3; id++) {
      cluster
          .simulation
          .getNetwork()
          .blockNewConnections(PipelineCluster.getHost(0), PipelineCluster.getHost(id));
    }
    cluster.startSender().sendWindows(0, 2);

    assertLeaderIsReplaced(cluster, 30_000);
  }

  private static void blockLeader(PipelineCluster cluster) {
    cluster.simulation.getNetwork().blockInboundConnections(PipelineCluster.getHost(0));
    cluster.simulation.getNetwork().resetConnections(PipelineCluster.getHost(0));
  }

  private static void assertLeaderIsReplaced(PipelineCluster cluster, long timeoutMs) {
    assertThat(
            cluster.simulation.runUntil(
                () -> cluster.getAnalyzer(1).getControlLog().getLeaderId().orElse(0) != 0,
                timeoutMs))
        .isTrue();
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);
    cluster.assertOfflineDigests(1, 2);
  }

  private static void publishWithBlockedNode(PipelineCluster cluster, int id) {
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.getNetwork().blockInboundConnections(PipelineCluster.getHost(id));
    cluster.simulation.getNetwork().resetConnections(PipelineCluster.getHost(id));

    sender.sendWindows(2, 4);

    assertThat(cluster.simulation.runUntil(sender::isResolved, 30_000)).isTrue();
    cluster.assertOfflineDigests(1, 4);
  }
}
