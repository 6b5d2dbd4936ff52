package io.waveline.server.http;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.waveline.server.UnavailableException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Bounds the cores that the reads of the whole topology use, so that the others remain for the
 * analysis. A request holds its permit until it starts its response, so a stalled client holds
 * none.
 */
final class ScanLimiter implements Handler {
  private static final Pattern SCAN_PATH =
      Pattern.compile("/api/v1/(links|devices|paths|overview|topology/content)(/.*)?");
  private static final String PERMIT_ATTRIBUTE = "scanPermit";
  private static final int CORE_DIVISOR = 4;
  private static final long WAIT_TIMEOUT_MS = 20_000;

  private final int maxCount;
  private final Semaphore permits;

  ScanLimiter(int coreCount) {
    maxCount = Math.max(1, coreCount / CORE_DIVISOR);
    permits = new Semaphore(maxCount, /* fair= */ true);
  }

  @Override
  public void handle(Context context) throws InterruptedException {
    if (!context.method().equals(HandlerType.GET) || !SCAN_PATH.matcher(context.path()).matches()) {
      return;
    }
    if (permits.getQueueLength() >= RequestLimits.MAX_WAITING_COUNT
        || !permits.tryAcquire(WAIT_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
      throw new UnavailableException(
          "this node is serving its limit of %d reads of the topology; repeat the request"
              .formatted(maxCount));
    }
    context.attribute(PERMIT_ATTRIBUTE, permits);
  }

  /** Releases the request's permit, if it has one. */
  static void finishScan(Context context) {
    Semaphore held = context.attribute(PERMIT_ATTRIBUTE);
    if (held != null) {
      context.attribute(PERMIT_ATTRIBUTE, null);
      held.release();
    }
  }
}
