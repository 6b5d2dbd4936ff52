package io.waveline.server.http;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.waveline.server.UnavailableException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.server.Request;

/**
 * Bounds the API requests in progress, and so the heap that stalled clients hold. Each kind has its
 * own limit, so stalled downloads block neither status requests nor the route feed.
 */
final class RequestLimits implements Handler {
  private static final Pattern LIST_PATH = Pattern.compile(".*/(windows|alarms|advisories)/*");
  private static final int HEAP_DIVISOR = 16;
  static final int MAX_WAITING_COUNT = 128;
  private static final long WAIT_TIMEOUT_MS = 5_000;

  private final Limit backups;
  private final Limit lists;
  private final Limit reads;
  private final Limit writes;

  private record Limit(String kind, int maxCount, Semaphore permits) {
    static Limit create(String kind, long requestBytes, long heapBytes) {
      int maxCount = Math.clamp(heapBytes / HEAP_DIVISOR / requestBytes, 2, 4_096);
      return new Limit(kind, maxCount, new Semaphore(maxCount, /* fair= */ true));
    }
  }

  RequestLimits(long heapBytes) {
    backups = Limit.create("backup", 64 << 20, heapBytes);
    lists = Limit.create("list", 2 << 20, heapBytes);
    reads = Limit.create("read", 2 << 20, heapBytes);
    // UploadBudget covers large bodies.
    writes = Limit.create("write", 64 << 10, heapBytes);
  }

  @Override
  public void handle(Context context) throws InterruptedException {
    Limit limit = selectLimit(context);
    if (limit.permits().getQueueLength() >= MAX_WAITING_COUNT
        || !limit.permits().tryAcquire(WAIT_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
      throw new UnavailableException(
          "this node is serving its limit of %d %s requests; repeat the request"
              .formatted(limit.maxCount(), limit.kind()));
    }
    // Javalin's after-handlers run before the response is written.
    Request.addCompletionListener(
        ServletContextRequest.getServletContextRequest(context.req()),
        _ -> limit.permits().release());
  }

  private Limit selectLimit(Context context) {
    if (!context.method().equals(HandlerType.GET)) {
      return writes;
    }
    if (context.path().startsWith("/api/v1/backup/")) {
      return backups;
    }
    return LIST_PATH.matcher(context.path()).matches() ? lists : reads;
  }
}
