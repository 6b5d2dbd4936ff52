package io.waveline.cluster.pipeline.tree;

import io.waveline.runtime.EventLoop;

/** Measures the time that this owner's workers take for each byte, across windows. */
final class CostMeter {
  /** Less input than this share of a window is mostly fixed cost. */
  private static final double MIN_MEASURED_SHARE = 0.2;

  private final EventLoop loop;
  private long totalBytes;
  private long totalMs;
  private int taskCount;
  private long changedAtMs;
  private double byteCostMs;

  CostMeter(EventLoop loop) {
    this.loop = loop;
  }

  void startTask() {
    advanceTime();
    taskCount++;
  }

  void finishTask(long byteCount) {
    advanceTime();
    taskCount--;
    totalBytes += byteCount;
  }

  /** Returns the time that one thread needs for {@code byteCount}, by the latest estimate. */
  long estimateWorkMs(long byteCount) {
    return (long) (byteCostMs * (double) byteCount);
  }

  /** Returns the time that all threads need for {@code byteCount}, by the latest estimate. */
  long estimateDurationMs(long byteCount) {
    return estimateWorkMs(byteCount) / loop.getComputeThreadCount();
  }

  /** Returns the time for {@code windowBytes} at the speed since the last call, or 0 if unknown. */
  long takeEstimateMs(long windowBytes) {
    advanceTime();
    long estimateMs =
        totalBytes > MIN_MEASURED_SHARE * (double) windowBytes
            ? Math.max(1, totalMs * windowBytes / totalBytes)
            : 0;
    byteCostMs = estimateMs == 0 ? byteCostMs : (double) totalMs / (double) totalBytes;
    totalBytes = 0;
    totalMs = 0;
    return estimateMs;
  }

  /** A task that waits for a thread does not count. */
  private void advanceTime() {
    long nowMs = loop.getMonotonicMs();
    totalMs += (nowMs - changedAtMs) * Math.min(taskCount, loop.getComputeThreadCount());
    changedAtMs = nowMs;
  }
}
