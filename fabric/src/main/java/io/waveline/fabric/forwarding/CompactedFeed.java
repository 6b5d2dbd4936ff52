package io.waveline.fabric.forwarding;

import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A route writer's copy of its input: the tables that its older batches give, and its recent
 * batches. From these it can take over at any time, whatever the cluster has received before.
 */
public final class CompactedFeed {
  /** The takeover of a slower writer can take the committed watermark back a little. */
  private static final long RECENT_SPAN_MS = 10_000;

  private final boolean replacesTables;
  private final StatedRoutes tables = new StatedRoutes((_, _) -> {});
  private final Deque<RouteBatch> recentBatches = new ArrayDeque<>();

  /** For each device, the latest time in the first batch with its routes, which has its table. */
  private final Map<String, Long> tableTimesMs = new LinkedHashMap<>();

  /** The devices of which a takeover replaces all that the cluster has. */
  private final Set<String> replacedDevices = new LinkedHashSet<>();

  /** The first mark of each region, if it precedes the lines of all devices. */
  private final Map<String, RouteUpdate> initialMarks = new LinkedHashMap<>();

  /** The latest mark of each region in the batches that are no longer recent. */
  private final Map<String, RegionMark> regionMarks = new LinkedHashMap<>();

  private long latestSnapshotMs = Long.MIN_VALUE;
  private long watermarkMs = Long.MIN_VALUE;

  private record RegionMark(RouteUpdate mark, boolean followsSnapshots) {}

  /**
   * With {@code replacesTables}, each device's first routes count as a snapshot. Without it they
   * replace only restored routes, and are otherwise changes.
   */
  public CompactedFeed(boolean replacesTables) {
    this.replacesTables = replacesTables;
  }

  /** Records the next batch of the input, and returns what the active writer sends for it. */
  public RouteBatch addBatch(RouteBatch batch) {
    Map<String, Long> newTableTimesMs = recordDevices(batch);
    long resetTimeMs = watermarkMs + 1;
    watermarkMs = Math.max(watermarkMs, batch.getWatermarkMs());
    if (batch.getUpdateCount() > 0) {
      recentBatches.add(batch);
    }
    if (newTableTimesMs.isEmpty()) {
      return batch;
    }
    tableTimesMs.putAll(newTableTimesMs);
    RouteColumns columns = new RouteColumns();
    if (replacesTables) {
      replacedDevices.addAll(newTableTimesMs.keySet());
      addResets(newTableTimesMs.keySet(), resetTimeMs, columns::add);
    }
    batch.getUpdates().forEach(columns::add);
    addSweeps(newTableTimesMs, columns::add);
    return new RouteBatch(columns, batch.getWatermarkMs());
  }

  /** Frees the batches that a cluster with the watermark {@code committedMs} has no use for. */
  public void compactBatches(long committedMs) {
    while (!recentBatches.isEmpty()
        && recentBatches.getFirst().findLatestTimeMs() + RECENT_SPAN_MS
            <= Math.min(committedMs, watermarkMs)) {
      RouteBatch batch = recentBatches.removeFirst();
      for (RouteUpdate mark : batch.listMarks()) {
        if (mark.kind() == Kind.SNAPSHOT) {
          latestSnapshotMs = Math.max(latestSnapshotMs, mark.statedTimeMs());
        } else if (mark.kind() == Kind.UNKNOWN_REGION) {
          regionMarks.merge(
              mark.deviceName(),
              new RegionMark(mark, latestSnapshotMs >= mark.statedTimeMs()),
              (known, added) -> known.mark().statedTimeMs() > mark.statedTimeMs() ? known : added);
        }
      }
      tables.addUpdates(batch.expandRegions(_ -> List.of()));
      tables.advanceWatermark(batch.findLatestUpdateMs() - 1);
    }
  }

  /**
   * Returns a batch that states the whole input to a cluster with the watermark {@code
   * committedMs}. Devices with snapshots are unknown from that time until the input has them.
   */
  public RouteBatch createTakeover(long committedMs) {
    compactBatches(committedMs);
    long fromMs = Math.min(committedMs, watermarkMs) + 1;
    RouteColumns columns = new RouteColumns();
    Consumer<RouteUpdate> output =
        update -> columns.add(update.withTimeMs(Math.max(fromMs, update.timeMs())));
    if (committedMs != Long.MIN_VALUE) {
      addResets(replacedDevices, fromMs, output);
      initialMarks.values().stream()
          .filter(mark -> mark.timeMs() > fromMs)
          .map(
              mark ->
                  RouteUpdate.createMark(
                      mark.kind(), Math.min(fromMs, mark.statedTimeMs()), mark.deviceName()))
          .forEach(output);
    }
    addRegionMarks(/* followsSnapshots= */ false, output);
    long tablesMs = tables.getWatermarkMs() + 1;
    for (String name : tables.listDeviceNames()) {
      tables.getTable(name).restateTable(name, tablesMs, output);
    }
    // A route that took effect before its table would end the reset, and stand for the whole table.
    Consumer<RouteUpdate> afterTables =
        update -> output.accept(update.withTimeMs(Math.max(tablesMs, update.timeMs())));
    addRegionMarks(/* followsSnapshots= */ true, afterTables);
    recentBatches.forEach(batch -> batch.getUpdates().forEach(afterTables));
    addSweeps(tableTimesMs, afterTables);
    RouteBatch takeover = new RouteBatch(columns, watermarkMs);
    return committedMs == Long.MIN_VALUE ? prependTableResets(takeover) : takeover;
  }

  /**
   * A cluster without a watermark can hold the pending updates of an earlier writer. A reset at the
   * time of each table supersedes them, and adds no unknown span.
   */
  private RouteBatch prependTableResets(RouteBatch takeover) {
    List<RouteUpdate> updates = takeover.getUpdates();
    Map<String, Long> timesMs = new LinkedHashMap<>();
    for (RouteUpdate update : updates) {
      if (update.kind() == Kind.SNAPSHOT
          || (replacesTables && replacedDevices.contains(update.deviceName()))) {
        timesMs.merge(update.deviceName(), update.timeMs(), Math::min);
      }
    }
    RouteColumns columns = new RouteColumns();
    timesMs.forEach((name, timeMs) -> addResets(Set.of(name), timeMs, columns::add));
    updates.forEach(columns::add);
    return new RouteBatch(columns, watermarkMs);
  }

  /** Returns the additions to {@link #tableTimesMs}. */
  private Map<String, Long> recordDevices(RouteBatch batch) {
    Map<String, Long> newTimesMs = new LinkedHashMap<>();
    for (RouteUpdate update : batch.getUpdates()) {
      String name = update.deviceName();
      if (update.kind() == Kind.ROUTE) {
        if (!tableTimesMs.containsKey(name)) {
          newTimesMs.merge(name, update.timeMs(), Math::max);
        }
      } else if (update.kind() == Kind.UNKNOWN_REGION) {
        if (tableTimesMs.isEmpty() && newTimesMs.isEmpty() && replacedDevices.isEmpty()) {
          initialMarks.putIfAbsent(name, update);
        }
      } else if (update.kind() == Kind.SNAPSHOT
          || !(tableTimesMs.containsKey(name) || newTimesMs.containsKey(name))) {
        replacedDevices.add(name);
      }
    }
    return newTimesMs;
  }

  private void addRegionMarks(boolean followsSnapshots, Consumer<RouteUpdate> output) {
    regionMarks.values().stream()
        .filter(region -> region.followsSnapshots() == followsSnapshots)
        .map(RegionMark::mark)
        .forEach(output);
  }

  private static void addResets(Set<String> names, long timeMs, Consumer<RouteUpdate> output) {
    names.forEach(name -> output.accept(RouteUpdate.createMark(Kind.RESET, timeMs, name)));
  }

  private static void addSweeps(Map<String, Long> timesMs, Consumer<RouteUpdate> output) {
    timesMs.forEach(
        (name, timeMs) -> output.accept(RouteUpdate.createMark(Kind.SWEEP, timeMs, name)));
  }
}
