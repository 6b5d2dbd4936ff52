package io.waveline.fabric.routes;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Route updates in any order, and the assertion that none is missing up to the watermark. The
 * encoding is a version byte, the watermark, and the columns as one length-prefixed Zstandard frame
 * (empty when there are no updates). An analyzer appends the {@link FeedScope} before it logs the
 * batch.
 */
public final class RouteBatch {
  /** Version 1 lacks the stated times. */
  private static final int VERSION = 2;

  private final RouteColumns columns;
  private final long watermarkMs;
  private final boolean isVersion1;
  private final FeedScope scope;

  RouteBatch(RouteColumns columns, long watermarkMs) {
    this(columns, watermarkMs, /* isVersion1= */ false, FeedScope.UNKNOWN);
  }

  private RouteBatch(RouteColumns columns, long watermarkMs, boolean isVersion1, FeedScope scope) {
    this.scope = scope;
    this.isVersion1 = isVersion1;

    this.columns = columns;
    this.watermarkMs = watermarkMs;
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

  public static RouteBatch decode(byte[] encoded) {
    return decode(encoded, _ -> {});
  }

  /** {@code onAllocation} gets the bytes of heap that each part needs, and may throw. */
  public static RouteBatch decode(byte[] encoded, LongConsumer onAllocation) {
    BinaryReader reader = new BinaryReader(encoded);
    boolean isVersion1 = reader.readVersion("route batch", 1, VERSION) == 1;
    long watermarkMs = reader.readLong();
    byte[] frame = reader.readBytes();
    FeedScope scope =
        reader.getRemaining() > 0
            ? new FeedScope(reader.readString(), reader.readVarInt())
            : FeedScope.UNKNOWN;
    if (frame.length == 0) {
      return new RouteBatch(new RouteColumns(), watermarkMs, isVersion1, scope);
    }
    onAllocation.accept(Compression.readContentSize(frame));
    BinaryReader body = new BinaryReader(Compression.decompress(frame));
    RouteColumns columns = RouteColumns.readFrom(body, RouteColumns.MAX_ROW_COUNT, onAllocation);
    if (!isVersion1) {
      columns.readStatedTimes(body);
    }
    return new RouteBatch(columns, watermarkMs, isVersion1, scope);
  }

  /** Returns whether the batch was decoded from version 1, which {@link #encode} never writes. */
  public boolean isVersion1() {
    return isVersion1;
  }

  public byte[] encode() {
    byte[] frame = {};
    if (columns.size() > 0) {
      BinaryWriter body = new BinaryWriter();
      columns.writeTo(body);
      columns.writeStatedTimes(body);
      frame = Compression.compress(body.toByteArray());
    }
    BinaryWriter writer =
        new BinaryWriter().writeByte(VERSION).writeLong(watermarkMs).writeBytes(frame);
    if (!scope.equals(FeedScope.UNKNOWN)) {
      writer.writeString(scope.name()).writeVarLong(scope.switchCount());
    }
    return writer.toByteArray();
  }

  public RouteBatch withScope(FeedScope newScope) {
    return new RouteBatch(columns, watermarkMs, isVersion1, newScope);
  }

  public FeedScope getScope() {
    return scope;
  }

  public long getWatermarkMs() {
    return watermarkMs;
  }

  /** Returns the watermark, or the time of the latest update if that is later. */
  public long findLatestTimeMs() {
    return columns.timesMs.getDictionary().stream().reduce(watermarkMs, Math::max);
  }

  /** Returns the time of the earliest update, or {@link Long#MAX_VALUE} if there is none. */
  public long findEarliestTimeMs() {
    return columns.timesMs.getDictionary().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the updates whose time passes {@code isSelected}, with another watermark. */
  public RouteBatch selectUpdates(LongPredicate isSelected, long newWatermarkMs) {
    List<Long> timesMs = columns.timesMs.getDictionary();
    if (timesMs.stream().allMatch(isSelected::test)) {
      return new RouteBatch(columns, newWatermarkMs, isVersion1, scope);
    }
    RouteColumns selected = new RouteColumns();
    getUpdates().stream().filter(update -> isSelected.test(update.timeMs())).forEach(selected::add);
    return new RouteBatch(selected, newWatermarkMs, isVersion1, scope);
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
              : new RouteUpdate(
                  timeMs,
                  update.deviceName(),
                  update.prefix(),
                  update.nextHops(),
                  Math.min(timeMs, update.statedTimeMs())));
    }
    return new RouteBatch(moved, watermarkMs <= limitMs ? watermarkMs : timeMs, isVersion1, scope);
  }

  public List<String> getDeviceNames() {
    return Collections.unmodifiableList(columns.deviceNames.getDictionary());
  }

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
