package io.waveline.cluster.pipeline.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.ShardLoad;
import io.waveline.cluster.pipeline.reducer.ReducerPlacement;
import io.waveline.common.ContentHash;
import io.waveline.common.IpAddress;
import io.waveline.consensus.ControlCluster;
import io.waveline.consensus.LiveMember;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReducerPlannerTest {
  private static final int REGION_COUNT = 3;
  private static final int PODS_PER_REGION = 33;
  private static final int HOSTS_PER_POD = 40;
  private static final Topology TOPOLOGY = createTopology();
  private static final PartitionLayout LAYOUT = PartitionLayout.of(TOPOLOGY, 1);

  private final AttemptPlanner planner =
      new AttemptPlanner(ContentHash.of(new byte[0]), TOPOLOGY, 1);

  @ParameterizedTest
  @ValueSource(ints = {6, 12, 24, 200})
  void balancesAtMost32OwnersAndSparesTheLocalizer(int memberCount) {
    Assignment assignment = planWithZones(createMembers(memberCount));

    Map<Integer, Integer> costsByReducer =
        IntStream.range(0, LAYOUT.getPartitionCount())
            .boxed()
            .collect(
                Collectors.toMap(
                    assignment.reducerIndexes()::get, LAYOUT::estimateCost, Integer::sum));
    IntSummaryStatistics costs =
        IntStream.range(0, LAYOUT.getPartitionCount())
            .map(LAYOUT::estimateCost)
            .summaryStatistics();
    double fairCost = (double) costs.getSum() / Math.min(32, memberCount - 1);
    assertThat(costsByReducer)
        .hasSizeLessThanOrEqualTo(32)
        .doesNotContainKey(assignment.localizerIndex());
    assertThat(Collections.max(costsByReducer.values()))
        .isLessThanOrEqualTo(Math.max(costs.getMax(), (int) (1.2 * fairCost)));
    assertThat(assignment.listParticipants())
        .containsAll(costsByReducer.keySet().stream().map(assignment.nodes()::get).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 200})
  void placesPartitionsInTheZoneThatReceivesTheirRegion(int memberCount) {
    Assignment assignment = planWithZones(createMembers(memberCount));

    assertThat(
            IntStream.range(0, LAYOUT.getPartitionCount())
                .filter(partition -> LAYOUT.getPartitionRegion(partition) < REGION_COUNT)
                .filter(
                    partition ->
                        !assignment
                            .zones()
                            .get(assignment.reducerIndexes().get(partition))
                            .equals(assignment.zones().get(LAYOUT.getPartitionRegion(partition)))))
        .as("partitions in another zone")
        .hasSizeLessThanOrEqualTo(LAYOUT.getPartitionCount() / 20);
  }

  @Test
  void failureOfOneReducerMovesFewOtherPartitions() {
    List<LiveMember> members = createMembers(24);
    Assignment before = planWithZones(members);
    int failedId = before.reducerIndexes().getLast();

    Assignment after = planner.planAttempt(9, before, members, Set.of(failedId), 0).assignment();

    assertThat(after.reducerIndexes()).doesNotContain(failedId);
    assertThat(
            IntStream.range(0, LAYOUT.getPartitionCount())
                .filter(partition -> before.reducerIndexes().get(partition) != failedId)
                .filter(
                    partition ->
                        !before
                            .reducerIndexes()
                            .get(partition)
                            .equals(after.reducerIndexes().get(partition))))
        .hasSizeLessThanOrEqualTo(LAYOUT.getPartitionCount() / 10);
  }

  @Test
  void localizerRunsAllPartitionsOfAFabricThatIsNoLargerThanOne() {
    Assignment assignment =
        new AttemptPlanner(ContentHash.of(new byte[0]), TOPOLOGY, TOPOLOGY.getLinkCount())
            .planAttempt(1, null, createMembers(9), Set.of(), 0)
            .assignment();

    assertThat(assignment.reducerIndexes()).containsOnly(assignment.localizerIndex());
  }

  @Test
  void localizerRunsAllPartitionsIfTheLeaderNamedNoReducers() {
    Assignment assignment = planWithZones(createMembers(9)).withReducers(List.of());

    assertThat(ReducerPlacement.of(assignment, TOPOLOGY, LAYOUT).partitionsByReducerId())
        .containsOnlyKeys(assignment.getLocalizer().id());
  }

  /** Returns the second attempt, for which the senders of region i are near the member i. */
  private Assignment planWithZones(List<LiveMember> members) {
    Assignment first = planner.planAttempt(1, null, members, Set.of(), 0).assignment();
    planner.recordSpeedsAndZones(
        first,
        first.shards().stream()
            .map(shard -> new ShardLoad(1, 0, TOPOLOGY.getRegionIndex(shard.endSwitch() - 1)))
            .toList(),
        members,
        /* isRestarting= */ false);
    return Assignment.decode(
        planner.planAttempt(2, first, members, Set.of(), 0).assignment().encode());
  }

  private static List<LiveMember> createMembers(int count) {
    return IntStream.range(0, count)
        .mapToObj(id -> new LiveMember(ControlCluster.createMember(id), 1, 4, false, 3))
        .toList();
  }

  /** A pod is one rack and one spine. */
  private static Topology createTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    for (int pod = 0; pod < REGION_COUNT * PODS_PER_REGION; pod++) {
      String region = "region" + pod / PODS_PER_REGION;
      String rack = "rack" + pod;
      builder
          .addDevice(
              new Device(
                  rack,
                  "tor",
                  region,
                  IpAddress.ofIpv4(0x0b00_0000 + pod),
                  EcmpHash.MURMUR3,
                  pod,
                  SamplingMode.FLOW,
                  1))
          .addDevice(
              new Device(
                  "spine" + pod,
                  "spine",
                  region,
                  null,
                  EcmpHash.MURMUR3,
                  pod,
                  SamplingMode.NONE,
                  0))
          .addLink(new Link("uplink" + pod, rack, 100, "spine" + pod, 1, 100));
      for (int host = 1; host <= HOSTS_PER_POD; host++) {
        String name = rack + "-host" + host;
        builder
            .addDevice(
                Device.ofHost(name, region, IpAddress.ofIpv4(0x0a00_0000 + (pod << 8) + host)))
            .addLink(new Link(name, name, 1, rack, host, 25));
      }
    }
    return builder.build();
  }
}
