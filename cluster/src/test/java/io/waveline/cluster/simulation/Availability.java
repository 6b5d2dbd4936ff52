package io.waveline.cluster.simulation;

import io.waveline.cluster.pipeline.localizer.RouteFeedTimer;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.Windows;
import io.waveline.window.verdict.WindowLine;

/** Compares publication with whether a majority of the analyzers is reachable. */
final class Availability {
  /** The target for publication while nodes fail, of which the promise allows twice as much. */
  static final long MAX_DELAY_MS = 60_000;

  /** The reconnection of a feed can use up a third of the timeout. */
  private static final long MIN_EXPIRING_OUTAGE_MS = RouteFeedTimer.TIMEOUT_MS * 2 / 3;

  private static final long NEVER = Long.MAX_VALUE;

  private final SimulatedCluster cluster;
  private long availableSinceMs;
  private long majorityLostMs = NEVER;
  private long lastInterruptionMs = Long.MIN_VALUE;
  private long feedTimeoutExpectedUntilMs;
  private long lastUpdateMs;
  private boolean wasEveryRegionFed = true;

  /** The total time in which a region has had no working route feed. */
  private long feedOutageMs;

  private long lastFeedOutageMs = Long.MIN_VALUE;

  /** The first window after one that all feeds had routed since their last outage. */
  private long recoveredWindowMs = Long.MIN_VALUE;

  /** The part of {@link #feedOutageMs} before {@link #recoveredWindowMs}. */
  private long recoveredOutageMs;

  private long maxDelayMs;
  private long measuredFromMs;

  Availability(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.availableSinceMs = cluster.getTimeMs();
  }

  /** Allows time for the backlog that the run starts with. */
  void startMeasuringAt(long timeMs) {
    measuredFromMs = timeMs;
  }

  /**
   * Up to {@code timeMs}, windows must be published in time although a region has no route feed.
   */
  void expectFeedTimeoutUntil(long timeMs) {
    feedTimeoutExpectedUntilMs = timeMs;
  }

  boolean mayHaveExpiredFeed() {
    return feedOutageMs >= MIN_EXPIRING_OUTAGE_MS;
  }

  /** An outage justifies no expiry after all feeds have recovered from it. */
  void checkFeedExpiry(ClusterState state) {
    long nextWindowMs = state.getNextWindowStartMs();
    if (!state.getExpiredRouteFeeds().isEmpty()) {
      // A lagging analyzer can still show an expiry from before the recovery.
      long outageMs = feedOutageMs - (nextWindowMs > recoveredWindowMs ? recoveredOutageMs : 0);
      Invariant.P4_CONNECTED_FEED_IS_AWAITED.require(
          outageMs >= MIN_EXPIRING_OUTAGE_MS,
          "a route feed expired after outages of only %d ms",
          outageMs);
    } else if (recoveredOutageMs < feedOutageMs
        && nextWindowMs > lastFeedOutageMs + Windows.LENGTH_MS) {
      recoveredWindowMs = nextWindowMs;
      recoveredOutageMs = feedOutageMs;
    }
  }

  /** Returns the longest time that a complete window waited while a majority was reachable. */
  long getMaxDelayMs() {
    return maxDelayMs;
  }

  /** Returns whether a majority, the route feed and all relays were reachable from a time on. */
  boolean wasUninterruptedSince(long timeMs) {
    return lastInterruptionMs < timeMs;
  }

  /** Returns how many more analyzers can fail before the majority does. */
  int countSpareAnalyzers() {
    long healthyCount =
        cluster.analyzers.stream().filter(host -> !host.isImpaired() && !host.isDiskLost()).count();
    int changeCount = cluster.membershipChanging ? 1 : 0;
    return (int) healthyCount - changeCount - ((cluster.analyzers.size() + changeCount) / 2 + 1);
  }

  /** Runs periodically, and after each change of the faults. */
  void update() {
    long nowMs = cluster.getTimeMs();
    feedOutageMs += wasEveryRegionFed ? 0 : nowMs - lastUpdateMs;
    lastFeedOutageMs = wasEveryRegionFed ? lastFeedOutageMs : nowMs;
    lastUpdateMs = nowMs;
    wasEveryRegionFed = RouteFeedHost.isEveryRegionFed(cluster);
    boolean available =
        countSpareAnalyzers() >= 0
            && (wasEveryRegionFed || nowMs < feedTimeoutExpectedUntilMs)
            && cluster.relays.stream().anyMatch(relay -> !relay.isImpaired());
    availableSinceMs = available ? Math.min(availableSinceMs, nowMs) : NEVER;
    if (!available
        || !wasEveryRegionFed
        || cluster.relays.stream().anyMatch(SimulatedHost::isImpaired)) {
      lastInterruptionMs = nowMs;
    }
    majorityLostMs = cluster.network.isMajorityPossible() ? NEVER : Math.min(majorityLostMs, nowMs);
    if (cluster.publications.getEndMs() < cluster.workload.endMs) {
      checkDelay(cluster.publications.getEndMs());
    }
  }

  void checkPublication(WindowLine line) {
    Invariant.P4_MINORITY_PUBLISHES_NOTHING.require(
        line.endMs() <= majorityLostMs,
        "window %d was published, but there has been no majority since %d ms",
        SimulatedCluster.toRunTimeMs(line.startMs()),
        SimulatedCluster.toRunTimeMs(majorityLostMs));
    checkDelay(line.startMs());
  }

  private void checkDelay(long windowStartMs) {
    long dueMs =
        Math.max(availableSinceMs, windowStartMs + Windows.LENGTH_MS + RelayHost.LATENESS_MS);
    long delayMs = cluster.getTimeMs() - Math.max(dueMs, measuredFromMs);
    maxDelayMs = Math.max(maxDelayMs, delayMs);
    Invariant.P4_MAJORITY_PUBLISHES.require(
        delayMs <= (cluster.load == LoadProfile.LIGHT ? 1 : 2) * MAX_DELAY_MS
            || cluster.load == LoadProfile.OVERLOADED_REPLAY,
        "window %d has waited %d ms with a majority reachable",
        SimulatedCluster.toRunTimeMs(windowStartMs),
        delayMs);
  }
}
