package io.waveline.fabric.forwarding;

import io.waveline.fabric.routes.RegionScope;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns each device's first lines, up to a watermark or a mark of the device, into a snapshot. */
final class FullTableMarker {
  /** The input, and the devices whose snapshots have been added to it. */
  record MarkedBatch(RouteBatch batch, Set<String> deviceNames) {}

  /** The rows of one table in a batch, and the times of its snapshot. */
  private static final class Table {
    final int firstRow;
    final long unknownSinceMs;
    int lastRow;
    long timeMs;
    long earliestStatedMs = Long.MAX_VALUE;

    Table(int firstRow, long unknownSinceMs) {
      this.firstRow = firstRow;
      this.unknownSinceMs = unknownSinceMs;
      timeMs = unknownSinceMs;
    }

    /** Lines may have the time at which a route was installed, and still end an unknown span. */
    long getStatedTimeMs() {
      return Math.max(unknownSinceMs, earliestStatedMs);
    }
  }

  private final Set<String> statedDevices = new HashSet<>();
  private final Map<String, Long> unknownTimesMs = new HashMap<>();
  private long regionUnknownMs = Long.MIN_VALUE;

  MarkedBatch markTables(RouteBatch batch) {
    Map<String, Table> tables = findTables(batch.getUpdates());
    if (tables.isEmpty()) {
      return new MarkedBatch(batch, Set.of());
    }
    RouteColumns columns = new RouteColumns();
    for (int row = 0; row < batch.getUpdateCount(); row++) {
      RouteUpdate update = batch.getUpdates().get(row);
      Table table = update.kind() == Kind.ROUTE ? tables.get(update.deviceName()) : null;
      if (table == null || row > table.lastRow) {
        columns.add(update);
        continue;
      }
      if (row == table.firstRow) {
        columns.add(
            RouteUpdate.createMark(Kind.SNAPSHOT, table.getStatedTimeMs(), update.deviceName())
                .withTimeMs(table.timeMs));
      }
      columns.add(
          update.withTimes(table.timeMs, Math.max(table.getStatedTimeMs(), update.statedTimeMs())));
    }
    return new MarkedBatch(new RouteBatch(columns, batch.getWatermarkMs()), tables.keySet());
  }

  private Map<String, Table> findTables(List<RouteUpdate> updates) {
    Map<String, Table> tables = new LinkedHashMap<>();
    for (int row = 0; row < updates.size(); row++) {
      RouteUpdate update = updates.get(row);
      String name = update.deviceName();
      if (update.kind() == Kind.UNKNOWN_REGION) {
        if (RegionScope.parse(name).deviceName() == null) {
          regionUnknownMs = Math.max(regionUnknownMs, update.statedTimeMs());
        }
      } else if (update.kind() == Kind.UNKNOWN && !tables.containsKey(name)) {
        unknownTimesMs.merge(name, update.statedTimeMs(), Math::max);
      } else if (update.kind() != Kind.ROUTE) {
        statedDevices.add(name);
      } else if (!statedDevices.contains(name)) {
        int firstRow = row;
        long unknownSinceMs =
            Math.max(regionUnknownMs, unknownTimesMs.getOrDefault(name, Long.MIN_VALUE));
        Table table = tables.computeIfAbsent(name, _ -> new Table(firstRow, unknownSinceMs));
        table.lastRow = row;
        table.timeMs = Math.max(table.timeMs, update.timeMs());
        table.earliestStatedMs = Math.min(table.earliestStatedMs, update.statedTimeMs());
      }
    }
    statedDevices.addAll(tables.keySet());
    return tables;
  }
}
