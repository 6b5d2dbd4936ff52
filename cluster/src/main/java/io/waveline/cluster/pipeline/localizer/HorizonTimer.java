package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.Windows;
import io.waveline.protocol.Frame;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a delivered window has waited long enough for the later windows within its horizon,
 * whose first sequence numbers state its loss.
 *
 * <p>The horizon ends early at the end of the input, and at the end of the run after a skip, beyond
 * which owners accept nothing. It also does if live senders stop advancing, since their buffers or
 * the owners' memory may be full until the window is committed. That would recur, so the next
 * windows do not wait. See journal/decisions/coverage-horizon.md.
 */
final class HorizonTimer {
  private static final Logger LOG = LoggerFactory.getLogger(HorizonTimer.class);

  /** Exceeds the interval between two advances of a sender by more than a grace period. */
  static final long TIMEOUT_MS = Windows.LENGTH_MS + SenderTracker.GRACE_PERIOD_MS + 1_000;

  /** A full spool stops the input too, so even the wait for input must end. */
  private static final int INPUT_TIMEOUT_FACTOR = SenderTracker.EXTENDED_TIMEOUT_FACTOR;

  /** Keeps the timeouts below a seventh of the time. */
  private static final long SUSPENSION_MS = 120_000;

  /** A sender that does not advance this long after all commits had no back-pressure. */
  private static final long RESUME_TIMEOUT_MS = 2 * Windows.LENGTH_MS;

  /** Carries the timeout to the next attempt. Real senders have hexadecimal ids. */
  static final String DELAY_ID = "horizon";

  private final ClusterState state;
  private final SenderTracker senders;

  /** Of the latest prepared step. Those of later windows are not known yet, and rarely differ. */
  private int latestHorizonMs;

  /** The window that has waited since the last tick. */
  private long waitingWindowMs = ClusterState.NO_WINDOW;

  private boolean isOldestWindowWaiting;

  private long committedMs;

  /** The highest delivered time since the last commit, in this attempt or earlier ones. */
  private long highestDeliveredMs = Frame.NO_TIME;

  /** The time that has counted since the last increase of either. */
  private long stalledMs;

  /** Earlier windows do not wait. */
  private long suspendedUntilMs = Long.MIN_VALUE;

  HorizonTimer(ClusterState state, SenderTracker senders, List<SenderDelay> delays) {
    this.state = state;
    this.senders = senders;
    committedMs = state.getNextWindowStartMs();
    for (SenderDelay delay : delays) {
      if (delay.senderId().equals(DELAY_ID)) {
        stalledMs = delay.stallMs();
        highestDeliveredMs = delay.highestWatermarkMs();
      }
    }
  }

  /** Returns what the next attempt needs to continue the timeout. */
  Stream<SenderDelay> listDelays() {
    return stalledMs == 0
        ? Stream.empty()
        : Stream.of(new SenderDelay(DELAY_ID, 0, stalledMs, highestDeliveredMs));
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
    isOldestWindowWaiting |= !isReached && startMs == state.getNextWindowStartMs();
    return isReached;
  }

  /**
   * Returns whether the oldest uncommitted window has waited for its horizon since the last tick.
   */
  boolean isOldestWindowWaiting() {
    return isOldestWindowWaiting;
  }

  /** Returns the end of the first undelivered window after the oldest uncommitted one. */
  long findAwaitedEndMs() {
    long oldestEndMs = state.getNextWindowStartMs() + Windows.LENGTH_MS;
    return Windows.getStartMs(Math.max(oldestEndMs, senders.findDeliveredMs())) + Windows.LENGTH_MS;
  }

  /** Returns the part of {@code horizonMs} whose messages all have receipts. */
  int getDeliveredPartMs(long startMs, int horizonMs) {
    long endMs = startMs + Windows.LENGTH_MS;
    long deliveredPartMs = Windows.getStartMs(Math.max(endMs, senders.findDeliveredMs())) - endMs;
    return (int) Math.min(limitToRun(startMs, horizonMs), deliveredPartMs);
  }

  /** Records {@code elapsedMs} in which the cluster could accept data. */
  void advanceTime(long elapsedMs) {
    long deliveredMs = senders.findDeliveredMs();
    if (deliveredMs > highestDeliveredMs || state.getNextWindowStartMs() != committedMs) {
      highestDeliveredMs = deliveredMs;
      committedMs = state.getNextWindowStartMs();
      stalledMs = 0;
    } else if (waitingWindowMs != ClusterState.NO_WINDOW) {
      // The senders' own timeouts come first if they are absent or lack input.
      if (!senders.isAwaitingAbsentSender()) {
        stalledMs +=
            elapsedMs / (senders.isAwaitingInput(findAwaitedEndMs()) ? INPUT_TIMEOUT_FACTOR : 1);
      }
      if (stalledMs >= TIMEOUT_MS) {
        senders.discardPendingStalls();
        suspendedUntilMs = waitingWindowMs + SUSPENSION_MS;
        LOG.warn(
            "the senders have not advanced beyond {} ms for {} ms; windows before {} ms do not wait for their horizon",
            deliveredMs,
            stalledMs,
            suspendedUntilMs);
      }
    } else if (committedMs < suspendedUntilMs && deliveredMs < committedMs + Windows.LENGTH_MS) {
      stalledMs += elapsedMs;
      if (stalledMs >= RESUME_TIMEOUT_MS) {
        suspendedUntilMs = Long.MIN_VALUE;
        stalledMs = 0;
      }
    }
    waitingWindowMs = ClusterState.NO_WINDOW;
    isOldestWindowWaiting = false;
  }

  private long limitToRun(long startMs, int horizonMs) {
    long runEndMs = state.getSkippedWindows().getRunEndMs();
    return startMs < runEndMs
        ? Math.min(horizonMs, runEndMs - startMs - Windows.LENGTH_MS)
        : horizonMs;
  }
}
