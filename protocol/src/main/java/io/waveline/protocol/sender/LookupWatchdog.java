package io.waveline.protocol.sender;

import io.waveline.protocol.Frame;

/** Detects that unanswered batches of committed windows keep a sender from taking further input. */
final class LookupWatchdog {
  private static final int TIMEOUT_TICKS = 40;

  private long blockingWindowMs = Frame.NO_TIME;
  private int blockedTickCount;
  private long expiredBeforeMs = Frame.NO_TIME;

  /**
   * {@code isBlocked} is whether only committed windows, from {@code oldestWindowMs} on, stop the
   * input.
   */
  void recordTick(boolean isBlocked, long oldestWindowMs, long committedMs) {
    blockedTickCount = isBlocked && oldestWindowMs == blockingWindowMs ? blockedTickCount + 1 : 0;
    blockingWindowMs = oldestWindowMs;
    if (blockedTickCount >= TIMEOUT_TICKS) {
      expiredBeforeMs = committedMs;
    }
  }

  /** Covers all windows that were committed at the timeout, so a long backlog costs only one. */
  long getExpiredBeforeMs() {
    return expiredBeforeMs;
  }
}
