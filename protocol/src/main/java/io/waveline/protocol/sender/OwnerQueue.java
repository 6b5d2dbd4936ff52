package io.waveline.protocol.sender;

import io.waveline.protocol.sender.Backlog.Request;
import io.waveline.runtime.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one owner: waiting, sent, or deferred after a failed lookup. Open windows go
 * first, oldest first, so that lookups in committed windows never delay a verdict.
 */
final class OwnerQueue {
  private static final int MAX_OUTSTANDING_LOOKUP_COUNT = 64;
  private static final int OVERDUE_CHECK_COUNT = 10;

  private final Backlog backlog;
  private final NavigableMap<Long, Deque<Request>> waitingByWindow = new TreeMap<>();
  private final Map<Long, Request> sentById = new LinkedHashMap<>();
  private final Set<Long> outstandingLookupIds = new HashSet<>();
  private final List<Request> deferred = new ArrayList<>();
  private long holdFromMs = Long.MAX_VALUE;

  OwnerQueue(Backlog backlog) {
    this.backlog = backlog;
  }

  void add(Request request) {
    waitingByWindow
        .computeIfAbsent(request.getWindowStartMs(), _ -> new ArrayDeque<>())
        .add(request);
  }

  /** Keeps a batch of a committed window back until {@link #releaseDeferred}. */
  void defer(Request request) {
    deferred.add(request);
  }

  void releaseDeferred() {
    deferred.forEach(this::add);
    deferred.clear();
  }

  /** Lifts the back-pressure that {@link #recordRetry} applied. */
  void releaseHold() {
    holdFromMs = Long.MAX_VALUE;
  }

  /** Returns the next batch to send, if any, and records it as sent. */
  @Nullable Request pollNext(long committedMs, long acceptBeforeMs) {
    Map.Entry<Long, Deque<Request>> entry = waitingByWindow.ceilingEntry(committedMs);
    if (entry == null || entry.getKey() >= Math.min(acceptBeforeMs, holdFromMs)) {
      entry = waitingByWindow.firstEntry();
      if (entry == null
          || entry.getKey() >= committedMs
          || outstandingLookupIds.size() >= MAX_OUTSTANDING_LOOKUP_COUNT) {
        return null;
      }
      outstandingLookupIds.add(entry.getValue().getFirst().id);
    }
    Request request = entry.getValue().removeFirst();
    if (entry.getValue().isEmpty()) {
      waitingByWindow.remove(entry.getKey());
    }
    sentById.put(request.id, request);
    return request;
  }

  void recordReceipt(long requestId) {
    Request request = sentById.get(requestId);
    if (request != null) {
      backlog.setReceipt(request, true);
      request.overdueCheckCount = 0;
    }
  }

  void recordRetry(long requestId, long committedMs) {
    Request request = removeSent(requestId);
    if (request == null) {
      return;
    }
    backlog.setReceipt(request, false);
    if (request.getWindowStartMs() < committedMs) {
      defer(request);
    } else {
      holdFromMs = Math.min(holdFromMs, request.getWindowStartMs());
      add(request);
    }
  }

  @Nullable Request removeSent(long requestId) {
    outstandingLookupIds.remove(requestId);
    return sentById.remove(requestId);
  }

  /** Queues the sent batches without a receipt again, after the session's connection has closed. */
  void requeueUndelivered() {
    requeueSent(request -> !request.hasReceipt() && request.connection == null);
  }

  /**
   * Queues the batches of {@code connection} again that have no receipt, and assigns the others to
   * the session's own connection. Returns whether there were any.
   */
  boolean releaseConnection(Connection connection) {
    List<Request> released =
        sentById.values().stream()
            .filter(request -> Objects.equals(request.connection, connection))
            .toList();
    requeueSent(request -> !request.hasReceipt() && Objects.equals(request.connection, connection));
    released.forEach(request -> request.connection = null);
    return !released.isEmpty();
  }

  /** Returns the {@link Request#connection} of each sent batch that satisfies {@code condition}. */
  Set<@Nullable Connection> findConnections(Predicate<Request> condition) {
    Set<@Nullable Connection> connections = new HashSet<>();
    sentById.values().stream().filter(condition).forEach(sent -> connections.add(sent.connection));
    return connections;
  }

  boolean isSentOnOtherConnection(long requestId, @Nullable Connection connection) {
    Request request = sentById.get(requestId);
    return request != null && !Objects.equals(request.connection, connection);
  }

  boolean isAwaitingReceipt(long requestId) {
    Request request = sentById.get(requestId);
    return request != null && !request.hasReceipt();
  }

  /** Queues the sent batches again whose answers may have gone to a previous connection. */
  void requeueCommitted(long committedMs) {
    requeueSent(request -> request.getWindowStartMs() < committedMs);
  }

  private void requeueSent(Predicate<Request> condition) {
    for (Request request : sentById.values().stream().filter(condition).toList()) {
      removeSent(request.id);
      backlog.setReceipt(request, false);
      add(request);
    }
  }

  /** Defers the sent batches whose window has been committed at many checks in a row. */
  void deferOverdue(long committedMs) {
    for (Request request : List.copyOf(sentById.values())) {
      if (request.getWindowStartMs() < committedMs
          && ++request.overdueCheckCount % OVERDUE_CHECK_COUNT == 0) {
        recordRetry(request.id, committedMs);
      }
    }
  }

  /** Moves the batches that satisfy {@code condition} to {@code removed}. */
  void removeMatching(Predicate<Request> condition, List<Request> removed) {
    Predicate<Request> collect = request -> condition.test(request) && removed.add(request);
    sentById.values().removeIf(collect);
    outstandingLookupIds.retainAll(sentById.keySet());
    releaseDeferred();
    waitingByWindow.values().forEach(requests -> requests.removeIf(collect));
    waitingByWindow.values().removeIf(Deque::isEmpty);
  }

  boolean isEmpty() {
    return waitingByWindow.isEmpty() && sentById.isEmpty() && deferred.isEmpty();
  }
}
