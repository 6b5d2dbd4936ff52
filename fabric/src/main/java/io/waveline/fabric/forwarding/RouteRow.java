package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.NextHops;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One prefix's route from {@code timeMs} on: the form of released histories and digests. */
record RouteRow(Prefix prefix, long timeMs, NextHops nextHops) {
  /** The time of a route that has been in force since before the retained history or the span. */
  static final long INITIAL_TIME_MS = Long.MIN_VALUE;

  /** Returns the rows of {@code initialTable} and of {@code changes}, by prefix and time. */
  static List<RouteRow> listRows(PrefixMap<NextHops> initialTable, List<RouteChange> changes) {
    List<RouteRow> rows = new ArrayList<>();
    initialTable.forEachGroup(
        (nextHops, prefixes) -> addRows(prefixes, INITIAL_TIME_MS, nextHops, rows));
    changes.forEach(change -> addRows(change.prefixes(), change.timeMs(), change.nextHops(), rows));
    rows.sort(Comparator.comparing(RouteRow::prefix));
    return rows;
  }

  static List<RouteRow> listRows(DeviceHistory history) {
    return listRows(history.getTable(INITIAL_TIME_MS), history.listAllChanges());
  }

  /** Of the rows with equal prefix and time, the last holds. */
  static DeviceHistory createHistory(List<RouteRow> rows) {
    DeviceChanges changes = new DeviceChanges();
    rows.stream()
        .sorted(Comparator.comparingLong(RouteRow::timeMs))
        .forEach(row -> changes.addRoutes(PrefixSet.of(row.prefix), row.timeMs, row.nextHops));
    return DeviceHistory.EMPTY
        .applySteps(changes.listSteps())
        .discardChangesThrough(INITIAL_TIME_MS);
  }

  private static void addRows(
      PrefixSet prefixes, long timeMs, NextHops nextHops, List<RouteRow> rows) {
    prefixes.forEach(prefix -> rows.add(new RouteRow(prefix, timeMs, nextHops)));
  }
}
