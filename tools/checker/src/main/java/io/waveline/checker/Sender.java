package io.waveline.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import io.waveline.checker.Connection.Frame;
import io.waveline.checker.Ledger.Outcome;
import io.waveline.checker.MessageSource.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A sender as docs/internals/protocol.md describes it, which records every outcome in the ledger.
 */
final class Sender {
  private static final long HEARTBEAT_INTERVAL_MS = 500;
  private static final long RETRY_DELAY_MS = 250;
  private static final long ANSWER_TIMEOUT_MS = 10_000;
  private static final int MAX_BATCH_MESSAGES = 400;
  private static final int ACTIVE = 0;
  private static final int DRAINED = 1;
  private static final int LEAVING = 2;
  private static final int NO_NEAREST_NODE = -1;

  private record BatchKey(long windowMs, int shardIndex) {}

  private static final class Batch {
    final long requestId;
    final long attempt;
    final BatchKey key;
    final List<Message> messages;
    @Nullable Connection connection;
    boolean hasReceipt;
    long notBeforeMs;
    long answerDeadlineMs;

    Batch(long requestId, long attempt, BatchKey key, List<Message> messages) {
      this.requestId = requestId;
      this.attempt = attempt;
      this.key = key;
      this.messages = messages;
    }

    void scheduleResend(long timeMs) {
      connection = null;
      hasReceipt = false;
      notBeforeMs = timeMs;
    }
  }

  private final long senderId = ThreadLocalRandom.current().nextLong();
  private final Workload workload;
  private final MessageSource source;
  private final ConnectionPool pool;
  private final Ledger ledger;
  private final EventLog eventLog;
  private final boolean isLive;
  private final Map<Long, Batch> batches = new HashMap<>();
  private final List<Message> ungrouped = new ArrayList<>();
  private @Nullable Placement placement;
  private long nextRequestId = 1;
  private long committedMs = Connection.NO_TIME;
  private long acceptBeforeMs = Long.MAX_VALUE;
  private long heartbeatMs;
  private long nowMs;

  Sender(
      Workload workload,
      MessageSource source,
      ConnectionPool pool,
      Ledger ledger,
      EventLog eventLog,
      boolean isLive) {
    this.isLive = isLive;
    this.workload = workload;
    this.source = source;
    this.pool = pool;
    this.ledger = ledger;
    this.eventLog = eventLog;
  }

  /** Returns when every message has a final outcome and the last window is committed. */
  void deliverMessages() throws InterruptedException {
    try (pool) {
      while (committedMs < workload.endMs || !source.isExhausted() || !batches.isEmpty()) {
        List<Frame> frames = pool.pollFrames();
        nowMs = System.currentTimeMillis();
        frames.forEach(this::handleFrame);
        Placement current = placement;
        if (current != null) {
          ungrouped.addAll(source.pollMessages(nowMs, committedMs));
          groupMessages(current, nowMs);
          batches.values().stream()
              .sorted(Comparator.comparingLong(batch -> batch.key.windowMs()))
              .forEachOrdered(batch -> dispatchBatch(batch, current));
          if (nowMs - heartbeatMs >= HEARTBEAT_INTERVAL_MS) {
            sendHeartbeat(current, false);
          }
        }
      }
      if (placement != null) {
        sendHeartbeat(placement, true);
        Thread.sleep(HEARTBEAT_INTERVAL_MS);
      }
    }
  }

  private void handleFrame(Frame frame) {
    ByteBuffer body = frame.body();
    switch (frame.type()) {
      case Connection.STATUS -> handleStatus(frame.connection(), body);
      case Connection.PLACEMENT -> handlePlacement(Placement.decode(body));
      default -> {
        Batch batch = batches.get(body.getLong());
        if (batch != null) {
          handleAnswer(batch, frame);
        }
      }
    }
  }

  private void handleStatus(Connection connection, ByteBuffer body) {
    int fieldsOffset = body.position();
    long attempt = body.getLong();
    long statusCommittedMs = body.getLong();
    long knownAttempt = placement == null ? 0 : placement.attempt();
    if (attempt > knownAttempt) {
      connection.sendFrame(Connection.createFrame(Connection.PLACEMENT_REQUEST, 0));
    }
    if (attempt > 0 && attempt >= knownAttempt && statusCommittedMs >= committedMs) {
      acceptBeforeMs = body.getLong();
    }
    committedMs = Math.max(committedMs, statusCommittedMs);
    // A skipped span follows four i64 fields and a count of one byte.
    for (int offset = fieldsOffset + 33; offset + 16 <= body.limit(); offset += 16) {
      source.skipSpan(body.getLong(offset), body.getLong(offset + 8));
    }
  }

  private void handlePlacement(Placement next) {
    if (placement != null && next.attempt() <= placement.attempt()) {
      return;
    }
    placement = next;
    heartbeatMs = 0;
    eventLog.recordEventOnce("attempt " + next.attempt() + ": localizer " + next.localizer());
    for (Batch batch : List.copyOf(batches.values())) {
      if (!batch.hasReceipt || !next.isShardUnchanged(batch.key.shardIndex(), batch.attempt)) {
        batches.remove(batch.requestId);
        ungrouped.addAll(batch.messages);
      }
    }
    groupMessages(next, nowMs);
  }

  private void handleAnswer(Batch batch, Frame frame) {
    boolean isCurrent = frame.connection().equals(batch.connection);
    switch (frame.type()) {
      case Connection.RECEIPT -> batch.hasReceipt |= isCurrent;
      case Connection.RETRY -> {
        if (isCurrent) {
          batch.scheduleResend(nowMs + RETRY_DELAY_MS);
        }
      }
      case Connection.ACKNOWLEDGEMENT -> recordOutcomes(batch, frame);
      default -> {
        batches.remove(batch.requestId);
        eventLog.recordViolation(
            "protocol",
            "%s answered the valid batch %s with frame type %d: %s"
                .formatted(
                    frame.connection().address,
                    batch.key,
                    frame.type(),
                    UTF_8.decode(frame.body())));
      }
    }
  }

  private void recordOutcomes(Batch batch, Frame frame) {
    batches.remove(batch.requestId);
    boolean isAllAcked = !frame.body().hasRemaining();
    for (Message message : batch.messages) {
      Outcome outcome = isAllAcked ? Outcome.ACKED : Outcome.CODES.get(frame.body().get());
      if (outcome == Outcome.RETRY) {
        ungrouped.add(message);
      } else {
        ledger.recordOutcome(
            message.windowMs(), message.index(), outcome, frame.connection().address);
      }
    }
    if (placement != null) {
      groupMessages(placement, nowMs + RETRY_DELAY_MS);
    }
  }

  private void groupMessages(Placement current, long notBeforeMs) {
    ungrouped.stream()
        .collect(groupingBy(m -> new BatchKey(m.windowMs(), current.getShardIndex(m.exporter()))))
        .forEach(
            (key, messages) -> {
              for (int from = 0; from < messages.size(); from += MAX_BATCH_MESSAGES) {
                int to = Math.min(messages.size(), from + MAX_BATCH_MESSAGES);
                Batch batch =
                    new Batch(nextRequestId++, current.attempt(), key, messages.subList(from, to));
                batch.notBeforeMs = notBeforeMs;
                batches.put(batch.requestId, batch);
              }
            });
    ungrouped.clear();
  }

  private void dispatchBatch(Batch batch, Placement current) {
    boolean isCommitted = batch.key.windowMs() < committedMs;
    if (!isCommitted) {
      batch.answerDeadlineMs = nowMs + ANSWER_TIMEOUT_MS;
    }
    if (batch.connection != null
        && (batch.connection.isClosed() || nowMs > batch.answerDeadlineMs)) {
      batch.scheduleResend(nowMs);
    }
    if (batch.connection != null
        || nowMs < batch.notBeforeMs
        || batch.key.windowMs() >= acceptBeforeMs) {
      return;
    }
    Connection connection =
        isCommitted
            ? pool.selectServingConnection()
            : pool.getConnection(current.getOwner(batch.key.shardIndex()));
    if (connection == null || connection.isClosed()) {
      return;
    }
    int length = batch.messages.stream().mapToInt(message -> message.bytes().length).sum();
    ByteBuffer frame = Connection.createFrame(Connection.BATCH, 36 + length);
    frame.putLong(batch.requestId).putLong(senderId).putLong(current.attempt());
    frame.putLong(batch.key.windowMs()).putInt(batch.key.shardIndex());
    for (Message message : batch.messages) {
      frame.put(message.bytes());
      ledger.recordSend(message.windowMs(), message.index());
    }
    batch.connection = connection;
    batch.answerDeadlineMs = nowMs + ANSWER_TIMEOUT_MS;
    connection.sendFrame(frame);
  }

  private void sendHeartbeat(Placement current, boolean isLeaving) {
    heartbeatMs = nowMs;
    long watermarkMs = source.getWatermarkMs();
    TreeSet<Integer> unreachable = new TreeSet<>();
    for (Batch batch : batches.values()) {
      if (batch.key.windowMs() >= committedMs) {
        if (!batch.hasReceipt) {
          watermarkMs = Math.min(watermarkMs, batch.key.windowMs());
        }
        // One byte holds the varint count of at most 127 indexes.
        if (pool.isUnreachable(current.getOwner(batch.key.shardIndex()))
            && unreachable.size() < Byte.MAX_VALUE) {
          unreachable.add(current.shards().get(batch.key.shardIndex()).ownerIndex());
        }
      }
    }
    int state = isLeaving ? LEAVING : watermarkMs == workload.endMs ? DRAINED : ACTIVE;
    ByteBuffer frame =
        Connection.createFrame(Connection.HEARTBEAT, (isLive ? 54 : 34) + 4 * unreachable.size());
    frame.putLong(senderId).putLong(current.attempt()).putLong(workload.startMs);
    frame.putLong(watermarkMs).put((byte) state).put((byte) unreachable.size());
    unreachable.forEach(frame::putInt);
    if (isLive) {
      frame.putInt(NO_NEAREST_NODE).putLong(0).putLong(source.getLiveWatermarkMs(nowMs));
    }
    Connection connection =
        pool.isUnreachable(current.localizer())
            ? pool.selectServingConnection()
            : pool.getConnection(current.localizer());
    if (connection != null) {
      connection.sendFrame(frame);
    }
  }
}
