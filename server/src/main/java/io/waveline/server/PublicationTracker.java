package io.waveline.server;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.CommittedWindow;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Measures how old the latest window is, without trusting any one machine's wall clock. It is used
 * on the event loop. {@code nowNs} is always a value of {@link System#nanoTime}.
 */
public final class PublicationTracker {
  /** Windows that have always been older than this when published are those of a replay. */
  private static final long MIN_REPLAY_LAG_MS = TimeUnit.DAYS.toMillis(1);

  private final Analyzer analyzer;
  private long nextWindowStartMs = ClusterState.NO_WINDOW;
  private long publishedNs;
  private boolean isLive;

  PublicationTracker(Analyzer analyzer) {
    this.analyzer = analyzer;
  }

  void startTracking() {
    analyzer.getState().addListener(this::observeState);
    observeState();
  }

  /** Returns whether window times are meant to follow the clock, unlike those of a replay. */
  public boolean isLive() {
    return isLive;
  }

  /** Returns whether a relay or another sender is connected to this node. */
  public boolean hasSenderConnection() {
    return analyzer.getPipeline().getStatistics().senderConnectionCount() > 0;
  }

  /** Returns the median of the wall clocks of this node and its peers. */
  public long getClusterTimeMs() {
    return analyzer.getStateLog().getClocks().estimateMedianMs(nextWindowStartMs);
  }

  /** Returns the time since the latest publication. Requires a published window. */
  public long getIdleMs(long nowNs) {
    return TimeUnit.NANOSECONDS.toMillis(nowNs - publishedNs);
  }

  /** Returns the time from the latest window's end to its publication; in a replay, its growth. */
  public long getLagMs(long nowNs) {
    return getClusterTimeMs()
        - getIdleMs(nowNs)
        - nextWindowStartMs
        - (isLive ? 0 : getOldestLagMs());
  }

  private void observeState() {
    ClusterState state = analyzer.getState();
    CommittedWindow window = state.getLastWindow();
    if (window == null) {
      return;
    }
    if (state.getNextWindowStartMs() != nextWindowStartMs) {
      nextWindowStartMs = state.getNextWindowStartMs();
      analyzer.getStateLog().getClocks().requestSamples();
      // A node that is catching up applies windows long after their publication.
      long ageMs =
          analyzer.isReady() ? 0 : Math.max(0, getClusterTimeMs() - getPublishedMs(window));
      publishedNs = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMs);
    }
    isLive =
        isLive
            || getOldestLagMs() < MIN_REPLAY_LAG_MS
            || state.getRoutingWatermarkMs() > getClusterTimeMs() - MIN_REPLAY_LAG_MS;
  }

  private long getOldestLagMs() {
    ClusterState state = analyzer.getState();
    CommittedWindow oldest =
        Objects.requireNonNull(state.getRecentWindow(state.getFirstRecentWindowStartMs()));
    return getPublishedMs(oldest) - oldest.line().endMs();
  }

  private static long getPublishedMs(CommittedWindow window) {
    return Objects.requireNonNull(window.line().publishedMs());
  }
}
