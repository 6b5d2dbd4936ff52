package io.waveline.protocol.sender;

import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.protocol.Frame;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends route batches in order, one request at a time, joining those that queue up meanwhile. */
final class RouteQueue {
  private static final int MAX_JOINED_UPDATE_COUNT = 50_000;
  private static final int MAX_QUEUED_WEIGHT = 200_000;
  private static final long MAX_CONTENT_BYTES = Connection.MAX_FRAME_BYTES - 64;
  private static final int BASE_TIMEOUT_TICKS = 12;
  private static final int BYTES_PER_TIMEOUT_TICK = 64 << 10;

  /** A refusal may be due to one node's clock, so it is final only from this many, or from most. */
  private static final int MAX_REFUSAL_COUNT = 5;

  /** Recorded routes that are further ahead of the clock are sent at once, and so are refused. */
  private static final long MAX_SCHEDULED_LEAD_MS = 900_000;

  /** How often a standby without new input asks for the progress of the writer. */
  private static final int POLL_TICKS = 4;

  private static final long SCHEDULE_STEP_MS = 1_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(RouteQueue.class);

  private final EventLoop loop;
  private final Backlog backlog;
  private final SessionPool sessions;
  private final Consumer<String> onRefused;
  private final Deque<RouteBatch> batches = new ArrayDeque<>();
  private final Set<Endpoint> refusingNodes = new HashSet<>();
  private RouteFeedOptions options = RouteFeedOptions.DEFAULT;
  private boolean hasLoggedSchedule;
  private long queuedWeight;
  private final Set<String> reportedDevices = new HashSet<>();
  private boolean busy;
  private @Nullable RouteWriter writer;
  private boolean hasInputEnded;
  private int idleTickCount;
  private boolean isStopped;
  private Frame.@Nullable Routes request;
  private @Nullable NodeSession target;
  private int ticksUntilTimeout;
  private long requestStartMs;

  RouteQueue(EventLoop loop, Backlog backlog, SessionPool sessions, Consumer<String> onRefused) {
    this.loop = loop;
    this.backlog = backlog;
    this.sessions = sessions;
    this.onRefused = onRefused;
  }

  void setOptions(RouteFeedOptions newOptions) {
    options = newOptions;
  }

  void add(RouteBatch batch) {
    batches.add(batch);
    queuedWeight += 1 + batch.getUpdateCount();
    encodeNextRequest();
  }

  void finishInput() {
    hasInputEnded = true;
    encodeNextRequest();
  }

  boolean isIdle() {
    return !busy;
  }

  RouteProgress getProgress() {
    return getWriter().getProgress(request == null ? 0 : loop.getMonotonicMs() - requestStartMs);
  }

  boolean isFull() {
    return queuedWeight > MAX_QUEUED_WEIGHT;
  }

  void tick() {
    if (target == null) {
      // The nodes that have not refused are unreachable, and the others may accept by now.
      refusingNodes.clear();
    }
    if (target != null && (--ticksUntilTimeout <= 0 || !target.isResponsive())) {
      target = null;
    }
    sendRequest();
    idleTickCount++;
    encodeNextRequest();
  }

  /** Sends the present request unless a node is already working on it. */
  void sendRequest() {
    if (request != null && target == null) {
      target =
          sessions.selectSession(
              session -> session.isAnswering() && !refusingNodes.contains(session.getEndpoint()));
      if (target != null) {
        target.send(request);
        ticksUntilTimeout = BASE_TIMEOUT_TICKS + request.content().length / BYTES_PER_TIMEOUT_TICK;
      }
    }
  }

  boolean isAwaiting(long requestId) {
    return request != null && request.requestId() == requestId;
  }

  void reportUnknownDevices(List<String> names) {
    if (reportedDevices.addAll(names)) {
      LOGGER.warn("the topology does not have {}", names);
    }
  }

  void recordRetry() {
    ticksUntilTimeout = 0;
  }

  void recordAcknowledgement() {
    getWriter().recordAcknowledgement();
    finishRequest();
  }

  void recordStandby(Frame.Standby standby) {
    if (isAwaiting(standby.requestId())) {
      getWriter().recordStatus(standby.status(), loop.getMonotonicMs());
      finishRequest();
    }
  }

  private RouteWriter getWriter() {
    if (writer == null) {
      writer = new RouteWriter(Long.toHexString(loop.getRandom().nextLong()), options);
    }
    return writer;
  }

  private boolean isStandbyRequestDue() {
    return writer != null
        && (writer.isTakeoverDue(hasInputEnded)
            || (writer.hasUncommittedInput() && idleTickCount >= POLL_TICKS));
  }

  private void finishRequest() {
    idleTickCount = 0;
    refusingNodes.clear();
    request = null;
    target = null;
    busy = false;
    encodeNextRequest();
  }

  void recordRefusal(NodeSession session, String reason) {
    refusingNodes.add(session.getEndpoint());
    if (refusingNodes.size()
        >= Math.min(MAX_REFUSAL_COUNT, sessions.getSessions().size() / 2 + 1)) {
      refuseFeed(reason);
    } else {
      target = null;
      sendRequest();
    }
  }

  /** Stays busy for good: a later batch would assert that the refused updates do not exist. */
  private void stopFeed() {
    isStopped = true;
    busy = true;
    request = null;
    target = null;
  }

  private void refuseFeed(String reason) {
    stopFeed();
    onRefused.accept(reason);
  }

  private void encodeNextRequest() {
    if (busy || (batches.isEmpty() && !isStandbyRequestDue())) {
      return;
    }
    busy = true;
    if (batches.isEmpty()) {
      encodeRequest(List.of());
      return;
    }
    if (isScheduled(batches.getFirst())) {
      sendDuePart();
      return;
    }
    List<RouteBatch> joined = new ArrayList<>();
    long updateCount = 0;
    do {
      updateCount += batches.getFirst().getUpdateCount();
      joined.add(batches.removeFirst());
    } while (!batches.isEmpty()
        && !isScheduled(batches.getFirst())
        && updateCount + batches.getFirst().getUpdateCount() <= MAX_JOINED_UPDATE_COUNT);

    queuedWeight -= joined.size() + updateCount;
    encodeRequest(joined);
  }

  private void encodeRequest(List<RouteBatch> input) {
    RouteWriter.Request next = getWriter().createRequest(input, hasInputEnded && batches.isEmpty());
    loop.offload(() -> next.batch().get().encode(), content -> startRequest(content, next.stamp()));
  }

  private boolean isScheduled(RouteBatch batch) {
    long nowMs = loop.getWallClockMs();
    long timeMs = batch.findLatestTimeMs();
    return options.isRecorded()
        && timeMs > nowMs + SCHEDULE_STEP_MS
        && timeMs <= nowMs + MAX_SCHEDULED_LEAD_MS;
  }

  private void sendDuePart() {
    if (!hasLoggedSchedule) {
      hasLoggedSchedule = true;
      LOGGER.warn("the routes reach into the future; sending each line when its time has come");
    }
    long dueMs = loop.getWallClockMs() + SCHEDULE_STEP_MS;
    RouteBatch batch = batches.removeFirst();
    loop.offload(
        () ->
            List.of(
                batch.selectUpdates(
                    timeMs -> timeMs <= dueMs, Math.min(dueMs, batch.getWatermarkMs())),
                batch.selectUpdates(timeMs -> timeMs > dueMs, batch.getWatermarkMs())),
        parts -> {
          batches.addFirst(parts.getLast());

          queuedWeight -= parts.getFirst().getUpdateCount();
          loop.schedule(SCHEDULE_STEP_MS, () -> encodeRequest(List.of(parts.getFirst())));
        });
  }

  private void startRequest(byte[] content, WriterStamp stamp) {
    if (isStopped) {
      return;
    }
    if (content.length > MAX_CONTENT_BYTES) {
      refuseFeed(
          "the updates of one watermark take %d bytes compressed; the limit is %d"
              .formatted(content.length, MAX_CONTENT_BYTES));
      return;
    }
    requestStartMs = loop.getMonotonicMs();
    request =
        new Frame.Routes(
            backlog.allocateRequestId(),
            options.regions(),
            switch (options.timing()) {
              case LIVE -> Frame.RouteEncoding.COMPACT;
              case RECORDED -> Frame.RouteEncoding.COMPACT_FILE;
              case FUTURE_DATASET -> Frame.RouteEncoding.COMPACT_FUTURE;
            },
            content,
            stamp);
    sendRequest();
  }
}
