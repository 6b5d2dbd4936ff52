package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * For the {@link FullTableDetector}: a device's lines in one batch, taken as its full table and
 * compared with its routes from a backup.
 *
 * @param timeMs when the earliest line takes effect
 * @param coversRestoredRoutes whether the prefixes of the lines contain half of the restored ones
 * @param hasRepeatedRoute whether the first line in force for a prefix repeats its restored route
 * @param impliedUpdates withdrawals of the omitted routes. Until {@code timeMs}, the routes that
 *     differ are unknown, because the time of their change is.
 */
record RestoredTable(
    String deviceName,
    long timeMs,
    boolean coversRestoredRoutes,
    boolean hasRepeatedRoute,
    RouteBatch impliedUpdates) {
  /** {@code restored} is sorted, and {@code lines} are of one device. */
  static RestoredTable compareLines(
      StatedTable current, List<Prefix> restored, List<RouteUpdate> lines, long watermarkMs) {
    Map<Prefix, RouteUpdate> firstLines = new TreeMap<>();
    long earliestMs = Long.MAX_VALUE;
    for (RouteUpdate line : lines) {
      firstLines.merge(line.prefix(), line, (a, b) -> a.timeMs() < b.timeMs() ? a : b);
      earliestMs = Math.min(earliestMs, line.timeMs());
    }
    long timeMs = Math.max(watermarkMs + 1, earliestMs);
    String name = lines.getFirst().deviceName();
    List<Prefix> omitted =
        restored.stream().filter(prefix -> !firstLines.containsKey(prefix)).toList();
    Map<Prefix, NextHops> table = new TreeMap<>();
    firstLines.forEach((prefix, line) -> table.put(prefix, new NextHops(line.nextHops())));
    List<RouteUpdate> updates = new ArrayList<>();
    for (Prefix prefix : omitted) {
      table.put(prefix, NextHops.WITHDRAWN);
      updates.add(createUpdate(timeMs, name, prefix, NextHops.WITHDRAWN));
    }
    boolean hasRepeatedRoute = false;
    for (Map.Entry<Prefix, NextHops> route : table.entrySet()) {
      NextHops previous = current.getEntry(route.getKey()).nextHops();
      if (previous.equals(route.getValue())) {
        hasRepeatedRoute |= Collections.binarySearch(restored, route.getKey()) >= 0;
      } else if (timeMs > watermarkMs + 1) {
        updates.add(
            createUpdate(
                watermarkMs + 1, name, route.getKey(), previous.toUnknownWith(route.getValue())));
      }
    }
    return new RestoredTable(
        name,
        timeMs,
        2 * countUncovered(omitted, firstLines.keySet()) <= restored.size(),
        hasRepeatedRoute,
        RouteBatch.of(updates, watermarkMs));
  }

  static RestoredTable readFrom(BinaryReader reader) {
    return new RestoredTable(
        reader.readString(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        RouteBatch.decode(reader.readBytes()));
  }

  /** Counts the prefixes of {@code omitted} that no prefix of {@code stated} contains. */
  private static long countUncovered(List<Prefix> omitted, Set<Prefix> stated) {
    int[] lengths = stated.stream().mapToInt(Prefix::length).distinct().toArray();
    return omitted.stream()
        .filter(
            prefix ->
                Arrays.stream(lengths)
                    .noneMatch(
                        length ->
                            length < prefix.length()
                                && stated.contains(Prefix.containing(prefix.address(), length))))
        .count();
  }

  /** Every line of a feed has a later stated time, and so replaces the update. */
  private static RouteUpdate createUpdate(
      long timeMs, String deviceName, Prefix prefix, NextHops nextHops) {
    return new RouteUpdate(
        timeMs, deviceName, prefix, nextHops.ifindexes, StatedTable.OLDEST_TIME_MS);
  }
}
