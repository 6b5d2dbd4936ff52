package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.fabric.routes.WriterStatus;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Fences route writers: each region has one at a time, whose batches are committed once each and
 * without a gap. An empty list of regions stands for the whole fabric. No clock is involved; the
 * standbys decide when to take over.
 */
final class RouteWriters {
  enum Decision {
    APPEND,
    /** The batch has been committed before. */
    REPEAT,
    /** The sender is not the writer of all its regions, or has skipped a batch. */
    FENCE
  }

  /** The stamp of each region's latest batch. With sequence 0, the region has no writer. */
  private final SortedMap<String, WriterStamp> stampsByRegion = new TreeMap<>();

  /** Holds for the regions that {@link #stampsByRegion} lacks. */
  private WriterStamp defaultStamp = new WriterStamp("none", 0, 0);

  Decision checkStamp(WriterStamp stamp, List<String> regions) {
    List<WriterStamp> latestStamps = listStamps(regions);
    WriterStamp latest = latestStamps.getFirst();
    if (stamp.isTakeover() && stamp.epoch() == findEpoch(latestStamps) + 1) {
      return Decision.APPEND;
    }
    boolean isWriter =
        latestStamps.size() == 1
            && latest.sequence() > 0
            && latest.epoch() == stamp.epoch()
            && latest.writerId().equals(stamp.writerId());
    if (!isWriter || stamp.sequence() > latest.sequence() + 1) {
      return Decision.FENCE;
    }
    return stamp.sequence() > latest.sequence() ? Decision.APPEND : Decision.REPEAT;
  }

  void recordStamp(WriterStamp stamp, List<String> regions) {
    if (regions.isEmpty()) {
      stampsByRegion.clear();
      defaultStamp = stamp;
    }
    regions.forEach(region -> stampsByRegion.put(region, stamp));
  }

  /** Makes every writer take over again. */
  void fenceAll() {
    defaultStamp = new WriterStamp(defaultStamp.writerId(), defaultStamp.epoch(), 0);
    stampsByRegion.replaceAll((_, stamp) -> new WriterStamp(stamp.writerId(), stamp.epoch(), 0));
  }

  WriterStatus getStatus(List<String> regions, long watermarkMs) {
    List<WriterStamp> stamps = listStamps(regions);
    return new WriterStatus(
        findEpoch(stamps), stamps.stream().mapToLong(WriterStamp::sequence).sum(), watermarkMs);
  }

  void writeTo(BinaryWriter writer) {
    defaultStamp.writeTo(writer);
    writer.writeList(
        stampsByRegion.entrySet(),
        (entry, _) -> entry.getValue().writeTo(writer.writeString(entry.getKey())));
  }

  static RouteWriters readFrom(BinaryReader reader) {
    RouteWriters writers = new RouteWriters();
    writers.defaultStamp = WriterStamp.readFrom(reader);
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      writers.stampsByRegion.put(reader.readString(), WriterStamp.readFrom(reader));
    }
    return writers;
  }

  private List<WriterStamp> listStamps(List<String> regions) {
    Stream<WriterStamp> stamps =
        regions.isEmpty()
            ? Stream.concat(Stream.of(defaultStamp), stampsByRegion.values().stream())
            : regions.stream().map(region -> stampsByRegion.getOrDefault(region, defaultStamp));
    return stamps.distinct().toList();
  }

  private static long findEpoch(List<WriterStamp> stamps) {
    return stamps.stream().mapToLong(WriterStamp::epoch).max().orElseThrow();
  }
}
