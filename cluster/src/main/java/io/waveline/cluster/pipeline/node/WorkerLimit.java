package io.waveline.cluster.pipeline.node;

/**
 * Limits the parallel workers of a window by the cores, by the heap, and in a new process. Code
 * that is not yet optimized updates shared profiling counters, and many threads in it run slower
 * than a few (journal/decisions/jvm-options.md).
 */
public final class WorkerLimit {
  private static final int INITIAL_WORKER_COUNT = 2;

  /** The outlier code first runs in a cluster's second window. */
  private static final int INITIAL_WINDOW_COUNT = 2;

  /** The window of the step, and those that the largest model lag lets the owners count ahead. */
  private static final int MAX_COUNTING_WINDOW_COUNT = 3;

  /** The workers' tables may take a quarter of the heap. */
  private static final int HEAP_DIVISOR = 4;

  private final int threadCount;
  private final long maxTableBytesPerWindow;
  private int windowCount;

  public WorkerLimit(int threadCount, long heapBytes) {
    this.threadCount = threadCount;
    maxTableBytesPerWindow = heapBytes / HEAP_DIVISOR / MAX_COUNTING_WINDOW_COUNT;
  }

  /**
   * Returns the limit for the next window, whose workers each have tables of {@code tableBytes}.
   * After the first windows it grows by two with each.
   */
  public int advanceWindow(long tableBytes) {
    windowCount = Math.min(windowCount + 1, INITIAL_WINDOW_COUNT + threadCount);
    int growth = 2 * Math.max(0, windowCount - INITIAL_WINDOW_COUNT);
    return Math.clamp(
        maxTableBytesPerWindow / Math.max(1, tableBytes),
        1,
        Math.min(threadCount, INITIAL_WORKER_COUNT + growth));
  }
}
