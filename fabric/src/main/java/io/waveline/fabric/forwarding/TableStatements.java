package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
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
import java.util.function.Predicate;

/** Finds the devices of which a batch states the whole table. */
final class TableStatements {
  private TableStatements() {}

  /**
   * Returns a {@link Kind#SNAPSHOT} mark for each table of {@code deviceNames}, before the batch is
   * applied. Plain lines are a table only if they replace every route in force. Those of a numbered
   * batch may be the first changes of a resumed input, so they also need a {@link Kind#SWEEP}, and
   * a former table that plain lines have stated too.
   */
  static List<RouteUpdate> listTables(
      RouteBatch batch,
      Set<String> deviceNames,
      StatedRoutes stated,
      Predicate<String> hasFormerTable) {
    List<RouteUpdate> tables = new ArrayList<>();
    Set<String> candidates = new HashSet<>();
    if (batch.getRequestDigest() != RouteBatch.NO_REQUEST_DIGEST) {
      candidates.addAll(deviceNames);
    }
    for (RouteUpdate mark : batch.listMarks()) {
      if (mark.kind() == Kind.SNAPSHOT && deviceNames.contains(mark.deviceName())) {
        tables.add(mark);
      } else if (mark.kind() == Kind.SWEEP && deviceNames.contains(mark.deviceName())) {
        if (hasFormerTable.test(mark.deviceName())
            && !stated.getTable(mark.deviceName()).hasSnapshot()) {
          candidates.add(mark.deviceName());
        }
      }
    }
    Map<String, Set<Prefix>> replacedPrefixes = new HashMap<>();
    Map<String, Long> timesMs = new HashMap<>();
    RouteColumns columns = batch.getColumns();
    for (int row = 0; row < columns.size(); row++) {
      String name = columns.deviceNames.get(row);
      if (columns.getKind(row) == Kind.ROUTE && candidates.contains(name)) {
        StatedTable.Entry entry = stated.getTable(name).getEntry(columns.prefixes.get(row));
        if (entry.statedTimeMs() <= columns.getStatedTimeMs(row)
            || entry.nextHops().equals(columns.nextHops.get(row))) {
          replacedPrefixes
              .computeIfAbsent(name, _ -> new HashSet<>())
              .add(columns.prefixes.get(row));
          timesMs.merge(name, columns.timesMs.get(row), Math::max);
        }
      }
    }
    timesMs.forEach(
        (name, timeMs) -> {
          if (stated
              .getTable(name)
              .hasOnlyRoutesOf(replacedPrefixes.getOrDefault(name, Set.of()))) {
            tables.add(RouteUpdate.createMark(Kind.SNAPSHOT, timeMs, name));
          }
        });
    return tables;
  }
}
