package io.waveline.cluster.pipeline.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.TestFabric;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.Assignment.Shard;
import io.waveline.common.ContentHash;
import io.waveline.consensus.ControlCluster;
import io.waveline.consensus.LiveMember;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AttemptPlannerTest {
  private static final List<LiveMember> MEMBERS =
      IntStream.range(0, 5)
          .mapToObj(id -> new LiveMember(ControlCluster.createMember(id), 1, 1, false, 3))
          .toList();

  @Test
  void newLeaderKeepsShardsOfSurvivorsUnderUnevenLoad() {
    AttemptPlanner planner = createPlanner();
    Assignment first = planner.planAttempt(1, null, MEMBERS, Set.of(), 0).assignment();
    planner.recordLoads(
        first,
        IntStream.range(0, first.shards().size()).mapToObj(shard -> shard < 5 ? 10L : 1L).toList());
    Assignment balanced =
        Assignment.decode(planner.planAttempt(1, null, MEMBERS, Set.of(), 0).assignment().encode());

    AttemptPlanner successor = createPlanner();
    successor.restoreLoads(balanced);
    Assignment next =
        successor
            .planAttempt(balanced.attempt() + 1, balanced, MEMBERS.subList(1, 5), Set.of(), 2)
            .assignment();

    assertThat(
            next.shards().stream().filter(shard -> shard.sinceAttempt() == 1).map(Shard::endSwitch))
        .containsExactlyElementsOf(
            balanced.shards().stream()
                .filter(shard -> shard.ownerIndex() != 0)
                .map(Shard::endSwitch)
                .toList());
  }

  @Test
  void givesLocalizersRoleToMemberWithTwiceItsCores() {
    Assignment first = createPlanner().planAttempt(1, null, MEMBERS, Set.of(), 0).assignment();
    List<LiveMember> members =
        Stream.concat(
                MEMBERS.stream(),
                Stream.of(new LiveMember(ControlCluster.createMember(5), 1, 2, false, 3)))
            .toList();
    assertThat(
            createPlanner()
                .planAttempt(2, first, members, Set.of(), 0)
                .assignment()
                .getLocalizer()
                .id())
        .isEqualTo(5);
  }

  @Test
  void largeShardsReturnFromTheThirdSiteAlthoughItKeepsUp() {
    List<LiveMember> members =
        IntStream.range(0, 6)
            .mapToObj(id -> new LiveMember(ControlCluster.createMember(id), 1, 4, false, 3))
            .toList();
    AttemptPlanner planner = createPlanner();
    Assignment duringCut =
        planner.planAttempt(1, null, members, Set.of(1, 2, 4, 5), 0).assignment();

    AttemptPlanner.Plan plan = planner.planAttempt(2, duringCut, members, Set.of(), 0);

    assertThat(plan.previousCost() / plan.cost())
        .isGreaterThan(AttemptLeader.getMinRebalanceGain(200 << 20, 500, /* hasBacklog= */ false));
    assertThat(plan.assignment().listParticipants()).hasSize(6);
  }

  private static AttemptPlanner createPlanner() {
    return new AttemptPlanner(ContentHash.of(new byte[0]), TestFabric.TOPOLOGY, 1);
  }
}
