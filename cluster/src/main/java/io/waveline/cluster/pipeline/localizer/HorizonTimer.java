package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.Windows;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a delivered window has waited long enough for the later windows within its horizon,
 * whose first sequence numbers state its loss.
 *
 * <p>The horizon ends early at the end of the input, and at the end of the run after a skip, beyond
 * which owners accept nothing. It also does if the senders stop advancing, since their buffers or
 * the owners' memory may be full until the window is committed. That would recur, so the next
 * windows do not wait. See journal/decisions/coverage-horizon.md.
 */
final class HorizonTimer {
  private static final Logger LOG = LoggerFactory.getLogger(HorizonTimer.class);

  /** A sender that fails just before its next advance has expired by then. */
  static final long TIMEOUT_MS = Windows.LENGTH_MS + SenderTracker.GRACE_PERIOD_MS + 1_000;

  /** Keeps the timeouts below a seventh of the time. */
  private static final long SUSPENSION_MS = 120_000;

  /** Each attempt restarts the timeout, so only this many wait for one window. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final ClusterState state;
  private final SenderTracker senders;

  /** Of the latest prepared step. Those of later windows are not known yet, and rarely differ. */
  private int latestHorizonMs;

  /** The window that has waited since the last tick. */
  private long waitingWindowMs = ClusterState.NO_WINDOW;

  private long deliveredMs;
  private long stalledMs;

  /** Earlier windows do not wait. */
  private long suspendedUntilMs = Long.MIN_VALUE;

  HorizonTimer(ClusterState state, SenderTracker senders, long attempt) {
    CommittedWindow last = state.getLastWindow();
    if (last != null && attempt - last.attempt() > MAX_ATTEMPT_COUNT) {
      suspendedUntilMs = state.getNextAnalyzedWindowMs() + Windows.LENGTH_MS;
    }
    this.state = state;
    this.senders = senders;
  }

  int getLatestHorizonMs() {
    return latestHorizonMs;
  }

  void setLatestHorizonMs(int horizonMs) {
    latestHorizonMs = horizonMs;
  }

  /** Returns whether the window at {@code startMs} need not wait for {@code horizonMs}. */
  boolean isReached(long startMs, int horizonMs) {
    boolean isReached =
        startMs < suspendedUntilMs
            || state.getSkippedWindows().isSkipped(startMs)
            || getDeliveredPartMs(startMs, horizonMs) == limitToRun(startMs, horizonMs)
            || senders.hasInputEnded();
    waitingWindowMs = isReached ? waitingWindowMs : Math.max(waitingWindowMs, startMs);
    return isReached;
  }

  /** Returns the part of {@code horizonMs} whose messages all have receipts. */
  int getDeliveredPartMs(long startMs, int horizonMs) {
    long endMs = startMs + Windows.LENGTH_MS;
    long deliveredPartMs = Windows.getStartMs(Math.max(endMs, senders.findDeliveredMs())) - endMs;
    return (int) Math.min(limitToRun(startMs, horizonMs), deliveredPartMs);
  }

  /** Records {@code elapsedMs} in which the cluster could accept data. */
  void advanceTime(long elapsedMs) {
    boolean isStalled =
        waitingWindowMs != ClusterState.NO_WINDOW && senders.findDeliveredMs() == deliveredMs;
    stalledMs = isStalled ? stalledMs + elapsedMs : 0;
    if (stalledMs >= TIMEOUT_MS) {
      LOG.warn(
          "the senders have not advanced beyond {} ms for {} ms; windows before {} ms do not wait for their horizon",
          deliveredMs,
          stalledMs,
          waitingWindowMs + SUSPENSION_MS);
      suspendedUntilMs = waitingWindowMs + SUSPENSION_MS;
    }
    deliveredMs = senders.findDeliveredMs();
    waitingWindowMs = ClusterState.NO_WINDOW;
  }

  private long limitToRun(long startMs, int horizonMs) {
    long runEndMs = state.getSkippedWindows().getRunEndMs();
    return startMs < runEndMs
        ? Math.min(horizonMs, runEndMs - startMs - Windows.LENGTH_MS)
        : horizonMs;
  }
}
