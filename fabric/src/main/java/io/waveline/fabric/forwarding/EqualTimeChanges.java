package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The next hops of one device that an update with the same stated time has replaced. A feed's
 * watermarks do not decrease, so they tell a repeat of such next hops from a return to them.
 */
final class EqualTimeChanges {
  private static final int MAX_COUNT_PER_PREFIX = 8;

  private final Map<Prefix, List<Replacement>> replacementsByPrefix = new TreeMap<>();

  /** A batch whose watermark is before {@code timeMs} precedes the replacing update. */
  private record Replacement(NextHops replaced, long timeMs) {}

  boolean isRepeat(Prefix prefix, NextHops nextHops, long batchWatermarkMs) {
    return replacementsByPrefix.getOrDefault(prefix, List.of()).stream()
        .anyMatch(entry -> entry.replaced().equals(nextHops) && batchWatermarkMs < entry.timeMs());
  }

  void addReplacement(Prefix prefix, NextHops replaced, long timeMs) {
    List<Replacement> replacements =
        replacementsByPrefix.computeIfAbsent(prefix, _ -> new ArrayList<>(1));
    replacements.add(new Replacement(replaced, timeMs));
    if (replacements.size() > MAX_COUNT_PER_PREFIX) {
      replacements.removeFirst();
    }
  }

  void removePrefix(Prefix prefix) {
    replacementsByPrefix.remove(prefix);
  }

  void removeAfter(long timeMs) {
    replacementsByPrefix
        .values()
        .forEach(replacements -> replacements.removeIf(entry -> entry.timeMs() > timeMs));
  }

  void clear() {
    replacementsByPrefix.clear();
  }

  void addTo(HeapEstimate estimate) {
    replacementsByPrefix.forEach(
        (prefix, replacements) ->
            replacements.forEach(entry -> estimate.addReplacement(prefix, entry.replaced())));
  }

  void addRowsTo(RouteColumns columns, String deviceName) {
    replacementsByPrefix.forEach(
        (prefix, replacements) ->
            replacements.forEach(
                entry -> columns.add(entry.timeMs(), deviceName, prefix, entry.replaced())));
  }
}
