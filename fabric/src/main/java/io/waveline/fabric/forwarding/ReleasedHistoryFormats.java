package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Reads what follows the route changes in versions 1 to 4 of an encoded {@link RoutingHistory}.
 * Version 1 has nothing, version 2 adds the stated time of each entry, version 3 the pending
 * updates and the state of a restore, and version 4 the ties.
 */
final class ReleasedHistoryFormats {
  private ReleasedHistoryFormats() {}

  /** Fills {@code stated}, and removes the changes that are still pending from {@code routes}. */
  static void readStatedRoutes(
      BinaryReader reader,
      int version,
      long retainedFromMs,
      Map<String, DeviceRoutes> routes,
      StatedRoutes stated,
      ReleasedLogReplay replay) {
    long appliedThroughMs = Math.max(stated.getWatermarkMs(), stated.getWatermarkMs() + 1);
    stated.pendingUpdates.addBatch(removeChangesAfter(appliedThroughMs, routes));
    if (version >= 2) {
      RouteColumns times = RouteColumns.readFrom(reader);
      if (version == 3) {
        times.readStatedTimes(reader);
      }
      for (int row = 0; row < times.size(); row++) {
        String name = times.deviceNames.get(row);
        Prefix prefix = times.prefixes.get(row).getFirst();
        NextHops nextHops =
            routes.getOrDefault(name, DeviceRoutes.EMPTY).findLatestNextHops(prefix);
        long timeMs = Math.min(appliedThroughMs, times.timesMs.get(row));
        stated.getTable(name).putEntry(prefix, new StatedTable.Entry(timeMs, nextHops));
      }
    }
    boolean hasAllTimes = false;
    if (version >= 3) {
      stated.pendingUpdates.restoreFrom(reader);
      hasAllTimes = reader.readBoolean();
      replay.tableDetector = reader.readBoolean() ? FullTableDetector.readFrom(reader) : null;
      stated.nextWithdrawalCheckMs = reader.readLong();
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        stated.getTable(reader.readString()).recordDiscardedBefore(reader.readLong());
      }
    }
    if (hasAllTimes) {
      routes.forEach((name, rows) -> addRewoundEntries(rows, stated.getTable(name)));
    } else {
      routes.forEach(
          (name, rows) -> addMissingEntries(rows, retainedFromMs, stated.getTable(name)));
    }
    if (version >= 4) {
      stated.readTies(reader);
    }
  }

  private static RouteBatch removeChangesAfter(long timeMs, Map<String, DeviceRoutes> routes) {
    List<RouteUpdate> updates = new ArrayList<>();
    routes.forEach(
        (name, rows) -> {
          for (int row = 0; row < rows.size(); row++) {
            if (rows.timesMs[row] > timeMs) {
              updates.add(
                  new RouteUpdate(
                      rows.timesMs[row], name, rows.prefixes[row], rows.nextHops[row].ifindexes));
            }
          }
        });
    routes.replaceAll((_, rows) -> rows.slice(Long.MIN_VALUE, timeMs));
    return RouteBatch.of(updates, timeMs);
  }

  /** A rewind removed the stated times after it, so that any update replaces those routes. */
  private static void addRewoundEntries(DeviceRoutes rows, StatedTable table) {
    DeviceRoutes latest = rows.slice(Long.MAX_VALUE, Long.MAX_VALUE);
    for (int row = 0; row < latest.size(); row++) {
      if (!table.hasEntry(latest.prefixes[row])) {
        table.putEntry(
            latest.prefixes[row],
            new StatedTable.Entry(StatedTable.OLDEST_TIME_MS, latest.nextHops[row]));
      }
    }
  }

  /** The first release applied each update at its stated time, and stored no other time. */
  private static void addMissingEntries(DeviceRoutes rows, long retainedFromMs, StatedTable table) {
    for (int row = rows.size() - 1; row >= 0; row--) {
      if (!table.hasEntry(rows.prefixes[row])) {
        long timeMs = Math.max(retainedFromMs + 1, rows.timesMs[row]);
        table.putEntry(rows.prefixes[row], new StatedTable.Entry(timeMs, rows.nextHops[row]));
        if (!rows.nextHops[row].equals(NextHops.WITHDRAWN)) {
          table.recordDiscardedBefore(retainedFromMs + 1);
        }
      }
    }
  }
}
