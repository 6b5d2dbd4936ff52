package io.waveline.protocol.sender;

import io.waveline.runtime.Connection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts, by window, the batches without an outcome and those of them without a receipt. */
final class Backlog {

  /** A batch from its submission to its outcome. */
  static final class Request {
    final long id;
    final MessageBatch batch;
    final long submittedMs;
    int overdueCheckCount;

    /** The one of {@link BatchConnections} that it was last sent on, or null for the session's. */
    @Nullable Connection connection;

    private boolean hasReceipt;

    private Request(long id, MessageBatch batch, long submittedMs) {
      this.id = id;
      this.batch = batch;
      this.submittedMs = submittedMs;
    }

    boolean hasReceipt() {
      return hasReceipt;
    }

    long getWindowStartMs() {
      return batch.windowStartMs();
    }
  }

  private final NavigableMap<Long, Integer> unresolvedCounts = new TreeMap<>();
  private final NavigableMap<Long, Integer> undeliveredCounts = new TreeMap<>();
  private long nextRequestId = 1;
  private long byteCount;

  long allocateRequestId() {
    return nextRequestId++;
  }

  Request add(MessageBatch batch, long submittedMs) {
    byteCount += batch.messages().length;
    adjustCount(unresolvedCounts, batch.windowStartMs(), 1);
    adjustCount(undeliveredCounts, batch.windowStartMs(), 1);
    return new Request(allocateRequestId(), batch, submittedMs);
  }

  void setReceipt(Request request, boolean hasReceipt) {
    if (request.hasReceipt != hasReceipt) {
      request.hasReceipt = hasReceipt;
      adjustCount(undeliveredCounts, request.getWindowStartMs(), hasReceipt ? -1 : 1);
    }
  }

  void remove(Request request) {
    setReceipt(request, true);
    adjustCount(unresolvedCounts, request.getWindowStartMs(), -1);
    byteCount -= request.batch.messages().length;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns {@code Long.MAX_VALUE} if every batch has an outcome. */
  long getOldestUnresolvedWindowMs() {
    return unresolvedCounts.isEmpty() ? Long.MAX_VALUE : unresolvedCounts.firstKey();
  }

  boolean hasUnresolvedWindow(long fromMs, long toMs) {
    Long windowStartMs = unresolvedCounts.ceilingKey(fromMs);
    return windowStartMs != null && windowStartMs < toMs;
  }

  /** Returns {@code Long.MAX_VALUE} if every batch from {@code fromMs} on has a receipt. */
  long getOldestUndeliveredWindowMs(long fromMs) {
    Long windowStartMs = undeliveredCounts.ceilingKey(fromMs);
    return windowStartMs == null ? Long.MAX_VALUE : windowStartMs;
  }

  private static void adjustCount(
      NavigableMap<Long, Integer> counts, long windowStartMs, int delta) {
    counts.merge(windowStartMs, delta, (count, _) -> count + delta == 0 ? null : count + delta);
  }
}
