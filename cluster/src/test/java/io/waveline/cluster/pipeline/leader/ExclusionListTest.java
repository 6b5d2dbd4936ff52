package io.waveline.cluster.pipeline.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.protocol.AttemptReport.Cause;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Suspicion;
import io.waveline.consensus.ControlCluster;
import io.waveline.consensus.LiveMember;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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

  @Test
  void excludesOneSideOfACutThatBothSidesReport() {
    ExclusionList exclusions = new ExclusionList();
    exclusions.update(listMembers(24, 1), Set.of(), 0);
    Map<Integer, List<Suspicion>> suspicionsByReporter = new TreeMap<>();
    for (int id = 8; id < 24; id++) {
      suspicionsByReporter.put(id, listFailures(IntStream.range(8, 24), 1 - id % 2));
    }

    exclusions.applySuspicions(suspicionsByReporter, 1_000);
    exclusions.applySuspicions(suspicionsByReporter, 9_000);

    assertThat(exclusions.getExcludedIds()).containsExactly(8, 10, 12, 14, 16, 18, 20, 22);
  }

  @Test
  void resetOfOneMembersConnectionsExcludesNobodyAlthoughAllReportIt() {
    ExclusionList exclusions = new ExclusionList();
    exclusions.update(listMembers(5, 1), Set.of(), 0);
    List<Suspicion> failure = List.of(new Suspicion(4, Cause.REQUEST_FAILED));

    assertThat(exclusions.applySuspicions(Map.of(1, failure, 2, failure, 3, failure), 1_000))
        .isTrue();
    assertThat(exclusions.getExcludedIds()).isEmpty();
  }

  private static List<Suspicion> listFailures(IntStream ids, int parity) {
    return ids.filter(id -> id % 2 == parity)
        .mapToObj(id -> new Suspicion(id, Cause.REQUEST_FAILED))
        .toList();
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
