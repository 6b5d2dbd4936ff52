package io.waveline.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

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
}
