package io.waveline.cluster.pipeline.localizer;

import io.waveline.common.Windows;

/**
 * Adds up, across attempts, how long windows have waited for this process to fetch, compute or
 * store as their localizer, beyond the one window length that each commit allows.
 */
public final class LocalizerWatchdog {
  private static final long INITIAL_TIMEOUT_MS = 20_000;

  /** A machine counts as slowed down if the same work takes this multiple of its shortest time. */
  static final double MAX_SLOWDOWN = 3.5;

  /** Shorter work delays a window by less than a new localizer would. */
  private static final long MIN_SLOW_DURATION_MS = 400;

  private static final int MAX_SLOW_WINDOW_COUNT = 3;

  private double lowestByteCostMs = Double.POSITIVE_INFINITY;
  private int slowWindowCount;
  private long timeoutMs = INITIAL_TIMEOUT_MS;
  private long waitMs;
  private int attemptsSinceCommit;

  /** Records the time to decode a checkpoint, which depends on neither traffic nor faults. */
  void recordPreparation(long checkpointBytes, long durationMs) {
    double byteCostMs = (double) Math.max(1, durationMs) / (double) checkpointBytes;
    lowestByteCostMs = Math.min(lowestByteCostMs, byteCostMs);
    slowWindowCount =
        durationMs >= MIN_SLOW_DURATION_MS && byteCostMs > MAX_SLOWDOWN * lowestByteCostMs
            ? slowWindowCount + 1
            : 0;
  }

  void addWait(long elapsedMs) {
    waitMs += elapsedMs;
  }

  /**
   * Returns whether this process should give up the role. Attempts that commit nothing extend the
   * timeout, or a window that is slow everywhere would pass from one node to the next.
   */
  boolean isExpired() {
    return slowWindowCount >= MAX_SLOW_WINDOW_COUNT
        || waitMs >= timeoutMs + INITIAL_TIMEOUT_MS * attemptsSinceCommit / 2;
  }

  /**
   * Call it when the cluster's first window is committed. That step compiles the routes and the
   * code, so its time does not predict the next one's.
   */
  public void discardWait() {
    waitMs = 0;
  }

  public void recordCommit() {
    attemptsSinceCommit = 0;
    if (!isExpired()) {
      waitMs = Math.max(0, waitMs - Windows.LENGTH_MS);
    }
    if (waitMs == 0) {
      timeoutMs = INITIAL_TIMEOUT_MS;
    }
  }

  /** Doubles an expired timeout: if no other node does better, a slow window must still finish. */
  public void recordNewAttempt() {
    if (isExpired()) {
      waitMs = 0;
      timeoutMs *= 2;
      slowWindowCount = 0;
    }
    attemptsSinceCommit++;
  }
}
