package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.RandomFabric.Cable;
import io.waveline.drain.state.Drain;
import io.waveline.fabric.SamplingMode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One of a bundle's two members is down, and the drain of the other is requested. */
@Tag("integration")
final class DeadMemberDrainTest {
  @Test
  void claimsNoWorkingSiblingIfRecordsNameTheMembers() {
    assertClaimsNoWorkingSibling(/* reportsMembers= */ true);
  }

  @Test
  void claimsNoWorkingSiblingIfRecordsNameOnlyTheBundle() {
    assertClaimsNoWorkingSibling(/* reportsMembers= */ false);
  }

  private static void assertClaimsNoWorkingSibling(boolean reportsMembers) {
    Random random = new Random(1);
    RandomFabric fabric;
    List<Cable> members;
    do {
      fabric = new RandomFabric(random, 0.2);
      members =
          fabric.cables.stream()
              .map(Cable::trunk)
              .filter(trunk -> trunk.lower.tier == 1 && trunk.cables.size() == 2)
              .findFirst()
              .map(trunk -> trunk.cables)
              .orElse(List.of());
    } while (members.isEmpty());
    DrainRun run = new DrainRun(fabric, random, SamplingMode.FLOW);
    run.reportsMembers = reportsMembers;
    run.downCables.add(members.getFirst());
    run.updateRoutes();
    run.runWindows(20);

    Drain drain = run.requestDrain(members.getLast());

    assertThat(drain.detail()).as("%s", drain.state()).doesNotContain("The bundle would keep");
  }
}
