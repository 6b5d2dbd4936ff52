package io.waveline.detector.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.window.verdict.StageWork;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkBudgetTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final Stage STAGE = Stage.SIBLINGS;

  @Test
  void admitsAllTasksThatFit() {
    WorkBudget budget = new WorkBudget(START_MS);
    List<Long> costs = List.of(1L, STAGE.maxOperationCount - 3, 2L);

    assertThat(budget.admitTasks(STAGE, costs, cost -> cost)).isEqualTo(costs);
    assertThat(budget.admitTask(STAGE, 1)).isFalse();
    assertThat(budget.listWork())
        .containsExactly(
            new StageWork("siblings", STAGE.maxOperationCount, STAGE.maxOperationCount, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {101, 150, 400, 2000})
  void admitsTheFirstTasksInEveryWindowAndTheOthersInTurn(int taskCount) {
    List<Integer> tasks = IntStream.range(0, taskCount).boxed().toList();
    int[] lastWindows = new int[taskCount];
    // 50 operations of 100 rotate among the other tasks.
    int maxWaitWindows = 3 * Math.ceilDiv(taskCount - 50, 50);
    for (int window = 0; window < 300; window++) {
      WorkBudget budget = new WorkBudget(START_MS + window * Windows.LENGTH_MS);
      List<Integer> admitted = budget.admitTasks(STAGE, tasks, _ -> STAGE.maxOperationCount / 100);

      assertThat(admitted).hasSize(100).isSorted().containsAll(tasks.subList(0, 50));
      assertThat(budget.listWork().getFirst().deferredCount()).isEqualTo(taskCount - 100);
      for (int task : admitted) {
        lastWindows[task] = window;
      }
      assertThat(Arrays.stream(lastWindows).min().orElseThrow())
          .isGreaterThanOrEqualTo(window - maxWaitWindows);
    }
  }

  @Test
  void computesTheLargestShareThatFits() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 500; trial++) {
      long[] demands = random.longs(1 + random.nextInt(20), 0, 1L << random.nextInt(12)).toArray();
      long totalCount = random.nextLong(2000);
      long share = WorkBudget.computeFairShare(demands, totalCount);

      assertThat(sumLimitedDemands(demands, share)).isLessThanOrEqualTo(totalCount);
      if (share != Long.MAX_VALUE) {
        assertThat(sumLimitedDemands(demands, share + 1)).isGreaterThan(totalCount);
      }
    }
  }

  private static long sumLimitedDemands(long[] demands, long limit) {
    return Arrays.stream(demands).map(demand -> Math.min(demand, limit)).sum();
  }
}
