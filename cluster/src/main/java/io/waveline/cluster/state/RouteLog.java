package io.waveline.cluster.state;

import static java.util.Objects.requireNonNull;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The committed route feed: snapshots of the routing history, then the batches since the latest
 * one. A batch without updates only advances the watermark.
 */
public final class RouteLog {
  /** The watermark before the first batch. */
  public static final long NO_WATERMARK = Long.MIN_VALUE;

  /**
   * Starts the encoding. That of version 1 starts with the watermark, which never has this value.
   */
  private static final long VERSION_2_MARKER = Long.MIN_VALUE + 2;

  /** Version 3 adds {@link #feedRegions}. */
  private static final long VERSION_3_MARKER = Long.MIN_VALUE + 3;

  private List<Snapshot> snapshots = new ArrayList<>();
  private List<Entry> entries = new ArrayList<>();
  private final SortedMap<String, Long> regionWatermarksMs = new TreeMap<>();

  /** Every region that a batch has named or waited for. */
  private final SortedSet<String> feedRegions = new TreeSet<>();

  private long watermarkMs = NO_WATERMARK;

  /** The watermark after the last {@link Command.AppendRoutesV1}. */
  private long version1WatermarkMs = NO_WATERMARK;

  private long version1EntryCount;
  private long generation;

  RouteLog() {}

  /**
   * An encoded routing history. It serves the windows from {@code fromWindowMs} up to {@code
   * untilWindowMs} by itself, and later ones together with the entries from {@code entryCount} on.
   */
  public record Snapshot(ContentHash hash, long entryCount, long fromWindowMs, long untilWindowMs) {
    void writeTo(BinaryWriter writer) {
      hash.writeTo(writer);
      writer.writeVarLong(entryCount).writeLong(fromWindowMs).writeLong(untilWindowMs);
    }

    static Snapshot readFrom(BinaryReader reader) {
      return new Snapshot(
          ContentHash.readFrom(reader), reader.readVarLong(), reader.readLong(), reader.readLong());
    }
  }

  /** A batch, whose updates take effect after {@code previousWatermarkMs}. */
  record Entry(long previousWatermarkMs, RoutePayload payload) {
    /** {@code storedBatch} is the content of a {@link RoutePayload.Stored}, and otherwise null. */
    void applyTo(RoutingHistory history, @Nullable RouteBatch storedBatch, boolean isVersion1) {
      history.advanceWatermark(previousWatermarkMs);
      switch (payload) {
        case RoutePayload.Stored _ -> addBatch(history, requireNonNull(storedBatch), isVersion1);
        case RoutePayload.Inline inline ->
            addBatch(history, RouteBatch.decode(inline.encodedBatch()), isVersion1);
        case RoutePayload.Rewind rewind -> history.rewindWatermark(rewind.timeMs());
        case RoutePayload.MoveUpdates move ->
            history.moveFutureUpdates(move.limitMs(), move.timeMs());
        case RoutePayload.Restore _ -> history.markRestored();
        case RoutePayload.Empty _ -> {}
      }
    }

    private void addBatch(RoutingHistory history, RouteBatch batch, boolean isVersion1) {
      history.addUpdates(
          isVersion1
              ? batch.selectUpdates(timeMs -> timeMs > previousWatermarkMs, batch.getWatermarkMs())
              : batch);
    }
  }

  long getWatermarkMs() {
    return watermarkMs;
  }

  /**
   * Returns a number, local to this process, that changes whenever routes up to an earlier
   * watermark may have.
   */
  long getGeneration() {
    return generation;
  }

  boolean hasHadFeed(String region) {
    return feedRegions.contains(region);
  }

  SortedMap<String, Long> getRegionWatermarksMs() {
    return new TreeMap<>(regionWatermarksMs);
  }

  /** Returns the number of leading entries whose updates up to the previous watermark are void. */
  long getVersion1EntryCount() {
    return version1EntryCount;
  }

  long getVersion1WatermarkMs() {
    return version1WatermarkMs;
  }

  long getFirstEntryIndex() {
    return snapshots.isEmpty() ? 0 : snapshots.getLast().entryCount();
  }

  long getEntryCount() {
    return getFirstEntryIndex() + entries.size();
  }

  /** Returns the first window that needs the entries after the latest snapshot. */
  long getLiveFromMs() {
    return snapshots.isEmpty() ? Long.MIN_VALUE : snapshots.getLast().untilWindowMs();
  }

  List<Entry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  List<Snapshot> getSnapshots() {
    return Collections.unmodifiableList(snapshots);
  }

  @Nullable Snapshot findSnapshot(long windowMs) {
    return snapshots.stream()
        .filter(
            snapshot -> snapshot.fromWindowMs() <= windowMs && windowMs < snapshot.untilWindowMs())
        .findFirst()
        .orElse(null);
  }

  void append(Command.AppendRoutes command) {
    if (!(command.payload() instanceof RoutePayload.Empty)) {
      entries.add(new Entry(watermarkMs, command.payload()));
    }
    feedRegions.addAll(command.regions());
    feedRegions.addAll(command.fabricRegions());
    command
        .regions()
        .forEach(region -> regionWatermarksMs.merge(region, command.watermarkMs(), Math::max));
    long slowestMs =
        command.fabricRegions().stream()
            .mapToLong(region -> regionWatermarksMs.merge(region, watermarkMs, Math::max))
            .min()
            .orElse(command.watermarkMs());
    watermarkMs = Math.max(watermarkMs, slowestMs);
    regionWatermarksMs.values().removeIf(regionMs -> regionMs < watermarkMs);
  }

  void append(Command.AppendRoutesV1 command) {
    if (command.watermarkMs() > watermarkMs) {
      append(
          new Command.AppendRoutes(command.watermarkMs(), command.payload(), List.of(), List.of()));
      version1WatermarkMs = watermarkMs;
      version1EntryCount = getEntryCount();
    }
  }

  void rewindWatermark(long timeMs) {
    generation++;
    entries.add(new Entry(watermarkMs, new RoutePayload.Rewind(timeMs)));
    watermarkMs = timeMs;
    regionWatermarksMs.clear();
  }

  boolean rewindRegions(long limitMs, long timeMs) {
    if (watermarkMs >= limitMs
        || !regionWatermarksMs.values().removeIf(regionMs -> regionMs > limitMs)) {
      return false;
    }
    entries.add(new Entry(watermarkMs, new RoutePayload.MoveUpdates(limitMs, timeMs)));
    return true;
  }

  void markRestored() {
    entries.add(new Entry(watermarkMs, new RoutePayload.Restore()));
  }

  boolean compact(Snapshot snapshot) {
    if (snapshot.fromWindowMs() != getLiveFromMs()
        || snapshot.entryCount() <= getFirstEntryIndex()
        || snapshot.entryCount() > getEntryCount()) {
      return false;
    }
    entries.subList(0, (int) (snapshot.entryCount() - getFirstEntryIndex())).clear();
    snapshots.removeIf(previous -> previous.fromWindowMs() == previous.untilWindowMs());
    snapshots.add(snapshot);
    return true;
  }

  /** Forgets the snapshots that only serve windows before {@code windowMs}. */
  void discardBefore(long windowMs) {
    while (snapshots.size() > 1 && snapshots.getFirst().untilWindowMs() <= windowMs) {
      snapshots.removeFirst();
    }
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeLong(VERSION_3_MARKER)
        .writeList(feedRegions, (region, output) -> output.writeString(region))
        .writeLong(version1WatermarkMs)
        .writeVarLong(version1EntryCount)
        .writeList(
            regionWatermarksMs.entrySet(),
            (region, output) -> output.writeString(region.getKey()).writeLong(region.getValue()))
        .writeLong(watermarkMs)
        .writeList(snapshots, Snapshot::writeTo)
        .writeList(
            entries,
            (entry, output) ->
                entry.payload().writeTo(output.writeLong(entry.previousWatermarkMs())));
  }

  void restoreFrom(BinaryReader reader) {
    generation++;
    watermarkMs = reader.readLong();
    version1WatermarkMs = watermarkMs;
    regionWatermarksMs.clear();
    feedRegions.clear();
    if (watermarkMs == VERSION_3_MARKER) {
      feedRegions.addAll(reader.readList(BinaryReader::readString));
    }
    boolean isVersion1 = watermarkMs != VERSION_2_MARKER && watermarkMs != VERSION_3_MARKER;
    if (!isVersion1) {
      version1WatermarkMs = reader.readLong();
      version1EntryCount = reader.readVarLong();
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        regionWatermarksMs.put(reader.readString(), reader.readLong());
      }
      feedRegions.addAll(regionWatermarksMs.keySet());
      watermarkMs = reader.readLong();
    }
    snapshots = reader.readList(Snapshot::readFrom);
    entries = reader.readList(input -> new Entry(input.readLong(), RoutePayload.readFrom(input)));
    if (isVersion1) {
      version1EntryCount = getEntryCount();
    }
  }
}
