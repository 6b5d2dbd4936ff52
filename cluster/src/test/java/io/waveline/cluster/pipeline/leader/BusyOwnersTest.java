package io.waveline.cluster.pipeline.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.TestFabric;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.ShardLoad;
import io.waveline.cluster.pipeline.protocol.StepFailures;
import io.waveline.common.ContentHash;
import io.waveline.consensus.ControlCluster;
import io.waveline.consensus.LiveMember;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The balance of five owners of one core, with one shard each. */
class BusyOwnersTest {
  private static final int OWNER_COUNT = 5;
  private static final List<LiveMember> MEMBERS =
      IntStream.range(0, OWNER_COUNT)
          .mapToObj(id -> new LiveMember(ControlCluster.createMember(id), 1, 1, false, 3))
          .toList();
  private static final Assignment ASSIGNMENT =
      new Assignment(
          1,
          ContentHash.of(new byte[0]),
          MEMBERS.stream().map(AttemptPlanner::toNode).toList(),
          0,
          IntStream.range(0, OWNER_COUNT)
              .mapToObj(
                  owner ->
                      new Assignment.Shard(
                          TestFabric.TOPOLOGY.getSwitchCount() * (owner + 1) / OWNER_COUNT,
                          owner,
                          1,
                          1))
              .toList(),
          List.of(),
          StepFailures.NONE,
          MEMBERS.stream().map(node -> node.member().zone()).toList(),
          List.of());

  private final NodeSpeeds speeds = new NodeSpeeds();

  @Test
  void loadsConvergeAlthoughWorkGrowsFasterThanLoad() {
    double[] loads = {0.85, 1, 1, 1, 1.15};
    for (int round = 0; round < 3; round++) {
      recordWork(loads, 3.5e6, 3);
      loads = ASSIGNMENT.nodes().stream().mapToDouble(speeds::getSpeed).toArray();
    }
    assertThat(Arrays.stream(loads)).allMatch(load -> Math.abs(load - 1) < 0.02);
  }

  @Test
  void discardsTheSpeedOfANodeWithoutARole() {
    Assignment.Node slow = ASSIGNMENT.nodes().getLast();
    recordWork(new double[] {1, 1, 1, 1, 2}, 3.5e6, 4);
    assertThat(speeds.getSpeed(slow)).isLessThan(0.8);

    Assignment withoutSlow =
        new Assignment(
            2,
            ASSIGNMENT.topologyHash(),
            ASSIGNMENT.nodes(),
            0,
            ASSIGNMENT.shards().subList(0, OWNER_COUNT - 1),
            List.of(),
            StepFailures.NONE);
    speeds.recordLoads(withoutSlow, List.of(), MEMBERS, /* isRestarting= */ false);

    assertThat(speeds.getSpeed(slow)).isEqualTo(1);
  }

  @Test
  void zoneKeepsItsSurplusOfRecordsOnlyWhileItsOwnersHaveRoom() {
    Locality locality =
        new Locality(List.of("east", "west"), List.of(-1, -1), List.of("east", "west"));
    double[] shardLoads = {1, 1};
    double[] capacities = {2.9, 2.1};
    double[] equalLoads = {1, 1, 1, 1, 1};

    recordWork(equalLoads, 1.5e6, 1);
    assertThat(
            locality.adjustCapacities(shardLoads, capacities, speeds.computeHeadroom(OWNER_COUNT)))
        .usingComparatorWithPrecision(1e-9)
        .containsExactly(2.5, 2.5);

    recordWork(equalLoads, 2.4e6, 1);
    assertThat(
            locality.adjustCapacities(shardLoads, capacities, speeds.computeHeadroom(OWNER_COUNT)))
        .containsExactly(capacities);
  }

  /** Records a window in which each owner works {@code unitWorkUs * load ^ exponent}. */
  private void recordWork(double[] loads, double unitWorkUs, double exponent) {
    speeds.recordLoads(
        ASSIGNMENT,
        Arrays.stream(loads)
            .mapToObj(
                load ->
                    new ShardLoad(
                        (long) (1e8 * load), (long) (unitWorkUs * Math.pow(load, exponent)), -1))
            .toList(),
        MEMBERS,
        /* isRestarting= */ false);
  }
}
