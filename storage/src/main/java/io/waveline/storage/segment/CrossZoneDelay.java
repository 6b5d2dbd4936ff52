package io.waveline.storage.segment;

/**
 * Estimates how long a segment's first copy in another zone takes. Timeouts grow with it, because a
 * copy that is abandoned on a slow link must cross that link again.
 */
final class CrossZoneDelay {
  /** Half of the shortest timeout of a copy. */
  private static final long MIN_SLOW_DURATION_MS = 1_500;

  private static final long MAX_EXTRA_TIMEOUT_MS = 120_000;
  private static final long SEGMENT_BYTES = 4 << 20;

  private long durationMs;
  private long byteCount;
  private long measuredAtMs;

  /** A small copy says little about a large one, so it lowers only an old estimate. */
  void recordCopy(long copyDurationMs, long copyByteCount, boolean isSynced, long nowMs) {
    if (copyDurationMs > durationMs
        || (isSynced
            && (2 * copyByteCount >= byteCount || nowMs - measuredAtMs > MAX_EXTRA_TIMEOUT_MS))) {
      durationMs = copyDurationMs;
      byteCount = copyByteCount;
      measuredAtMs = nowMs;
    }
  }

  /** A checkpoint can be much larger than a segment of messages, and may take that much longer. */
  boolean isSlow() {
    return durationMs >= MIN_SLOW_DURATION_MS * Math.max(1, byteCount / SEGMENT_BYTES);
  }

  /** Returns the time to add to each timeout of a copy. */
  long getExtraTimeoutMs() {
    return durationMs < MIN_SLOW_DURATION_MS ? 0 : Math.min(MAX_EXTRA_TIMEOUT_MS, 2 * durationMs);
  }
}
