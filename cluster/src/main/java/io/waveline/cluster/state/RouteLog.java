package io.waveline.cluster.state;

import static java.util.Objects.requireNonNull;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RegionSet;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.fabric.routes.WriterStatus;
import io.waveline.window.AnalysisSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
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

  /**
   * Version 4 adds {@link #expiredFeeds}, {@link #writers}, {@link #retainedFromMs} and {@link
   * Entry#writerFeeds}.
   */
  private static final long VERSION_4_MARKER = Long.MIN_VALUE + 4;

  /** Version 5 has the fields of version 4, and is written if {@link #hasInventoryAfterRestore}. */
  private static final long VERSION_5_MARKER = Long.MIN_VALUE + 5;

  /**
   * An expired feed is awaited again once it is at most this far behind. The other feeds would
   * otherwise keep the watermark ahead of one that is always a little slower.
   */
  private static final long MAX_RETURN_LAG_MS = 30_000;

  static final int MIN_VERSION_WITH_AWAITED_TABLES = 13;

  /** From this version on, batches and histories may have sets of prefixes. */
  public static final int MIN_VERSION_WITH_PREFIX_SETS = 17;

  /** The largest {@code routing_lookback_ms} that a later setting can ask for. */
  private static final long MAX_LOOKBACK_MS = 3_600_000;

  private ExpiredFeeds expiredFeeds = new ExpiredFeeds();
  private RouteWriters writers = new RouteWriters();
  private long retainedFromMs = Long.MIN_VALUE;
  private long reloadCount;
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
  private boolean hasInventoryAfterRestore;

  private final BooleanSupplier isTrackingFeeds;

  /** {@code isTrackingFeeds} is false while the log entries of earlier releases are applied. */
  RouteLog(BooleanSupplier isTrackingFeeds) {
    this.isTrackingFeeds = isTrackingFeeds;
  }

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

  /**
   * A batch, whose updates take effect after {@code previousWatermarkMs}.
   *
   * @param writerFeeds the feeds of the batch's writer; null in entries of earlier releases
   */
  record Entry(long previousWatermarkMs, RoutePayload payload, @Nullable RegionSet writerFeeds) {
    Entry(long previousWatermarkMs, RoutePayload payload) {
      this(previousWatermarkMs, payload, null);
    }

    /**
     * {@code storedBatch} and {@code topologies} are the content of {@link RoutePayload#listBlobs}.
     */
    void applyTo(
        RoutingHistory history,
        @Nullable RouteBatch storedBatch,
        List<Topology> topologies,
        boolean isVersion1) {
      history.advanceWatermark(previousWatermarkMs);
      switch (payload) {
        case RoutePayload.Stored _ -> addBatch(history, requireNonNull(storedBatch), isVersion1);
        case RoutePayload.Inline inline ->
            addBatch(history, RouteBatch.decode(inline.encodedBatch()), isVersion1);
        case RoutePayload.Rewind rewind -> history.rewindWatermark(rewind.timeMs());
        case RoutePayload.MoveUpdates move ->
            history.moveFutureUpdates(move.limitMs(), move.timeMs());
        case RoutePayload.Restore _ -> history.markRestored();
        case RoutePayload.RestoreKeepingUnknown _ ->
            history.markRestored(/* keepsUnknownTables= */ true);
        case RoutePayload.Expiry expiry ->
            history.setFeedExpired(expiry.regions(), expiry.fromMs(), expiry.isExpired());
        case RoutePayload.AssignFeeds assign ->
            history.assignFeeds(
                topologies.getFirst(),
                topologies.getLast(),
                assign.fromMs(),
                assign.hasRegionalFeeds());
        case RoutePayload.Empty _ -> {}
      }
    }

    private void addBatch(RoutingHistory history, RouteBatch batch, boolean isVersion1) {
      if (writerFeeds != null) {
        history.recordWriter(batch, writerFeeds);
      }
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

  /**
   * Returns a number, local to this process, that changes whenever the latest snapshot may be that
   * of an earlier release. Its rules differed, so it need not equal the result of its entries.
   */
  long getReloadCount() {
    return reloadCount;
  }

  /** Returns the time before which the windows after the latest snapshot have no routes. */
  public long getRetainedFromMs() {
    return retainedFromMs;
  }

  ExpiredFeeds getExpiredFeeds() {
    return expiredFeeds;
  }

  RouteWriters getWriters() {
    return writers;
  }

  boolean isAnyExpired(List<String> regions) {
    return expiredFeeds.findEarliestWatermarkMs(RegionSet.ofFeed(regions)) != ExpiredFeeds.AWAITED;
  }

  public WriterStatus getWriterStatus(List<String> regions) {
    long committedMs =
        regions.stream()
            .mapToLong(region -> regionWatermarksMs.getOrDefault(region, watermarkMs))
            .min()
            .orElse(watermarkMs);
    return writers.getStatus(
        regions,
        Math.min(committedMs, expiredFeeds.findEarliestWatermarkMs(RegionSet.ofFeed(regions))));
  }

  /** Returns whether a change of the topology can still be reverted without moving a switch. */
  boolean hasPendingAssignment() {
    return entries.stream()
        .anyMatch(
            entry ->
                entry.payload() instanceof RoutePayload.AssignFeeds assign
                    && Math.max(assign.fromMs(), entry.previousWatermarkMs() + 1) > watermarkMs);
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

  public @Nullable Snapshot findSnapshot(long windowMs) {
    return snapshots.stream()
        .filter(
            snapshot -> snapshot.fromWindowMs() <= windowMs && windowMs < snapshot.untilWindowMs())
        .findFirst()
        .orElse(null);
  }

  void append(Command.AppendRoutes command) {
    RegionSet regions = RegionSet.ofFeed(command.regions());
    if (!(command.payload() instanceof RoutePayload.Empty)) {
      entries.add(
          new Entry(
              watermarkMs, command.payload(), isTrackingFeeds.getAsBoolean() ? regions : null));
    }
    feedRegions.addAll(command.regions());
    feedRegions.addAll(command.fabricRegions());
    if (command.watermarkMs() + MAX_RETURN_LAG_MS >= watermarkMs) {
      awaitFeeds(regions);
    } else {
      expiredFeeds.advanceWatermarks(regions, command.watermarkMs());
    }
    if (command.fabricRegions().isEmpty()) {
      advanceWatermark(command.watermarkMs());
      return;
    }
    // A region without switches has no feed that could return.
    awaitFeeds(new RegionSet(command.fabricRegions(), /* isComplement= */ true));
    command
        .regions()
        .forEach(region -> regionWatermarksMs.merge(region, command.watermarkMs(), Math::max));
    advanceWatermark(
        command.fabricRegions().stream()
            .filter(region -> !expiredFeeds.isExpired(region))
            .mapToLong(region -> regionWatermarksMs.merge(region, watermarkMs, Math::max))
            .min()
            .orElse(watermarkMs));
  }

  void append(Command.AppendRoutesV1 command) {
    if (command.watermarkMs() > watermarkMs) {
      append(
          new Command.AppendRoutes(command.watermarkMs(), command.payload(), List.of(), List.of()));
      version1WatermarkMs = watermarkMs;
      version1EntryCount = getEntryCount();
    }
  }

  void appendNumbered(Command.AppendRoutes command, WriterStamp stamp) {
    writers.recordStamp(stamp, command.regions());
    if (stamp.isTakeover()) {
      // The new writer replaces the updates that its predecessor's watermark stood for.
      regionWatermarksMs.keySet().removeIf(RegionSet.ofFeed(command.regions())::contains);
    }
    append(command);
  }

  /** See {@link Command.ExpireRouteFeeds}. */
  boolean expireFeeds(long untilMs) {
    if (watermarkMs >= untilMs) {
      return false;
    }
    expireRegions(
        new RegionSet(List.copyOf(regionWatermarksMs.keySet()), /* isComplement= */ true),
        watermarkMs);
    regionWatermarksMs.forEach(
        (region, regionMs) -> {
          if (regionMs < untilMs) {
            expireRegions(RegionSet.ofFeed(List.of(region)), regionMs);
          }
        });
    advanceWatermark(untilMs);
    advanceWatermark(regionWatermarksMs.values().stream().min(Long::compare).orElse(untilMs));
    return true;
  }

  private void expireRegions(RegionSet regions, long feedWatermarkMs) {
    if (expiredFeeds.isAnyAwaited(regions)) {
      expiredFeeds.expireFeeds(regions, feedWatermarkMs);
      entries.add(
          new Entry(
              watermarkMs,
              new RoutePayload.Expiry(regions, feedWatermarkMs + 1, /* isExpired= */ true)));
    }
  }

  /** The watermark stays until the feeds pass it, so their routes after it are complete. */
  private void awaitFeeds(RegionSet regions) {
    if (expiredFeeds.findEarliestWatermarkMs(regions) != ExpiredFeeds.AWAITED) {
      expiredFeeds.advanceWatermarks(regions, ExpiredFeeds.AWAITED);
      entries.add(
          new Entry(
              watermarkMs,
              new RoutePayload.Expiry(regions, watermarkMs + 1, /* isExpired= */ false)));
    }
  }

  private void advanceWatermark(long timeMs) {
    watermarkMs = Math.max(watermarkMs, timeMs);
    regionWatermarksMs.values().removeIf(regionMs -> regionMs < watermarkMs);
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

  void assignFeeds(ContentHash previousTopologyHash, ContentHash topologyHash, long fromMs) {
    if (isTrackingFeeds.getAsBoolean()) {
      entries.add(
          new Entry(
              watermarkMs,
              new RoutePayload.AssignFeeds(
                  previousTopologyHash, topologyHash, fromMs, !feedRegions.isEmpty())));
    }
  }

  /** Records that a topology was loaded into a restored cluster. */
  void recordInventoryAfterRestore(int logVersion) {
    hasInventoryAfterRestore = logVersion >= MIN_VERSION_WITH_AWAITED_TABLES;
  }

  boolean hasInventoryAfterRestore() {
    return hasInventoryAfterRestore;
  }

  void markRestored(int logVersion) {
    writers.fenceAll();
    hasInventoryAfterRestore = false;
    entries.add(
        new Entry(
            watermarkMs,
            logVersion >= MIN_VERSION_WITH_AWAITED_TABLES
                ? new RoutePayload.RestoreKeepingUnknown()
                : new RoutePayload.Restore()));
  }

  boolean compact(Command.CompactRoutes command, Timeline<AnalysisSettings> settings) {
    if (!addSnapshot(command.snapshot())) {
      return false;
    }
    long lookbackMs = command.isTrimmed() ? 0 : MAX_LOOKBACK_MS;
    for (AnalysisSettings version : settings.getVersionsFrom(getLiveFromMs()).values()) {
      lookbackMs = Math.max(lookbackMs, -version.getRoutingFromMs(0));
    }
    if (getLiveFromMs() != ClusterState.NO_WINDOW) {
      retainedFromMs = Math.max(retainedFromMs, getLiveFromMs() - lookbackMs);
    }
    return true;
  }

  private boolean addSnapshot(Snapshot snapshot) {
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

  boolean compactReleased(Snapshot snapshot) {
    reloadCount++;
    return addSnapshot(snapshot);
  }

  /** Forgets the snapshots that only serve windows before {@code windowMs}. */
  void discardBefore(long windowMs) {
    while (snapshots.size() > 1 && snapshots.getFirst().untilWindowMs() <= windowMs) {
      snapshots.removeFirst();
    }
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeLong(hasInventoryAfterRestore ? VERSION_5_MARKER : VERSION_4_MARKER)
        .writeLong(retainedFromMs);
    expiredFeeds.writeTo(writer);
    writers.writeTo(writer);
    writer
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
            (entry, output) -> {
              entry.payload().writeTo(output.writeLong(entry.previousWatermarkMs()));
              output.writeList(Stream.ofNullable(entry.writerFeeds()).toList(), RegionSet::writeTo);
            });
  }

  void restoreFrom(BinaryReader reader) {
    generation++;
    reloadCount++;
    watermarkMs = reader.readLong();
    hasInventoryAfterRestore = watermarkMs == VERSION_5_MARKER;
    boolean isVersion4 = watermarkMs == VERSION_4_MARKER || hasInventoryAfterRestore;
    retainedFromMs = isVersion4 ? reader.readLong() : Long.MIN_VALUE;
    expiredFeeds = isVersion4 ? ExpiredFeeds.readFrom(reader) : new ExpiredFeeds();
    writers = isVersion4 ? RouteWriters.readFrom(reader) : new RouteWriters();
    version1WatermarkMs = watermarkMs;
    regionWatermarksMs.clear();
    feedRegions.clear();
    if (isVersion4 || watermarkMs == VERSION_3_MARKER) {
      feedRegions.addAll(reader.readList(BinaryReader::readString));
    }
    boolean isVersion1 =
        !isVersion4 && watermarkMs != VERSION_2_MARKER && watermarkMs != VERSION_3_MARKER;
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
    entries =
        reader.readList(
            input ->
                new Entry(
                    input.readLong(),
                    RoutePayload.readFrom(input),
                    isVersion4
                        ? input.readList(RegionSet::readFrom).stream().findFirst().orElse(null)
                        : null));
    if (isVersion1) {
      version1EntryCount = getEntryCount();
    }
  }
}
