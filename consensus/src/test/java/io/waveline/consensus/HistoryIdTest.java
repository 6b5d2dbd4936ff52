package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.consensus.peer.HistoryIds;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryIdTest {
  private static final List<Integer> RESTORED_IDS = List.of(0, 3, 4);
  private static final long BACKUP_HASH = 7;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesMembersOfTheHistoryBeforeARestore(boolean formerMembersKeepRunning) {
    ControlCluster cluster = ControlCluster.startReady(1, 3);
    cluster.commitValues(0, 250);
    long formerId = cluster.getNode(0).log().getHistoryId();
    wipeNode(cluster, 0);
    if (!formerMembersKeepRunning) {
      List.of(1, 2).forEach(id -> cluster.getMachine(id).kill());
    }
    for (int id : RESTORED_IDS) {
      startRestoredNode(cluster, id, BACKUP_HASH);
      cluster.simulation.runFor(15_000);
    }
    if (!formerMembersKeepRunning) {
      List.of(1, 2).forEach(cluster::startNode);
    }
    cluster.simulation.runFor(20_000);

    long historyId = cluster.getNode(3).log().getHistoryId();
    assertThat(historyId).isNotIn(HistoryIds.NONE, formerId);
    for (int id : RESTORED_IDS) {
      assertThat(cluster.getNode(id).values()).isEmpty();
      assertThat(cluster.getNode(id).log().isReady()).isTrue();
      assertThat(cluster.getNode(id).log().getHistoryId()).isEqualTo(historyId);
    }

    wipeNode(cluster, 0);
    cluster.startNode(0, RESTORED_IDS);
    cluster.waitUntil(cluster.getNode(0).log()::isReady);
    assertThat(cluster.getNode(0).log().getHistoryId()).isEqualTo(historyId);
  }

  @Test
  void refusesFormerMemberWithoutHistoryIdAfterAnUpgrade() {
    ControlCluster cluster = restoreWithoutFormerMembers();
    cluster.startNode(1);
    cluster.getNode(1).messenger().getHistoryFilter().setLocalId(HistoryIds.UNASSIGNED);
    RESTORED_IDS.forEach(
        id ->
            cluster
                .getNode(id)
                .messenger()
                .getHistoryFilter()
                .setLocalId(HistoryIds.createId(1, /* beganWithoutId= */ true)));

    assertThat(cluster.simulation.runUntil(cluster.getNode(0).log()::isRecovering, 20_000))
        .isFalse();
    assertThat(cluster.getNode(0).log().isReady()).isTrue();
  }

  @Test
  void majorityOfFormerMembersNeverMixesItsHistoryWithTheRestoredOne() {
    ControlCluster cluster = restoreWithoutFormerMembers();
    long restoredId = cluster.getNode(0).log().getHistoryId();

    List.of(1, 2).forEach(cluster::startNode);
    cluster.waitUntil(cluster.getNode(1).log()::isReady);
    cluster.commitValues(1, 5);

    assertThat(
            cluster.simulation.runUntil(
                () -> RESTORED_IDS.stream().anyMatch(id -> !cluster.getNode(id).log().isReady()),
                20_000))
        .isFalse();
    for (int id : RESTORED_IDS) {
      assertThat(cluster.getNode(id).values()).isEmpty();
      assertThat(cluster.getNode(id).log().getHistoryId()).isEqualTo(restoredId);
    }
  }

  /** The restore procedure moves the data directories of at least half of the members away. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void formerMembersStayUnreadyOnceHalfOfTheirDisksAreEmptied(int lastWipedId) {
    ControlCluster cluster = restoreWithoutFormerMembers();
    IntStream.rangeClosed(1, lastWipedId).forEach(id -> wipeNode(cluster, id));

    List.of(1, 2).forEach(cluster::startNode);

    assertThat(
            cluster.simulation.runUntil(
                () -> cluster.getNode(1).log().isReady() || cluster.getNode(2).log().isReady(),
                120_000))
        .as("readiness of a former member")
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void foundsNoClusterIfOneNodeLacksTheBackup(int omittedId) {
    ControlCluster cluster = new ControlCluster(2, 3);
    RESTORED_IDS.forEach(id -> startRestoredNode(cluster, id, id == omittedId ? 0 : BACKUP_HASH));
    cluster.simulation.runFor(20_000);

    assertThat(cluster.getRunningNodes()).noneMatch(node -> node.log().isReady());
    assertThat(getRefusal(cluster, omittedId == 0 ? 3 : 0).resultNow())
        .contains("a backup that node " + omittedId + " lacks");
  }

  @Test
  void recoversDiskFromTheTimeOfASingleMemberWithoutLeading() {
    ControlCluster cluster = growAndRollBackFounder();
    cluster.startNode(0, List.of(0, 1, 2));
    cluster.commitValue(0);
    cluster.waitUntilReady();
    cluster.commitValues(0, 1);
  }

  @Test
  void discardsLogOfASingleMemberThatLedWithoutWitnesses() {
    ControlCluster cluster = growAndRollBackFounder();
    cluster.isolate(List.of(0));
    cluster.startNode(0, List.of(0, 1, 2));
    cluster.waitUntil(cluster.getNode(0).log()::isLeader);
    cluster.simulation.getNetwork().heal();
    cluster.waitUntil(getRefusal(cluster, 0)::isDone);
    assertThat(cluster.getNode(0).log().isReady()).isFalse();

    cluster.getMachine(0).kill();
    cluster.startNode(0, List.of(0, 1, 2));
    cluster.waitUntilReady();
    assertThat(cluster.getNode(0).values()).hasSize(10);
  }

  @Test
  void foundsNoSecondHistoryWithAnOutdatedConfiguration() {
    ControlCluster cluster = growAndIsolateWipedFounders();
    assertThat(cluster.getNode(0).log().isReady()).as("readiness of an isolated founder").isFalse();

    cluster.simulation.getNetwork().heal();

    cluster.waitUntilReady();
    assertThat(cluster.getNode(0).log().getHistoryId())
        .isEqualTo(cluster.getNode(3).log().getHistoryId());
  }

  @Test
  void rolledBackMajorityStaysUnreadyWhileOneLaterLogIsReachable() {
    ControlCluster cluster = commitAndRollBack(List.of(0, 1));

    assertThat(
            cluster.simulation.runUntil(
                () ->
                    cluster.getRunningNodes().stream()
                        .anyMatch(node -> node.log().isReady() && node.values().size() < 8),
                60_000))
        .as("ready without the committed values")
        .isFalse();
  }

  /** Their files and messages equal those of a restart at the time of the copies. */
  @Test
  void rollbackOfAllDisksResumesFromTheStateOfTheCopies() {
    ControlCluster cluster = commitAndRollBack(List.of(0, 1, 2));

    cluster.simulation.runFor(20_000);

    assertThat(cluster.getRunningNodes())
        .hasSize(3)
        .allMatch(node -> node.log().isReady() && node.values().equals(List.of(1L, 2L, 3L)));
  }

  @Test
  @ExpectedFailure(bug = "known-5", message = "ready without the committed values")
  void rolledBackMajorityStaysUnreadyWhileTheLaterLogIsUnreachable() {
    ControlCluster cluster = commitAndRollBack(List.of(0, 1));
    cluster.getMachine(2).kill();

    cluster.simulation.runFor(60_000);

    assertThat(cluster.getRunningNodes())
        .as("ready without the committed values")
        .noneMatch(node -> node.log().isReady() && node.values().size() < 8);
  }

  /** Commits three values, copies the disks, commits five more, and restarts all three nodes. */
  private static ControlCluster commitAndRollBack(List<Integer> rolledBackIds) {
    ControlCluster cluster = ControlCluster.startReady(5, 3);
    List<Integer> ids = List.of(0, 1, 2);
    cluster.commitValues(0, 3);
    var oldFiles = ids.stream().map(id -> cluster.getMachine(id).getDisk().copyFiles()).toList();
    cluster.commitValues(0, 5);
    cluster.waitUntilReady();
    ids.forEach(id -> cluster.getMachine(id).kill());
    rolledBackIds.forEach(id -> cluster.getMachine(id).getDisk().restore(oldFiles.get(id)));
    ids.forEach(cluster::startNode);
    return cluster;
  }

  private static ControlCluster restoreWithoutFormerMembers() {
    ControlCluster cluster = ControlCluster.startReady(6, 3);
    cluster.commitValues(0, 50);
    List.of(1, 2).forEach(id -> cluster.getMachine(id).kill());
    wipeNode(cluster, 0);
    RESTORED_IDS.forEach(id -> startRestoredNode(cluster, id, BACKUP_HASH));
    cluster.waitUntil(
        () -> cluster.getRunningNodes().stream().allMatch(node -> node.log().isReady()));
    return cluster;
  }

  private static ControlCluster growAndIsolateWipedFounders() {
    ControlCluster cluster = ControlCluster.startReady(4, 3);
    List.of(3, 4, 5, 6).forEach(cluster::addVoter);
    List<Integer> founderIds = List.of(0, 1, 2);
    founderIds.forEach(id -> wipeNode(cluster, id));
    cluster.isolate(founderIds);
    founderIds.forEach(cluster::startNode);
    cluster.simulation.runFor(15_000);
    return cluster;
  }

  private static ControlCluster growAndRollBackFounder() {
    ControlCluster cluster = ControlCluster.startReady(3, 1);
    cluster.commitValues(0, 5);
    Map<String, byte[]> oldFiles = cluster.getMachine(0).getDisk().copyFiles();
    cluster.addVoter(1);
    cluster.addVoter(2);
    cluster.getMachine(0).kill();
    cluster.commitValues(cluster.getLeaderId(), 5);
    cluster.getMachine(0).getDisk().restore(oldFiles);
    return cluster;
  }

  private static Future<String> getRefusal(ControlCluster cluster, int id) {
    return cluster.getNode(id).log().getRefusal().toCompletableFuture();
  }

  private static void wipeNode(ControlCluster cluster, int id) {
    cluster.getMachine(id).kill();
    cluster.getMachine(id).getDisk().wipe();
  }

  private static void startRestoredNode(ControlCluster cluster, int id, long backupHash) {
    List<Member> members = RESTORED_IDS.stream().map(ControlCluster::createMember).toList();
    cluster.startNode(
        ControlCluster.createConfig("test", ControlCluster.createMember(id), members)
            .withBackupHash(backupHash));
  }
}
