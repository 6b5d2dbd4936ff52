package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.forwarding.RegionSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** The regions whose route feed the watermark does not wait for, with that feed's watermark. */
final class ExpiredFeeds {
  /** In place of the watermark of a feed that has not expired. */
  static final long AWAITED = Long.MAX_VALUE;

  private final SortedMap<String, Long> watermarksMs = new TreeMap<>();

  /** Holds for the regions that {@link #watermarksMs} lacks. */
  private long defaultWatermarkMs = AWAITED;

  boolean isExpired(String region) {
    return getWatermarkMs(region) != AWAITED;
  }

  boolean isAnyAwaited(RegionSet regions) {
    return streamWatermarks(regions).anyMatch(timeMs -> timeMs == AWAITED);
  }

  /** Returns {@link #AWAITED} if none of {@code regions} has expired. */
  long findEarliestWatermarkMs(RegionSet regions) {
    return streamWatermarks(regions).reduce(AWAITED, Math::min);
  }

  /** See {@link ClusterState#getExpiredRouteFeeds}. */
  SortedMap<String, Long> listWatermarks() {
    SortedMap<String, Long> expired = new TreeMap<>(watermarksMs);
    expired.merge("", defaultWatermarkMs, Math::min);
    expired.values().removeIf(timeMs -> timeMs == AWAITED);
    return expired;
  }

  void expireFeeds(RegionSet regions, long watermarkMs) {
    updateWatermarks(regions, timeMs -> timeMs == AWAITED ? watermarkMs : timeMs);
  }

  /** The watermark {@link #AWAITED} ends the expiry. */
  void advanceWatermarks(RegionSet regions, long watermarkMs) {
    updateWatermarks(regions, timeMs -> Math.max(timeMs, watermarkMs));
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeLong(defaultWatermarkMs)
        .writeList(
            watermarksMs.entrySet(),
            (entry, _) -> writer.writeString(entry.getKey()).writeLong(entry.getValue()));
  }

  static ExpiredFeeds readFrom(BinaryReader reader) {
    ExpiredFeeds feeds = new ExpiredFeeds();
    feeds.defaultWatermarkMs = reader.readLong();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      feeds.watermarksMs.put(reader.readString(), reader.readLong());
    }
    return feeds;
  }

  private long getWatermarkMs(String region) {
    return watermarksMs.getOrDefault(region, defaultWatermarkMs);
  }

  private Stream<Long> streamWatermarks(RegionSet regions) {
    return regions.isComplement()
        ? Stream.concat(
            Stream.of(defaultWatermarkMs),
            watermarksMs.keySet().stream().filter(regions::contains).map(this::getWatermarkMs))
        : regions.names().stream().map(this::getWatermarkMs);
  }

  private void updateWatermarks(RegionSet regions, LongUnaryOperator update) {
    regions.names().forEach(region -> watermarksMs.putIfAbsent(region, defaultWatermarkMs));
    watermarksMs.replaceAll(
        (region, timeMs) -> regions.contains(region) ? update.applyAsLong(timeMs) : timeMs);
    if (regions.isComplement()) {
      defaultWatermarkMs = update.applyAsLong(defaultWatermarkMs);
    }
    watermarksMs.values().removeIf(timeMs -> timeMs == defaultWatermarkMs);
  }
}
