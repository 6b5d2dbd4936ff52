package io.waveline.cluster.pipeline.tree;

/** Measures the time that this owner's workers take for each byte, across windows. */
final class CostMeter {
  /** Less input than this share of a window is mostly fixed cost. */
  private static final double MIN_MEASURED_SHARE = 0.2;

  private long totalBytes;
  private long totalMs;

  void addTask(long byteCount, long durationMs) {
    totalBytes += byteCount;
    totalMs += durationMs;
  }

  /** Returns the time for {@code windowBytes} at the speed since the last call, or 0 if unknown. */
  long takeEstimateMs(long windowBytes) {
    long estimateMs =
        totalBytes > MIN_MEASURED_SHARE * (double) windowBytes
            ? totalMs * windowBytes / totalBytes
            : 0;
    totalBytes = 0;
    totalMs = 0;
    return estimateMs;
  }
}
