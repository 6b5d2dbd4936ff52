package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A device's lines in one batch, taken as its full table and compared with its routes from a
 * backup.
 *
 * @param timeMs when the earliest line takes effect
 * @param coversRestoredRoutes whether the prefixes of the lines contain half of the restored ones
 * @param hasRepeatedRoute whether the first line that is in force for a prefix repeats its restored
 *     route
 * @param impliedUpdates withdrawals of the omitted routes. Until {@code timeMs}, the routes that
 *     differ are unknown, because the time of their change is.
 */
record RestoredTable(
    String deviceName,
    long timeMs,
    boolean coversRestoredRoutes,
    boolean hasRepeatedRoute,
    RouteBatch impliedUpdates) {
  /** {@code rows} are sorted by prefix and time. */
  static RestoredTable compareRows(
      RouteSlot slot, List<Prefix> restored, RouteColumns columns, int[] rows, long watermarkMs) {
    Map<Prefix, NextHops> table = new LinkedHashMap<>();
    long timeMs = Long.MAX_VALUE;
    long firstTimeMs = 0;
    for (int row : rows) {
      if (!table.containsKey(columns.prefixes.get(row))) {
        firstTimeMs = columns.timesMs.get(row);
      }
      if (columns.timesMs.get(row) == firstTimeMs) {
        table.put(columns.prefixes.get(row), columns.nextHops.get(row));
      }
      timeMs = Math.min(timeMs, Math.max(watermarkMs + 1, columns.timesMs.get(row)));
    }
    List<Prefix> omitted = restored.stream().filter(prefix -> !table.containsKey(prefix)).toList();
    int[] lengths = table.keySet().stream().mapToInt(Prefix::length).distinct().toArray();
    long uncoveredCount =
        omitted.stream()
            .filter(
                prefix ->
                    Arrays.stream(lengths)
                        .noneMatch(
                            length ->
                                length < prefix.length()
                                    && table.containsKey(
                                        Prefix.containing(prefix.address(), length))))
            .count();
    boolean coversRestoredRoutes = 2 * uncoveredCount <= restored.size();
    List<RouteUpdate> updates = new ArrayList<>();
    for (Prefix prefix : omitted) {
      table.put(prefix, NextHops.WITHDRAWN);
      updates.add(createUpdate(timeMs, slot, prefix, NextHops.WITHDRAWN));
    }
    boolean hasRepeatedRoute = false;
    for (Map.Entry<Prefix, NextHops> route : table.entrySet()) {
      NextHops previous = slot.routes.latestSegment.findLatestNextHops(route.getKey());
      if (previous.equals(route.getValue())) {
        hasRepeatedRoute |= Collections.binarySearch(restored, route.getKey()) >= 0;
      } else if (timeMs > watermarkMs + 1) {
        updates.add(
            createUpdate(
                watermarkMs + 1,
                slot,
                route.getKey(),
                NextHops.createUnknown(previous, route.getValue())));
      }
    }
    return new RestoredTable(
        slot.deviceName,
        timeMs,
        coversRestoredRoutes,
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

  void writeTo(BinaryWriter writer) {
    writer
        .writeString(deviceName)
        .writeLong(timeMs)
        .writeBoolean(coversRestoredRoutes)
        .writeBoolean(hasRepeatedRoute)
        .writeBytes(impliedUpdates.encode());
  }

  /** Every line of a feed has a later stated time, and so replaces the update. */
  private static RouteUpdate createUpdate(
      long timeMs, RouteSlot slot, Prefix prefix, NextHops nextHops) {
    return new RouteUpdate(
        timeMs, slot.deviceName, prefix, nextHops.ifindexes, UpdateTimes.RESTORED_TIME_MS + 1);
  }
}
