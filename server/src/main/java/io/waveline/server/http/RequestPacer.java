package io.waveline.server.http;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.waveline.server.UnavailableException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Bounds the rate of requests while windows wait for this node. Requests have more threads than the
 * analysis, so enough cheap ones would take most of the processor. The route feed is exempt,
 * because windows need it.
 */
final class RequestPacer implements Handler {
  /** A request with its TLS handshake takes up to about 10 ms of a core. */
  private static final int REQUESTS_PER_CORE_SECOND = 20;

  private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(5);

  private final int requestsPerSecond;
  private final BooleanSupplier hasBacklog;
  private final LongSupplier clockNs;
  private long nextStartNs;

  RequestPacer(int coreCount, BooleanSupplier hasBacklog, LongSupplier clockNs) {
    requestsPerSecond = coreCount * REQUESTS_PER_CORE_SECOND;
    this.hasBacklog = hasBacklog;
    this.clockNs = clockNs;
    nextStartNs = clockNs.getAsLong();
  }

  @Override
  public void handle(Context context) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(reserveWaitNs(context.path()));
  }

  /** Returns how long a request for {@code path} must wait, or throws if that is too long. */
  long reserveWaitNs(String path) {
    if (path.equals(RouteEndpoints.PATH) || !hasBacklog.getAsBoolean()) {
      return 0;
    }
    synchronized (this) {
      long nowNs = clockNs.getAsLong();
      long waitNs = Math.max(0, nextStartNs - nowNs);
      if (waitNs > MAX_WAIT_NS) {
        throw new UnavailableException(
            "this node has a backlog and serves at most %d requests a second; repeat the request"
                .formatted(requestsPerSecond));
      }
      nextStartNs = nowNs + waitNs + TimeUnit.SECONDS.toNanos(1) / requestsPerSecond;
      return waitNs;
    }
  }
}
