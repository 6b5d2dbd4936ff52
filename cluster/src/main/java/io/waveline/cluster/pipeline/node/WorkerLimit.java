package io.waveline.cluster.pipeline.node;

/**
 * Limits the parallel workers of a new process. Code that is not yet optimized updates shared
 * profiling counters, and many threads in it run slower than a few
 * (journal/decisions/jvm-options.md).
 */
public final class WorkerLimit {
  private static final int INITIAL_WORKER_COUNT = 2;

  /** The outlier code first runs in a cluster's second window. */
  private static final int INITIAL_WINDOW_COUNT = 2;

  private final int threadCount;
  private int windowCount;

  public WorkerLimit(int threadCount) {
    this.threadCount = threadCount;
  }

  /** Returns the limit for the next window. After the first windows it grows by two with each. */
  public int advanceWindow() {
    windowCount = Math.min(windowCount + 1, INITIAL_WINDOW_COUNT + threadCount);
    int growth = 2 * Math.max(0, windowCount - INITIAL_WINDOW_COUNT);
    return Math.min(threadCount, INITIAL_WORKER_COUNT + growth);
  }
}
