package io.waveline.analysis.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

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
  long getRangeStart(long sequence) {
    return Objects.requireNonNull(lastByFirst.floorKey(sequence));
  }

  long getMinimum() {
    return lastByFirst.firstKey();
  }

  /** Fills the gaps that are smallest relative to their distance from {@code headSequence}. */
  void limitRangeCount(int maxRangeCount, long headSequence) {
    record Gap(long previousFirst, long nextFirst, double relativeSize) {}
    List<Gap> gaps = new ArrayList<>();
    lastByFirst.forEach(
        (first, last) -> {
          Long next = lastByFirst.higherKey(first);
          if (next != null) {
            long distance = Math.min(Math.abs(headSequence - last), Math.abs(headSequence - next));
            gaps.add(new Gap(first, next, (double) (next - last) / distance));
          }
        });
    gaps.stream()
        .sorted(Comparator.comparingDouble(Gap::relativeSize))
        .limit(Math.max(0, lastByFirst.size() - maxRangeCount))
        .sorted(Comparator.comparingLong(Gap::nextFirst).reversed())
        .forEachOrdered(
            gap -> lastByFirst.put(gap.previousFirst(), lastByFirst.remove(gap.nextFirst())));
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
