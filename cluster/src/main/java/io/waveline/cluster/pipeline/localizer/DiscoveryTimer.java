package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.FeedOffsets;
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

  /** Longer than the pause after a single failure, which the wait would otherwise double. */
  private static final long MIN_OUTAGE_MS = 20_000;

  /** Carries the timer to the next attempt. Real senders have hexadecimal ids. */
  static final String DELAY_ID = "discovery";

  /** The senders whose presence makes windows wait. */
  enum Trigger {
    NONE,
    /** A new cluster does not delay recorded input, which has a single sender. */
    LIVE_INPUT,
    ANY_INPUT
  }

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

  DiscoveryTimer(Trigger trigger, List<SenderDelay> delays) {
    this(trigger, delays, () -> 0, 0);
  }

  private DiscoveryTimer(
      Trigger historyTrigger, List<SenderDelay> delays, LongSupplier clock, long lastPublishedMs) {
    this.clock = clock;
    trigger = historyTrigger;
    lastReachableMs = lastPublishedMs;
    for (SenderDelay delay : delays) {
      if (delay.senderId().equals(DELAY_ID)) {
        elapsedMs = delay.usedGraceMs();
        lastReachableMs = Math.max(lastPublishedMs, delay.highestWatermarkMs());
      }
    }
    if (historyTrigger == Trigger.NONE) {
      elapsedMs = elapsedMs < TIMEOUT_MS ? elapsedMs : 0;
      trigger = elapsedMs > 0 ? Trigger.LIVE_INPUT : Trigger.NONE;
      extendOutage(Math.max(0, clock.getAsLong() - lastReachableMs));
    }
  }

  /** {@code clock} is the one that dates the commits. */
  static DiscoveryTimer createTimer(
      ClusterState state, List<SenderDelay> delays, LongSupplier clock) {
    CommittedWindow last = state.getLastWindow();
    long nowMs = clock.getAsLong();
    long publishedMs =
        last == null ? nowMs : Objects.requireNonNullElse(last.line().publishedMs(), nowMs);
    return new DiscoveryTimer(selectTrigger(state), delays, clock, publishedMs);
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
    if (outageMs >= MIN_OUTAGE_MS) {
      trigger = trigger == Trigger.NONE ? Trigger.LIVE_INPUT : trigger;
      // An unfinished wait continues, so that repeated outages cannot extend it forever.
      elapsedMs = elapsedMs < TIMEOUT_MS ? elapsedMs : 0;
    }
  }

  /**
   * Records {@code durationMs} in which the cluster had a majority and heard a sender. The wait
   * advances only if {@code hasInput}.
   */
  void advanceTime(long durationMs, boolean hasInput) {
    outageMs = 0;
    if (trigger != Trigger.NONE && hasInput) {
      elapsedMs = Math.min(TIMEOUT_MS, elapsedMs + durationMs);
    }
    if (trigger == Trigger.NONE || elapsedMs >= TIMEOUT_MS) {
      lastReachableMs = clock.getAsLong();
    }
  }

  boolean isRunning(boolean hasLiveInput) {
    return elapsedMs < TIMEOUT_MS
        && (trigger == Trigger.ANY_INPUT || (trigger == Trigger.LIVE_INPUT && hasLiveInput));
  }

  Stream<SenderDelay> listDelays() {
    return elapsedMs == 0 && lastReachableMs == 0
        ? Stream.empty()
        : Stream.of(new SenderDelay(DELAY_ID, elapsedMs, 0, lastReachableMs));
  }
}
