package io.waveline.connectors.routes.gnmi;

import io.waveline.connectors.routes.feed.SourceLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Starts subscriptions only as fast as both ends complete them. Thousands of concurrent TLS
 * handshakes would time out, and their retries would keep the others from succeeding.
 */
final class StartQueue {
  private static final int MAX_ACTIVE_COUNT = 64;

  /** A switch that does not answer holds its permit for this long. */
  private static final long PERMIT_TIMEOUT_MS = 1_000;

  private final SourceLoop loop;
  private final Deque<Consumer<Permit>> waitingStarts = new ArrayDeque<>();
  private final Set<Permit> activePermits = new HashSet<>();

  StartQueue(SourceLoop loop) {
    this.loop = loop;
  }

  /** The right of one subscription to be under way. */
  final class Permit {
    private boolean hasProgress;

    /** Keeps the permit beyond its next timeout, since a large table takes longer. */
    void recordProgress() {
      hasProgress = true;
    }

    /** May be called more than once. */
    void release() {
      if (activePermits.remove(this)) {
        grantPermit();
      }
    }

    private void scheduleTimeout() {
      hasProgress = false;
      var _ =
          loop.getEventLoop()
              .schedule(this::checkProgress, PERMIT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    private void checkProgress() {
      if (hasProgress && activePermits.contains(this)) {
        scheduleTimeout();
      } else {
        release();
      }
    }
  }

  void addStart(Consumer<Permit> start) {
    waitingStarts.add(start);
    grantPermit();
  }

  private void grantPermit() {
    if (activePermits.size() == MAX_ACTIVE_COUNT || waitingStarts.isEmpty()) {
      return;
    }
    Consumer<Permit> start = waitingStarts.removeFirst();
    Permit permit = new Permit();
    activePermits.add(permit);
    permit.scheduleTimeout();
    loop.getEventLoop().execute(() -> start.accept(permit));
  }
}
