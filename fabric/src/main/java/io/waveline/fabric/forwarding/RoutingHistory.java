package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.IndexGroups;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.FeedScope;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Every device's routes over time, by device name, so it outlives a change of topology. All methods
 * belong to one thread at a time; the views that it returns may be shared.
 */
public final class RoutingHistory {
  /**
   * Version 1 lacks the update times, version 2 everything after them, and version 3 the {@link
   * EqualTimeChanges}.
   */
  private static final int VERSION = 4;

  /** With more withdrawn entries than this, those beyond the retention time are discarded. */
  private static final int MAX_WITHDRAWAL_COUNT = 100_000;

  private static final long WITHDRAWAL_RETENTION_MS = 3_600_000;
  private static final long WITHDRAWAL_CHECK_PERIOD_MS = 600_000;

  private final Map<String, RouteSlot> slotByDeviceName = new HashMap<>();
  private final List<RouteSlot> slots = new ArrayList<>();
  private final PendingUpdates pendingUpdates = new PendingUpdates();

  /**
   * False until the first batch of the present format; see {@link
   * UpdateTimes#estimateMissingTimes}.
   */
  private boolean hasAllUpdateTimes;

  /** Null unless the routes were restored from a backup. */
  private @Nullable FullTableDetector tableDetector;

  private long nextWithdrawalCheckMs = WITHDRAWAL_RETENTION_MS;
  private long maxHeapBytes;
  private long watermarkMs = Long.MIN_VALUE;
  private long retainedFromMs = Long.MIN_VALUE;
  private @Nullable ViewCompiler compiler;

  /** The routes of one device. The compiler reads them without a lookup by name. */
  static final class RouteSlot {
    final String deviceName;
    final UpdateTimes updateTimes = new UpdateTimes();
    DeviceHistory routes = DeviceHistory.EMPTY;

    RouteSlot(String deviceName) {
      this.deviceName = deviceName;
    }
  }

  /** Receives one device's rows, sorted by prefix and time. */
  private interface RowConsumer {
    void accept(RouteSlot slot, int[] rows, int start, int end);
  }

  public static RoutingHistory decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    int version = reader.readVersion("routing history", 1, VERSION);
    RoutingHistory history = new RoutingHistory();
    history.watermarkMs = reader.readLong();
    history.retainedFromMs = reader.readLong();
    RouteColumns changes = RouteColumns.readFrom(reader);
    history.maxHeapBytes = changes.estimateHeapBytes();
    history.groupRows(
        changes,
        (slot, rows, start, end) ->
            slot.routes =
                new DeviceHistory(
                    DeviceRoutes.EMPTY.merge(changes, rows, start, end, Long.MIN_VALUE)));
    if (version >= 2) {
      RouteColumns times = RouteColumns.readFrom(reader);
      history.maxHeapBytes += times.estimateHeapBytes();
      if (version == 3) {
        times.readStatedTimes(reader);
      }
      history.groupRows(
          times,
          (slot, rows, start, end) ->
              slot.updateTimes.recordRows(
                  times, rows, start, end, UpdateTimes.TieBreaker.LAST_ARRIVAL));
    }
    if (version >= 3) {
      history.pendingUpdates.restoreFrom(reader);
      history.maxHeapBytes += history.pendingUpdates.estimateHeapBytes();
      history.hasAllUpdateTimes = reader.readBoolean();
      history.tableDetector = reader.readBoolean() ? FullTableDetector.readFrom(reader) : null;
      history.nextWithdrawalCheckMs = reader.readLong();
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        history.getSlot(reader.readString()).updateTimes.retainedFromMs = reader.readLong();
      }
    }
    if (version >= 4) {
      RouteColumns replaced = RouteColumns.readFrom(reader);
      for (int row = 0; row < replaced.size(); row++) {
        history
            .getSlot(replaced.deviceNames.get(row))
            .updateTimes
            .equalTimeChanges
            .addReplacement(
                replaced.prefixes.get(row), replaced.nextHops.get(row), replaced.timesMs.get(row));
      }
    }
    return history;
  }

  /** Returns an uncompressed snapshot. */
  public byte[] encode() {
    RouteColumns columns = new RouteColumns();
    RouteColumns times = new RouteColumns();
    RouteColumns replaced = new RouteColumns();
    slots.sort(Comparator.comparing(slot -> slot.deviceName));
    for (RouteSlot slot : slots) {
      slot.updateTimes.addRowsTo(times, slot.deviceName);
      slot.updateTimes.equalTimeChanges.addRowsTo(replaced, slot.deviceName);
      DeviceRoutes routes = slot.routes.joinAllSegments();
      for (int row = 0; row < routes.size(); row++) {
        columns.add(
            routes.timesMs[row], slot.deviceName, routes.prefixes[row], routes.nextHops[row]);
      }
    }
    BinaryWriter writer =
        new BinaryWriter().writeByte(VERSION).writeLong(watermarkMs).writeLong(retainedFromMs);
    columns.writeTo(writer);
    times.writeTo(writer);
    pendingUpdates.writeTo(writer);
    writer.writeBoolean(hasAllUpdateTimes).writeBoolean(tableDetector != null);
    if (tableDetector != null) {
      tableDetector.writeTo(writer);
    }
    writer.writeLong(nextWithdrawalCheckMs);
    writer.writeList(
        slots.stream().filter(slot -> slot.updateTimes.retainedFromMs > Long.MIN_VALUE).toList(),
        (slot, _) ->
            writer.writeString(slot.deviceName).writeLong(slot.updateTimes.retainedFromMs));
    replaced.writeTo(writer);
    return writer.toByteArray();
  }

  public void apply(RouteBatch batch) {
    addUpdates(batch);
    advanceWatermark(batch.getWatermarkMs());
  }

  /**
   * Adds the updates and leaves the watermark. An update takes effect at its time, or 1 ms after
   * the watermark if that is later, so the routes up to the watermark never change. Of the updates
   * of one device and prefix that have taken effect, the one with the latest stated time is in
   * force.
   */
  public void addUpdates(RouteBatch batch) {
    maxHeapBytes += batch.getColumns().estimateHeapBytes();
    if (batch.isVersion1()) {
      // Logged batches of that version keep the effect that published windows depend on.
      mergeUpdates(batch, null);
      return;
    }
    if (!hasAllUpdateTimes) {
      hasAllUpdateTimes = true;
      slots.forEach(
          slot ->
              slot.updateTimes.estimateMissingTimes(
                  slot.routes.joinAllSegments(), retainedFromMs, watermarkMs));
    }
    discardWithdrawals();
    if (tableDetector != null) {
      replaceRestoredTables(batch, tableDetector);
    }
    pendingUpdates.addBatch(batch);
    mergePendingUpdates(watermarkMs + 1);
  }

  public void advanceWatermark(long timeMs) {
    if (timeMs > watermarkMs) {
      // No later arrival can take effect before timeMs + 1.
      mergePendingUpdates(Math.max(timeMs, timeMs + 1));
      watermarkMs = timeMs;
    }
  }

  /**
   * Marks all routes as restored from a backup. Any update replaces such a route, and full tables
   * withdraw those that they omit.
   */
  public void markRestored() {
    rewindWatermark(watermarkMs);
    slots.forEach(slot -> slot.updateTimes.markRestored(slot.routes.latestSegment));
    hasAllUpdateTimes = true;
    tableDetector = new FullTableDetector();
  }

  /**
   * Makes the views of this history equal those of {@code source}, and keeps the compiled tables
   * that remain valid. Updates must not be added to this history.
   */
  public void copyRoutesFrom(RoutingHistory source) {
    slots.forEach(slot -> slot.routes = DeviceHistory.EMPTY);
    source.slots.forEach(slot -> getSlot(slot.deviceName).routes = slot.routes);
    watermarkMs = source.watermarkMs;
    retainedFromMs = source.retainedFromMs;
  }

  /**
   * Takes the watermark back to {@code timeMs}. Later changes take effect 1 ms after it, and any
   * further update replaces them.
   */
  public void rewindWatermark(long timeMs) {
    mergePendingUpdates(Long.MAX_VALUE);
    nextWithdrawalCheckMs = WITHDRAWAL_RETENTION_MS;
    watermarkMs = timeMs;
    for (RouteSlot slot : slots) {
      slot.routes = new DeviceHistory(slot.routes.joinAllSegments().limitTimes(timeMs + 1));
      slot.updateTimes.removeAfter(timeMs);
    }
    compiler = null;
  }

  /** Dates the updates after {@code limitMs}, which is after the watermark, at {@code timeMs}. */
  public void moveFutureUpdates(long limitMs, long timeMs) {
    pendingUpdates.moveUpdates(limitMs, timeMs);
  }

  /** Returns {@link Long#MIN_VALUE} before the first batch. */
  public long getWatermarkMs() {
    return watermarkMs;
  }

  /** Forgets the routes that were replaced by {@code timeMs}, or by the watermark if earlier. */
  public void discardBefore(long timeMs) {
    long boundMs = Math.min(timeMs, watermarkMs);
    if (boundMs > retainedFromMs) {
      retainedFromMs = boundMs;
      for (RouteSlot slot : slots) {
        slot.routes = slot.routes.discardRoutesBefore(boundMs);
      }
    }
  }

  /**
   * Returns a bound for {@link #estimateHeapBytes}, which counts every update since its last call.
   */
  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  /** Returns the heap that this history needs while it is encoded. It reads all rows. */
  public long estimateHeapBytes() {
    HeapEstimate estimate = new HeapEstimate();
    for (RouteSlot slot : slots) {
      estimate.addDevice(slot.deviceName);
      slot.updateTimes.addTo(estimate);
      DeviceRoutes routes = slot.routes.joinAllSegments();
      for (int row = 0; row < routes.size(); row++) {
        estimate.addRoute(routes.prefixes[row], routes.nextHops[row]);
      }
    }
    maxHeapBytes = estimate.getByteCount() + pendingUpdates.estimateHeapBytes();
    return maxHeapBytes;
  }

  /** Returns the part of {@link #estimateHeapBytes} for the updates after the watermark. */
  public long estimatePendingBytes() {
    return pendingUpdates.estimateHeapBytes();
  }

  /**
   * Returns by how much {@code batch} would raise {@link #estimateHeapBytes}. Repeats add nothing.
   */
  public long estimateGrowthBytes(RouteBatch batch) {
    HeapEstimate estimate = new HeapEstimate();
    batch.getDeviceNames().stream()
        .filter(name -> !slotByDeviceName.containsKey(name))
        .forEach(estimate::addDevice);
    RouteColumns columns = batch.getColumns();
    for (int row = 0; row < columns.size(); row++) {
      RouteSlot slot = slotByDeviceName.get(columns.deviceNames.get(row));
      Prefix prefix = columns.prefixes.get(row);
      NextHops nextHops = columns.nextHops.get(row);
      if (slot == null
          || !slot.updateTimes.isRepeat(
              prefix, columns.getStatedTimeMs(row), nextHops, slot.routes.latestSegment)) {
        estimate.addRoute(prefix, nextHops);
        estimate.addUpdateTime(prefix);
      }
    }
    return estimate.getByteCount();
  }

  /** Returns the next hops of {@code prefix} after all updates that have taken effect. */
  public NextHops findLatestNextHops(String deviceName, Prefix prefix) {
    RouteSlot slot = slotByDeviceName.get(deviceName);
    return slot == null ? NextHops.WITHDRAWN : slot.routes.latestSegment.findLatestNextHops(prefix);
  }

  /** Returns whether a route in force was stated up to {@code timeMs}, but changed after it. */
  public boolean hasLateRouteAt(long timeMs) {
    for (RouteSlot slot : slots) {
      DeviceRoutes routes = slot.routes.sliceRoutes(timeMs, Long.MAX_VALUE);
      for (int row = 0; row < routes.size(); row++) {
        if (routes.timesMs[row] > timeMs
            && slot.updateTimes.isStatedThrough(routes.prefixes[row], timeMs)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the earliest {@code fromMs} of a view. */
  public long getRetainedFromMs() {
    return retainedFromMs;
  }

  /**
   * Returns the routes from {@code fromMs} to {@code toMs} inclusive. Only the devices whose routes
   * in that span differ from the previous call's are compiled again.
   *
   * @throws IllegalArgumentException if the span is not within the retained history
   */
  public RoutingView getView(Topology topology, long fromMs, long toMs) {
    if (fromMs < retainedFromMs || fromMs > toMs || toMs > watermarkMs) {
      throw new IllegalArgumentException(
          "span from %d to %d ms is not within the routing history from %d to %d ms"
              .formatted(fromMs, toMs, retainedFromMs, watermarkMs));
    }
    if (compiler == null || !compiler.getTopology().equals(topology)) {
      compiler = new ViewCompiler(topology, this::getSlot);
    }
    return compiler.compileView(fromMs, toMs);
  }

  private void mergePendingUpdates(long throughMs) {
    List<RouteBatch> batches = pendingUpdates.removeThrough(throughMs);
    if (batches.isEmpty()) {
      return;
    }
    long[] endRows = batches.stream().mapToLong(RouteBatch::getUpdateCount).toArray();
    for (int index = 1; index < endRows.length; index++) {
      endRows[index] += endRows[index - 1];
    }
    mergeUpdates(
        RouteBatch.concatenate(batches),
        row -> batches.get(SortedArrays.countAtMost(endRows, row)).getWatermarkMs());
  }

  private void mergeUpdates(RouteBatch batch, @Nullable IntToLongFunction batchWatermarksMs) {
    RouteColumns columns = batch.getColumns();
    groupRows(
        columns,
        (slot, rows, start, end) -> {
          UpdateTimes.TieBreaker tieBreaker =
              batchWatermarksMs == null
                  ? UpdateTimes.TieBreaker.LAST_ARRIVAL
                  : new WatermarkTieBreaker(
                      new WatermarkTieBreaker.Updates(columns, batchWatermarksMs, watermarkMs + 1),
                      slot,
                      rows,
                      end);
          int newEnd = slot.updateTimes.recordRows(columns, rows, start, end, tieBreaker);
          slot.routes = slot.routes.mergeRows(columns, rows, start, newEnd, watermarkMs);
        });
  }

  /** Runs only when a batch is added, where every replica of the history has the same state. */
  private void discardWithdrawals() {
    if (watermarkMs <= nextWithdrawalCheckMs) {
      return;
    }
    nextWithdrawalCheckMs = watermarkMs + WITHDRAWAL_CHECK_PERIOD_MS;
    long withdrawalCount =
        slots.stream()
            .mapToLong(
                slot ->
                    slot.updateTimes.size() - slot.routes.latestSegment.listLatestPrefixes().size())
            .map(count -> Math.max(0, count))
            .sum();
    if (withdrawalCount > MAX_WITHDRAWAL_COUNT) {
      for (RouteSlot slot : slots) {
        slot.updateTimes.discardWithdrawals(
            slot.routes.latestSegment, watermarkMs - WITHDRAWAL_RETENTION_MS);
      }
    }
  }

  /** Adds the updates that the full tables in {@code batch} imply for restored routes. */
  private void replaceRestoredTables(RouteBatch batch, FullTableDetector detector) {
    List<RestoredTable> tables = new ArrayList<>();
    groupRows(
        batch.getColumns(),
        (slot, rows, start, end) -> {
          List<Prefix> restored = slot.updateTimes.listRestoredPrefixes();
          if (!restored.isEmpty()) {
            tables.add(
                RestoredTable.compareRows(
                    slot,
                    restored,
                    batch.getColumns(),
                    Arrays.copyOfRange(rows, start, end),
                    watermarkMs));
          }
        });
    FeedScope scope = batch.getScope();
    if (scope.switchCount() == 0) {
      scope =
          new FeedScope(
              scope.name(),
              (int) slots.stream().filter(slot -> slot.updateTimes.size() > 0).count());
    }
    for (RestoredTable table : detector.addCandidates(scope, tables, watermarkMs)) {
      pendingUpdates.addBatch(table.impliedUpdates());
      getSlot(table.deviceName()).updateTimes.clearRestored();
    }
  }

  private RouteSlot getSlot(String deviceName) {
    return slotByDeviceName.computeIfAbsent(
        deviceName,
        _ -> {
          slots.add(new RouteSlot(deviceName));
          return slots.getLast();
        });
  }

  private void groupRows(RouteColumns columns, RowConsumer consumer) {
    List<String> deviceNames = columns.deviceNames.getDictionary();
    int[] deviceCodes = new int[columns.size()];
    Arrays.setAll(deviceCodes, columns.deviceNames::getCode);
    IndexGroups byDevice = new IndexGroups(deviceNames.size(), deviceCodes);
    int[] rows = byDevice.indexes;

    IntComparator byPrefix = (a, b) -> columns.prefixes.get(a).compareTo(columns.prefixes.get(b));
    IntComparator order =
        byPrefix.thenComparing(
            (IntComparator) (a, b) -> Long.compare(columns.timesMs.get(a), columns.timesMs.get(b)));
    int[] scratch = rows.clone();
    for (int code = 0; code < deviceNames.size(); code++) {
      int start = byDevice.offsets[code];
      int end = byDevice.offsets[code + 1];
      if (start < end) {
        IntArrays.mergeSort(rows, start, end, order, scratch);
        consumer.accept(getSlot(deviceNames.get(code)), rows, start, end);
      }
    }
  }
}
