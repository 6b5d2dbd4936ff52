package io.waveline.fabric.forwarding;

import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the devices of which a batch states the whole table. */
final class TableStatements {
  private TableStatements() {}

  /**
   * Returns a {@link Kind#SNAPSHOT} mark for each table of {@code deviceNames}, before the batch is
   * applied. Plain lines are a table only if they replace every route in force. Those of a numbered
   * batch may be the changes of a resumed input. They must therefore be the device's first lines,
   * and replace a plain table: the device's own, or another one of {@code writerFeeds}.
   *
   * @param findFormerFeeds returns the feeds of the writer that stated a device last, if any
   */
  static List<RouteUpdate> listTables(
      RouteBatch batch,
      Set<String> deviceNames,
      StatedRoutes stated,
      Function<String, @Nullable RegionSet> findFormerFeeds,
      RegionSet writerFeeds) {
    List<RouteUpdate> tables = new ArrayList<>();
    if (deviceNames.isEmpty()) {
      return tables;
    }
    boolean isUnnumbered = batch.getRequestDigest() != RouteBatch.NO_REQUEST_DIGEST;
    Set<String> candidates = new HashSet<>(isUnnumbered ? deviceNames : Set.of());
    for (RouteUpdate mark : batch.listMarks()) {
      if (mark.kind() == Kind.SNAPSHOT && deviceNames.contains(mark.deviceName())) {
        tables.add(mark);
      } else if (mark.kind().endsFirstRoutes()) {
        candidates.add(mark.deviceName());
      }
    }
    Map<String, Long> timesMs = findReplacedTables(batch.getColumns(), candidates, stated);
    boolean beginsWithTables =
        timesMs.keySet().stream()
            .anyMatch(
                name ->
                    writerFeeds.equals(findFormerFeeds.apply(name))
                        && stated.getTable(name).hasEntries()
                        && !stated.getTable(name).hasSnapshot());
    timesMs.forEach(
        (name, timeMs) -> {
          boolean hasPlainTable =
              findFormerFeeds.apply(name) != null && !stated.getTable(name).hasSnapshot();
          if (deviceNames.contains(name) && (isUnnumbered || beginsWithTables || hasPlainTable)) {
            tables.add(RouteUpdate.createMark(Kind.SNAPSHOT, timeMs, name));
          }
        });
    return tables;
  }

  /** Returns the {@code candidates} of which every route is replaced, and when that is complete. */
  private static Map<String, Long> findReplacedTables(
      RouteColumns columns, Set<String> candidates, StatedRoutes stated) {
    Map<String, PrefixSet> replacedPrefixes = new HashMap<>();
    Map<String, Long> timesMs = new HashMap<>();
    for (int row = 0; row < columns.size(); row++) {
      String name = columns.deviceNames.get(row);
      if (columns.getKind(row) == Kind.ROUTE && candidates.contains(name)) {
        for (var part : stated.getTable(name).entries.selectEntries(columns.prefixes.get(row))) {
          StatedTable.Entry entry = part.getKey();
          if (entry.statedTimeMs() <= columns.getStatedTimeMs(row)
              || entry.nextHops().equals(columns.nextHops.get(row))) {
            replacedPrefixes.merge(name, part.getValue(), PrefixSet::unite);
            timesMs.merge(name, columns.timesMs.get(row), Math::max);
          }
        }
      }
    }
    replacedPrefixes.forEach(
        (name, prefixes) -> {
          if (!stated.getTable(name).hasOnlyRoutesOf(prefixes)) {
            timesMs.remove(name);
          }
        });
    return timesMs;
  }
}
