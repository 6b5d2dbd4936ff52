package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
