package io.waveline.cluster.state;

import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delays the requests that fence the attempt, so that no sequence of them keeps windows from
 * finishing. They pass at once until the fences, from any node, have delayed publication by {@link
 * #MAX_ADDED_LAG_MS}. Further ones wait until publication is back within that bound.
 */
public final class FenceLimiter {
  private static final long MAX_ADDED_LAG_MS = 10_000;

  /** Publication can also lag for other reasons, and an operator must then be able to act. */
  private static final long MAX_WAIT_MS = 20_000;

  /** After this long without a fence, the remaining lag has another cause. */
  private static final long SERIES_TIMEOUT_MS = 60_000;

  private final EventLoop loop;
  private final ClusterState state;
  private final List<Runnable> waitingActions = new ArrayList<>();
  private EventLoop.@Nullable Timer timer;
  private long fenceCount;
  private long lastFenceMs;
  private long nextWindowAtLastFenceMs;

  /** The lag at the first fence of the present series, or null between series. */
  private @Nullable Long initialLagMs;

  FenceLimiter(EventLoop loop, ClusterState state) {
    this.loop = loop;
    this.state = state;
    fenceCount = state.getFenceCount();
    state.addListener(this::updateSeries);
  }

  /** Runs {@code action}, possibly at once, when it may propose a command that fences. */
  public void runWhenAdmitted(Runnable action) {
    waitingActions.add(action);
    updateSeries();
  }

  private void updateSeries() {
    long nowMs = loop.getMonotonicMs();
    long lagMs = computeLagMs(nowMs);
    boolean isWaitOver = nowMs - lastFenceMs >= MAX_WAIT_MS;
    if (initialLagMs != null
        && (lagMs < initialLagMs
            || nowMs - lastFenceMs >= SERIES_TIMEOUT_MS
            || (isWaitOver && state.getNextWindowStartMs() == nextWindowAtLastFenceMs))) {
      initialLagMs = null;
    }
    if (fenceCount != state.getFenceCount()) {
      fenceCount = state.getFenceCount();
      lastFenceMs = nowMs;
      nextWindowAtLastFenceMs = state.getNextWindowStartMs();
      initialLagMs = initialLagMs == null ? lagMs : initialLagMs;
      isWaitOver = false;
    }
    if (waitingActions.isEmpty()) {
      return;
    }
    if (initialLagMs == null
        || lagMs - initialLagMs < MAX_ADDED_LAG_MS
        || isWaitOver
        || !canPublish()) {
      runWaitingActions();
    } else if (timer == null) {
      timer = loop.schedule(MAX_WAIT_MS, this::runWaitingActions);
    }
  }

  private void runWaitingActions() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    waitingActions.forEach(loop::execute);
    waitingActions.clear();
  }

  private boolean canPublish() {
    return !state.getSenders().isEmpty()
        && (state.getFirstWindowStartMs() == ClusterState.NO_WINDOW
            || state.isWindowRouted(state.getNextWindowStartMs()));
  }

  /** Returns the lag of publication, plus a constant. */
  private long computeLagMs(long nowMs) {
    return state.getFirstWindowStartMs() == ClusterState.NO_WINDOW
        ? nowMs
        : nowMs - (state.getNextWindowStartMs() - state.getFirstWindowStartMs());
  }
}
