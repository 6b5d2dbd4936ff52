package io.waveline.drain.state;

import org.jspecify.annotations.Nullable;

/**
 * A request to drain a link.
 *
 * @param timeMs the cluster's wall clock when it arrived
 * @param replayedMs present if the cluster replays a dataset, whose windows do not follow that
 *     clock: the end of the latest window at the request
 */
public record DrainRequest(
    String id, DrainTarget target, String reason, long timeMs, @Nullable Long replayedMs) {
  public DrainRequest(String id, DrainTarget target, String reason, long timeMs) {
    this(id, target, reason, timeMs, null);
  }

  DrainRequest withTarget(DrainTarget newTarget) {
    return new DrainRequest(id, newTarget, reason, timeMs, replayedMs);
  }

  /**
   * Returns whether the request arrived before the end of the window that ends at {@code endMs}.
   */
  public boolean precedesWindowEnd(long endMs) {
    return (replayedMs == null ? timeMs : replayedMs) < endMs;
  }

  /** Returns the time on the clock of {@code timeMs} that corresponds to {@code windowMs}. */
  public long toWallClockMs(long windowMs) {
    return replayedMs == null ? windowMs : timeMs + windowMs - replayedMs;
  }
}
