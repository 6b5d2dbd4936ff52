package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a follower stays ready after its leader's last contact with a majority. */
class FollowerReadinessTest {
  @ParameterizedTest
  @CsvSource({"4, false", "5, false", "5, true", "9, false", "9, true"})
  void followerCutOffWithTheLeaderIsUnreadyAfterSixSeconds(int nodeCount, boolean hasProposals) {
    for (int seed = 0; seed < 10; seed++) {
      ControlCluster cluster = ControlCluster.startReady(seed, nodeCount);
      int leaderId = cluster.getLeaderId();
      int followerId = (leaderId + 1) % nodeCount;
      ControlLog<Integer> follower = cluster.getNode(followerId).log();
      cluster.simulation.runFor(3_000 + 100 * seed);
      cluster.commitValues(leaderId, hasProposals ? 1 : 0);

      cluster.isolate(List.of(leaderId, followerId));
      cluster.simulation.runFor(4_000);
      assertThat(follower.isReady()).as("readiness after 4 s, seed %d", seed).isTrue();
      cluster.simulation.runFor(2_010);

      assertThat(follower.isReady()).as("readiness after 6 s, seed %d", seed).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_250, 2_750, 3_750})
  void followerCutOffWithAPausedLeaderIsUnreadyAfterSixSeconds(int pauseMs) {
    int boundMs = 6_010;
    for (int phaseMs = 0; phaseMs < 1_000; phaseMs += 100) {
      ControlCluster cluster = ControlCluster.startReady(1, 5);
      int leaderId = cluster.getLeaderId();
      int followerId = (leaderId + 1) % 5;
      cluster.simulation.getNetwork().setLatencyMs(100, 100);
      cluster.simulation.runFor(3_000 + phaseMs);
      cluster.getMachine(leaderId).pause();
      cluster.simulation.runFor(250);

      // A simulated cut would also withhold the responses that have reached the paused leader.
      IntStream.range(2, 5).forEach(offset -> cluster.getMachine((leaderId + offset) % 5).pause());
      cluster.simulation.runFor(pauseMs - 250);
      cluster.getMachine(leaderId).resume();
      cluster.simulation.runFor(boundMs - (pauseMs - 250));

      assertThat(cluster.getNode(followerId).log().isReady())
          .as("readiness after %d ms, phase %d ms", boundMs, phaseMs)
          .isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500, 1_200})
  void followerStaysReadyWhileTheMajoritySyncsSlowly(int latencyMs) {
    ControlCluster cluster = ControlCluster.startReady(1, 5);
    int leaderId = cluster.getLeaderId();
    ControlLog<Integer> follower = cluster.getNode((leaderId + 1) % 5).log();
    for (int offset = 2; offset < 5; offset++) {
      cluster.getMachine((leaderId + offset) % 5).setDiskLatencyMs(latencyMs / 2.0, latencyMs);
    }

    for (int count = 0; count < 60; count++) {
      follower.propose(cluster.createCommand(), _ -> {}, _ -> {});
      assertThat(cluster.simulation.runUntil(() -> !follower.isReady(), 1_000)).isFalse();
    }
  }
}
