package io.waveline.fabric.routes;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Route updates in 16 bytes each. The released encoding, which batches and histories up to version
 * 5 share, has one prefix in each row. The grouped one has a {@link PrefixSetCodec} set.
 */
public final class RouteColumns {
  static final int MAX_ROW_COUNT = 32_000_000;

  private static final List<Kind> KINDS = List.of(Kind.values());

  // Estimates of the heap that a node needs while it applies a batch and encodes a snapshot.
  private static final long ROW_BYTES = 128;
  private static final long VALUE_BYTES = 128;
  private static final long DEVICE_BYTES = 768;

  public final DictionaryColumn<Long> timesMs;
  public final DictionaryColumn<String> deviceNames;
  public final DictionaryColumn<PrefixSet> prefixes;
  public final DictionaryColumn<NextHops> nextHops;

  private final LongConsumer onAllocation;

  /** Has only the rows whose stated time is before their time. */
  private final Int2LongMap statedTimeMsByRow = new Int2LongLinkedOpenHashMap(0);

  /** Has only the marks. */
  private final Int2ObjectMap<Kind> kindByRow = new Int2ObjectLinkedOpenHashMap<>(0);

  private long heapBytes;
  private long prefixCount;
  private NextHops lastNextHops = NextHops.WITHDRAWN;

  public RouteColumns() {
    this(_ -> {});
  }

  /** {@code allocationListener} gets the bytes of heap that each addition needs, and may throw. */
  RouteColumns(LongConsumer allocationListener) {
    this(allocationListener, /* isSequential= */ false);
  }

  private RouteColumns(LongConsumer allocationListener, boolean isSequential) {
    onAllocation =
        byteCount -> {
          heapBytes += byteCount;
          allocationListener.accept(byteCount);
        };
    timesMs = new DictionaryColumn<>(isSequential, _ -> onAllocation.accept(VALUE_BYTES));
    deviceNames =
        new DictionaryColumn<>(
            isSequential, name -> onAllocation.accept(DEVICE_BYTES + 8L * name.length()));
    prefixes = new DictionaryColumn<>(isSequential, _ -> onAllocation.accept(VALUE_BYTES));
    nextHops =
        new DictionaryColumn<>(
            isSequential,
            members -> onAllocation.accept(VALUE_BYTES + 32L * members.ifindexes.length));
  }

  /**
   * Returns columns that keep their rows encoded. All rows must be added before the first is read,
   * and they must be read in order.
   */
  public static RouteColumns createSequential() {
    return new RouteColumns(_ -> {}, /* isSequential= */ true);
  }

  public void add(long timeMs, String deviceName, PrefixSet rowPrefixes, NextHops members) {
    onAllocation.accept(ROW_BYTES);
    prefixCount += rowPrefixes.size();
    timesMs.add(timeMs);
    deviceNames.add(deviceName);
    prefixes.add(rowPrefixes);
    nextHops.add(members);
  }

  public void add(RouteUpdate update) {
    if (size() == MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "more than " + MAX_ROW_COUNT + " route updates between two watermarks");
    }
    if (!Arrays.equals(lastNextHops.ifindexes, update.nextHops())) {
      lastNextHops = new NextHops(update.nextHops());
    }
    if (update.statedTimeMs() < update.timeMs()) {
      statedTimeMsByRow.put(size(), update.statedTimeMs());
    }
    if (update.kind() != Kind.ROUTE) {
      kindByRow.put(size(), update.kind());
    }
    add(update.timeMs(), update.deviceName(), update.prefixes(), lastNextHops);
  }

  public int size() {
    return timesMs.size();
  }

  /** Counts the prefixes of all rows, and one for each mark. */
  public long countPrefixes() {
    return prefixCount;
  }

  /** Returns whether a row has several prefixes. */
  public boolean isGrouped() {
    return prefixCount > size();
  }

  /** Returns the heap that a node needs for these rows. */
  public long estimateHeapBytes() {
    return heapBytes;
  }

  /** See {@link RouteUpdate#statedTimeMs}. */
  public long getStatedTimeMs(int row) {
    return statedTimeMsByRow.getOrDefault(row, timesMs.get(row).longValue());
  }

  public Kind getKind(int row) {
    return kindByRow.getOrDefault(row, Kind.ROUTE);
  }

  List<RouteUpdate> listMarks() {
    return kindByRow.keySet().intStream().mapToObj(this::getUpdate).toList();
  }

  RouteUpdate getUpdate(int row) {
    return new RouteUpdate(
        timesMs.get(row),
        deviceNames.get(row),
        prefixes.get(row),
        nextHops.get(row).ifindexes,
        getStatedTimeMs(row),
        getKind(row));
  }

  /** Writes the grouped encoding if {@link #isGrouped}, and otherwise the released one. */
  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(size());
    timesMs.writeTo(writer, (timeMs, _) -> writer.writeLong(timeMs));
    deviceNames.writeTo(writer, (name, _) -> writer.writeString(name));
    prefixes.writeTo(
        writer, isGrouped() ? new PrefixSetCodec.Encoder()::writeSet : RouteColumns::writePrefix);
    nextHops.writeTo(writer, NextHops::writeTo);
  }

  /** Reads the released encoding. */
  public static RouteColumns readFrom(BinaryReader reader) {
    return readRows(reader, Integer.MAX_VALUE, false, new RouteColumns());
  }

  /** See {@link #createSequential}. */
  public static RouteColumns readSequential(BinaryReader reader) {
    return readRows(reader, Integer.MAX_VALUE, false, createSequential());
  }

  static RouteColumns readBatchRows(
      BinaryReader reader, boolean isGrouped, LongConsumer onAllocation) {
    return readRows(reader, MAX_ROW_COUNT, isGrouped, new RouteColumns(onAllocation));
  }

  private static RouteColumns readRows(
      BinaryReader reader, int maxRowCount, boolean isGrouped, RouteColumns columns) {
    try {
      int rowCount = readCount(reader, "update count", maxRowCount);
      columns.onAllocation.accept(ROW_BYTES * rowCount);
      columns.timesMs.readFrom(reader, rowCount, BinaryReader::readLong);
      columns.deviceNames.readFrom(reader, rowCount, BinaryReader::readString);
      columns.prefixes.readFrom(
          reader,
          rowCount,
          isGrouped
              ? new PrefixSetCodec.Decoder(columns.onAllocation)::readSet
              : RouteColumns::readPrefix);
      columns.nextHops.readFrom(reader, rowCount, NextHops::readFrom);
      columns.prefixCount = rowCount;
      for (int row = 0; isGrouped && row < rowCount; row++) {
        columns.prefixCount += columns.prefixes.get(row).size() - 1;
      }
    } catch (IllegalArgumentException failure) {
      throw new InvalidInputException("invalid encoded routes: " + failure.getMessage());
    }
    return columns;
  }

  /** Writes the stated times, which {@link #writeTo} omits. */
  public void writeStatedTimes(BinaryWriter writer) {
    writer.writeList(
        statedTimeMsByRow.int2LongEntrySet(),
        (entry, _) -> writer.writeVarLong(entry.getIntKey()).writeLong(entry.getLongValue()));
  }

  public void readStatedTimes(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      int row = reader.readVarInt();
      long statedTimeMs = reader.readLong();
      if (row >= size() || statedTimeMs > timesMs.get(row)) {
        throw new InvalidInputException(
            "invalid encoded routes: stated time %d at row %d of %d"
                .formatted(statedTimeMs, row, size()));
      }
      statedTimeMsByRow.put(row, statedTimeMs);
    }
  }

  /** Writes the kinds, which {@link #writeTo} omits. */
  void writeKinds(BinaryWriter writer) {
    writer.writeList(
        kindByRow.int2ObjectEntrySet(),
        (entry, _) ->
            writer.writeVarLong(entry.getIntKey()).writeVarLong(KINDS.indexOf(entry.getValue())));
  }

  void readKinds(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      int row = reader.readVarInt();
      int kind = reader.readVarInt();
      if (row >= size() || kind == 0 || kind >= KINDS.size() || prefixes.get(row).size() > 1) {
        throw new InvalidInputException(
            "invalid encoded routes: kind %d at row %d of %d".formatted(kind, row, size()));
      }
      kindByRow.put(row, KINDS.get(kind));
    }
  }

  private static void writePrefix(PrefixSet singleton, BinaryWriter writer) {
    Prefix prefix = singleton.getFirst();
    writer
        .writeVarLong(prefix.address().high())
        .writeVarLong(prefix.address().low())
        .writeByte(prefix.length());
  }

  private static PrefixSet readPrefix(BinaryReader reader) {
    return PrefixSet.of(
        new Prefix(new IpAddress(reader.readVarLong(), reader.readVarLong()), reader.readByte()));
  }

  static int readCount(BinaryReader reader, String description, int limit) {
    int count = reader.readVarInt();
    if (count > limit) {
      throw new IllegalArgumentException(description + " " + count + " exceeds " + limit);
    }
    return count;
  }
}
