package io.waveline.cluster.pipeline.localizer;

import static io.waveline.cluster.pipeline.node.NodeServices.TICK_MS;

import io.waveline.cluster.timing.SpeedComparison;
import io.waveline.cluster.timing.Timing.SpeedProbe;
import io.waveline.common.Windows;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this process gives up the localizer's role. A late window only starts {@link
 * SpeedComparison}s, since it may take as long on every node. The role ends if they show that this
 * machine is slow, or if windows wait while it does not compute at all.
 */
public final class LocalizerWatchdog {
  /** What the oldest frozen window does during a tick. */
  enum Activity {
    /** No window is frozen. */
    IDLE,
    /** It waits for other nodes. */
    WAITING,
    /** It waits for this process, which computes. */
    COMPUTING,
    /** It waits for this process, which fetches, stores or hangs. */
    BLOCKED
  }

  private static final Logger LOG = LoggerFactory.getLogger(LocalizerWatchdog.class);
  private static final long INITIAL_TIMEOUT_MS = 20_000;

  /** For an attempt's first comparisons. It is no multiple of the window length. */
  private static final long IDLE_COMPARISON_PERIOD_MS = 11_000;

  /** Well below the timeout of an owner, which each comparison can renew. */
  private static final long COMPARISON_PERIOD_MS = 4_000;

  private static final long CONFIRMATION_PERIOD_MS = 2_500;

  /** Consecutive slow comparisons that end the role once {@link #lagMs} reaches the timeout. */
  private static final int MAX_SLOW_COUNT = 3;

  /** Consecutive severely slow comparisons that end the role without such a lag. */
  private static final int MAX_SEVERELY_SLOW_COUNT = 5;

  /** Shorter work delays a window by less than a new localizer would. */
  private static final long MIN_SLOW_DURATION_MS = 400;

  private double lowestByteCostMs = Double.POSITIVE_INFINITY;
  private long timeoutMs = INITIAL_TIMEOUT_MS;
  private int attemptsSinceCommit;

  /** The time for which windows waited for this process, less a window length for each commit. */
  private long lagMs;

  /** Like {@link #lagMs}, for {@link Activity#BLOCKED} alone. */
  private long blockedMs;

  /** Whether a window or a preparation was late since the last comparison that was not slow. */
  private boolean needsComparison;

  private boolean hasPassedComparison;
  private boolean isComparing;
  private long comparisonAgeMs;
  private int slowCount;
  private int severelySlowCount;
  private boolean isExpired;

  /** Records the time to decode a checkpoint, which depends on neither traffic nor faults. */
  void recordPreparation(long checkpointBytes, long durationMs) {
    double byteCostMs = (double) Math.max(1, durationMs) / (double) checkpointBytes;
    lowestByteCostMs = Math.min(lowestByteCostMs, byteCostMs);
    needsComparison |=
        durationMs >= MIN_SLOW_DURATION_MS
            && byteCostMs > SpeedComparison.SEVERE_SLOWDOWN * lowestByteCostMs;
  }

  /**
   * Records one tick, and returns whether a comparison must start now.
   *
   * @param windowAgeMs the time since the oldest uncommitted window was frozen, or 0
   */
  boolean advanceTick(Activity activity, long windowAgeMs) {
    // Attempts that commit nothing extend the timeout, in case all nodes' disks or links are slow.
    long limitMs = timeoutMs + INITIAL_TIMEOUT_MS * attemptsSinceCommit / 2;
    if (activity == Activity.COMPUTING || activity == Activity.BLOCKED) {
      lagMs = Math.min(limitMs, lagMs + TICK_MS);
    }
    blockedMs += activity == Activity.BLOCKED ? TICK_MS : 0;
    // A window's own garbage collections could slow the probes of one localizer after another.
    boolean hasSlowFirstWindow = attemptsSinceCommit > 0 && lagMs > 0;
    boolean isSlowOrBlocked =
        blockedMs >= limitMs
            || (lagMs == limitMs && slowCount >= MAX_SLOW_COUNT)
            || (!hasSlowFirstWindow && severelySlowCount >= MAX_SEVERELY_SLOW_COUNT);
    if (isSlowOrBlocked && !isExpired) {
      isExpired = true;
      LOG.warn(
          "giving up the localizer's role: windows waited {} ms for this node, {} ms without computing,"
              + " and it was slower than the others in {} comparisons in a row",
          lagMs,
          blockedMs,
          slowCount);
    }

    needsComparison |=
        activity != Activity.IDLE && Math.max(windowAgeMs, lagMs) >= Windows.LENGTH_MS;
    comparisonAgeMs += TICK_MS;
    if (isComparing || !isComparisonDue(activity)) {
      return false;
    }
    isComparing = true;
    return true;
  }

  void recordComparison(SpeedComparison comparison, int localId) {
    SpeedProbe probe = comparison.getProbe(localId);
    slowCount = comparison.isSlow(probe) ? slowCount + 1 : 0;
    severelySlowCount = comparison.isSeverelySlow(probe) ? severelySlowCount + 1 : 0;
    hasPassedComparison |= severelySlowCount == 0;
    needsComparison &= severelySlowCount > 0 || (slowCount > 0 && lagMs > 0);
    isComparing = false;
    comparisonAgeMs = 0;
  }

  /** Returns whether this process should give up the role. */
  boolean isExpired() {
    return isExpired;
  }

  /**
   * Call it when the cluster's first window is committed. That step compiles the routes and the
   * code, so its time does not predict the next one's.
   */
  public void discardWait() {
    lagMs = 0;
    blockedMs = 0;
  }

  public void recordCommit() {
    attemptsSinceCommit = 0;
    lagMs = Math.max(0, lagMs - Windows.LENGTH_MS);
    blockedMs = Math.max(0, blockedMs - Windows.LENGTH_MS);
    if (lagMs == 0) {
      timeoutMs = INITIAL_TIMEOUT_MS;
    }
  }

  /** Doubles an expired timeout: if no other node does better, a slow window must still finish. */
  public void recordNewAttempt() {
    if (isExpired) {
      isExpired = false;
      discardWait();
      timeoutMs *= 2;
      slowCount = 0;
      severelySlowCount = 0;
    }
    attemptsSinceCommit++;
    hasPassedComparison = false;
    isComparing = false;
    comparisonAgeMs = 0;
  }

  private boolean isComparisonDue(Activity activity) {
    if (needsComparison) {
      return comparisonAgeMs >= (slowCount > 0 ? CONFIRMATION_PERIOD_MS : COMPARISON_PERIOD_MS);
    }
    return activity == Activity.IDLE
        && !hasPassedComparison
        && comparisonAgeMs >= IDLE_COMPARISON_PERIOD_MS;
  }
}
