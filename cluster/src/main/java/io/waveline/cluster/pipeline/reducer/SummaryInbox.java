package io.waveline.cluster.pipeline.reducer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The summary parts that a reducer has received and not consumed, as encoded bundles. */
final class SummaryInbox {
  private record Exchange(long windowStartMs, SortedMap<Integer, byte[]> bundlesBySenderId) {}

  private final int senderCount;
  private final Map<Long, Exchange> exchangesById = new HashMap<>();

  /** Each of {@code senderCount} senders sends one bundle in each exchange, even an empty one. */
  SummaryInbox(int senderCount) {
    this.senderCount = senderCount;
  }

  void addBundle(long windowStartMs, long exchangeId, int senderId, byte[] bundle) {
    exchangesById
        .computeIfAbsent(exchangeId, _ -> new Exchange(windowStartMs, new TreeMap<>()))
        .bundlesBySenderId
        .put(senderId, bundle);
  }

  boolean isComplete(long exchangeId) {
    Exchange exchange = exchangesById.get(exchangeId);
    return exchange != null && exchange.bundlesBySenderId.size() == senderCount;
  }

  /** Requires that all of {@code exchangeIds} are complete. */
  List<byte[]> takeBundles(List<Long> exchangeIds) {
    return exchangeIds.stream()
        .map(exchangesById::remove)
        .flatMap(exchange -> exchange.bundlesBySenderId.values().stream())
        .toList();
  }

  void releaseWindowsBefore(long startMs) {
    exchangesById.values().removeIf(exchange -> exchange.windowStartMs < startMs);
  }
}
