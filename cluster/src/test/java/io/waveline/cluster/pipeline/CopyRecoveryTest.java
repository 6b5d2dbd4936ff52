package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.control.ControlCluster;
import io.waveline.cluster.control.ControlLog;
import io.waveline.cluster.pipeline.verify.Verification;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyRecoveryTest {
  private static final int WINDOW_COUNT = 30;

  @Test
  void keepsHistoryWhenTheOnlyMemberIsReplaced() {
    PipelineCluster cluster = new PipelineCluster(1);
    publishWindows(cluster);
    cluster.simulation.getNetwork().setLatencyMs(100, 100);
    cluster.addMember();
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getControlLog().isVoter(1));
    removeAndStop(cluster, 1, 0);
    assertWindowsVerify(cluster, 1);
  }

  @Test
  void keepsSegmentsWhenEachDiskIsLostAsSoonAsThePreviousNodeIsReady() {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    cluster.simulation.getNetwork().setLatencyMs(100, 100);
    for (int id : List.of(0, 1, 2)) {
      long storedBytes = cluster.getStatistics(id).storedSegmentBytes();
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
      assertThat(cluster.getStatistics(id).storedSegmentBytes())
          .isGreaterThanOrEqualTo(storedBytes);
    }
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void recoversCopiesThatWereHeldInPlaceOfOtherMembers() {
    PipelineCluster cluster = new PipelineCluster(5, 1, 64 << 20, PipelineCluster.RETENTION);
    cluster.commitRoutes(PipelineCluster.getWindowStartMs(WINDOW_COUNT + 1));
    List.of(0, 4).forEach(id -> cluster.getMachine(id).getDisk().setFailingPrefix("segments"));
    publishWindows(cluster);
    for (int id : List.of(1, 2, 3)) {
      replaceDisk(cluster, id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void staysUnreadyWhileBothOtherHoldersMayBeUnreachable() {
    PipelineCluster cluster = new PipelineCluster(5);
    publishWindows(cluster);
    assertThat(cluster.getLeaderId()).isZero();
    cluster
        .simulation
        .getNetwork()
        .partition(
            List.of(ControlCluster.getHost(1)),
            List.of(ControlCluster.getHost(2), ControlCluster.getHost(3)));

    replaceDisk(cluster, 1);

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(1)::isReady, 40_000)).isFalse();
    cluster.simulation.getNetwork().heal();
    cluster.waitUntil(cluster.getAnalyzer(1)::isReady);
  }

  @Test
  void recoversDiskWhileTheLinkToAnotherFollowerIsCut() {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    assertThat(cluster.getAnalyzer(0).getControlLog().isLeader()).isTrue();
    long storedBytes = cluster.getStatistics(1).storedSegmentBytes();
    cluster.getMachine(1).kill();
    cluster.getMachine(1).getDisk().wipe();
    cluster
        .simulation
        .getNetwork()
        .partition(List.of(ControlCluster.getHost(1)), List.of(ControlCluster.getHost(2)));

    cluster.startNode(1);

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(1)::isReady, 40_000)).isTrue();
    assertThat(cluster.getStatistics(1).storedSegmentBytes()).isGreaterThanOrEqualTo(storedBytes);
  }

  @Test
  void refillsDisksThatAreEmptiedWhileTheirNodesRun() {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    for (int id : List.of(0, 1, 2)) {
      cluster.getMachine(id).getDisk().wipe();
      assertThat(cluster.simulation.runUntil(() -> !cluster.getAnalyzer(id).isReady(), 4_000))
          .isTrue();
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void keepsErasureCodedSegmentsWhenSixMembersShrinkToTwo() {
    PipelineCluster cluster = new PipelineCluster(6);
    cluster.erasureCoding = true;
    for (int id = 0; id < 6; id++) {
      cluster.getMachine(id).kill();
      cluster.startNode(id);
    }
    cluster.simulation.runFor(20_000);
    publishWindows(cluster);
    List.of(5, 4, 3, 2)
        .forEach(
            id -> {
              removeAndStop(cluster, 0, id);
              cluster.simulation.runFor(5_000);
            });
    assertWindowsVerify(cluster, 0);
  }

  private static void replaceDisk(PipelineCluster cluster, int id) {
    cluster.getMachine(id).kill();
    cluster.getMachine(id).getDisk().wipe();
    cluster.startNode(id);
  }

  private static void publishWindows(PipelineCluster cluster) {
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, WINDOW_COUNT);
    cluster.waitUntil(sender::isResolved);
  }

  private static void removeAndStop(PipelineCluster cluster, int proposerId, int removedId) {
    ControlLog<?> log = cluster.getAnalyzer(proposerId).getControlLog();
    List<String> outcomes = new ArrayList<>();
    log.removeMember(
        removedId, () -> outcomes.add("removed"), failure -> outcomes.add(failure.reason()));
    cluster.waitUntil(() -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly("removed");
    cluster.getMachine(removedId).cutPower();
  }

  private static void assertWindowsVerify(PipelineCluster cluster, int id) {
    cluster.simulation.runFor(10_000);
    for (int window = 0; window < WINDOW_COUNT; window++) {
      assertThat(cluster.verifyWindow(id, window).status())
          .as("window %d", window)
          .isEqualTo(Verification.Status.MATCH);
    }
  }
}
