package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.rounds.FetchedIndex;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.rounds.TraceSample;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The localizer's sparse tables of one window. A read of a link whose rows have not arrived is a
 * miss: it returns zeros, and the pass that made it must be discarded.
 */
public final class FetchedLinks {
  private static final int TYPICAL_BYTES_PER_LINK = 100;

  private final FetchedIndex index;
  private final LinkCounts counts;
  private final LinkBaselines baselines;
  private final Parallelism parallelism;

  public FetchedLinks(
      Topology topology, boolean hasOpaqueFlows, TraceSample sample, Parallelism parallelism) {
    this.parallelism = parallelism;
    index = new FetchedIndex(topology.getLinkCount());
    counts =
        LinkCounts.createEmpty(
            index, index.getSlotCount(), hasOpaqueFlows, sample.stride(), sample.mildStride());
    baselines = new LinkBaselines(index);
  }

  /** Encodes the counts and baselines of {@code rowLinks}, all of which are in {@code links}. */
  static byte[] encodeRows(
      BitSet rowLinks, RangeIndex links, LinkCounts counts, LinkBaselines baselines) {
    int[] slots = rowLinks.stream().map(links::getSlot).toArray();
    BinaryWriter writer = new BinaryWriter(TYPICAL_BYTES_PER_LINK * (slots.length + 2));
    links.writeLinks(writer, rowLinks);
    counts.writeRows(writer, slots);
    baselines.writeRows(writer, slots);
    return writer.toByteArray();
  }

  public LinkCounts getCounts() {
    return counts;
  }

  public LinkBaselines getBaselines() {
    return baselines;
  }

  /** Adds the rows of {@code replies}. No other thread may read the tables meanwhile. */
  public void addRows(List<LinkReply> replies) {
    List<BinaryReader> readers =
        replies.stream().map(reply -> new BinaryReader(reply.rows())).toList();
    List<int[]> slotsByReply = new ArrayList<>();
    for (BinaryReader reader : readers) {
      IntList slots = new IntArrayList();
      RangeIndex.forEachRun(
          reader,
          (start, end) -> {
            for (int link = start; link < end; link++) {
              slots.add(index.addLink(link));
            }
          });
      slotsByReply.add(slots.toIntArray());
    }
    counts.resizeTable(index.getSlotCount());
    baselines.resizeTable(index.getSlotCount());
    parallelism.forEachElement(
        IntStream.range(0, readers.size()).boxed().toList(),
        reply -> {
          int[] slots = slotsByReply.get(reply);
          if (slots.length > 0) {
            counts.readRows(readers.get(reply), slots);
            baselines.readRows(readers.get(reply), slots[0], slots.length);
          }
        });
  }

  /** Returns those of {@code links} whose rows have not arrived. */
  public BitSet findAbsentLinks(BitSet links) {
    return index.findAbsentLinks(links);
  }

  public BitSet copyMissedLinks() {
    return index.copyMissedLinks();
  }
}
