package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A set of unsigned sequence numbers, stored as disjoint inclusive ranges. */
final class SequenceRanges {
  private final NavigableMap<Long, Long> lastByFirst = new TreeMap<>();

  void addSequence(long sequence) {
    if (!contains(sequence)) {
      long first = contains(sequence - 1) ? getRangeStart(sequence - 1) : sequence;
      lastByFirst.put(
          first, Objects.requireNonNullElse(lastByFirst.remove(sequence + 1), sequence));
    }
  }

  boolean contains(long sequence) {
    Map.Entry<Long, Long> range = lastByFirst.floorEntry(sequence);
    return range != null && sequence <= range.getValue();
  }

  /** Requires that the set contains {@code sequence}. */
  private long getRangeStart(long sequence) {
    return Objects.requireNonNull(lastByFirst.floorKey(sequence));
  }

  long getMaximum() {
    return lastByFirst.lastEntry().getValue();
  }

  void forEachRange(BiConsumer<Long, Long> action) {
    lastByFirst.forEach(action);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        lastByFirst.entrySet(),
        (range, _) ->
            writer.writeVarLong(range.getKey()).writeVarLong(range.getValue() - range.getKey()));
  }

  static SequenceRanges readFrom(BinaryReader reader) {
    SequenceRanges ranges = new SequenceRanges();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      long first = reader.readVarLong();
      ranges.lastByFirst.put(first, first + reader.readVarLong());
    }
    return ranges;
  }
}
