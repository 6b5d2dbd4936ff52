package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.cluster.state.FeedOffsets;
import java.util.List;
import java.util.stream.Stream;

/**
 * Delays the first window of a history for senders that have not found the cluster yet. A backup
 * lacks the ids of those that started after it, and a new cluster knows none, but each may hold a
 * backlog that would become late.
 */
final class DiscoveryTimer {
  /** Exceeds the longest interval at which a sender repeats its discovery, which is 10 s. */
  static final long TIMEOUT_MS = 12_000;

  /** Carries the timer to the next attempt. Real senders have hexadecimal ids. */
  static final String DELAY_ID = "discovery";

  /** The senders whose presence makes windows wait. */
  enum Trigger {
    NONE,
    /** A new cluster does not delay recorded input, which has a single sender. */
    LIVE_INPUT,
    ANY_INPUT
  }

  private final Trigger trigger;
  private long elapsedMs;

  DiscoveryTimer(Trigger trigger, List<SenderDelay> delays) {
    this.trigger = trigger;
    elapsedMs =
        delays.stream()
            .filter(delay -> delay.senderId().equals(DELAY_ID))
            .mapToLong(SenderDelay::usedGraceMs)
            .sum();
  }

  static Trigger selectTrigger(ClusterState state) {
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

  /** Records {@code durationMs} in which the cluster could accept data, and a sender had some. */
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
        : Stream.of(new SenderDelay(DELAY_ID, elapsedMs, 0, 0));
  }
}
