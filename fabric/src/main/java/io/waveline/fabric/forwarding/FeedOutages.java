package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/** For each region, the spans in which the cluster did not wait for its route feed. */
final class FeedOutages {
  private final SortedMap<String, TimeSpans> spansByRegion = new TreeMap<>();

  /** Holds for the regions that {@link #spansByRegion} lacks. */
  private TimeSpans defaultSpans = TimeSpans.EMPTY;

  TimeSpans getSpans(String region) {
    return spansByRegion.isEmpty()
        ? defaultSpans
        : spansByRegion.getOrDefault(region, defaultSpans);
  }

  void setExpired(RegionSet regions, long fromMs, boolean isExpired) {
    regions.names().forEach(region -> spansByRegion.putIfAbsent(region, defaultSpans));
    spansByRegion.replaceAll(
        (region, spans) -> regions.contains(region) ? spans.setFrom(fromMs, isExpired) : spans);
    if (regions.isComplement()) {
      defaultSpans = defaultSpans.setFrom(fromMs, isExpired);
    }
  }

  void limitTimes(long maxTimeMs) {
    defaultSpans = defaultSpans.limitTimes(maxTimeMs);
    spansByRegion.replaceAll((_, spans) -> spans.limitTimes(maxTimeMs));
  }

  void discardBefore(long timeMs) {
    defaultSpans = defaultSpans.slice(timeMs, Long.MAX_VALUE);
    spansByRegion.replaceAll((_, spans) -> spans.slice(timeMs, Long.MAX_VALUE));
  }

  void copyFrom(FeedOutages source) {
    defaultSpans = source.defaultSpans;
    spansByRegion.clear();
    spansByRegion.putAll(source.spansByRegion);
  }

  void writeTo(BinaryWriter writer) {
    defaultSpans.writeTo(writer);
    writer.writeList(
        spansByRegion.entrySet(),
        (entry, _) -> entry.getValue().writeTo(writer.writeString(entry.getKey())));
  }

  void restoreFrom(BinaryReader reader) {
    defaultSpans = TimeSpans.readFrom(reader);
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      spansByRegion.put(reader.readString(), TimeSpans.readFrom(reader));
    }
  }
}
