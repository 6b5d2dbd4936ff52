package io.waveline.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The events of one feed as a webhook received them: at least once, and in order. Thread-safe. */
final class Deliveries {
  /** The fields in which an event's described form differs from the feed's. */
  private static final List<String> DESCRIPTION_FIELDS =
      List.of("explanation", "headline", "locations", "url", "precision");

  record Receipt(long offset, long receivedMs, JsonNode event) {}

  private final String name;
  private final Publications feed;
  private final EventLog eventLog;
  private final List<Receipt> receipts = new ArrayList<>();
  private long highestOffset;

  Deliveries(String name, Publications feed, EventLog eventLog) {
    this.name = name;
    this.feed = feed;
    this.eventLog = eventLog;
  }

  synchronized void recordEvent(JsonNode event, long nowMs) {
    long offset = event.path("offset").asLong(0);
    if (offset < 1 || offset > highestOffset + 1) {
      eventLog.recordViolation(
          "delivery",
          "%s offset %d arrived after offset %d".formatted(name, offset, highestOffset));
    }
    if (offset >= 1) {
      highestOffset = Math.max(highestOffset, offset);
      receipts.add(new Receipt(offset, nowMs, event));
    }
  }

  synchronized List<Receipt> getReceipts() {
    return List.copyOf(receipts);
  }

  synchronized OptionalLong findFirstReceiptMs(long offset) {
    return receipts.stream()
        .filter(receipt -> receipt.offset() == offset)
        .mapToLong(Receipt::receivedMs)
        .findFirst();
  }

  synchronized boolean isComplete() {
    return highestOffset == feed.getEntries().size();
  }

  /** If {@code isFinal}, no further event can be published or received. */
  synchronized void checkReceipts(boolean isFinal) {
    List<JsonNode> events = feed.getLines();
    for (Receipt receipt : receipts) {
      if (receipt.offset() <= events.size()) {
        JsonNode expected = removeDescription(events.get((int) receipt.offset() - 1));
        JsonNode actual = removeDescription(receipt.event());
        if (!actual.equals(expected)) {
          eventLog.recordViolation("delivery", "received " + actual + "; expected " + expected);
        }
      }
    }
    if (isFinal && !isComplete()) {
      eventLog.recordViolation(
          "delivery",
          "received %s offsets up to %d of %d".formatted(name, highestOffset, events.size()));
    }
  }

  private static JsonNode removeDescription(JsonNode event) {
    return ((ObjectNode) event.deepCopy()).remove(DESCRIPTION_FIELDS);
  }
}
