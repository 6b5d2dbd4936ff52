package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingTest {
  private final ControlCluster cluster = new ControlCluster(1, 3);

  @BeforeEach
  void startTwoOfThreeNodes() {
    cluster.isFoundingRequested = false;
    List.of(0, 1).forEach(cluster::startNode);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void emptyDisksWaitForARequestOnAnyMember(int requestedId) {
    cluster.startNode(2);
    assertNoNodeBecomesReady();
    ControlLog<Integer> log = cluster.getNode(requestedId).log();
    assertThat(log.findFoundingObstacle().orElseThrow()).contains("waveline cluster init");

    log.requestFounding(5_000);

    cluster.waitUntilReady();
    assertThat(log.findFoundingObstacle()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void requestNamesTheMissingMemberAndExpires(int requestedId) {
    ControlLog<Integer> log = cluster.getNode(requestedId).log();
    log.requestFounding(5_000);
    cluster.simulation.runFor(4_000);
    assertThat(log.findFoundingObstacle().orElseThrow()).contains("members [2]");

    cluster.simulation.runFor(3_000);
    cluster.startNode(2);

    assertNoNodeBecomesReady();
  }

  @Test
  void requestHasNoEffectIfAMemberHasAUsedDisk() {
    cluster.startNode(2);
    cluster.getNode(0).log().requestFounding(5_000);
    cluster.waitUntilReady();
    cluster.commitValues(2, 3);

    for (int id : List.of(0, 1)) {
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
      cluster.getNode(id).log().requestFounding(ControlLog.NO_TIMEOUT);
    }

    assertNoNodeBecomesReady();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void wipedNodeThatListsOnlyItselfJoinsItsCluster(int founderCount) {
    ControlCluster grown = ControlCluster.startReady(1, founderCount);
    IntStream.range(founderCount, 3).forEach(grown::addVoter);
    grown.commitValues(0, 3);
    grown.getMachine(0).kill();
    grown.getMachine(0).getDisk().wipe();

    grown.startNode(0);

    grown.waitUntilReady();
    assertThat(grown.getNode(0).values()).hasSize(3);
  }

  private void assertNoNodeBecomesReady() {
    cluster.simulation.runFor(120_000);
    assertThat(cluster.getRunningNodes()).noneMatch(node -> node.log().isReady());
  }
}
