package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.verify.Verification.Status;
import io.waveline.cluster.state.ClusterState;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.window.AnalysisSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class RollingUpgradeTest {
  private static final int OLD_VERSION = AnalysisSettings.ANALYSIS_VERSION;
  private static final int NEW_VERSION = OLD_VERSION + 1;

  private final PipelineCluster cluster = new PipelineCluster(3);
  private final TestSender sender = cluster.startSender();

  @Test
  void minorityWithANewerVersionGetsNoRoleAndCanReturn() {
    restartNode(0, NEW_VERSION);
    publishWindow(0);
    assertThat(cluster.getAnalyzer(0).getState().getActiveAnalysisVersion()).isEqualTo(OLD_VERSION);
    assertThat(cluster.listRunningIds()).filteredOn(this::hasRole).containsExactly(1, 2);

    restartNode(0, OLD_VERSION);
    publishWindow(1);
    assertThat(hasRole(0)).isTrue();
    cluster.assertOfflineDigests(0, 2);
  }

  @Test
  void majorityActivatesItsVersionAndOlderNodesOnlyVoteUntilTheyRestart() {
    publishWindow(0);
    restartNode(0, NEW_VERSION);
    restartNode(1, NEW_VERSION);
    publishWindow(1);
    assertThat(cluster.listRunningIds()).filteredOn(this::hasRole).containsExactly(0, 1);
    assertThat(cluster.verifyWindow(0, 0).status()).isEqualTo(Status.OTHER_VERSION);
    assertThat(cluster.verifyWindow(0, 1).status()).isEqualTo(Status.MATCH);
    assertThat(cluster.verifyWindow(2, 0).status()).isEqualTo(Status.MATCH);

    cluster.getMachine(1).kill();
    publishWindow(2);
    assertThat(sender.getOutcomeCounts())
        .isEqualTo(Map.of(Outcome.ACKED, 3 * TestFabric.RACK_COUNT));
    assertThat(cluster.getAnalyzer(2).getRefusal()).isNotDone();

    cluster.startNode(1, NEW_VERSION);
    restartNode(2, OLD_VERSION);
    assertThat(cluster.getAnalyzer(2).isReady()).isFalse();
    assertThat(cluster.getAnalyzer(2).getRefusal().resultNow())
        .contains("activated analysis version " + NEW_VERSION);
  }

  /** It would omit the fields of the verdicts that its build does not know. */
  @Test
  void olderLeaderArchivesNoWindowOfANewerVersion() {
    int leaderId = cluster.getLeaderId();
    cluster.listRunningIds().stream()
        .filter(id -> id != leaderId)
        .forEach(id -> restartNode(id, NEW_VERSION));
    cluster.endArchivePageAt(2);
    IntStream.range(0, 4).forEach(this::publishWindow);
    cluster.simulation.runFor(5_000);
    assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
    assertThat(cluster.getAnalyzer(leaderId).getState().getArchive().listPages()).isEmpty();

    restartNode(leaderId, NEW_VERSION);

    cluster.waitUntil(() -> !cluster.getAnalyzer(0).getState().getArchive().listPages().isEmpty());
  }

  @Test
  void logKeepsItsRulesUntilEveryMemberIsUpgraded() {
    publishWindow(0);
    restartNode(0, NEW_VERSION);
    restartNode(1, NEW_VERSION);
    ClusterState state = cluster.getAnalyzer(0).getState();
    assertThat(state.getActiveAnalysisVersion()).isEqualTo(NEW_VERSION);
    assertThat(state.getLogVersion()).isEqualTo(OLD_VERSION);

    cluster.getMachine(2).kill();
    cluster.simulation.runFor(30_000);
    assertThat(state.getLogVersion()).isEqualTo(OLD_VERSION);

    restartNode(2, NEW_VERSION);
    assertThat(cluster.listRunningIds())
        .map(id -> cluster.getAnalyzer(id).getState().getLogVersion())
        .containsExactly(NEW_VERSION, NEW_VERSION, NEW_VERSION);
  }

  @Test
  void cutBetweenTheOnlyUpgradedZonesLosesNothing() {
    assertCutLosesNothing(List.of(0, 1));
  }

  @Test
  void relaysConnectDirectlyAgainAfterTheCut() {
    assertCutLosesNothing(List.of(1, 0));
    int connectionCount = cluster.getStatistics(2).senderConnectionCount();

    cluster.simulation.getNetwork().heal();
    cluster.simulation.runFor(15_000);

    assertThat(cluster.getStatistics(2).senderConnectionCount()).isLessThan(connectionCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void longCutLosesNothingWithAnyLeader(int leaderId) {
    assertLongCutLosesNothing(leaderId);
  }

  /** The first node that a relay selects for its tunnel is random, and may be in its own zone. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void longCutLosesNothingWithAnyFirstTunnelNode(int skippedNumberCount) {
    var _ = cluster.simulation.getRandom().longs(skippedNumberCount).sum();
    assertLongCutLosesNothing(2);
  }

  private void assertLongCutLosesNothing(int leaderId) {
    List.of(0, 1).forEach(id -> restartNode(id, NEW_VERSION));
    while (cluster.getLeaderId() != leaderId) {
      List<String> hosts = List.of(PipelineCluster.getHost(cluster.getLeaderId()));
      cluster.simulation.getNetwork().isolate(hosts);
      cluster.simulation.runFor(10_000);
      cluster.simulation.getNetwork().heal();
      cluster.simulation.runFor(30_000);
    }
    assertCutLosesNothing(List.of(), 45);
  }

  @Test
  void cutAfterAllZonesAreUpgradedLosesNothing() {
    assertCutLosesNothing(List.of(0, 1, 2));
  }

  private void assertCutLosesNothing(List<Integer> upgradedIds) {
    assertCutLosesNothing(upgradedIds, 12);
  }

  private void assertCutLosesNothing(List<Integer> upgradedIds, int windowCount) {
    sender.sender.close();
    upgradedIds.forEach(id -> restartNode(id, NEW_VERSION));
    List<TestSender> relays =
        List.of(cluster.startSender("relay0", 0, 32), cluster.startSender("relay1", 32, 64));
    // The first window waits only for the senders whose heartbeat has arrived.
    relays.forEach(relay -> relay.advanceWatermark(0));
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getState().getSenders().size() == relays.size());
    for (int window = 0; window < windowCount; window++) {
      if (window == 2) {
        cluster
            .simulation
            .getNetwork()
            .partition(SiteCutTest.listHosts(0), SiteCutTest.listHosts(1));
      }
      for (TestSender relay : relays) {
        relay.sendWindows(window, window + 1);
      }
      cluster.simulation.runFor(5_000);
    }
    cluster.simulation.runFor(60_000);

    assertThat(relays)
        .extracting(TestSender::getOutcomeCounts)
        .as("outcomes during the cut")
        .containsOnly(Map.of(Outcome.ACKED, 32 * windowCount));
  }

  private void restartNode(int id, int version) {
    cluster.getMachine(id).kill();
    cluster.startNode(id, version);
    cluster.simulation.runFor(10_000);
  }

  private void publishWindow(int window) {
    sender.sendWindows(window, window + 1);
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.runFor(1_000);
  }

  private boolean hasRole(int id) {
    PipelineStatistics statistics = cluster.getStatistics(id);
    return statistics.ownedShardCount() > 0 || statistics.localizerId() == id;
  }
}
