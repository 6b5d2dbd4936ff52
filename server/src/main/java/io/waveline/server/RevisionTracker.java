package io.waveline.server;

import io.waveline.cluster.state.ClusterState;
import io.waveline.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether {@link ClusterState#getRevision} has changed since a request may have arrived. It
 * is used on the event loop, and all times are values of {@link System#nanoTime}.
 */
final class RevisionTracker {
  private static final long SAMPLE_PERIOD_MS = 100;
  private static final long MIN_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Applies to a change that was requested here: it can stall the loop, and the next may follow.
   */
  private static final long MIN_OWN_CHANGE_PAUSE_NS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Within this time after a pause, or half its length if less, the server reads the requests that
   * waited in its sockets.
   */
  private static final long BACKLOG_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

  private long revision;
  private long requestedRevision = -1;
  private long changedNs;
  private long sampledNs;
  private long pauseStartNs;
  private long backlogEndNs;

  RevisionTracker(long nowNs) {
    changedNs = nowNs;
    sampledNs = nowNs;
    pauseStartNs = nowNs;
    backlogEndNs = nowNs;
  }

  void startTracking(EventLoop loop, ClusterState state) {
    Runnable sample = () -> recordSample(state.getRevision(), System.nanoTime());
    state.addListener(sample);
    loop.scheduleRepeating(SAMPLE_PERIOD_MS, sample);
  }

  void recordSample(long presentRevision, long nowNs) {
    long pauseNs = nowNs - sampledNs;
    boolean isOwnChange = requestedRevision == revision;
    if (pauseNs >= (isOwnChange ? MIN_OWN_CHANGE_PAUSE_NS : MIN_PAUSE_NS)) {
      pauseStartNs = sampledNs;
      backlogEndNs = nowNs + Math.min(BACKLOG_DURATION_NS, pauseNs / 2);
    }
    sampledNs = nowNs;
    if (presentRevision != revision) {
      revision = presentRevision;
      changedNs = nowNs;
    }
  }

  /**
   * Returns the sampled revision, or the one before it if a request whose first byte was read at
   * {@code beginNs} may predate the last change. The first topology does not count as a change.
   */
  long getRevisionAt(long beginNs) {
    long arrivalNs =
        beginNs - pauseStartNs > 0 && beginNs - backlogEndNs < 0 ? pauseStartNs : beginNs;
    requestedRevision = revision > 1 && changedNs - arrivalNs > 0 ? revision - 1 : revision;
    return requestedRevision;
  }
}
