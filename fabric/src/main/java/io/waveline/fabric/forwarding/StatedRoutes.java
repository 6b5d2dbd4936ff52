package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.IndexGroups;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteColumns;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The state of a route feed at its watermark: every device's {@link StatedTable}, and the updates
 * that are dated later. An update takes effect at its time, or 1 ms after the watermark if that is
 * later, and those of one millisecond do so in order of arrival. The state therefore does not
 * depend on the steps in which the watermark advances between two batches.
 */
final class StatedRoutes {
  /** With more withdrawals than this, those beyond the retention time are discarded. */
  private static final int MAX_WITHDRAWAL_COUNT = 100_000;

  private static final long WITHDRAWAL_RETENTION_MS = 3_600_000;
  private static final long WITHDRAWAL_CHECK_PERIOD_MS = 600_000;

  /** See {@link StatedTable#mergeTimes}. The delay exceeds the span that a writer restates. */
  private static final long MERGE_DELAY_MS = 300_000;

  private static final long MERGE_PERIOD_MS = 60_000;

  final PendingUpdates pendingUpdates = new PendingUpdates();
  long nextWithdrawalCheckMs = WITHDRAWAL_RETENTION_MS;

  private final Map<String, StatedTable> tables = new HashMap<>();
  private final StatedTable.@Nullable Entry[] entryCache = new StatedTable.Entry[4096];
  private final BiConsumer<String, DeviceChanges> listener;
  private long watermarkMs = Long.MIN_VALUE;
  private long mergedThroughMs;

  /** {@code listener} gets each device's changes before the watermark passes them. */
  StatedRoutes(BiConsumer<String, DeviceChanges> listener) {
    this.listener = listener;
  }

  long getWatermarkMs() {
    return watermarkMs;
  }

  StatedTable getTable(String deviceName) {
    return tables.computeIfAbsent(deviceName, _ -> new StatedTable(new StatedEntries(entryCache)));
  }

  List<String> listDeviceNames() {
    return tables.keySet().stream().sorted().toList();
  }

  /**
   * A batch with a request digest is either a repeat or a change back to what it states, so it
   * makes unknown whatever it would change.
   */
  void addUpdates(RouteBatch batch) {
    discardWithdrawals();
    mergeTimes();
    pendingUpdates.removeSuperseded(batch);
    pendingUpdates.addBatch(batch);
    applyPendingUpdates(watermarkMs + 1);
  }

  void advanceWatermark(long timeMs) {
    if (timeMs > watermarkMs) {
      // No later arrival can take effect before timeMs + 1.
      applyPendingUpdates(Math.max(timeMs, timeMs + 1));
      watermarkMs = timeMs;
    }
  }

  /** Applies all pending updates, and lets any update replace those after {@code timeMs}. */
  void rewindWatermark(long timeMs) {
    applyPendingUpdates(Long.MAX_VALUE);
    nextWithdrawalCheckMs = WITHDRAWAL_RETENTION_MS;
    mergedThroughMs = 0;
    watermarkMs = timeMs;
    tables.values().forEach(table -> table.forgetTimesAfter(timeMs));
  }

  void addTo(HeapEstimate estimate) {
    tables.values().forEach(table -> table.entries.addTo(estimate));
  }

  /** Returns the heap of the tables and of the pending updates. It reads all their sets. */
  long estimateHeapBytes() {
    HeapEstimate estimate = new HeapEstimate();
    tables.keySet().forEach(estimate::addDevice);
    addTo(estimate);
    return estimate.getByteCount() + pendingUpdates.estimateHeapBytes();
  }

  /** Returns a copy that is only read. */
  StatedRoutes createCopy() {
    StatedRoutes copy = new StatedRoutes((_, _) -> {});
    tables.forEach((name, table) -> copy.tables.put(name, table.createCopy()));
    copy.pendingUpdates.addAll(pendingUpdates);
    copy.nextWithdrawalCheckMs = nextWithdrawalCheckMs;
    copy.watermarkMs = watermarkMs;
    copy.mergedThroughMs = mergedThroughMs;
    return copy;
  }

  boolean isRepeat(String deviceName, PrefixSet prefixes, long statedTimeMs, NextHops nextHops) {
    StatedTable table = tables.get(deviceName);
    return table != null && table.isRepeat(prefixes, statedTimeMs, nextHops);
  }

  /** Writes everything but the watermark. */
  void writeTo(BinaryWriter writer, GroupedEncoding.Encoder encoder) {
    writer.writeList(
        listDeviceNames(),
        (name, _) -> {
          getTable(name).writeMergeState(writer.writeString(name));
          encoder.writeEntries(getTable(name).entries);
        });
    writeMarks(writer.writeLong(mergedThroughMs));
  }

  /** Without {@code keepsEntries}, the result must get no updates. */
  void restoreFrom(BinaryReader reader, GroupedEncoding.Decoder decoder, boolean keepsEntries) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      StatedTable table = getTable(reader.readString());
      table.readMergeState(reader);
      decoder.readEntries(table.entries, keepsEntries);
    }
    mergedThroughMs = reader.readLong();
    readMarks(reader);
  }

  /** Writes what follows the entries, from version 5 of the history on. */
  void writeMarks(BinaryWriter writer) {
    writer.writeList(
        listDeviceNames(), (name, _) -> getTable(name).writeMarks(writer.writeString(name)));
    pendingUpdates.writeTo(writer);
    writer.writeLong(nextWithdrawalCheckMs);
  }

  void readMarks(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      getTable(reader.readString()).readMarks(reader);
    }
    pendingUpdates.restoreFrom(reader);
    nextWithdrawalCheckMs = reader.readLong();
  }

  private void applyPendingUpdates(long throughMs) {
    List<RouteBatch> batches = pendingUpdates.removeThrough(throughMs);
    if (batches.isEmpty()) {
      return;
    }
    long[] endRows = batches.stream().mapToLong(RouteBatch::getUpdateCount).toArray();
    for (int index = 1; index < endRows.length; index++) {
      endRows[index] += endRows[index - 1];
    }
    RouteColumns columns = RouteBatch.concatenate(batches).getColumns();
    IntToLongFunction timesMs = row -> Math.max(watermarkMs + 1, columns.timesMs.get(row));
    List<String> deviceNames = columns.deviceNames.getDictionary();
    int[] deviceCodes = new int[columns.size()];
    Arrays.setAll(deviceCodes, columns.deviceNames::getCode);
    IndexGroups byDevice = new IndexGroups(deviceNames.size(), deviceCodes);
    int[] rows = byDevice.indexes;
    int[] scratch = rows.clone();
    for (int code = 0; code < deviceNames.size(); code++) {
      int start = byDevice.offsets[code];
      int end = byDevice.offsets[code + 1];
      IntArrays.mergeSort(
          rows,
          start,
          end,
          (a, b) -> Long.compare(timesMs.applyAsLong(a), timesMs.applyAsLong(b)),
          scratch);
      StatedTable table = getTable(deviceNames.get(code));
      DeviceChanges changes = new DeviceChanges();
      for (int index = start; index < end; ) {
        int batchIndex = SortedArrays.countAtMost(endRows, rows[index]);
        RouteBatch batch = batches.get(batchIndex);
        long timeMs = timesMs.applyAsLong(rows[index]);
        boolean mayBeRepeat = batch.getRequestDigest() != RouteBatch.NO_REQUEST_DIGEST;
        StatedTable target = mayBeRepeat ? table.createCopy() : table;
        DeviceChanges targetChanges = mayBeRepeat ? new DeviceChanges() : changes;
        do {
          target.applyRow(columns, rows[index++], timeMs, batch.getWatermarkMs(), targetChanges);
        } while (index < end
            && rows[index] < endRows[batchIndex]
            && timesMs.applyAsLong(rows[index]) == timeMs);
        if (mayBeRepeat) {
          table.markDifferencesUnknown(target, timeMs, changes);
        }
      }
      listener.accept(deviceNames.get(code), changes);
    }
  }

  /** Like {@link #discardWithdrawals}, it runs only when a batch is added. */
  private void mergeTimes() {
    long throughMs =
        (Math.max(0, watermarkMs) - MERGE_DELAY_MS) / MERGE_PERIOD_MS * MERGE_PERIOD_MS;
    if (throughMs > mergedThroughMs) {
      mergedThroughMs = throughMs;
      tables.values().forEach(table -> table.mergeTimes(throughMs));
    }
  }

  /** Runs only when a batch is added, where every replica has the same state. */
  private void discardWithdrawals() {
    if (watermarkMs <= nextWithdrawalCheckMs) {
      return;
    }
    nextWithdrawalCheckMs = watermarkMs + WITHDRAWAL_CHECK_PERIOD_MS;
    if (tables.values().stream().mapToLong(StatedTable::countWithdrawals).sum()
        > MAX_WITHDRAWAL_COUNT) {
      long beforeMs = watermarkMs - WITHDRAWAL_RETENTION_MS;
      tables.values().forEach(table -> table.discardWithdrawals(beforeMs));
    }
  }
}
