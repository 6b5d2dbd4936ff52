package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.forwarding.StatedTable.Entry;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Versions 1 to 5 of an encoded {@link RoutingHistory}, which have a row for each prefix. Version 1
 * has only the route changes, version 2 adds the stated time of each entry, version 3 the pending
 * updates and the state of a restore, version 4 the ties, and version 5 the marks.
 */
final class ReleasedHistoryFormats {
  static final int LATEST_VERSION = 5;

  private ReleasedHistoryFormats() {}

  /** Writes the route changes and the stated routes of {@link #LATEST_VERSION}. */
  static void writeRoutes(
      Map<String, DeviceHistory> routes, StatedRoutes stated, BinaryWriter writer) {
    RouteColumns changes = RouteColumns.createSequential();
    routes.forEach(
        (name, history) ->
            RouteRow.listRows(history)
                .forEach(
                    row ->
                        changes.add(
                            row.timeMs(), name, PrefixSet.of(row.prefix()), row.nextHops())));
    changes.writeTo(writer);
    RouteColumns entries = RouteColumns.createSequential();
    RouteColumns ties = RouteColumns.createSequential();
    for (String name : stated.listDeviceNames()) {
      for (Map.Entry<Entry, PrefixSet> part : stated.getTable(name).entries.listEntries()) {
        Entry entry = part.getKey();
        for (Prefix prefix : part.getValue()) {
          entries.add(entry.statedTimeMs(), name, PrefixSet.of(prefix), entry.nextHops());
          if (entry.hasTie()) {
            ties.add(entry.tieWatermarkMs(), name, PrefixSet.of(prefix), NextHops.WITHDRAWN);
          }
        }
      }
    }
    entries.writeTo(writer);
    ties.writeTo(writer);
    stated.writeMarks(writer);
  }

  /** Reads the route changes of any version, and holds the rows of only one device at a time. */
  static Map<String, DeviceHistory> readChanges(BinaryReader reader) {
    RouteColumns columns = RouteColumns.readSequential(reader);
    Map<String, DeviceHistory> routes = new TreeMap<>();
    for (int row = 0; row < columns.size(); ) {
      String name = columns.deviceNames.get(row);
      List<RouteRow> rows = RouteRow.listRows(routes.getOrDefault(name, DeviceHistory.EMPTY));
      for (; row < columns.size() && columns.deviceNames.get(row).equals(name); row++) {
        rows.add(
            new RouteRow(
                getPrefix(columns, row), columns.timesMs.get(row), columns.nextHops.get(row)));
      }
      routes.put(name, RouteRow.createHistory(rows));
    }
    return routes;
  }

  /**
   * Reads the stated routes of {@link #LATEST_VERSION}. Without {@code keepsEntries}, the result
   * must get no updates.
   */
  static void readLatestStatedRoutes(
      BinaryReader reader, StatedRoutes stated, boolean keepsEntries) {
    RouteColumns entries = RouteColumns.readSequential(reader);
    for (int row = 0; keepsEntries && row < entries.size(); row++) {
      stated
          .getTable(entries.deviceNames.get(row))
          .entries
          .putEntries(
              entries.prefixes.get(row),
              new Entry(entries.timesMs.get(row), entries.nextHops.get(row)));
    }
    readTies(reader, stated);
    stated.readMarks(reader);
  }

  /**
   * Reads the stated routes of the versions before {@link #LATEST_VERSION}, and moves the changes
   * that are still pending from {@code routes} to {@code stated}.
   */
  static void readEarlierStatedRoutes(
      BinaryReader reader,
      int version,
      long retainedFromMs,
      Map<String, DeviceHistory> routes,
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
        Prefix prefix = getPrefix(times, row);
        NextHops nextHops =
            routes.getOrDefault(name, DeviceHistory.EMPTY).getLatestTable().findValue(prefix);
        long timeMs = Math.min(appliedThroughMs, times.timesMs.get(row));
        stated
            .getTable(name)
            .putEntry(prefix, new Entry(timeMs, nextHops == null ? NextHops.WITHDRAWN : nextHops));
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
      routes.forEach((name, history) -> addRewoundEntries(history, stated.getTable(name)));
    } else {
      routes.forEach(
          (name, history) -> addMissingEntries(history, retainedFromMs, stated.getTable(name)));
    }
    if (version >= 4) {
      readTies(reader, stated);
    }
  }

  private static void readTies(BinaryReader reader, StatedRoutes stated) {
    RouteColumns ties = RouteColumns.readSequential(reader);
    for (int row = 0; row < ties.size(); row++) {
      StatedTable table = stated.getTable(ties.deviceNames.get(row));
      Entry entry = table.getEntry(getPrefix(ties, row));
      table.putEntry(
          getPrefix(ties, row),
          new Entry(entry.statedTimeMs(), entry.nextHops(), ties.timesMs.get(row)));
    }
  }

  private static Prefix getPrefix(RouteColumns columns, int row) {
    return columns.prefixes.get(row).getFirst();
  }

  private static RouteBatch removeChangesAfter(long timeMs, Map<String, DeviceHistory> routes) {
    List<RouteUpdate> updates = new ArrayList<>();
    routes.forEach(
        (name, history) -> {
          List<RouteChange> changes = history.listChanges(timeMs, Long.MAX_VALUE);
          for (RouteRow row : RouteRow.listRows(new PrefixMap<>(), changes)) {
            updates.add(
                new RouteUpdate(row.timeMs(), name, row.prefix(), row.nextHops().ifindexes));
          }
        });
    routes.replaceAll((_, history) -> history.sliceRoutes(Long.MIN_VALUE, timeMs));
    return RouteBatch.of(updates, timeMs);
  }

  /** A rewind removed the stated times after it, so that any update replaces those routes. */
  private static void addRewoundEntries(DeviceHistory history, StatedTable table) {
    for (RouteRow row : RouteRow.listRows(history.getLatestTable(), List.of())) {
      if (table.getEntry(row.prefix()).equals(Entry.ABSENT)) {
        table.putEntry(row.prefix(), new Entry(StatedTable.OLDEST_TIME_MS, row.nextHops()));
      }
    }
  }

  /** The first release applied each update at its stated time, and stored no other time. */
  private static void addMissingEntries(
      DeviceHistory history, long retainedFromMs, StatedTable table) {
    for (RouteRow row : RouteRow.listRows(history).reversed()) {
      if (table.getEntry(row.prefix()).equals(Entry.ABSENT)) {
        long timeMs = Math.max(retainedFromMs + 1, row.timeMs());
        table.putEntry(row.prefix(), new Entry(timeMs, row.nextHops()));
        if (!row.nextHops().equals(NextHops.WITHDRAWN)) {
          table.recordDiscardedBefore(retainedFromMs + 1);
        }
      }
    }
  }
}
