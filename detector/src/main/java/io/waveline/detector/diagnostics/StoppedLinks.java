package io.waveline.detector.diagnostics;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2DoubleRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleSortedMap;
import java.util.BitSet;

/**
 * The directed links whose records have stopped and not returned, which baselines soon forget. A
 * directed link is twice its slot in the pod, plus its direction.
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

  void copyLink(StoppedLinks source, int sourceSlot, int slot) {
    for (int direction = 0; direction < 2; direction++) {
      int sourceIndex = 2 * sourceSlot + direction;
      directedLinks.set(2 * slot + direction, source.directedLinks.get(sourceIndex));
      busyLinks.set(2 * slot + direction, source.busyLinks.get(sourceIndex));
      if (source.missingCounts.containsKey(sourceIndex)) {
        missingCounts.put(2 * slot + direction, source.missingCounts.get(sourceIndex));
      }
    }
    silentLinks.copyLink(source.silentLinks, sourceSlot, slot);
  }

  /** Requires the state of all links, whose slots are their indexes. */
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
