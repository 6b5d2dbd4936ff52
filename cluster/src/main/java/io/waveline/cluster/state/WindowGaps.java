package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.step.IdleWindows;
import io.waveline.window.verdict.WindowLine;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Maps between windows and the entries of the window history. A gap is a run of idle windows that
 * share the entry of the window before them.
 */
final class WindowGaps {
  private record Gap(long entryIndex, long startMs, long endMs, long publishedMs) {}

  private final NavigableMap<Long, Gap> gapsByStartMs = new TreeMap<>();
  private final NavigableMap<Long, Gap> lastGapByEntryIndex = new TreeMap<>();

  void addGap(long entryIndex, long startMs, long endMs, long publishedMs) {
    Gap gap = new Gap(entryIndex, startMs, endMs, publishedMs);
    gapsByStartMs.put(startMs, gap);
    lastGapByEntryIndex.put(entryIndex, gap);
  }

  long getStartMs(long firstWindowStartMs, long entryIndex) {
    Map.Entry<Long, Gap> previous = lastGapByEntryIndex.lowerEntry(entryIndex);
    return previous == null
        ? firstWindowStartMs + entryIndex * Windows.LENGTH_MS
        : previous.getValue().endMs() + (entryIndex - previous.getKey() - 1) * Windows.LENGTH_MS;
  }

  long getEntryIndex(long firstWindowStartMs, long timeMs) {
    Map.Entry<Long, Gap> previous = gapsByStartMs.floorEntry(timeMs);
    if (previous == null) {
      return (timeMs - firstWindowStartMs) / Windows.LENGTH_MS;
    }
    Gap gap = previous.getValue();
    return gap.entryIndex()
        + (timeMs < gap.endMs() ? 0 : 1 + (timeMs - gap.endMs()) / Windows.LENGTH_MS);
  }

  /** Returns null unless the window is in a gap. */
  @Nullable WindowLine findLine(long windowStartMs) {
    Map.Entry<Long, Gap> previous = gapsByStartMs.floorEntry(windowStartMs);
    return previous == null || windowStartMs >= previous.getValue().endMs()
        ? null
        : IdleWindows.createLine(windowStartMs).withPublishedMs(previous.getValue().publishedMs());
  }

  /** Returns whether a window from {@code startMs} up to {@code endMs} is in a gap. */
  boolean hasGap(long startMs, long endMs) {
    Map.Entry<Long, Gap> last = gapsByStartMs.lowerEntry(endMs);
    return last != null && last.getValue().endMs() > startMs;
  }

  /** Forgets the gaps that the entries from {@code entryIndex} on do not depend on. */
  void discardBefore(long entryIndex) {
    Map.Entry<Long, Gap> previous = lastGapByEntryIndex.lowerEntry(entryIndex);
    if (previous != null) {
      lastGapByEntryIndex.headMap(previous.getKey()).clear();
      gapsByStartMs.headMap(previous.getValue().startMs()).clear();
    }
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        gapsByStartMs.values(),
        (gap, _) ->
            writer
                .writeVarLong(gap.entryIndex())
                .writeLong(gap.startMs())
                .writeLong(gap.endMs())
                .writeLong(gap.publishedMs()));
  }

  void restoreFrom(BinaryReader reader) {
    gapsByStartMs.clear();
    lastGapByEntryIndex.clear();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      addGap(reader.readVarLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }
  }
}
