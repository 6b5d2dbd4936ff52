package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.FeedOffsets;
import java.util.List;
import java.util.Objects;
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

  /** Tells the timer of an earlier attempt in this outage from that of an earlier outage. */
  private final long lastPublishedMs;

  private Trigger trigger;
  private long elapsedMs;

  /** The time since the cluster last had a majority and heard a sender. */
  private long outageMs;

  DiscoveryTimer(Trigger trigger, List<SenderDelay> delays) {
    this(trigger, delays, 0, 0);
  }

  private DiscoveryTimer(
      Trigger historyTrigger, List<SenderDelay> delays, long lastPublishedMs, long unpublishedMs) {
    this.lastPublishedMs = lastPublishedMs;
    boolean followsOutage = historyTrigger == Trigger.NONE && unpublishedMs >= MIN_OUTAGE_MS;
    trigger = followsOutage ? Trigger.LIVE_INPUT : historyTrigger;
    outageMs = trigger == Trigger.NONE ? unpublishedMs : 0;
    elapsedMs =
        delays.stream()
            .filter(delay -> delay.senderId().equals(DELAY_ID))
            .filter(delay -> !followsOutage || delay.highestWatermarkMs() == lastPublishedMs)
            .mapToLong(SenderDelay::usedGraceMs)
            .sum();
  }

  /** {@code nowMs} is by the clock that dates the commits. */
  static DiscoveryTimer createTimer(ClusterState state, List<SenderDelay> delays, long nowMs) {
    CommittedWindow last = state.getLastWindow();
    long publishedMs =
        last == null ? nowMs : Objects.requireNonNullElse(last.line().publishedMs(), nowMs);
    return new DiscoveryTimer(
        selectTrigger(state), delays, publishedMs, Math.max(0, nowMs - publishedMs));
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

  void endOutage() {
    outageMs = 0;
  }

  /** Records {@code durationMs} in which the cluster had a majority, and a sender had input. */
  void advanceTime(long durationMs) {
    elapsedMs = Math.min(TIMEOUT_MS, elapsedMs + durationMs);
  }

  boolean isRunning(boolean hasLiveInput) {
    return elapsedMs < TIMEOUT_MS
        && (trigger == Trigger.ANY_INPUT || (trigger == Trigger.LIVE_INPUT && hasLiveInput));
  }

  Stream<SenderDelay> listDelays() {
    return trigger == Trigger.NONE || elapsedMs == 0
        ? Stream.empty()
        : Stream.of(new SenderDelay(DELAY_ID, elapsedMs, 0, lastPublishedMs));
  }
}
