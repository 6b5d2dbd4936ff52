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
  private final Deque<Consumer<Runnable>> waitingStarts = new ArrayDeque<>();
  private final Set<Object> activePermits = new HashSet<>();

  StartQueue(SourceLoop loop) {
    this.loop = loop;
  }

  /** {@code start} gets the task that releases its permit, which may run more than once. */
  void addStart(Consumer<Runnable> start) {
    waitingStarts.add(start);
    grantPermit();
  }

  private void grantPermit() {
    if (activePermits.size() == MAX_ACTIVE_COUNT || waitingStarts.isEmpty()) {
      return;
    }
    Consumer<Runnable> start = waitingStarts.removeFirst();
    Object permit = new Object();
    activePermits.add(permit);
    Runnable releasePermit =
        () -> {
          if (activePermits.remove(permit)) {
            grantPermit();
          }
        };
    var _ = loop.getEventLoop().schedule(releasePermit, PERMIT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    loop.getEventLoop().execute(() -> start.accept(releasePermit));
  }
}
