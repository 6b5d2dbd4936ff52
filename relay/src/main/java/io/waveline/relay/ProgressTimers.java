package io.waveline.relay;

/** Measures for how long a relay's counters have stood still. Times are on a monotonic clock. */
final class ProgressTimers {
  private long sampledMs;
  private long datagramCount;
  private long ackedCount;
  private boolean isAckExpected;
  private long silentMs;
  private long unacknowledgedMs;

  ProgressTimers(long nowMs) {
    sampledMs = nowMs;
  }

  void addSample(long nowMs, long newDatagramCount, long newAckedCount) {
    long elapsedMs = nowMs - sampledMs;
    boolean hasDatagrams = newDatagramCount > datagramCount;
    boolean hasAcks = newAckedCount > ackedCount;
    silentMs = hasDatagrams ? 0 : silentMs + elapsedMs;
    unacknowledgedMs = isAckExpected && !hasAcks ? unacknowledgedMs + elapsedMs : 0;
    isAckExpected = hasDatagrams || (isAckExpected && !hasAcks);
    sampledMs = nowMs;
    datagramCount = newDatagramCount;
    ackedCount = newAckedCount;
  }

  long getSilentMs() {
    return silentMs;
  }

  long getUnacknowledgedMs() {
    return unacknowledgedMs;
  }
}
