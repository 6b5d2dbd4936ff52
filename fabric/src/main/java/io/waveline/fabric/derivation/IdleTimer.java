package io.waveline.fabric.derivation;

import java.util.concurrent.TimeUnit;

/**
 * Measures an interval in which a running process received no input. A pause does not count: the
 * writer of the input may have been paused too, and then has events that are not read yet.
 */
final class IdleTimer {
  private final long intervalNanos;
  private long startNanos = System.nanoTime();
  private long previousPollNanos = startNanos;
  private boolean wasInterrupted;

  IdleTimer(long intervalMs) {
    intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMs);
  }

  /** Returns whether the interval has ended. Half of it between two calls starts it again. */
  boolean pollInterval() {
    long nowNanos = System.nanoTime();
    if (nowNanos - previousPollNanos > intervalNanos / 2) {
      startNanos = nowNanos;
      wasInterrupted = true;
    }
    previousPollNanos = nowNanos;
    return nowNanos - startNanos >= intervalNanos;
  }

  /** While this is true, the caller must not delay its calls, or the interval never ends. */
  boolean wasInterrupted() {
    return wasInterrupted;
  }
}
