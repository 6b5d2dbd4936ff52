package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.runtime.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFenceTest {
  enum Damage {
    EMPTY,
    OLD,
    CORRUPT
  }

  /** The damaged node and a lagging one are a majority, but must not form one. */
  @ParameterizedTest
  @EnumSource(Damage.class)
  void waitsForTheOnlyNodeWithCommittedEntries(Damage damage) throws IOException {
    ControlCluster cluster = ControlCluster.startReady(1, 3);
    int leaderId = cluster.getLeaderId();
    int damagedId = (leaderId + 1) % 3;
    int laggingId = (leaderId + 2) % 3;
    SimulatedDisk disk = cluster.getMachine(damagedId).getDisk();
    Map<String, byte[]> backup = disk.copyFiles();
    cluster.commitValues(damagedId, 5);
    cluster.waitUntilReady();
    cluster.isolate(List.of(laggingId));
    cluster.commitValues(leaderId, 50);
    cluster.getMachine(laggingId).kill();
    cluster.getMachine(leaderId).cutPower();
    cluster.getMachine(damagedId).kill();
    switch (damage) {
      case EMPTY -> disk.wipe();
      case OLD -> disk.restore(backup);
      case CORRUPT -> disk.corrupt(LogFile.PATH);
    }
    cluster.simulation.getNetwork().heal();
    cluster.startNode(laggingId);
    cluster.startNode(damagedId);
    cluster.simulation.runFor(30_000);
    assertThat(cluster.getRunningNodes()).noneMatch(node -> node.log().isReady());

    cluster.startNode(leaderId);
    cluster.waitUntilReady();
    cluster.getMachine(leaderId).kill();
    cluster.commitValues(cluster.getLeaderId(), 1);
    cluster.waitUntilReady();
    assertThat(cluster.getNode(damagedId).values()).hasSize(56);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void survivesWipingEachNodeInTurn(int nodeCount) {
    ControlCluster cluster = ControlCluster.startReady(2, nodeCount);
    for (int id = 0; id < nodeCount; id++) {
      cluster.commitValues(cluster.getLeaderId(), 70);
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
      cluster.waitUntilReady();
      cluster.simulation.runFor(100);
    }
    assertThat(cluster.getNode(0).values()).hasSize(70 * nodeCount);
  }

  @Test
  void doesNotFoundSecondClusterFromMajorityOfWipedDisks() {
    ControlCluster cluster = ControlCluster.startReady(3, 3);
    cluster.commitValues(2, 3);
    List.of(0, 1, 2).forEach(id -> cluster.getMachine(id).kill());
    for (int id : List.of(0, 1)) {
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
    }
    cluster.simulation.runFor(30_000);
    cluster.startNode(2);
    cluster.simulation.runFor(30_000);
    assertThat(cluster.getRunningNodes()).noneMatch(node -> node.log().isReady());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7})
  void foundsClusterWithoutOneTenthAndAdmitsItLater(int missingId) {
    ControlCluster cluster = new ControlCluster(4, 10);
    IntStream.range(0, 10).filter(id -> id != missingId).forEach(cluster::startNode);
    cluster.waitUntilReady();
    cluster.commitValues(2, 3);
    cluster.startNode(missingId);
    cluster.waitUntilReady();
    assertThat(cluster.getNode(missingId).values()).hasSize(3);
  }

  @Test
  void doesNotFoundClusterWithoutMoreThanOneTenth() {
    ControlCluster cluster = new ControlCluster(5, 10);
    IntStream.range(0, 8).forEach(cluster::startNode);
    cluster.simulation.runFor(120_000);
    assertThat(cluster.getRunningNodes()).noneMatch(node -> node.log().isReady());
  }

  @Test
  void doesNotFoundSecondClusterWhileAnyUsedDiskAnswers() {
    ControlCluster cluster = ControlCluster.startReady(6, 10);
    cluster.commitValues(2, 3);
    IntStream.range(0, 9).forEach(id -> cluster.getMachine(id).kill());
    for (int id = 0; id < 9; id++) {
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
    }
    cluster.simulation.runFor(120_000);
    assertThat(cluster.getRunningNodes()).noneMatch(node -> node.log().isReady());
  }

  @Test
  void foundsClusterDespitePowerLossAtAnyMoment() {
    for (int delayMs = 0; delayMs < 60; delayMs++) {
      ControlCluster cluster = new ControlCluster(delayMs, 3);
      List.of(0, 1, 2).forEach(cluster::startNode);
      cluster.simulation.runFor(delayMs);
      List.of(0, 1, 2).forEach(id -> cluster.getMachine(id).cutPower());
      List.of(0, 1, 2).forEach(cluster::startNode);
      cluster.waitUntilReady();
      assertThat(cluster.commitValue(1)).isTrue();
    }
  }
}
