package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipChangeTest {
  @Test
  void restartsMembersThatWereAddedAfterTheLatestSnapshot() {
    ControlCluster cluster = ControlCluster.startReady(1, 1);
    cluster.addVoter(1);
    cluster.commitValues(0, 250);
    List.of(2, 3, 4).forEach(cluster::addVoter);
    List<Integer> ids = List.of(0, 1, 2, 3, 4);
    ids.forEach(id -> cluster.getMachine(id).cutPower());
    ids.forEach(id -> cluster.startNode(id, ids));
    cluster.waitUntilReady();

    List.of(0, 1).forEach(id -> cluster.getMachine(id).kill());
    cluster.commitValues(cluster.getLeaderId(), 1);
    cluster.waitUntilReady();
    assertThat(cluster.getNode(4).values()).hasSize(251);
  }

  @Test
  void continuesAloneAfterTwoConcurrentRemovals() {
    ControlCluster cluster = ControlCluster.startReady(2, 3);
    List.of(1, 2).forEach(id -> removeAndStop(cluster, 0, id));
    cluster.waitUntil(() -> cluster.getRunningNodes().size() == 1);
    cluster.commitValues(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "1, 0", "1, 1"})
  void confirmsRemovalOnlyWhenTheMemberMayStop(int proposerId, int removedId) {
    ControlCluster cluster = ControlCluster.startReady(3, 2);
    removeAndStop(cluster, proposerId, removedId);
    cluster.waitUntil(() -> cluster.getRunningNodes().size() == 1);
    cluster.getMachine(1 - removedId).cutPower();
    cluster.startNode(1 - removedId);
    cluster.commitValues(cluster.getLeaderId(), 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recoversOneOfTwoDisksAfterAChangeAndARestart(int founderCount) {
    ControlCluster cluster = ControlCluster.startReady(4, founderCount);
    if (founderCount == 1) {
      cluster.addVoter(1);
    } else {
      removeAndStop(cluster, 0, 2);
      cluster.simulation.runFor(5_000);
    }
    cluster.commitValues(0, 3);
    List<Integer> ids = List.of(0, 1);
    ids.forEach(id -> cluster.getMachine(id).cutPower());
    cluster.getMachine(0).getDisk().wipe();
    ids.forEach(id -> cluster.startNode(id, ids));
    cluster.waitUntilReady();
    assertThat(cluster.getNode(0).values()).hasSize(3);
  }

  @Test
  void recoversOneOfTwoDisksBeforeAnAddedMemberHasALog() {
    ControlCluster cluster = ControlCluster.startReady(8, 2);
    AtomicBoolean isAdded = new AtomicBoolean();
    cluster
        .getNode(0)
        .log()
        .addMember(ControlCluster.createMember(2), () -> isAdded.set(true), _ -> {});
    cluster.waitUntil(isAdded::get);
    cluster.simulation.runFor(5_000);
    cluster.getMachine(0).kill();
    cluster.getMachine(0).getDisk().wipe();

    List.of(0, 2).forEach(id -> cluster.startNode(id, List.of(0, 1, 2)));

    assertThat(cluster.simulation.runUntil(cluster.getNode(0).log()::isReady, 60_000))
        .as("readiness of the empty disk")
        .isTrue();
  }

  @Test
  void recoversOneOfTwoDisksIfTheOtherHasNotStoredThatTheRemovalCommitted() {
    ControlCluster cluster = ControlCluster.startReady(4, 3);
    assertThat(cluster.getLeaderId()).isZero();
    cluster.getNode(0).log().removeMember(2, () -> {}, _ -> {});
    cluster.simulation.getNetwork().setLatencyMs(100, 100);
    cluster.waitUntil(() -> !cluster.getNode(0).log().isVoter(2));
    List.of(0, 1, 2).forEach(id -> cluster.getMachine(id).kill());
    cluster.getMachine(0).getDisk().wipe();

    List.of(0, 1).forEach(id -> cluster.startNode(id, List.of(0, 1)));

    assertThat(cluster.simulation.runUntil(cluster.getNode(0).log()::isReady, 30_000))
        .as("readiness of the empty disk")
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void admitsEmptyDiskOnlyAfterTheLearnerHasAnswered(boolean isPromoted, boolean keepsDisk) {
    ControlCluster cluster = ControlCluster.startReady(8, 2);
    assertThat(cluster.getLeaderId()).isZero();
    List<Integer> ids = List.of(0, 1, 2);
    AtomicBoolean hasCopies = new AtomicBoolean();
    cluster.startNode(2, ids);
    cluster.getNode(2).log().addCopyStore(onFinished -> onFinished.accept(hasCopies.get()));
    cluster.getNode(0).log().addMember(ControlCluster.createMember(2), () -> {}, _ -> {});
    cluster.waitUntilReady();
    cluster.getMachine(1).kill();
    if (isPromoted) {
      hasCopies.set(true);
      cluster.waitUntil(() -> cluster.getNode(0).log().isVoter(2));
      cluster.commitValues(0, 3);
    }
    List.of(0, 2).forEach(id -> cluster.getMachine(id).kill());
    cluster.getMachine(0).getDisk().wipe();

    List.of(0, 1).forEach(id -> cluster.startNode(id, ids));
    cluster.simulation.runFor(20_000);
    assertThat(cluster.getRunningNodes()).noneMatch(node -> node.log().isReady());

    if (!keepsDisk) {
      cluster.getMachine(2).getDisk().wipe();
    }
    cluster.startNode(2, ids);
    assertThat(cluster.simulation.runUntil(cluster.getNode(0).log()::isReady, 60_000))
        .isEqualTo(keepsDisk);
    assertThat(cluster.getNode(0).values()).hasSize((isPromoted && keepsDisk) ? 3 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void removedMemberOfAPairAdmitsNoEmptyDisk(int removedId) {
    ControlCluster cluster = ControlCluster.startReady(9, 2);
    int remainingId = 1 - removedId;
    removeAndStop(cluster, remainingId, removedId);
    cluster.waitUntil(() -> cluster.getRunningNodes().size() == 1);
    List.of(2, 3).forEach(cluster::addVoter);
    cluster.commitValues(remainingId, 3);
    List<Integer> ids = List.of(remainingId, 2, 3);
    ids.forEach(id -> cluster.getMachine(id).kill());
    cluster.getMachine(remainingId).getDisk().wipe();

    cluster.startNode(removedId);
    cluster.startNode(remainingId, ids);
    cluster.simulation.runFor(40_000);
    assertThat(cluster.getRunningNodes()).noneMatch(node -> node.log().isReady());

    cluster.getMachine(removedId).kill();
    List.of(2, 3).forEach(id -> cluster.startNode(id, ids));
    cluster.waitUntilReady();
    assertThat(cluster.getNode(remainingId).values()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void commitsNothingWithHalfOfTheVoters(int nodeCount) {
    ControlCluster cluster = ControlCluster.startReady(5, nodeCount);
    assertThat(cluster.getLeaderId()).isZero();
    IntStream.range(1, nodeCount / 2).forEach(id -> cluster.getMachine(id).kill());
    cluster.commitValues(0, 1);
    cluster.getMachine(nodeCount - 1).kill();
    assertThat(cluster.commitValue(0)).isFalse();
  }

  @Test
  void distinguishesRefusalFromUnknownOutcome() {
    ControlCluster cluster = ControlCluster.startReady(6, 3);
    List<ChangeFailure> failures = new ArrayList<>();
    cluster.getNode(0).log().removeMember(7, () -> {}, failures::add);
    cluster.waitUntil(() -> failures.size() == 1);
    List.of(1, 2).forEach(id -> cluster.getMachine(id).pause());
    cluster.getNode(0).log().removeMember(1, () -> {}, failures::add);
    cluster.waitUntil(() -> failures.size() == 2);
    assertThat(failures).map(ChangeFailure::refused).containsExactly(true, false);
  }

  @Test
  void takesTheVotersFromTheLogWhenAnEmptyDiskIsConfiguredWithFewer() {
    ControlCluster cluster = ControlCluster.startReady(7, 5);
    cluster.getMachine(2).kill();
    cluster.getMachine(2).getDisk().wipe();
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.startNode(2, List.of(0, 1, 2));
      cluster.waitUntilReady();
      assertThat(cluster.getNode(2).log().getMajoritySize()).isEqualTo(3);
      cluster.getMachine(2).cutPower();
    }
  }

  @Test
  void logsTheAddressesThatTwoMembersHaveExchanged() {
    ControlCluster cluster = ControlCluster.startReady(10, 3);
    List.of(1, 2).forEach(id -> cluster.getMachine(id).kill());
    var files = cluster.getMachine(1).getDisk().copyFiles();
    cluster.getMachine(1).getDisk().restore(cluster.getMachine(2).getDisk().copyFiles());
    cluster.getMachine(2).getDisk().restore(files);
    List<Member> members = List.of(moveMember(0, 0), moveMember(1, 2), moveMember(2, 1));

    List.of(1, 2)
        .forEach(
            id -> cluster.startNode(ControlCluster.createConfig("test", members.get(id), members)));
    cluster.simulation.runFor(20_000);

    assertThat(cluster.getNode(0).log().getMembers()).isEqualTo(members);
  }

  @Test
  void recoversOneOfTwoDisksWhileAnAddedMemberHasNeverStarted() {
    ControlCluster cluster = ControlCluster.startReady(8, 2);
    cluster.getNode(0).log().addMember(ControlCluster.createMember(2), () -> {}, _ -> {});
    cluster.simulation.runFor(5_000);
    cluster.commitValues(0, 3);
    cluster.getMachine(1).kill();
    cluster.getMachine(1).getDisk().wipe();

    cluster.startNode(1);

    cluster.waitUntilReady();
    assertThat(cluster.getNode(1).values()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksTheThirdVoterIfOnlyTheFormerLeaderHasItsRemoval(boolean othersContinue) {
    ControlCluster cluster = ControlCluster.startReady(4, 3);
    assertThat(cluster.getLeaderId()).isZero();
    cluster.getNode(0).log().removeMember(2, () -> {}, _ -> {});
    cluster.waitUntil(() -> cluster.getNode(0).log().findMember(2).isEmpty());
    List.of(1, 2).forEach(id -> cluster.getMachine(id).pause());
    cluster.simulation.runFor(1_000);
    List.of(0, 1, 2).forEach(id -> cluster.getMachine(id).kill());
    if (othersContinue) {
      List.of(1, 2).forEach(cluster::startNode);
      cluster.commitValues(cluster.getLeaderId(), 1);
      List.of(1, 2).forEach(id -> cluster.getMachine(id).kill());
    }
    cluster.getMachine(1).getDisk().wipe();

    List.of(0, 1).forEach(cluster::startNode);
    assertThat(cluster.simulation.runUntil(cluster.getNode(1).log()::isReady, 20_000)).isFalse();
    cluster.startNode(2);
    cluster.simulation.runFor(40_000);

    assertThat(cluster.getNode(1).log().isReady()).isTrue();
    assertThat(cluster.getNode(1).values()).hasSize(othersContinue ? 1 : 0);
  }

  @Test
  void emptyDiskOfAPairGivesNoVoteToAMemberThatMissedItsRemoval() {
    ControlCluster cluster = ControlCluster.startReady(4, 3);
    cluster.getMachine(2).kill();
    removeAndStop(cluster, 0, 2);
    cluster.simulation.runFor(5_000);
    cluster.commitValues(0, 3);
    List.of(0, 1).forEach(id -> cluster.getMachine(id).kill());
    cluster.getMachine(0).getDisk().wipe();
    List.of(0, 1).forEach(cluster::startNode);
    assertThat(cluster.simulation.runUntil(cluster.getNode(0).log()::isRecovering, 20_000))
        .isTrue();
    cluster.getMachine(1).kill();

    cluster.startNode(2);

    assertThat(cluster.simulation.runUntil(() -> cluster.findLeader().isPresent(), 30_000))
        .isFalse();
  }

  private static Member moveMember(int id, int machineId) {
    Member machine = ControlCluster.createMember(machineId);
    return new Member(
        id, machine.zone(), machine.peerAddress(), machine.ingestAddress(), machine.httpAddress());
  }

  private static void removeAndStop(ControlCluster cluster, int proposerId, int removedId) {
    cluster
        .getNode(proposerId)
        .log()
        .removeMember(
            removedId,
            () -> cluster.simulation.schedule(0, cluster.getMachine(removedId)::cutPower),
            _ -> {});
  }
}
