package io.waveline.detector.budget;

import io.waveline.common.Windows;
import io.waveline.window.verdict.StageWork;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The operations that each {@link Stage} has left in one window. A stage divides them among its
 * tasks on one thread, before it runs the tasks on several, so the result does not depend on their
 * order.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals index arrays, and are never stored.
public final class WorkBudget {
  /** Its multiples, modulo 1, spread evenly over any number of consecutive windows. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private final long windowIndex;

  // By stage.
  private final long[] operationCounts = new long[Stage.values().length];
  private final int[] deferredCounts = new int[operationCounts.length];

  public WorkBudget(long windowStartMs) {
    windowIndex = windowStartMs / Windows.LENGTH_MS;
  }

  public long getRemainingCount(Stage stage) {
    return stage.maxOperationCount - operationCounts[stage.ordinal()];
  }

  /**
   * Spends {@code operationCount} and returns true if {@code stage} has that many left. Otherwise
   * it counts one deferred task.
   */
  public boolean admitTask(Stage stage, long operationCount) {
    boolean isAdmitted = operationCount <= getRemainingCount(stage);
    if (isAdmitted) {
      spendOperations(stage, operationCount);
    } else {
      addDeferredTasks(stage, 1);
    }
    return isAdmitted;
  }

  /**
   * Returns those of {@code tasks} that run in this window, in their order, and spends their
   * operations. If not all of them fit, half of the remaining operations go to the first tasks, and
   * the others take turns, so that none waits indefinitely.
   *
   * @param tasks ordered by priority, highest first
   */
  public <T> List<T> admitTasks(Stage stage, List<T> tasks, ToLongFunction<T> estimateCost) {
    return admitTasks(stage, tasks, estimateCost, getRemainingCount(stage));
  }

  /** The same, within {@code maxOperationCount} of the remaining operations. */
  public <T> List<T> admitTasks(
      Stage stage, List<T> tasks, ToLongFunction<T> estimateCost, long maxOperationCount) {
    long[] costs = tasks.stream().mapToLong(estimateCost).toArray();
    BitSet admitted = selectTasks(costs, Math.min(maxOperationCount, getRemainingCount(stage)));
    spendOperations(stage, admitted.stream().mapToLong(index -> costs[index]).sum());
    addDeferredTasks(stage, tasks.size() - admitted.cardinality());
    return admitted.stream().mapToObj(tasks::get).toList();
  }

  /**
   * Returns the indexes that {@link #admitTasks} would admit with {@code maxOperationCount}. It
   * spends nothing, and any thread may call it.
   */
  public BitSet selectTasks(long[] costs, long maxOperationCount) {
    BitSet selected = new BitSet();
    long spentCount = 0;
    int leadingCount = 0;
    while (leadingCount < costs.length
        && spentCount + costs[leadingCount] <= maxOperationCount / 2) {
      spentCount += costs[leadingCount];
      selected.set(leadingCount++);
    }
    int rotatingCount = costs.length - leadingCount;
    int offset = (int) (windowIndex * GOLDEN_RATIO % 1 * rotatingCount);
    for (int position = 0; position < rotatingCount; position++) {
      int index = leadingCount + (offset + position) % rotatingCount;
      if (spentCount + costs[index] <= maxOperationCount) {
        spentCount += costs[index];
        selected.set(index);
      }
    }
    return selected;
  }

  /**
   * Returns the largest limit such that {@code demands}, each cut to it, add up to {@code
   * totalCount} at most, or {@link Long#MAX_VALUE} if none needs to be cut. This is the max-min
   * fair share: no task loses anything to a larger one.
   */
  public static long computeFairShare(long[] demands, long totalCount) {
    long[] sortedDemands = Arrays.stream(demands).sorted().toArray();
    long remainingCount = totalCount;
    for (int index = 0; index < sortedDemands.length; index++) {
      long share = remainingCount / (sortedDemands.length - index);
      if (sortedDemands[index] > share) {
        return share;
      }
      remainingCount -= sortedDemands[index];
    }
    return Long.MAX_VALUE;
  }

  /** Records work that the stage has already fitted into its remaining operations. */
  public void spendOperations(Stage stage, long operationCount) {
    operationCounts[stage.ordinal()] += operationCount;
  }

  public void addDeferredTasks(Stage stage, int taskCount) {
    deferredCounts[stage.ordinal()] += taskCount;
  }

  public boolean hasDeferredTasks(Stage stage) {
    return deferredCounts[stage.ordinal()] > 0;
  }

  /** Returns the work of the stages that had any. */
  public List<StageWork> listWork() {
    return IntStream.range(0, operationCounts.length)
        .filter(index -> operationCounts[index] > 0 || deferredCounts[index] > 0)
        .mapToObj(
            index ->
                new StageWork(
                    Stage.values()[index].name().toLowerCase(Locale.ROOT),
                    operationCounts[index],
                    Stage.values()[index].maxOperationCount,
                    deferredCounts[index]))
        .toList();
  }
}
