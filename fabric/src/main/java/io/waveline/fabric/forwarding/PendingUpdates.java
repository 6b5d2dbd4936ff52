package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The updates that an update with an earlier time can still precede, in order of arrival. */
final class PendingUpdates {
  private List<Entry> entries = new ArrayList<>();

  private record Entry(RouteBatch batch, long earliestTimeMs) {}

  void addBatch(RouteBatch batch) {
    if (batch.getUpdateCount() > 0) {
      entries.add(new Entry(batch, batch.findEarliestTimeMs()));
    }
  }

  void addAll(PendingUpdates other) {
    entries.addAll(other.entries);
  }

  /** Drops the updates that the {@link RouteUpdate.Kind#RESET} marks of a new batch supersede. */
  void removeSuperseded(RouteBatch newBatch) {
    Map<String, Long> resetTimesMs = new HashMap<>();
    for (RouteUpdate mark : newBatch.listMarks()) {
      if (mark.kind() == RouteUpdate.Kind.RESET) {
        resetTimesMs.merge(mark.deviceName(), mark.timeMs(), Math::min);
      }
    }
    if (!resetTimesMs.isEmpty()) {
      replaceBatches(
          batch ->
              batch.filterUpdates(
                  update ->
                      update.timeMs()
                          <= resetTimesMs.getOrDefault(update.deviceName(), Long.MAX_VALUE)));
    }
  }

  /** Removes and returns the updates up to {@code throughMs}, with their batches' watermarks. */
  List<RouteBatch> removeThrough(long throughMs) {
    List<Entry> previous = entries;
    entries = new ArrayList<>();
    List<RouteBatch> removed = new ArrayList<>();
    for (Entry entry : previous) {
      if (entry.earliestTimeMs() > throughMs) {
        entries.add(entry);
      } else {
        removed.add(
            entry
                .batch()
                .selectUpdates(timeMs -> timeMs <= throughMs, entry.batch().getWatermarkMs()));
        addBatch(
            entry
                .batch()
                .selectUpdates(timeMs -> timeMs > throughMs, entry.batch().getWatermarkMs()));
      }
    }
    return removed;
  }

  /** Dates the updates after {@code limitMs} at {@code timeMs}. */
  void moveUpdates(long limitMs, long timeMs) {
    replaceBatches(batch -> batch.moveTimes(limitMs, timeMs));
  }

  void forEachUpdate(Consumer<RouteUpdate> consumer) {
    entries.forEach(entry -> entry.batch().getUpdates().forEach(consumer));
  }

  long estimateHeapBytes() {
    HeapEstimate estimate = new HeapEstimate();
    entries.forEach(entry -> estimate.addColumns(entry.batch().getColumns()));
    return estimate.getByteCount();
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(entries, (entry, _) -> writer.writeBytes(entry.batch().encode()));
  }

  void restoreFrom(BinaryReader reader) {
    reader.readList(_ -> RouteBatch.decode(reader.readBytes())).forEach(this::addBatch);
  }

  private void replaceBatches(UnaryOperator<RouteBatch> replacement) {
    List<Entry> previous = entries;
    entries = new ArrayList<>();
    previous.forEach(entry -> addBatch(replacement.apply(entry.batch())));
  }
}
