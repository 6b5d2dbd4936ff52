package io.waveline.relay;

import io.waveline.flow.LeaseToken;

/**
 * Advances the latest {@link LeaseToken} by the time that has elapsed since its commit, so that
 * tokens stay current while the cluster is down or behind. No single clock can make a token too
 * late: the monotonic clock and the system clock each bound the advance. Thread-safe.
 */
final class LeaseTokenClock {
  /** The monotonic clock is assumed to gain at most one part in this many. */
  private static final int MAX_DRIFT_DIVISOR = 1_000;

  private long latestToken;

  /** Of all tokens of the present history, the time of the one that has advanced furthest. */
  private long baseTimeMs;

  private long baseMonotonicMs;

  LeaseTokenClock(long token, long monotonicMs) {
    recordToken(token, monotonicMs);
  }

  /** {@code token} is that of a commit, and was valid at {@code monotonicMs}. */
  synchronized void recordToken(long token, long monotonicMs) {
    if (latestToken == LeaseToken.NONE
        || LeaseToken.getHistoryTag(token) != LeaseToken.getHistoryTag(latestToken)
        || LeaseToken.getCommittedMs(token) > extrapolateTimeMs(monotonicMs)) {
      baseTimeMs = LeaseToken.getCommittedMs(token);
      baseMonotonicMs = monotonicMs;
    }
    latestToken = token;
  }

  synchronized long getToken(long monotonicMs, long systemTimeMs) {
    long timeMs = Math.min(extrapolateTimeMs(monotonicMs), systemTimeMs);
    return latestToken == LeaseToken.NONE || timeMs <= LeaseToken.getCommittedMs(latestToken)
        ? latestToken
        : LeaseToken.encode(LeaseToken.getHistoryTag(latestToken), timeMs);
  }

  private long extrapolateTimeMs(long monotonicMs) {
    long elapsedMs = monotonicMs - baseMonotonicMs;
    return baseTimeMs + elapsedMs - elapsedMs / MAX_DRIFT_DIVISOR;
  }
}
