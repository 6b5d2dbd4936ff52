package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.LinkRange;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The links of a pod, a partition or a topology, in consecutive slots in ascending order. Host
 * links therefore have the first slots. Immutable.
 */
public final class RangeIndex implements LinkIndex {
  private final IndexRange first;
  private final IndexRange second;
  private final IndexRange third;

  private RangeIndex(IndexRange first, IndexRange second, IndexRange third) {
    this.first = first;
    this.second = second;
    this.third = third;
  }

  public static RangeIndex of(LinkRange links) {
    return new RangeIndex(links.hostLinks(), links.furtherHostLinks(), links.switchLinks());
  }

  public static RangeIndex of(Topology topology) {
    return new RangeIndex(
        new IndexRange(0, topology.getHostCount()),
        new IndexRange(topology.getHostCount(), topology.getHostLinkCount()),
        new IndexRange(topology.getHostLinkCount(), topology.getLinkCount()));
  }

  /** Returns the index of {@code linkCount} host links, each of which is its own slot. */
  public static RangeIndex ofCount(int linkCount) {
    IndexRange empty = new IndexRange(linkCount, linkCount);
    return new RangeIndex(new IndexRange(0, linkCount), empty, empty);
  }

  @Override
  public int getSlot(int link) {
    if (first.contains(link)) {
      return link - first.start();
    }
    if (third.contains(link)) {
      return getHostLinkCount() + link - third.start();
    }
    if (second.contains(link)) {
      return first.size() + link - second.start();
    }
    throw new IllegalArgumentException("link %d is outside %s".formatted(link, listRanges()));
  }

  public int getLink(int slot) {
    if (slot < first.size()) {
      return first.start() + slot;
    }
    return slot < getHostLinkCount()
        ? second.start() + slot - first.size()
        : third.start() + slot - getHostLinkCount();
  }

  public int getLinkCount() {
    return getHostLinkCount() + third.size();
  }

  public int getHostLinkCount() {
    return first.size() + second.size();
  }

  public boolean containsLink(int link) {
    return first.contains(link) || second.contains(link) || third.contains(link);
  }

  /** Returns the first cable of each host. */
  public IndexRange getFirstHostLinks() {
    return first;
  }

  public IndexRange getSwitchLinks() {
    return third;
  }

  /** Returns the ranges that are not empty, in ascending order. */
  public List<IndexRange> listRanges() {
    return Stream.of(first, second, third).filter(range -> range.size() > 0).toList();
  }

  /** Returns the ranges of host links that are not empty, in ascending order. */
  public List<IndexRange> listHostRanges() {
    return Stream.of(first, second).filter(range -> range.size() > 0).toList();
  }

  /** Returns the slots that the links of this index have in {@code table}. */
  public int[] listSlots(RangeIndex table) {
    int[] slots = new int[getLinkCount()];
    int position = 0;
    for (IndexRange range : listRanges()) {
      int firstSlot = table.getSlot(range.start());
      for (int offset = 0; offset < range.size(); offset++) {
        slots[position++] = firstSlot + offset;
      }
    }
    return slots;
  }

  /** Writes those of {@code links} that are in this index, as runs. */
  public void writeLinks(BinaryWriter writer, BitSet links) {
    int previousEnd = 0;
    for (IndexRange range : listRanges()) {
      BitSet part = links.get(range.start(), range.end());
      for (int start = part.nextSetBit(0), end; start >= 0; start = part.nextSetBit(end)) {
        end = part.nextClearBit(start);
        writer.writeVarLong(end - start).writeVarLong(range.start() + start - previousEnd);
        previousEnd = range.start() + end;
      }
    }
    writer.writeVarLong(0);
  }

  /** Passes each run of {@link #writeLinks} to {@code consumer}, in ascending order. */
  public static void forEachRun(BinaryReader reader, Parallelism.RangeConsumer consumer) {
    int end = 0;
    for (int length = reader.readVarInt(); length > 0; length = reader.readVarInt()) {
      end += reader.readVarInt() + length;
      consumer.acceptRange(end - length, end);
    }
  }

  /** Adds the links of {@link #writeLinks} to {@code target}. */
  public static void readLinks(BinaryReader reader, BitSet target) {
    forEachRun(reader, target::set);
  }

  public static BitSet readLinks(BinaryReader reader) {
    BitSet links = new BitSet();
    readLinks(reader, links);
    return links;
  }

  /** Writes the entries of {@code valuesByLink} that are in this index, in ascending order. */
  public <T> void writeMap(
      BinaryWriter writer, Map<Integer, T> valuesByLink, BiConsumer<T, BinaryWriter> encoder) {
    writer.writeList(
        valuesByLink.entrySet().stream()
            .filter(entry -> containsLink(entry.getKey()))
            .sorted(Map.Entry.comparingByKey())
            .toList(),
        (entry, _) -> encoder.accept(entry.getValue(), writer.writeVarLong(entry.getKey())));
  }

  /** Reads the entries of {@link #writeMap}. */
  public static <T> Map<Integer, T> readMap(
      BinaryReader reader, Function<BinaryReader, T> decoder) {
    Map<Integer, T> valuesByLink = new TreeMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      valuesByLink.put(reader.readVarInt(), decoder.apply(reader));
    }
    return valuesByLink;
  }
}
