package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2DoubleRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleSortedMap;
import java.util.BitSet;
import java.util.List;

/**
 * The directed links whose records have stopped and not returned, which baselines soon forget.
 *
 * @param busyLinks the directed links whose baseline has ever had enough records to show a stop
 * @param missingCounts by busy directed link without records: those expected since its last one
 */
record StoppedLinks(
    BitSet directedLinks,
    BitSet busyLinks,
    Int2DoubleSortedMap missingCounts,
    SilentLinks silentLinks) {
  StoppedLinks(BitSet directedLinks, BitSet busyLinks) {
    this(directedLinks, busyLinks, new Int2DoubleRBTreeMap(), new SilentLinks());
  }

  static StoppedLinks readFrom(BinaryReader reader, int version) {
    StoppedLinks stopped = new StoppedLinks(BitSet.valueOf(reader.readBytes()), new BitSet());
    if (version > 1) {
      stopped.busyLinks.or(BitSet.valueOf(reader.readBytes()));
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        stopped.missingCounts.put(reader.readVarInt(), reader.readFloat());
      }
    }
    return version > 2
        ? new StoppedLinks(
            stopped.directedLinks,
            stopped.busyLinks,
            stopped.missingCounts,
            SilentLinks.readFrom(reader))
        : stopped;
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeBytes(directedLinks.toByteArray())
        .writeBytes(busyLinks.toByteArray())
        .writeList(
            missingCounts.int2DoubleEntrySet(),
            (entry, _) ->
                writer.writeVarLong(entry.getIntKey()).writeFloat((float) entry.getDoubleValue()));
    silentLinks.writeTo(writer);
  }

  /** Returns a copy with only the links from {@code firstLink} up to {@code endLink}. */
  StoppedLinks copyRange(int firstLink, int endLink) {
    return new StoppedLinks(
        copyBits(directedLinks, 2 * firstLink, 2 * endLink),
        copyBits(busyLinks, 2 * firstLink, 2 * endLink),
        new Int2DoubleRBTreeMap(missingCounts.subMap(2 * firstLink, 2 * endLink)),
        new SilentLinks(
            copyBits(silentLinks.lowBits(), firstLink, endLink),
            copyBits(silentLinks.highBits(), firstLink, endLink)));
  }

  /** Replaces the state by the union of the disjoint {@code ranges}. */
  void replaceAll(List<StoppedLinks> ranges) {
    List.of(directedLinks, busyLinks, silentLinks.lowBits(), silentLinks.highBits())
        .forEach(BitSet::clear);
    missingCounts.clear();
    for (StoppedLinks range : ranges) {
      directedLinks.or(range.directedLinks);
      busyLinks.or(range.busyLinks);
      missingCounts.putAll(range.missingCounts);
      silentLinks.lowBits().or(range.silentLinks.lowBits());
      silentLinks.highBits().or(range.silentLinks.highBits());
    }
  }

  private static BitSet copyBits(BitSet source, int firstBit, int endBit) {
    BitSet copy = source.get(0, endBit);
    copy.clear(0, firstBit);
    return copy;
  }

  StoppedLinks changeTopology(Topology previous, Topology current) {
    return new StoppedLinks(
        renumberLinks(directedLinks, previous, current),
        renumberLinks(busyLinks, previous, current));
  }

  private static BitSet renumberLinks(BitSet directedLinks, Topology previous, Topology current) {
    BitSet moved = new BitSet();
    directedLinks.stream()
        .forEach(
            directedLink -> {
              int link = current.findLink(previous.getLinkId(directedLink >> 1));
              if (link != Topology.NONE) {
                moved.set(2 * link + (directedLink & 1));
              }
            });
    return moved;
  }
}
