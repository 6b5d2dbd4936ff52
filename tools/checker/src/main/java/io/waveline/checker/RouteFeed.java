package io.waveline.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waveline.checker.Connection.Frame;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;

/** The fabric's routes, with a watermark every second. */
final class RouteFeed {
  private static final long RESEND_TIMEOUT_MS = 2000;
  private static final int REQUESTS_PER_WRITER = 4;

  /** After the numbered requests of each writer, as many follow without numbers. */
  private static final int REQUESTS_PER_EPOCH = 2 * REQUESTS_PER_WRITER;

  private static final long FENCED_REQUEST_ID = 0;

  private RouteFeed() {}

  /** Prints a region's snapshots and then its live feed, until the last window can close. */
  static void printRoutes(Workload workload, int region, PrintStream out)
      throws IOException, InterruptedException {
    IntPredicate filter = workload.fabric.createRegionFilter(region);
    long printedMs = Connection.NO_TIME;
    while (printedMs < workload.endMs + Workload.WINDOW_MS) {
      long nowMs = Math.max(printedMs, System.currentTimeMillis());
      out.print(formatLines(workload, printedMs, nowMs, filter));
      if (out.checkError()) {
        throw new IOException("standard output is closed");
      }
      printedMs = nowMs;
      Thread.sleep(1000);
    }
  }

  /**
   * Sends each request to a random node. Every few requests a new writer takes over with snapshots,
   * and its predecessor tries to commit a wrong line. Runs until the thread is interrupted.
   */
  static void deliverRoutes(History history, ConnectionPool pool) throws InterruptedException {
    Workload workload = history.workload;
    EventLog eventLog = history.eventLog;
    try (pool) {
      long acknowledgedMs = Connection.NO_TIME;
      long watermarkMs = System.currentTimeMillis();
      long sendAtMs = 0;
      long epoch = 1;
      long sequence = 1;
      while (true) {
        for (Frame frame : pool.pollFrames()) {
          if (frame.type() == Connection.STATUS) {
            continue;
          }
          long requestId = frame.body().getLong();
          if (requestId == FENCED_REQUEST_ID && frame.type() == Connection.ACKNOWLEDGEMENT) {
            eventLog.recordViolation("protocol", "the routes of a fenced writer were acknowledged");
          }
          if (requestId != watermarkMs) {
            continue;
          }
          switch (frame.type()) {
            case Connection.ACKNOWLEDGEMENT -> {
              if (sequence == 1) {
                frame.connection().sendFrame(createFencedRequest(epoch - 1, watermarkMs));
              }
              epoch += sequence / REQUESTS_PER_EPOCH;
              sequence = sequence % REQUESTS_PER_EPOCH + 1;
              acknowledgedMs = sequence == 1 ? Connection.NO_TIME : watermarkMs;
              watermarkMs = Math.max(watermarkMs + 1000, System.currentTimeMillis());
              sendAtMs = watermarkMs;
            }
            case Connection.STANDBY -> {
              // The cluster has had other writers.
              epoch = frame.body().getLong() + 1;
              sequence = 1;
              acknowledgedMs = Connection.NO_TIME;
              sendAtMs = ++watermarkMs;
            }
            case Connection.RETRY -> sendAtMs = System.currentTimeMillis() + 250;
            case Connection.REFUSAL ->
                eventLog.recordViolation(
                    "protocol", "routes refused: " + UTF_8.decode(frame.body()));
            default -> {}
          }
        }
        Connection connection = pool.selectServingConnection();
        if (connection != null
            && System.currentTimeMillis() >= sendAtMs
            && !history.isRouteFeedStalled(System.currentTimeMillis())) {
          String lines = formatLines(workload, acknowledgedMs, watermarkMs, _ -> true);
          // The watermark identifies the request's content, so it serves as request_id.
          connection.sendFrame(
              sequence <= REQUESTS_PER_WRITER
                  ? createRequest(watermarkMs, epoch, sequence, lines)
                  : createUnnumberedRequest(watermarkMs, lines));
          sendAtMs = System.currentTimeMillis() + RESEND_TIMEOUT_MS;
        }
      }
    }
  }

  private static String formatLines(
      Workload workload, long afterMs, long untilMs, IntPredicate filter) {
    return afterMs == Connection.NO_TIME
        ? workload.fabric.formatSnapshots(workload.startMs, untilMs, filter)
        : workload.fabric.formatRoutes(workload.startMs, afterMs, untilMs, filter);
  }

  private static ByteBuffer createFencedRequest(long epoch, long timeMs) {
    String lines =
        "{\"time_ms\":%d,\"device\":\"rack0\",\"unknown\":true}{\"time_ms\":%d,\"watermark\":true}"
            .formatted(timeMs, timeMs);
    return createRequest(FENCED_REQUEST_ID, epoch, REQUESTS_PER_WRITER + 1, lines);
  }

  private static ByteBuffer createUnnumberedRequest(long requestId, String lines) {
    byte[] content = lines.getBytes(UTF_8);
    byte encoding = 0;
    return Connection.createFrame(Connection.ROUTES, 9 + content.length)
        .putLong(requestId)
        .put(encoding)
        .put(content);
  }

  private static ByteBuffer createRequest(long requestId, long epoch, long sequence, String lines) {
    byte[] writerId = ("checker-" + epoch).getBytes(UTF_8);
    byte[] content = lines.getBytes(UTF_8);
    byte regionCount = 0;
    byte encoding = 0;
    return Connection.createFrame(Connection.NUMBERED_ROUTES, 27 + writerId.length + content.length)
        .putLong(requestId)
        .put((byte) writerId.length)
        .put(writerId)
        .putLong(epoch)
        .putLong(sequence)
        .put(regionCount)
        .put(encoding)
        .put(content);
  }
}
