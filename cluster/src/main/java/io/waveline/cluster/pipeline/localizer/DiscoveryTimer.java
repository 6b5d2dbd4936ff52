package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.FeedOffsets;
import io.waveline.common.Windows;
import io.waveline.protocol.Frame;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Delays the first window of a history for senders that have not found the cluster yet. A backup
 * lacks the ids of those that started after it, and a new cluster knows none, but each may hold a
 * backlog that would become late. So may a sender that started during an outage, so the backlog of
 * an outage waits too.
 */
final class DiscoveryTimer {
  /** Exceeds the longest interval at which a sender repeats its discovery, which is 10 s. */
  static final long TIMEOUT_MS = 12_000;

  /** Whom a timer waits for. */
  enum Scope {
    /** The outage is longer than the pause after a single failure, which the wait would double. */
    UNKNOWN_SENDERS("discovery", 20_000),

    /** After a shorter outage, a new sender's first records are still punctual. */
    DECLARED_SENDERS("discovery-declared", 3_000);

    /** Carries the timer to the next attempt. Real senders have hexadecimal ids. */
    final String delayId;

    /** Carries the state of an interrupted wait. */
    final String repeatId;

    final long minOutageMs;

    Scope(String delayId, long minOutageMs) {
      this.delayId = delayId;
      this.repeatId = delayId + "-repeat";
      this.minOutageMs = minOutageMs;
    }
  }

  /** The senders whose presence makes windows wait. */
  enum Trigger {
    NONE,
    /** A new cluster does not delay recorded input, which has a single sender. */
    LIVE_INPUT,
    ANY_INPUT
  }

  private final Scope scope;
  private final LongSupplier clock;
  private Trigger trigger;

  /** The duration of the current or last wait, or 0 if there has been none. */
  private long elapsedMs;

  /** The time since the cluster last had a majority and heard a sender. */
  private long outageMs;

  /**
   * The last time at which the cluster had a majority, heard a sender and awaited no unknown one.
   * The next attempt measures an outage from it, because windows also wait without an outage.
   */
  private long lastReachableMs;

  /** Like {@link #lastReachableMs}, but it also advances during a wait. */
  private long lastContactMs;

  /** After an outage has interrupted a wait, the windows that end after this time repeat it. */
  private long repeatFromMs;

  private long repeatRemainingMs;

  DiscoveryTimer(Trigger trigger, List<SenderDelay> delays) {
    this(Scope.UNKNOWN_SENDERS, trigger, delays, () -> 0, 0);
  }

  private DiscoveryTimer(
      Scope scope,
      Trigger historyTrigger,
      List<SenderDelay> delays,
      LongSupplier clock,
      long lastPublishedMs) {
    this.scope = scope;
    this.clock = clock;
    trigger = historyTrigger;
    lastReachableMs = lastPublishedMs;
    for (SenderDelay delay : delays) {
      if (delay.senderId().equals(scope.delayId)) {
        elapsedMs = delay.usedGraceMs();
        lastReachableMs = Math.max(lastPublishedMs, delay.highestWatermarkMs());
      } else if (delay.senderId().equals(scope.repeatId)) {
        repeatRemainingMs = Math.min(TIMEOUT_MS, delay.usedGraceMs());
        repeatFromMs = delay.stallMs();
        lastContactMs = delay.highestWatermarkMs();
      }
    }
    // The report of an earlier release, or one from outside a wait, has no time of the last
    // contact.
    lastContactMs = lastContactMs == 0 ? clock.getAsLong() : lastContactMs;
    repeatInterruptedWait();
    if (historyTrigger == Trigger.NONE) {
      elapsedMs = elapsedMs < TIMEOUT_MS ? elapsedMs : 0;
      trigger = elapsedMs > 0 ? Trigger.LIVE_INPUT : Trigger.NONE;
      extendOutage(Math.max(0, clock.getAsLong() - lastReachableMs));
    }
  }

  /** {@code clock} is the one that dates the commits. */
  static DiscoveryTimer createTimer(
      Scope scope, ClusterState state, List<SenderDelay> delays, LongSupplier clock) {
    CommittedWindow last = state.getLastWindow();
    long nowMs = clock.getAsLong();
    long publishedMs =
        last == null ? nowMs : Objects.requireNonNullElse(last.line().publishedMs(), nowMs);
    return new DiscoveryTimer(scope, selectTrigger(state), delays, clock, publishedMs);
  }

  private static Trigger selectTrigger(ClusterState state) {
    CommittedWindow last = state.getLastWindow();
    List<FeedOffsets.Gap> restores = state.getAlarmOffsets().listGaps();
    if (restores.isEmpty()) {
      return last == null ? Trigger.LIVE_INPUT : Trigger.NONE;
    }
    // Attempts, like offsets, continue above the time of a restore.
    return last == null || last.attempt() <= restores.getLast().endOffset()
        ? Trigger.ANY_INPUT
        : Trigger.NONE;
  }

  /** Records {@code durationMs} in which the cluster had no majority, or heard no sender. */
  void extendOutage(long durationMs) {
    outageMs += durationMs;
    if (outageMs >= scope.minOutageMs) {
      trigger = trigger == Trigger.NONE ? Trigger.LIVE_INPUT : trigger;
      // An unfinished wait continues, so that repeated outages cannot extend it forever.
      elapsedMs = elapsedMs < TIMEOUT_MS ? elapsedMs : 0;
      if (elapsedMs == 0) {
        repeatRemainingMs = 0;
      }
      repeatInterruptedWait();
    }
  }

  /** A sender that started during the outage has no records of the windows before it. */
  private void repeatInterruptedWait() {
    if (elapsedMs > 0
        && elapsedMs < TIMEOUT_MS
        && clock.getAsLong() - lastContactMs >= scope.minOutageMs) {
      if (repeatRemainingMs == 0) {
        // Its first export times can precede its start, and a sender's silence is detected late.
        repeatFromMs = Math.max(0, lastContactMs - Windows.LENGTH_MS);
      }
      repeatRemainingMs = TIMEOUT_MS;
    }
  }

  /**
   * Records {@code durationMs} in which the cluster had a majority and heard a sender. The wait
   * advances only if {@code hasInput}.
   */
  void advanceTime(long durationMs, boolean hasInput) {
    outageMs = 0;
    lastContactMs = clock.getAsLong();
    if (hasInput) {
      repeatRemainingMs = Math.max(0, repeatRemainingMs - durationMs);
    }
    if (trigger != Trigger.NONE && hasInput) {
      elapsedMs = Math.min(TIMEOUT_MS, elapsedMs + durationMs);
    }
    if (trigger == Trigger.NONE || elapsedMs >= TIMEOUT_MS) {
      lastReachableMs = clock.getAsLong();
    }
  }

  private boolean isRunning(boolean hasLiveInput) {
    return elapsedMs < TIMEOUT_MS
        && (trigger == Trigger.ANY_INPUT || (trigger == Trigger.LIVE_INPUT && hasLiveInput));
  }

  /** Returns the latest end of a window that need not wait for unknown senders. */
  long getLimitMs(boolean hasLiveInput) {
    if (isRunning(hasLiveInput)) {
      return Frame.NO_TIME;
    }
    return repeatRemainingMs > 0 && hasLiveInput ? repeatFromMs : Long.MAX_VALUE;
  }

  static boolean isTimerDelay(SenderDelay delay) {
    return delay.senderId().startsWith(Scope.UNKNOWN_SENDERS.delayId);
  }

  Stream<SenderDelay> listDelays() {
    if (elapsedMs == 0 && lastReachableMs == 0) {
      return Stream.empty();
    }
    SenderDelay delay = new SenderDelay(scope.delayId, elapsedMs, 0, lastReachableMs);
    return repeatRemainingMs > 0 || (elapsedMs > 0 && elapsedMs < TIMEOUT_MS)
        ? Stream.of(
            delay, new SenderDelay(scope.repeatId, repeatRemainingMs, repeatFromMs, lastContactMs))
        : Stream.of(delay);
  }
}
