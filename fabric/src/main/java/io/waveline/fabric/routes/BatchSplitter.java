package io.waveline.fabric.routes;

import io.waveline.fabric.routes.RouteUpdate.Kind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides a large batch into parts that have its effect when they are committed in order. All rows
 * of a device are in one part, and only the last part takes the watermark past an update. A writer
 * that stops between two parts therefore leaves no table half stated.
 */
public final class BatchSplitter {
  /** No snapshot has this stated time, so a {@link Kind#ORDER_VERIFIED} mark has no effect. */
  private static final long NO_SNAPSHOT_MS = -1;

  private final RouteBatch batch;
  private final Map<String, IntArrayList> rowsByDevice = new LinkedHashMap<>();
  private final IntArrayList regionalRows = new IntArrayList();

  private BatchSplitter(RouteBatch batch) {
    this.batch = batch;
    RouteColumns columns = batch.getColumns();
    for (int row = 0; row < columns.size(); row++) {
      if (columns.getKind(row).isRegional()) {
        regionalRows.add(row);
      } else {
        rowsByDevice
            .computeIfAbsent(columns.deviceNames.get(row), _ -> new IntArrayList())
            .add(row);
      }
    }
  }

  /** Returns the number of rows, and of the nodes that sets of several prefixes add to them. */
  public static long computeWeight(RouteBatch batch) {
    PrefixNodeCounter nodes = new PrefixNodeCounter();
    batch.getColumns().prefixes.getDictionary().stream()
        .filter(prefixes -> prefixes.size() > 1)
        .forEach(nodes::addSet);
    return batch.getUpdateCount() + nodes.getNodeCount();
  }

  /**
   * Returns parts whose {@link #computeWeight weight} beyond their first device is about {@code
   * maxWeight}.
   *
   * @param expandsPrefixes whether the parts will have a row for each prefix
   */
  public static List<RouteBatch> splitBatch(
      RouteBatch batch, long maxWeight, boolean expandsPrefixes) {
    if (2 * batch.getColumns().countPrefixes() <= maxWeight) {
      return List.of(batch);
    }
    BatchSplitter splitter = new BatchSplitter(batch);
    List<List<String>> groups = splitter.groupDevices(maxWeight, expandsPrefixes);
    return groups.size() <= 1 ? List.of(batch) : splitter.createParts(groups);
  }

  private List<List<String>> groupDevices(long maxWeight, boolean expandsPrefixes) {
    List<List<String>> groups = new ArrayList<>();
    PrefixNodeCounter nodes = new PrefixNodeCounter();
    long rowCount = 0;
    long limit = 0;
    for (Map.Entry<String, IntArrayList> device : rowsByDevice.entrySet()) {
      boolean isFirst = rowCount + nodes.getNodeCount() >= limit;
      if (isFirst) {
        groups.add(new ArrayList<>());
        nodes = new PrefixNodeCounter();
        rowCount = 0;
      }
      groups.getLast().add(device.getKey());
      for (int row : device.getValue()) {
        var prefixes = batch.getColumns().prefixes.get(row);
        rowCount += expandsPrefixes ? prefixes.size() : 1;
        if (!expandsPrefixes && prefixes.size() > 1) {
          nodes.addSet(prefixes);
        }
      }
      // Each part repeats the sets that all tables share, which its first device mostly has.
      limit = isFirst ? maxWeight + 2 * nodes.getNodeCount() : limit;
    }
    return groups;
  }

  private List<RouteBatch> createParts(List<List<String>> groups) {
    long earlyWatermarkMs = Math.min(batch.getWatermarkMs(), batch.findEarliestTimeMs() - 1);
    List<RouteBatch> parts = new ArrayList<>();
    parts.add(new RouteBatch(createFirstPart(groups), earlyWatermarkMs));
    for (int index = 1; index < groups.size(); index++) {
      RouteColumns columns = new RouteColumns();
      groups.get(index).forEach(name -> addLaterDevice(name, columns));
      parts.add(
          new RouteBatch(
              columns, index == groups.size() - 1 ? batch.getWatermarkMs() : earlyWatermarkMs));
    }
    return parts;
  }

  /** It has all marks of regions. */
  private RouteColumns createFirstPart(List<List<String>> groups) {
    IntArrayList rows = new IntArrayList(regionalRows);
    groups.getFirst().forEach(name -> rows.addAll(rowsByDevice.get(name)));
    rows.sort(null);
    RouteColumns columns = new RouteColumns();
    rows.forEach(row -> columns.add(batch.getUpdates().get(row)));
    for (int row : regionalRows) {
      RouteUpdate mark = batch.getUpdates().get(row);
      if (mark.kind() == Kind.RESET_UNNAMED) {
        // The devices of later parts must count as named.
        groups.stream()
            .skip(1)
            .flatMap(Collection::stream)
            .map(name -> RouteUpdate.createMark(Kind.ORDER_VERIFIED, NO_SNAPSHOT_MS, name))
            .forEach(naming -> columns.add(naming.withTimeMs(mark.timeMs())));
      }
    }
    return columns;
  }

  /** Repeats, for this device alone, the unknown marks of regions that follow one of its rows. */
  private void addLaterDevice(String name, RouteColumns columns) {
    IntArrayList rows = new IntArrayList(rowsByDevice.getOrDefault(name, IntArrayList.of()));
    int firstRow = rows.getInt(0);
    int firstStatementRow =
        rows.intStream()
            .filter(row -> !batch.getUpdates().get(row).isResetMark())
            .findFirst()
            .orElse(firstRow);
    RouteUpdate firstStatement = batch.getUpdates().get(firstStatementRow);
    for (int row : regionalRows) {
      if (row > firstStatementRow
          || (row > firstRow && !endsSpan(firstStatement, batch.getUpdates().get(row)))) {
        rows.add(row);
      }
    }
    rows.sort(null);
    for (int row : rows) {
      RouteUpdate update = batch.getUpdates().get(row);
      if (!update.kind().isRegional()) {
        columns.add(update);
      } else if (update.kind() == Kind.UNKNOWN_REGION) {
        RegionScope scope = RegionScope.parse(update.deviceName());
        if (scope.deviceName() == null || name.equals(scope.deviceName())) {
          String markName = new RegionScope(scope.region(), name).formatMarkName();
          columns.add(
              RouteUpdate.createMark(Kind.UNKNOWN_REGION, update.statedTimeMs(), markName)
                  .withTimeMs(update.timeMs()));
        }
      }
    }
  }

  /** A device is unknown from its reset to such a snapshot, with or without {@code mark}. */
  private static boolean endsSpan(RouteUpdate update, RouteUpdate mark) {
    return update.kind() == Kind.SNAPSHOT
        && update.timeMs() >= mark.timeMs()
        && update.statedTimeMs() >= mark.statedTimeMs();
  }
}
