package io.waveline.cluster.pipeline.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.consensus.ControlCluster;
import io.waveline.consensus.LiveMember;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExclusionListTest {
  @Test
  void excludesProcessThatDroppedOutForAWhileButNotItsSuccessor() {
    ExclusionList exclusions = new ExclusionList();
    exclusions.update(listMembers(5, 1), Set.of(), 0);
    exclusions.update(listMembers(3, 1), Set.of(), 1_000);

    exclusions.update(listMembers(5, 2), Set.of(), 3_000);
    assertThat(exclusions.getExcludedIds()).containsExactly(3);

    exclusions.update(listMembers(5, 2), Set.of(), 21_000);
    assertThat(exclusions.getExcludedIds()).isEmpty();
  }

  private static List<LiveMember> listMembers(int count, long incarnationOfMember4) {
    return IntStream.range(0, count)
        .mapToObj(
            id ->
                new LiveMember(
                    ControlCluster.createMember(id),
                    id == 4 ? incarnationOfMember4 : 1,
                    1,
                    false,
                    3))
        .toList();
  }
}
