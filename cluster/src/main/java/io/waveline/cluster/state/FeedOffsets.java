package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Maps a feed's entry indexes to offsets. Offsets count from 1, and jump ahead at each restore. */
public final class FeedOffsets {
  /** The first entry of a range of consecutive offsets. */
  private record Range(long index, long offset) {}

  /**
   * The offsets that a restore skipped. The former cluster may have given events those from {@code
   * firstOffset} on. No alarm or advisory has {@code endOffset}, which is the time of the restore.
   */
  public record Gap(long firstOffset, long endOffset) {}

  private final LongSupplier eventCount;
  private List<Range> ranges = new ArrayList<>(List.of(new Range(0, 1)));

  FeedOffsets(LongSupplier eventCount) {
    this.eventCount = eventCount;
  }

  public long getEventCount() {
    return eventCount.getAsLong();
  }

  /** Returns the offset of the latest event, or 0 for an empty feed. */
  public long getLastOffset() {
    return getOffset(getEventCount() - 1);
  }

  /** Returns the offset of entry {@code index}, or 0 for a negative index. */
  public long getOffset(long index) {
    for (Range range : ranges.reversed()) {
      if (range.index() <= index) {
        return range.offset() + index - range.index();
      }
    }
    return 0;
  }

  /** Returns the index of the first entry above {@code offset}, at most the event count. */
  public long findIndexAfter(long offset) {
    long rangeEndIndex = getEventCount();
    for (Range range : ranges.reversed()) {
      if (range.offset() <= offset) {
        return range.index() + Math.min(offset - range.offset() + 1, rangeEndIndex - range.index());
      }
      rangeEndIndex = range.index();
    }
    return 0;
  }

  /** Returns whether this feed has every event of {@code earlier}, a state of the same cluster. */
  boolean containsEventsOf(FeedOffsets earlier) {
    return earlier.getEventCount() <= getEventCount()
        && getOffset(earlier.getEventCount() - 1) == earlier.getLastOffset();
  }

  /** Returns one gap for each restore, oldest first. */
  public List<Gap> listGaps() {
    List<Gap> gaps = new ArrayList<>();
    for (int position = 1; position < ranges.size(); position++) {
      Range previous = ranges.get(position - 1);
      Range next = ranges.get(position);
      gaps.add(new Gap(previous.offset() + next.index() - previous.index(), next.offset() - 1));
    }
    return gaps;
  }

  /** Gives the next entry an offset above {@code usedOffset}. */
  void skipOffsets(long usedOffset) {
    if (getOffset(getEventCount()) <= usedOffset) {
      ranges.add(new Range(getEventCount(), usedOffset + 1));
    }
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        ranges, (range, _) -> writer.writeVarLong(range.index()).writeVarLong(range.offset()));
  }

  void restoreFrom(BinaryReader reader) {
    ranges = reader.readList(_ -> new Range(reader.readVarLong(), reader.readVarLong()));
  }
}
