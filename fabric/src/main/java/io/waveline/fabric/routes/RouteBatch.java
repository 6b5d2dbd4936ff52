package io.waveline.fabric.routes;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.AbstractList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Route updates in any order, and the assertion that none is missing up to the watermark. The
 * encoding is a version byte, the watermark, and the columns as one length-prefixed Zstandard frame
 * (empty when there are no updates). The digest of an unnumbered request follows.
 */
public final class RouteBatch {
  /** See {@link BatchFormat}. */
  private static final int VERSION = 3;

  /** Like {@link #VERSION}, with the grouped encoding of {@link RouteColumns}. */
  private static final int GROUPED_VERSION = 4;

  /** In place of the digest of a batch that cannot be a repeat. */
  public static final long NO_REQUEST_DIGEST = 0;

  private final RouteColumns columns;
  private final long watermarkMs;
  private final long requestDigest;
  private final BatchFormat format;

  public RouteBatch(RouteColumns columns, long watermarkMs) {
    this(columns, watermarkMs, NO_REQUEST_DIGEST, BatchFormat.CURRENT);
  }

  private RouteBatch(
      RouteColumns columns, long watermarkMs, long requestDigest, BatchFormat format) {
    this.columns = columns;
    this.watermarkMs = watermarkMs;
    this.requestDigest = requestDigest;
    this.format = format;
  }

  public static RouteBatch of(List<RouteUpdate> updates, long watermarkMs) {
    RouteColumns columns = new RouteColumns();
    updates.forEach(columns::add);
    return new RouteBatch(columns, watermarkMs);
  }

  /** Joins one or more consecutive batches. */
  public static RouteBatch concatenate(List<RouteBatch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    RouteColumns columns = new RouteColumns();
    batches.forEach(batch -> batch.getUpdates().forEach(columns::add));
    return new RouteBatch(
        columns, batches.stream().mapToLong(RouteBatch::getWatermarkMs).max().orElseThrow());
  }

  /** Returns whether {@code encoded} has prefix sets, of which 1 KB may hold millions of routes. */
  public static boolean hasGroupedEncoding(byte[] encoded) {
    return encoded.length > 0 && encoded[0] == GROUPED_VERSION;
  }

  public static RouteBatch decode(byte[] encoded) {
    return decode(encoded, _ -> {});
  }

  /** {@code onAllocation} gets the bytes of heap that each part needs, and may throw. */
  public static RouteBatch decode(byte[] encoded, LongConsumer onAllocation) {
    BinaryReader reader = new BinaryReader(encoded);
    int encodingVersion = reader.readVersion("route batch", 1, GROUPED_VERSION);
    int version = Math.min(encodingVersion, VERSION);
    long watermarkMs = reader.readLong();
    byte[] frame = reader.readBytes();
    if (frame.length == 0) {
      return new RouteBatch(new RouteColumns(), watermarkMs);
    }
    onAllocation.accept(Compression.readContentSize(frame));
    BinaryReader body = new BinaryReader(Compression.decompress(frame));
    RouteColumns columns =
        RouteColumns.readBatchRows(body, encodingVersion == GROUPED_VERSION, onAllocation);
    if (version >= 2) {
      columns.readStatedTimes(body);
    }
    if (version >= 3) {
      columns.readKinds(body);
    }
    BatchFormat format =
        version == 2 && reader.getRemaining() > 0
            ? new BatchFormat(version, reader.readString(), reader.readVarInt())
            : new BatchFormat(
                version == VERSION && body.getRemaining() > 0 ? body.readVarInt() : version, "", 0);
    while (format.equals(BatchFormat.CURRENT) && body.getRemaining() > 0) {
      columns.add(RouteUpdate.createMark(Kind.FIRST_ROUTES, body.readLong(), body.readString()));
    }
    boolean hasDigest = version >= 3 && reader.getRemaining() > 0;
    return new RouteBatch(
        columns, watermarkMs, hasDigest ? reader.readLong() : NO_REQUEST_DIGEST, format);
  }

  /** Returns an encoding that analysis version 16 can decode, unless a row has several prefixes. */
  public byte[] encode() {
    BinaryWriter writer = encodeContent();
    return (requestDigest == NO_REQUEST_DIGEST ? writer : writer.writeLong(requestDigest))
        .toByteArray();
  }

  /** Returns the encoding of {@link #expandPrefixes}, which analysis version 16 can decode. */
  public byte[] encodeExpanded() {
    return expandPrefixes().encode();
  }

  /**
   * Returns the same updates with one prefix in each row, and no {@link Kind#MERGED_TIMES}.
   *
   * @throws IllegalArgumentException unless {@link #canExpandPrefixes}
   */
  public RouteBatch expandPrefixes() {
    return expandPrefixes(_ -> {});
  }

  /** {@code onAllocation} gets the bytes of heap that each row needs, and may throw. */
  public RouteBatch expandPrefixes(LongConsumer onAllocation) {
    if (!hasGroupedRows()) {
      return this;
    }
    RouteColumns expanded = new RouteColumns(onAllocation);
    getUpdates().stream()
        .filter(update -> update.kind() != Kind.MERGED_TIMES)
        .forEach(update -> update.expandPrefixes().forEach(expanded::add));
    return new RouteBatch(expanded, watermarkMs, requestDigest, format);
  }

  private boolean hasGroupedRows() {
    return columns.isGrouped()
        || listMarks().stream().anyMatch(mark -> mark.kind() == Kind.MERGED_TIMES);
  }

  /** Returns whether a row for each prefix is within the limit of a batch. */
  public boolean canExpandPrefixes() {
    return columns.countPrefixes() <= RouteColumns.MAX_ROW_COUNT;
  }

  /** Encodes the batch of an unnumbered request, with a digest that its repeats have too. */
  public byte[] encodeUnnumbered() {
    return encodeUnnumbered(/* tracksDiscardedRequests= */ true);
  }

  /** See {@link #tracksDiscardedRequests}. */
  public byte[] encodeUnnumbered(boolean tracksDiscardedRequests) {
    BinaryWriter writer = encodeContent();
    long digest = Hashing.xxh3_64().hashBytesToLong(writer.getBuffer(), 0, writer.size());
    return writer.writeLong(tracksDiscardedRequests ? (digest | 2) & ~1 : digest | 1).toByteArray();
  }

  /**
   * Returns whether this request may also repeat one whose digest has been discarded. Analysis
   * version 16 lacks that rule, and its digests are odd.
   */
  public boolean tracksDiscardedRequests() {
    return requestDigest != NO_REQUEST_DIGEST && (requestDigest & 1) == 0;
  }

  /** See {@link #encodeUnnumbered}. */
  public long getRequestDigest() {
    return requestDigest;
  }

  public BatchFormat getFormat() {
    return format;
  }

  /**
   * Returns the batch to log, in which {@link Kind#UNKNOWN} replaces {@link Kind#PARTIAL_SNAPSHOT}
   * so that the previous release can decode it. Marks of regions must have been expanded.
   *
   * @param requiresVersion3 whether the rules of format version 3 must apply to it
   */
  public RouteBatch convertForLog(boolean requiresVersion3) {
    RouteColumns converted = columns;
    if (listMarks().stream().anyMatch(mark -> mark.kind() == Kind.PARTIAL_SNAPSHOT)) {
      converted = new RouteColumns();
      for (RouteUpdate update : getUpdates()) {
        converted.add(
            update.kind() == Kind.PARTIAL_SNAPSHOT
                ? RouteUpdate.createMark(
                        Kind.UNKNOWN, update.statedTimeMs() - 1, update.deviceName())
                    .withTimeMs(update.timeMs())
                : update);
      }
    }
    return new RouteBatch(
        converted,
        watermarkMs,
        requestDigest,
        requiresVersion3 ? BatchFormat.VERSION_3 : BatchFormat.CURRENT);
  }

  /** The {@link Kind#FIRST_ROUTES} marks follow the version, where version 3 ignores them. */
  private BinaryWriter encodeContent() {
    byte[] frame = {};
    if (columns.size() > 0) {
      List<RouteUpdate> trailingMarks =
          listMarks().stream().filter(mark -> mark.kind() == Kind.FIRST_ROUTES).toList();
      RouteColumns rows =
          trailingMarks.isEmpty()
              ? columns
              : filterUpdates(update -> update.kind() != Kind.FIRST_ROUTES).columns;
      BinaryWriter body = new BinaryWriter();
      rows.writeTo(body);
      rows.writeStatedTimes(body);
      rows.writeKinds(body);
      if (!format.equals(BatchFormat.VERSION_3)) {
        body.writeVarLong(BatchFormat.CURRENT.version());
        trailingMarks.forEach(mark -> body.writeLong(mark.timeMs()).writeString(mark.deviceName()));
      }
      frame = Compression.compress(body.toByteArray());
    }
    return new BinaryWriter()
        .writeByte(columns.isGrouped() ? GROUPED_VERSION : VERSION)
        .writeLong(watermarkMs)
        .writeBytes(frame);
  }

  public long getWatermarkMs() {
    return watermarkMs;
  }

  /** Returns the watermark, or the time of the latest update if that is later. */
  public long findLatestTimeMs() {
    return Math.max(watermarkMs, findLatestUpdateMs());
  }

  /** Returns the time of the latest update, or {@link Long#MIN_VALUE} if there is none. */
  public long findLatestUpdateMs() {
    return columns.timesMs.getDictionary().stream().reduce(Long.MIN_VALUE, Math::max);
  }

  /** Returns the time of the earliest update, or {@link Long#MAX_VALUE} if there is none. */
  public long findEarliestTimeMs() {
    return columns.timesMs.getDictionary().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the updates whose time passes {@code isSelected}, with another watermark. */
  public RouteBatch selectUpdates(LongPredicate isSelected, long newWatermarkMs) {
    List<Long> timesMs = columns.timesMs.getDictionary();
    if (timesMs.stream().allMatch(isSelected::test)) {
      return new RouteBatch(columns, newWatermarkMs, requestDigest, format);
    }
    return new RouteBatch(
        filterUpdates(update -> isSelected.test(update.timeMs())).columns,
        newWatermarkMs,
        requestDigest,
        format);
  }

  public RouteBatch filterUpdates(Predicate<RouteUpdate> isSelected) {
    RouteColumns selected = new RouteColumns();
    getUpdates().stream().filter(isSelected).forEach(selected::add);
    return new RouteBatch(selected, watermarkMs, requestDigest, format);
  }

  /** Replaces each mark of a region with marks of the switches that {@code listSwitches} names. */
  public RouteBatch expandRegions(Function<String, List<String>> listSwitches) {
    return expandMarks(mark -> listSwitches.apply(mark.deviceName()));
  }

  /** Like {@link #expandRegions}, with the switches that {@code listSwitches} gives each mark. */
  public RouteBatch expandMarks(Function<RouteUpdate, List<String>> listSwitches) {
    if (listMarks().stream().noneMatch(mark -> mark.kind().isRegional())) {
      return this;
    }
    Set<String> namedDevices = new HashSet<>(getDeviceNames());
    RouteColumns expanded = new RouteColumns();
    for (RouteUpdate update : getUpdates()) {
      if (!update.kind().isRegional()) {
        expanded.add(update);
        continue;
      }
      for (String name : listSwitches.apply(update)) {
        switch (update.kind()) {
          case UNKNOWN_REGION ->
              expanded.add(
                  RouteUpdate.createMark(Kind.UNKNOWN, update.statedTimeMs(), name)
                      .withTimeMs(update.timeMs()));
          case AWAIT_FEED ->
              expanded.add(RouteUpdate.createMark(Kind.AWAIT_TABLE, update.timeMs(), name));
          case RESET_UNNAMED -> {
            if (!namedDevices.contains(name)) {
              RouteUpdate.createAwaitMarks(update.timeMs(), name).forEach(expanded::add);
            }
          }
          default -> RouteUpdate.createResetMarks(update.timeMs(), name).forEach(expanded::add);
        }
      }
    }
    return new RouteBatch(expanded, watermarkMs);
  }

  /** Replaces every time after {@code limitMs} with {@code timeMs}. */
  public RouteBatch moveTimes(long limitMs, long timeMs) {
    if (findLatestTimeMs() <= limitMs) {
      return this;
    }
    RouteColumns moved = new RouteColumns();
    for (RouteUpdate update : getUpdates()) {
      moved.add(
          update.timeMs() <= limitMs
              ? update
              : update.withTimes(timeMs, Math.min(timeMs, update.statedTimeMs())));
    }
    return new RouteBatch(
        moved, watermarkMs <= limitMs ? watermarkMs : timeMs, requestDigest, format);
  }

  public List<String> getDeviceNames() {
    return Collections.unmodifiableList(columns.deviceNames.getDictionary());
  }

  public List<RouteUpdate> listMarks() {
    return columns.listMarks();
  }

  /** Counts the prefixes of all routes and withdrawals. */
  public long countRoutes() {
    return columns.countPrefixes() - listMarks().size();
  }

  /** Counts the rows, of which the marks are some. */
  public int getUpdateCount() {
    return columns.size();
  }

  /** Returns an unmodifiable view that creates each update when it is read. */
  public List<RouteUpdate> getUpdates() {
    return new AbstractList<>() {
      @Override
      public RouteUpdate get(int index) {
        return columns.getUpdate(index);
      }

      @Override
      public int size() {
        return columns.size();
      }
    };
  }

  public RouteColumns getColumns() {
    return columns;
  }
}
