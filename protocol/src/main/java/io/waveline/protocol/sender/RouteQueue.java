package io.waveline.protocol.sender;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.routes.BatchSplitter;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends route batches in order, one request at a time. It joins those that queue up meanwhile, and
 * divides large ones.
 */
final class RouteQueue {
  private static final int MAX_JOINED_WEIGHT = 50_000;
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

  /** The refusal of an analyzer whose release has no rows with several prefixes. */
  private static final String UNSUPPORTED_SETS_REASON = "unsupported route batch format version 4";

  private record QueuedBatch(RouteBatch batch, long weight) {}

  private final EventLoop loop;
  private final Backlog backlog;
  private final SessionPool sessions;
  private final Consumer<String> onRefused;
  private final Deque<QueuedBatch> batches = new ArrayDeque<>();

  /** The part that {@link #request} has, and those that follow it. */
  private final Deque<RouteBatch> parts = new ArrayDeque<>();

  private boolean expandsPrefixes;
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
    batches.add(weighBatch(batch));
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
    parts.poll();
    if (parts.isEmpty()) {
      getWriter().recordAcknowledgement();
      finishRequest();
    } else {
      clearRequest();
      encodeFirstPart(getWriter().createPartStamp());
    }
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

  private QueuedBatch weighBatch(RouteBatch batch) {
    QueuedBatch queued = new QueuedBatch(batch, 1 + BatchSplitter.computeWeight(batch));
    queuedWeight += queued.weight();
    return queued;
  }

  private RouteBatch removeFirstBatch() {
    QueuedBatch queued = batches.removeFirst();
    queuedWeight -= queued.weight();
    return queued.batch();
  }

  private void clearRequest() {
    refusingNodes.clear();
    request = null;
    target = null;
  }

  private void finishRequest() {
    idleTickCount = 0;
    clearRequest();
    parts.clear();
    expandsPrefixes = false;
    busy = false;
    encodeNextRequest();
  }

  void recordRefusal(NodeSession session, String reason) {
    WriterStamp stamp = request == null ? null : request.stamp();
    if (stamp != null && !expandsPrefixes && reason.contains(UNSUPPORTED_SETS_REASON)) {
      expandsPrefixes = true;
      clearRequest();
      List<RouteBatch> remainingParts = List.copyOf(parts);
      divideRequest(() -> remainingParts, stamp);
      return;
    }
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
    if (isScheduled(batches.getFirst().batch())) {
      sendDuePart();
      return;
    }
    List<RouteBatch> joined = new ArrayList<>();
    long weight = 0;
    do {
      weight += batches.getFirst().weight();
      joined.add(removeFirstBatch());
    } while (!batches.isEmpty()
        && !isScheduled(batches.getFirst().batch())
        && weight + batches.getFirst().weight() <= MAX_JOINED_WEIGHT);
    encodeRequest(joined);
  }

  private void encodeRequest(List<RouteBatch> input) {
    RouteWriter.Request next = getWriter().createRequest(input, hasInputEnded && batches.isEmpty());
    divideRequest(() -> List.of(next.batch().get()), next.stamp());
  }

  /** Replaces {@link #parts} with those of {@code content}, and sends the first. */
  private void divideRequest(Supplier<List<RouteBatch>> content, WriterStamp stamp) {
    boolean isExpanded = expandsPrefixes;
    long maxWeight = options.maxPartWeight();
    loop.offload(
        () -> {
          try {
            List<RouteBatch> divided = new ArrayList<>();
            for (RouteBatch batch : content.get()) {
              divided.addAll(BatchSplitter.splitBatch(batch, maxWeight, isExpanded));
            }
            byte[] encoded = encodePart(divided.getFirst(), isExpanded);
            return () -> {
              parts.clear();
              parts.addAll(divided);
              getWriter().recordFurtherParts(parts.size() - 1);
              startRequest(encoded, stamp);
            };
          } catch (InvalidInputException failure) {
            return (Runnable) () -> refuseFeed(String.valueOf(failure.getMessage()));
          }
        },
        Runnable::run);
  }

  private void encodeFirstPart(WriterStamp stamp) {
    RouteBatch part = parts.getFirst();
    boolean isExpanded = expandsPrefixes;
    loop.offload(() -> encodePart(part, isExpanded), encoded -> startRequest(encoded, stamp));
  }

  private static byte[] encodePart(RouteBatch part, boolean isExpanded) {
    return isExpanded ? part.encodeExpanded() : part.encode();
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
    RouteBatch batch = removeFirstBatch();
    loop.offload(
        () ->
            List.of(
                batch.selectUpdates(
                    timeMs -> timeMs <= dueMs, Math.min(dueMs, batch.getWatermarkMs())),
                batch.selectUpdates(timeMs -> timeMs > dueMs, batch.getWatermarkMs())),
        halves -> {
          batches.addFirst(weighBatch(halves.getLast()));
          loop.schedule(SCHEDULE_STEP_MS, () -> encodeRequest(List.of(halves.getFirst())));
        });
  }

  private void startRequest(byte[] content, WriterStamp stamp) {
    if (isStopped) {
      return;
    }
    if (content.length > MAX_CONTENT_BYTES) {
      refuseFeed(
          "the updates of one switch take %d bytes compressed; the limit is %d"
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
