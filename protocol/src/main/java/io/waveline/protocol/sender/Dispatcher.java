package io.waveline.protocol.sender;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Frame.Acknowledgement;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.Placement;
import io.waveline.protocol.SkippedSpan;
import io.waveline.protocol.sender.Backlog.Request;
import io.waveline.runtime.Connection;
import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes each batch to its present owner, and turns the owners' answers into outcomes. */
final class Dispatcher {
  /** Messages of earlier spans are sent, and answered as late. */
  private static final int MAX_SKIPPED_SPAN_COUNT = 1_024;

  private final EventLoop loop;
  private final long senderId;
  private final Backlog backlog;
  private final SessionPool sessions;
  private final SenderListener listener;
  private final List<Request> unplacedRequests = new ArrayList<>();
  private final NavigableMap<Long, SkippedSpan> skippedSpansByStartMs = new TreeMap<>();
  private @Nullable Placement placement;

  /**
   * Earlier windows are committed, and their batches may mix shards: a manifest's hash proves only
   * an unchanged batch counted while the window's indexes are unreachable.
   */
  private long regroupedFromMs = Frame.NO_TIME;

  Dispatcher(
      EventLoop loop,
      long senderId,
      Backlog backlog,
      SessionPool sessions,
      SenderListener listener) {
    this.loop = loop;
    this.senderId = senderId;
    this.backlog = backlog;
    this.sessions = sessions;
    this.listener = listener;
  }

  void submit(MessageBatch batch, long submittedMs) {
    Placement current = placement;
    if (isSkipped(batch.windowStartMs())) {
      listener.onOutcome(batch, Outcome.SKIPPED, loop.getMonotonicMs() - submittedMs);
    } else if (current == null) {
      unplacedRequests.add(backlog.add(batch.withAttempt(0), submittedMs));
    } else if (isShardUnchanged(batch, current)) {
      int ownerIndex = current.getShards().get(batch.shardIndex()).ownerIndex();
      NodeSession session = sessions.acquire(current.getNodes().get(ownerIndex));
      session.getQueue().add(backlog.add(batch, submittedMs));
      sendBatches(session);
    } else if (batch.attempt() > 0 && batch.windowStartMs() < regroupedFromMs) {
      submit(
          batch.withShard(current.getAttempt(), batch.shardIndex() % current.getShards().size()),
          submittedMs);
    } else {
      BatchBuilder builder = new BatchBuilder(current, part -> submit(part, submittedMs));
      FlowMessage.forEach(batch.messages(), builder::add);
      builder.flushAll();
    }
  }

  /**
   * Resends the batches whose shard has changed, regrouped if its exporters have; the others keep
   * their receipts.
   */
  void setPlacement(Placement newPlacement, long committedMs) {
    boolean keepsGroups =
        placement != null && listExporters(placement).equals(listExporters(newPlacement));
    regroupedFromMs = keepsGroups ? regroupedFromMs : committedMs;
    placement = newPlacement;
    List<Request> moved = takeRequests(request -> !isShardUnchanged(request.batch, newPlacement));
    // Taken from the end, oldest first, so that each old copy can be collected as the next is made.
    moved.sort(
        (first, second) -> Long.compare(second.getWindowStartMs(), first.getWindowStartMs()));
    while (!moved.isEmpty()) {
      Request request = moved.removeLast();
      backlog.remove(request);
      MessageBatch batch = request.batch;
      submit(
          keepsGroups ? batch.withAttempt(newPlacement.getAttempt()) : batch, request.submittedMs);
    }
    sessions.getSessions().forEach(this::sendBatches);
  }

  /** Reports the present and all later batches of {@code span} as skipped. */
  void skipSpan(SkippedSpan span) {
    if (skippedSpansByStartMs.putIfAbsent(span.startMs(), span) != null) {
      return;
    }
    if (skippedSpansByStartMs.size() > MAX_SKIPPED_SPAN_COUNT) {
      skippedSpansByStartMs.pollFirstEntry();
    }
    listener.onSkippedSpan(span);
    resolveRequests(request -> span.contains(request.getWindowStartMs()), Outcome.SKIPPED);
  }

  private boolean isSkipped(long windowStartMs) {
    Map.Entry<Long, SkippedSpan> entry = skippedSpansByStartMs.floorEntry(windowStartMs);
    return entry != null && entry.getValue().contains(windowStartMs);
  }

  /** Forgets the placement, the skipped spans and all receipts. */
  void clearPlacement() {
    skippedSpansByStartMs.clear();
    placement = null;
    regroupedFromMs = Frame.NO_TIME;
    for (Request request : takeRequests(_ -> true)) {
      backlog.remove(request);
      submit(request.batch, request.submittedMs);
    }
  }

  void sendBatches(NodeSession session) {
    Frame.Status status = session.getStatus();
    while (placement != null
        && status.attempt() == placement.getAttempt()
        && status.committedMs() >= regroupedFromMs) {
      Connection connection = session.selectBatchConnection();
      if (connection == null) {
        return;
      }
      Request request = session.getQueue().pollNext(status.committedMs(), status.acceptBeforeMs());
      if (request == null) {
        return;
      }
      MessageBatch batch = request.batch;
      session.sendBatch(
          connection,
          request,
          new Frame.Batch(
              request.id,
              senderId,
              status.attempt(),
              batch.windowStartMs(),
              batch.shardIndex(),
              status.maxMessageVersion() < FlowMessage.LATEST_VERSION
                  ? FlowMessage.toCompatibleVersion(batch.messages())
                  : batch.messages()));
    }
  }

  /** Reports the oldest committed windows' batches as expired until {@code maxBytes} remain. */
  void abandonLookups(long committedMs, long maxBytes) {
    while (backlog.getByteCount() > maxBytes
        && backlog.getOldestUnresolvedWindowMs() < committedMs) {
      long windowStartMs = backlog.getOldestUnresolvedWindowMs();
      resolveRequests(request -> request.getWindowStartMs() == windowStartMs, Outcome.EXPIRED);
    }
  }

  private void resolveRequests(Predicate<Request> condition, Outcome outcome) {
    for (Request request : takeRequests(condition)) {
      backlog.remove(request);
      listener.onOutcome(request.batch, outcome, loop.getMonotonicMs() - request.submittedMs);
    }
  }

  private List<Request> takeRequests(Predicate<Request> condition) {
    List<Request> taken = new ArrayList<>();
    unplacedRequests.removeIf(request -> condition.test(request) && taken.add(request));
    sessions.getSessions().forEach(session -> session.getQueue().removeMatching(condition, taken));
    return taken;
  }

  void recordRefusal(NodeSession session, Frame.Refusal refusal) {
    Request request = session.getQueue().removeSent(refusal.requestId());
    if (request != null) {
      backlog.remove(request);
      listener.onBatchRefused(request.batch, refusal.reason());
    }
  }

  void recordAcknowledgement(NodeSession session, Acknowledgement acknowledgement) {
    Request request = session.getQueue().removeSent(acknowledgement.requestId());
    if (request == null) {
      return;
    }
    Map<Outcome, MessageBatch> parts;
    try {
      parts = splitByOutcome(request.batch, acknowledgement);
    } catch (InvalidInputException failure) {
      backlog.setReceipt(request, false);
      session.getQueue().add(request);
      throw failure;
    }
    backlog.remove(request);
    MessageBatch unknownPart = parts.remove(Outcome.RETRY);
    if (unknownPart != null) {
      session.getQueue().defer(backlog.add(unknownPart, request.submittedMs));
    }
    long latencyMs = loop.getMonotonicMs() - request.submittedMs;
    parts.forEach((outcome, part) -> listener.onOutcome(part, outcome, latencyMs));
  }

  private static Map<Outcome, MessageBatch> splitByOutcome(
      MessageBatch batch, Acknowledgement acknowledgement) {
    Map<Outcome, MessageBatch> parts = new EnumMap<>(Outcome.class);
    int outcomeCount = acknowledgement.outcomes().length;
    if (outcomeCount == 0) {
      parts.put(Outcome.ACKED, batch);
      return parts;
    }
    if (outcomeCount != batch.messageCount()) {
      throw new InvalidInputException(
          "acknowledgement has %d outcomes for %d messages"
              .formatted(outcomeCount, batch.messageCount()));
    }
    for (int index = 0; index < outcomeCount; index++) {
      parts.computeIfAbsent(
          acknowledgement.getOutcome(index),
          outcome -> selectMessages(batch, acknowledgement, outcome));
    }
    return parts;
  }

  private static MessageBatch selectMessages(
      MessageBatch batch, Acknowledgement acknowledgement, Outcome outcome) {
    byte[] selected = new byte[batch.messages().length];
    int size = 0;
    int messageCount = 0;
    long recordCount = 0;
    FlowMessage message = new FlowMessage();
    for (int index = 0, offset = 0; index < batch.messageCount(); index++) {
      int length = message.wrap(batch.messages(), offset).getLength();
      if (acknowledgement.getOutcome(index) == outcome) {
        System.arraycopy(batch.messages(), offset, selected, size, length);
        size += length;
        messageCount++;
        recordCount += message.getRecordCount();
      }
      offset += length;
    }
    return new MessageBatch(
        batch.windowStartMs(),
        batch.attempt(),
        batch.shardIndex(),
        Arrays.copyOf(selected, size),
        messageCount,
        recordCount);
  }

  private static boolean isShardUnchanged(MessageBatch batch, Placement current) {
    return batch.attempt() == current.getAttempt()
        || (batch.attempt() > 0
            && batch.shardIndex() < current.getShards().size()
            && current.getShards().get(batch.shardIndex()).sinceAttempt() <= batch.attempt());
  }

  private static List<List<IpAddress>> listExporters(Placement placement) {
    return placement.getShards().stream().map(Placement.Shard::exporters).toList();
  }
}
