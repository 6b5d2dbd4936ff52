package io.waveline.fabric.derivation;

import java.util.concurrent.TimeUnit;

/**
 * Measures an interval in which a running process received no input. A pause does not count: the
 * writer of the input may have been paused too, and then has events that are not read yet.
 */
final class IdleTimer {
  private final long intervalNanos;
  private long remainingNanos;
  private long previousPollNanos;
  private boolean wasInterrupted;

  IdleTimer(long intervalMs, long nowNanos) {
    previousPollNanos = nowNanos;
    intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMs);
    remainingNanos = intervalNanos;
  }

  void restartInterval(long nowNanos) {
    previousPollNanos = nowNanos;
    remainingNanos = intervalNanos;
    wasInterrupted = false;
  }

  /** Continues the interval without counting the time since the previous call. */
  void resumeInterval(long nowNanos) {
    long previousRemainingNanos = remainingNanos;
    pollInterval(nowNanos);
    remainingNanos = Math.max(remainingNanos, previousRemainingNanos);
  }

  /**
   * Returns whether the interval has ended. Half of it between two calls is a pause, after which at
   * least a quarter remains.
   */
  boolean pollInterval(long nowNanos) {
    long elapsedNanos = nowNanos - previousPollNanos;
    previousPollNanos = nowNanos;
    if (elapsedNanos > intervalNanos / 2) {
      remainingNanos = Math.max(remainingNanos, intervalNanos / 4);
      wasInterrupted = true;
    } else {
      remainingNanos -= elapsedNanos;
    }
    return remainingNanos <= 0;
  }

  /** While this is true, the caller must not delay its calls, or the interval never ends. */
  boolean wasInterrupted() {
    return wasInterrupted;
  }
}
