package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.consensus.ControlCluster.Node;
import io.waveline.runtime.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlLogTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7})
  void keepsCommittedValuesThroughPowerLossOfAllNodes(int nodeCount) {
    ControlCluster cluster = ControlCluster.startReady(nodeCount, nodeCount);
    cluster.commitValues(nodeCount - 1, 230);
    IntStream.range(0, nodeCount).forEach(id -> cluster.getMachine(id).cutPower());
    IntStream.range(0, nodeCount).forEach(cluster::startNode);
    cluster.waitUntilReady();
    assertThat(cluster.getNode(0).values()).hasSize(230);
  }

  /** Pauses the leader after each event of a proposal, so that one pause precedes a response. */
  @Test
  void resumedLeaderIgnoresResponsesFromBeforeItsPause() {
    for (int eventCount = 0; eventCount < 60; eventCount++) {
      ControlCluster cluster = ControlCluster.startReady(1, 3);
      int leaderId = cluster.getLeaderId();
      ControlLog<Integer> leader = cluster.getNode(leaderId).log();
      leader.propose(cluster.createCommand(), _ -> {}, _ -> {});
      AtomicInteger remainingCount = new AtomicInteger(eventCount);
      cluster.simulation.runUntil(() -> remainingCount.decrementAndGet() < 0, 1_000);
      cluster.getMachine(leaderId).pause();
      cluster.isolate(List.of(leaderId));
      cluster.simulation.runFor(30_000);
      cluster.commitValues((leaderId + 1) % 3, 1);

      cluster.getMachine(leaderId).resume();

      assertThat(cluster.simulation.runUntil(leader::isReady, 5_000))
          .as("readiness after a pause at event %d", eventCount)
          .isFalse();
    }
  }

  @Test
  void appliesConcurrentProposalsInOrderAndInFewEntries() {
    ControlCluster cluster = ControlCluster.startReady(1, 3);
    ControlLog<Integer> follower = cluster.getNode((cluster.getLeaderId() + 1) % 3).log();
    List<Integer> results = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      follower.propose(cluster.createCommand(), results::add, _ -> {});
    }
    cluster.waitUntil(() -> results.size() == 100);
    assertThat(results).isSorted();
    assertThat(follower.getAppliedIndex()).isLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void stopsWithoutMajority(int nodeCount) {
    ControlCluster cluster = ControlCluster.startReady(2, nodeCount);
    int leaderId = cluster.getLeaderId();
    cluster.isolate(List.of((leaderId + 1) % nodeCount, (leaderId + 2) % nodeCount));
    cluster.simulation.runFor(9_000);
    assertThat(cluster.getNode(leaderId).log().isReady()).isFalse();
    assertThat(cluster.commitValue(leaderId)).isFalse();
  }

  @Test
  void electsLeaderAfterLosingItAndAlmostHalfOfTheNodes() {
    ControlCluster cluster = ControlCluster.startReady(3, 101);
    int leaderId = cluster.getLeaderId();
    IntStream.range(0, 50)
        .forEach(index -> cluster.getMachine((leaderId + index) % 101).cutPower());
    cluster.commitValues(cluster.getLeaderId(), 1);
    ControlLog<Integer> leader = cluster.findLeader().orElseThrow().log();
    cluster.waitUntil(() -> leader.getLiveMembers().isPresent());
    assertThat(leader.getLiveMembers().orElseThrow()).hasSize(51);
    cluster.simulation.runFor(100_000);
    assertThat(cluster.getRunningNodes())
        .filteredOn(node -> node.messenger().getConnectionCount() > 4)
        .hasSize(1);
  }

  @Test
  void reportsNewIncarnationAfterRestart() {
    ControlCluster cluster = ControlCluster.startReady(4, 3);
    ControlLog<Integer> leader = cluster.getNode(cluster.getLeaderId()).log();
    int id = (cluster.getLeaderId() + 1) % 3;
    cluster.getMachine(id).kill();
    cluster.simulation.runFor(100);
    assertThat(leader.getLiveMembers().orElseThrow()).hasSize(2);
    cluster.startNode(id);
    cluster.waitUntil(() -> leader.getLiveMembers().orElseThrow().size() == 3);
    assertThat(leader.getLiveMembers().orElseThrow().get(id).incarnation())
        .isEqualTo(cluster.getNode(id).log().getLocalIncarnation());
  }

  @Test
  void neverReportsMinorityAsLive() {
    ControlCluster cluster = ControlCluster.startReady(11, 3);
    int leaderId = cluster.getLeaderId();
    ControlLog<Integer> leader = cluster.getNode(leaderId).log();
    cluster.waitUntil(() -> leader.getLiveMembers().isPresent());
    cluster.simulation.getNetwork().resetConnections(ControlCluster.getHost(leaderId));
    assertThat(
            cluster.simulation.runUntil(
                () -> leader.getLiveMembers().orElseThrow().size() < 2, 3_000))
        .isFalse();
    assertThat(leader.getLiveMembers().orElseThrow()).hasSize(3);
  }

  @Test
  void replacesLeaderWhoseDiskIsFull() {
    ControlCluster cluster = ControlCluster.startReady(5, 3);
    int leaderId = cluster.getLeaderId();
    cluster.getMachine(leaderId).getDisk().setCapacityBytes(0);
    cluster.commitValue(leaderId);
    cluster.waitUntil(() -> cluster.getLeaderId() != leaderId);
    cluster.commitValues(cluster.getLeaderId(), 3);
    cluster.getMachine(leaderId).getDisk().setCapacityBytes(1 << 20);
    cluster.waitUntilReady();
  }

  @Test
  void skipsCommandWhoseLeaseExpired() {
    ControlCluster cluster = ControlCluster.startReady(6, 3);
    ControlLog<Integer> log = cluster.getNode(1).log();
    Lease lease = new Lease(log.getLogTimeMs() + 5);
    cluster.commitValues(1, 10);
    List<String> failures = new ArrayList<>();
    log.propose(cluster.createCommand(), lease, _ -> {}, failures::add);
    cluster.waitUntil(() -> !failures.isEmpty());
    assertThat(failures).containsExactly("the command's lease expired");
    assertThat(cluster.getNode(1).values()).hasSize(10);
  }

  @Test
  void growsFromOneNodeAndRemovesTheFounder() {
    ControlCluster cluster = ControlCluster.startReady(7, 1);
    cluster.commitValues(0, 210);
    for (int id : List.of(1, 2, 3)) {
      cluster.startNode(id);
      cluster.getNode(0).log().addMember(ControlCluster.createMember(id), () -> {}, _ -> {});
    }
    cluster.waitUntil(() -> cluster.getNode(3).log().getMajoritySize() == 3);
    cluster.getNode(1).log().removeMember(0, () -> {}, _ -> {});
    cluster.waitUntil(() -> !cluster.getNode(1).log().isVoter(0));
    assertThat(cluster.getNode(0).log().isReady()).isFalse();
    cluster.getMachine(0).kill();
    cluster.getMachine(3).kill();
    cluster.waitUntilReady();
    cluster.commitValues(1, 1);
    assertThat(cluster.getNode(2).log().getMembers())
        .extracting(Member::id)
        .containsExactly(1, 2, 3);
  }

  @Test
  void refusesUnsafeMembershipChanges() {
    ControlCluster cluster = ControlCluster.startReady(8, 3);
    int leaderId = cluster.getLeaderId();
    int deadId = (leaderId + 1) % 3;
    ControlLog<Integer> log = cluster.getNode(leaderId).log();
    cluster.getMachine(deadId).kill();
    cluster.simulation.runFor(1_000);
    List<String> failures = new ArrayList<>();
    Consumer<ChangeFailure> onFailure = failure -> failures.add(failure.reason());
    log.removeMember((leaderId + 2) % 3, () -> {}, onFailure);
    log.removeMember(7, () -> {}, onFailure);
    log.removeMember(deadId, () -> {}, onFailure);
    log.addMember(ControlCluster.createMember(deadId), () -> {}, onFailure);
    cluster.simulation.runFor(1_000);
    assertThat(failures).hasSize(3);
    assertThat(failures.get(0)).contains("no majority");
    assertThat(failures.get(1)).isEqualTo("no member has id 7");
    assertThat(failures.get(2)).contains("cannot be reused");
  }

  @Test
  void replacesMemberOnAnotherHost() {
    ControlCluster cluster = ControlCluster.startReady(9, 3);
    List<Member> founders = cluster.getNode(0).log().getMembers();
    cluster.commitValues(0, 5);
    cluster.getMachine(2).cutPower();
    Endpoint address = new Endpoint("spare", 1);
    Member replacement = new Member(2, "zone", address, address, address);
    cluster.startNode(ControlCluster.createConfig("test", replacement, founders));
    Node node = cluster.getNode(2);
    cluster.getNode(0).log().addMember(replacement, () -> {}, _ -> {});
    cluster.waitUntil(() -> node.log().isReady());
    assertThat(node.values()).hasSize(5);
  }

  @Test
  void refusesNodeAndDiskOfAnotherCluster() {
    ControlCluster cluster = ControlCluster.startReady(10, 3);
    List<Member> members = cluster.getNode(0).log().getMembers();
    ControlConfig otherConfig = ControlCluster.createConfig("other", members.get(2), members);
    cluster.getMachine(2).kill();
    assertThatThrownBy(() -> cluster.startNode(otherConfig))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("belongs to node 2 of cluster 'test'");
    cluster.getMachine(2).kill();
    cluster.getMachine(2).getDisk().wipe();
    cluster.startNode(otherConfig);
    cluster.simulation.runFor(20_000);
    assertThat(cluster.getNode(2).log().isReady()).isFalse();
    assertThat(cluster.getNode(2).log().getTerm()).isZero();
  }
}
