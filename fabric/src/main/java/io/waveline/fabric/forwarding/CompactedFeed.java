package io.waveline.fabric.forwarding;

import io.waveline.fabric.forwarding.FullTableMarker.MarkedBatch;
import io.waveline.fabric.routes.BatchSplitter;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteMemoryLimit;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A route writer's copy of its input: the tables that its older batches give, and its recent
 * batches. From these it can take over at any time, whatever the cluster has received before.
 */
public final class CompactedFeed {
  /**
   * Another writer's takeover can take the committed watermark back to the routing watermark, which
   * waits up to 45 s for the feed of another region.
   */
  private static final long RECENT_SPAN_MS = 60_000;

  /**
   * Applies instead while the recent batches have over {@link #MAX_RECENT_UPDATE_COUNT} updates.
   */
  private static final long MIN_RECENT_SPAN_MS = 10_000;

  /** Limits the memory of the recent batches, and what they add to a takeover. */
  private static final long MAX_RECENT_UPDATE_COUNT = 1_000_000;

  private static final long NOT_BEHIND = Long.MIN_VALUE;
  private static final long NOT_STARTED = Long.MAX_VALUE;

  private final @Nullable FullTableMarker tableMarker;
  private final RouteMemoryLimit memoryLimit;
  private final StatedRoutes tables = new StatedRoutes((_, _) -> {});
  private final Deque<RouteBatch> recentBatches = new ArrayDeque<>();

  /** For each device, the latest time in the first batch with its routes, which has its table. */
  private final Map<String, Long> tableTimesMs = new LinkedHashMap<>();

  /**
   * For each device with a mark, the time from which the input alone determines its routes. That is
   * {@link Long#MIN_VALUE} if no plain line, which may be a change, precedes the mark.
   */
  private final Map<String, Long> deviceMarkTimesMs = new LinkedHashMap<>();

  /** Like {@link #deviceMarkTimesMs}, for regions and the lines of all devices. */
  private final Map<String, Long> regionMarkTimesMs = new LinkedHashMap<>();

  /** The latest mark of each region in the batches that are no longer recent. */
  private final Map<String, RegionMark> regionMarks = new LinkedHashMap<>();

  private boolean hasSnapshots;
  private boolean hasStoodBy;

  /** Whether the input begins with a watermark or inside a snapshot, and so after its tables. */
  private boolean isContinuation;

  /** See {@link #recordPredecessor}. */
  private boolean hasPredecessor;

  /** Whether the input begins after the watermark of a cluster that may have been restored. */
  private boolean followsRestoreGap;

  /** The watermark of the latest {@link #recordAbsentWriter}. */
  private long absentWriterMs = Long.MIN_VALUE;

  private long recentUpdateCount;

  /** The earliest time in the first batch. The input has no change before it. */
  private long startMs = NOT_STARTED;

  private long latestSnapshotMs = Long.MIN_VALUE;
  private long watermarkMs = Long.MIN_VALUE;

  /** The cluster's watermark at the latest takeover, while the input has not passed it. */
  private long awaitedWatermarkMs = NOT_BEHIND;

  private record RegionMark(RouteUpdate mark, boolean followsSnapshots) {}

  /**
   * With {@code replacesTables}, each device's first routes count as a snapshot. Without it they
   * replace at most the routes that a reset has made unknown, and are otherwise changes.
   */
  public CompactedFeed(boolean replacesTables) {
    this(replacesTables, Runtime.getRuntime().maxMemory() / 2);
  }

  /** {@link #addBatch} refuses an input whose routes need over {@code maxHeapBytes}. */
  public CompactedFeed(boolean replacesTables, long maxHeapBytes) {
    memoryLimit = new RouteMemoryLimit("the routes of this feed", maxHeapBytes);
    tableMarker = replacesTables ? new FullTableMarker() : null;
  }

  /** Records the next batch of the input, and returns what the active writer sends for it. */
  public RouteBatch addBatch(RouteBatch input) {
    if (startMs == NOT_STARTED) {
      startMs = Math.min(input.findEarliestTimeMs(), input.getWatermarkMs());
      isContinuation = input.getUpdateCount() == 0;
    }
    MarkedBatch marked =
        tableMarker == null ? new MarkedBatch(input, Set.of()) : tableMarker.markTables(input);
    RouteBatch batch = marked.batch();
    Map<String, Long> newTableTimesMs = recordDevices(batch);
    tableTimesMs.putAll(newTableTimesMs);
    long resetTimeMs = watermarkMs + 1;
    watermarkMs = Math.max(watermarkMs, batch.getWatermarkMs());
    if (batch.getUpdateCount() > 0) {
      recentBatches.add(batch);
      recentUpdateCount += batch.getUpdateCount();
      memoryLimit.recordGrowth(
          batch.getColumns().estimateHeapBytes()
              + RouteMemoryLimit.MAX_ROUTE_BYTES * BatchSplitter.computeWeight(batch),
          this::estimateHeapBytes);
    }
    if (awaitedWatermarkMs != NOT_BEHIND && watermarkMs > awaitedWatermarkMs) {
      if (hasStoodBy || !deviceMarkTimesMs.isEmpty() || !regionMarkTimesMs.isEmpty()) {
        return createTakeover(awaitedWatermarkMs);
      }
      awaitedWatermarkMs = NOT_BEHIND;
    }
    if (newTableTimesMs.isEmpty()) {
      return batch;
    }
    RouteColumns columns = new RouteColumns();
    if (awaitedWatermarkMs == NOT_BEHIND) {
      marked
          .deviceNames()
          .forEach(name -> RouteUpdate.createResetMarks(resetTimeMs, name).forEach(columns::add));
    }
    batch.getUpdates().forEach(columns::add);
    addSweeps(newTableTimesMs, columns::add);
    return new RouteBatch(columns, batch.getWatermarkMs());
  }

  /**
   * Records that another writer was active beside this live one, so their inputs may be
   * independent. A takeover then leaves no switch known that this input has not named.
   */
  public void recordStandby() {
    hasStoodBy = true;
  }

  /**
   * Records that the cluster had routes before this input began. The input may then be resumed, and
   * its first plain lines may be changes.
   */
  public void recordPredecessor() {
    hasPredecessor = true;
  }

  /**
   * Records that the cluster has the watermark {@code committedMs} and no writer, as after a
   * restore. An input that begins later may lack changes of the restored tables.
   */
  public void recordAbsentWriter(long committedMs) {
    absentWriterMs = committedMs;
    followsRestoreGap |= hasPredecessor && beginsAfter(committedMs);
  }

  /**
   * Returns whether the input so far has no table at all, or only the changes of some device. It
   * then cannot replace the routes of a restored cluster.
   */
  public boolean lacksTables() {
    return tableTimesMs.isEmpty()
        ? deviceMarkTimesMs.isEmpty() && regionMarkTimesMs.isEmpty()
        : !beginsWithPlainTables()
            && !deviceMarkTimesMs.keySet().containsAll(tableTimesMs.keySet());
  }

  /** Frees the batches that a cluster with the watermark {@code committedMs} has no use for. */
  public void compactBatches(long committedMs) {
    while (!recentBatches.isEmpty()
        && recentBatches.getFirst().findLatestTimeMs()
                + (recentUpdateCount > MAX_RECENT_UPDATE_COUNT
                    ? MIN_RECENT_SPAN_MS
                    : RECENT_SPAN_MS)
            <= Math.min(committedMs, watermarkMs)) {
      RouteBatch batch = recentBatches.removeFirst();
      recentUpdateCount -= batch.getUpdateCount();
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
   * committedMs}. It replaces all that the cluster has of the devices and regions that the input
   * determines at that time. An input that has not passed {@code committedMs} lacks changes that
   * the cluster has, so stated times merge the two, and {@link #addBatch} replaces them later.
   */
  public RouteBatch createTakeover(long committedMs) {
    compactBatches(committedMs);
    long fromMs = Math.min(committedMs, watermarkMs) + 1;
    long tablesMs = tables.getWatermarkMs() + 1;
    RouteColumns columns = new RouteColumns();
    Consumer<RouteUpdate> output =
        update -> columns.add(update.withTimeMs(Math.max(fromMs, update.timeMs())));
    awaitedWatermarkMs = watermarkMs > committedMs ? NOT_BEHIND : committedMs;
    if (followsRestoreGap) {
      output.accept(RouteUpdate.createMark(Kind.AWAIT_FEED, fromMs, ""));
    }
    if (committedMs != Long.MIN_VALUE && awaitedWatermarkMs == NOT_BEHIND) {
      if (hasStoodBy) {
        addStandbyResets(committedMs, output);
      }
      // An input that starts after fromMs may lack changes, so only its marks determine routes.
      long restatedMs = beginsAfter(committedMs) ? Long.MAX_VALUE : Math.max(fromMs, tablesMs);
      listMarkedNames(regionMarkTimesMs, restatedMs)
          .forEach(name -> output.accept(RouteUpdate.createMark(Kind.RESET_REGION, fromMs, name)));
      listMarkedNames(deviceMarkTimesMs, restatedMs)
          .forEach(name -> RouteUpdate.createResetMarks(fromMs, name).forEach(output));
    }
    addRegionMarks(/* followsSnapshots= */ false, output);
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
   * A plain line shows that the input follows its device, so the predecessor's table holds unless
   * it has none, or changes may be missing between the two inputs.
   */
  private void addStandbyResets(long committedMs, Consumer<RouteUpdate> output) {
    long fromMs = committedMs + 1;
    if (marksAllTables()) {
      output.accept(RouteUpdate.createMark(Kind.RESET_FEED, fromMs, ""));
      return;
    }
    output.accept(RouteUpdate.createMark(Kind.RESET_UNNAMED, fromMs, ""));
    // A restore has reset every switch, and plain tables need not name them all.
    if (committedMs != absentWriterMs || isContinuation) {
      output.accept(RouteUpdate.createMark(Kind.AWAIT_FEED, fromMs, ""));
    }
    if (beginsAfter(committedMs)) {
      tableTimesMs
          .keySet()
          .forEach(name -> RouteUpdate.createAwaitMarks(fromMs, name).forEach(output));
    }
  }

  private long estimateHeapBytes() {
    HeapEstimate estimate = new HeapEstimate();
    tables.addTo(estimate);
    recentBatches.forEach(batch -> estimate.addColumns(batch.getColumns()));
    return estimate.getByteCount();
  }

  private boolean beginsAfter(long committedMs) {
    return startMs > committedMs + 1;
  }

  /**
   * A cluster without a watermark can hold the pending updates of an earlier writer. A reset at the
   * time of each table supersedes them, and adds no unknown span.
   */
  private RouteBatch prependTableResets(RouteBatch takeover) {
    List<RouteUpdate> updates = takeover.getUpdates();
    Map<String, Long> timesMs = new LinkedHashMap<>();
    for (RouteUpdate update : updates) {
      if (update.kind() == Kind.SNAPSHOT) {
        timesMs.merge(update.deviceName(), update.timeMs(), Math::min);
      }
    }
    RouteColumns columns = new RouteColumns();
    timesMs.forEach(
        (name, timeMs) -> columns.add(RouteUpdate.createMark(Kind.RESET, timeMs, name)));
    updates.forEach(columns::add);
    return new RouteBatch(columns, watermarkMs);
  }

  /** Returns the additions to {@link #tableTimesMs}. */
  private Map<String, Long> recordDevices(RouteBatch batch) {
    Map<String, Long> newTimesMs = new LinkedHashMap<>();
    for (RouteUpdate update : batch.getUpdates()) {
      String name = update.deviceName();
      boolean isFirstLine =
          tableTimesMs.isEmpty() && newTimesMs.isEmpty() && deviceMarkTimesMs.isEmpty();
      if (update.kind() == Kind.ROUTE) {
        if (!tableTimesMs.containsKey(name)) {
          newTimesMs.merge(name, update.timeMs(), Math::max);
        }
      } else if (update.kind() == Kind.UNKNOWN_REGION) {
        regionMarkTimesMs.merge(name, isFirstLine ? Long.MIN_VALUE : update.timeMs(), Math::min);
      } else if (update.kind() == Kind.PARTIAL_SNAPSHOT) {
        hasSnapshots = true;
        isContinuation = true;
      } else {
        boolean isFirst = !tableTimesMs.containsKey(name) && !newTimesMs.containsKey(name);
        deviceMarkTimesMs.merge(name, isFirst ? Long.MIN_VALUE : update.timeMs(), Math::min);
        hasSnapshots |= update.kind() == Kind.SNAPSHOT;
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

  /** Returns whether the input has marks, and no device's lines begin with a plain one. */
  private boolean marksAllTables() {
    return !deviceMarkTimesMs.isEmpty()
        && tableTimesMs.keySet().stream().allMatch(this::beginsWithMark);
  }

  private boolean beginsWithMark(String deviceName) {
    return deviceMarkTimesMs.getOrDefault(deviceName, 0L) == Long.MIN_VALUE;
  }

  private static Stream<String> listMarkedNames(Map<String, Long> markTimesMs, long throughMs) {
    return markTimesMs.entrySet().stream()
        .filter(mark -> mark.getValue() <= throughMs)
        .map(Map.Entry::getKey);
  }

  /** The first plain lines of a device may be changes if the input has snapshots or is resumed. */
  private boolean beginsWithPlainTables() {
    return !hasSnapshots && !isContinuation && !hasPredecessor;
  }

  private void addSweeps(Map<String, Long> timesMs, Consumer<RouteUpdate> output) {
    timesMs.forEach(
        (name, timeMs) -> {
          if (beginsWithPlainTables()) {
            output.accept(RouteUpdate.createMark(Kind.SWEEP, timeMs, name));
          } else if (!(hasSnapshots && isContinuation) && !beginsWithMark(name)) {
            output.accept(RouteUpdate.createMark(Kind.FIRST_ROUTES, timeMs, name));
          }
        });
  }
}
