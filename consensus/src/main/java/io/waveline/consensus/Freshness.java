package io.waveline.consensus;

/** Tracks how long ago a node's applied state was that of the leader of a majority. */
final class Freshness {

  private static final long NO_TARGET = Long.MAX_VALUE;

  private final long maxAgeMs;
  private long freshUntilMs = Long.MIN_VALUE;
  private long targetIndex = NO_TARGET;
  private long targetTimeMs;

  /** The age limit is twice the timeout, so that most changes of leader leave followers ready. */
  Freshness(long heartbeatTimeoutMs) {
    this.maxAgeMs = 2 * heartbeatTimeoutMs;
  }

  /** Keeps an earlier target, since under load a follower may never reach the latest one. */
  void recordLeaderCommit(long commitIndex, long timeMs) {
    if (commitIndex <= targetIndex || timeMs - targetTimeMs >= maxAgeMs) {
      targetIndex = commitIndex;
      targetTimeMs = timeMs;
    }
  }

  void recordApplied(long appliedIndex) {
    if (appliedIndex >= targetIndex) {
      freshUntilMs = Math.max(freshUntilMs, targetTimeMs + maxAgeMs);
      targetIndex = NO_TARGET;
    }
  }

  boolean isFresh(long nowMs) {
    return nowMs < freshUntilMs;
  }
}
