package io.waveline.detector.diagnostics;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.DetectableLosses;
import io.waveline.window.verdict.UnmonitoredLinks.Cause;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;

/** The results of the {@link DiagnosticsPass} of one partition, or the union of several. */
final class DiagnosticsReply {
  static final int MAX_LIST_LENGTH = 20;

  final Map<Cause, BitSet> linksByCause = new EnumMap<>(Cause.class);

  /** The redundant cables that no record names, and those of them that have stopped. */
  final BitSet unnamedCables = new BitSet();

  final BitSet stoppedCables = new BitSet();

  /** By step of {@link DetectableLosses}: how many links of {@link #getSampleStride} have it. */
  final int[] sampledStepCounts = new int[DetectableLosses.NO_STEP + 1];

  /** By slot of {@link #links}; empty unless the window lists all steps. */
  final byte[] steps;

  /** The uncovered links with the fewest records, each as its rate in thousandths and its index. */
  final LongSortedSet sparsestLinks = new LongRBTreeSet();

  int uncoveredCount;

  private final RangeIndex links;

  DiagnosticsReply(WindowContext context, RangeIndex links) {
    this.links = links;
    boolean listsSteps =
        getSampleStride(context) == 1
            || context.startMs() % DetectableLosses.LISTING_INTERVAL_MS == 0;
    steps = new byte[listsSteps ? links.getLinkCount() : 0];
  }

  /** The median is that of the links whose indexes are multiples of the result. */
  static int getSampleStride(WindowContext context) {
    return Math.max(
        1, Math.ceilDiv(context.topology().getLinkCount(), DetectableLosses.MAX_SMALL_LINK_COUNT));
  }

  BitSet getLinks(Cause cause) {
    return linksByCause.computeIfAbsent(cause, _ -> new BitSet());
  }

  void addUncoveredLink(int link, double recordsPerMinute) {
    uncoveredCount++;
    addSparseLink((long) (recordsPerMinute * 1000) << Integer.SIZE | link);
  }

  private void addSparseLink(long packed) {
    if (sparsestLinks.size() < MAX_LIST_LENGTH) {
      sparsestLinks.add(packed);
    } else if (packed < sparsestLinks.lastLong()) {
      sparsestLinks.remove(sparsestLinks.lastLong());
      sparsestLinks.add(packed);
    }
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeList(
        linksByCause.entrySet(),
        (entry, _) ->
            links.writeLinks(writer.writeString(entry.getKey().name()), entry.getValue()));
    links.writeLinks(writer, unnamedCables);
    links.writeLinks(writer, stoppedCables);
    for (int count : sampledStepCounts) {
      writer.writeVarLong(count);
    }
    writer.writeBytes(steps).writeVarLong(uncoveredCount);
    return writer.writeList(sparsestLinks, (packed, _) -> writer.writeLong(packed)).toByteArray();
  }

  /** Adds the reply of the partition of {@code partitionLinks}. */
  void addPartition(byte[] encoded, RangeIndex partitionLinks) {
    BinaryReader reader = new BinaryReader(encoded);
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      RangeIndex.readLinks(reader, getLinks(Cause.valueOf(reader.readString())));
    }
    RangeIndex.readLinks(reader, unnamedCables);
    RangeIndex.readLinks(reader, stoppedCables);
    for (int step = 0; step < sampledStepCounts.length; step++) {
      sampledStepCounts[step] += reader.readVarInt();
    }
    byte[] partitionSteps = reader.readBytes();
    if (steps.length > 0) {
      partitionLinks
          .listRanges()
          .forEach(
              range ->
                  System.arraycopy(
                      partitionSteps,
                      partitionLinks.getSlot(range.start()),
                      steps,
                      links.getSlot(range.start()),
                      range.size()));
    }
    uncoveredCount += reader.readVarInt();
    reader.readList(BinaryReader::readLong).forEach(this::addSparseLink);
  }
}
