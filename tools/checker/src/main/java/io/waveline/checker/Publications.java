package io.waveline.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * One append-only list, of windows or of alarm events, as all nodes have served it. Every answer
 * must agree with every other, and no node may serve fewer lines than it did before. Thread-safe.
 */
final class Publications {
  /** A line, with the node that served it first and the time of that answer. */
  record Entry(JsonNode line, String node, long observedMs) {}

  private final String name;
  private final String promise;
  private final EventLog eventLog;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Integer> countByNode = new HashMap<>();

  Publications(String name, String promise, EventLog eventLog) {
    this.name = name;
    this.promise = promise;
    this.eventLog = eventLog;
  }

  /** Records an answer that holds all of the node's lines from {@code firstIndex} on. */
  synchronized void recordAnswer(String node, int firstIndex, List<JsonNode> lines, long nowMs) {
    int count = firstIndex + lines.size();
    if (count < getCount(node)) {
      eventLog.recordViolation(
          promise,
          "%s served %d %s and later at most %d".formatted(node, getCount(node), name, count));
    }
    countByNode.merge(node, count, Math::max);
    for (int index = firstIndex; index < count; index++) {
      JsonNode line = lines.get(index - firstIndex);
      if (index == entries.size()) {
        entries.add(new Entry(line, node, nowMs));
      } else if (!entries.get(index).line().equals(line)) {
        Entry first = entries.get(index);
        eventLog.recordViolation(
            promise,
            "%s differ at index %d: %s served %s, then %s served %s"
                .formatted(name, index, first.node(), first.line(), node, line));
        return;
      }
    }
  }

  synchronized int getCount(String node) {
    return countByNode.getOrDefault(node, 0);
  }

  synchronized List<Entry> getEntries() {
    return List.copyOf(entries);
  }

  List<JsonNode> getLines() {
    return getEntries().stream().map(Entry::line).toList();
  }
}
