package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.ExcessRates;
import io.waveline.detector.candidate.BaselineFreezer;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the links' learned state contributes to a window before it is counted.
 *
 * @param hostOffsets see {@link CountQuery#hostOffsets}
 * @param slowOffsetLinks see {@link HostOffsets#findSlowHostLinks}
 * @param youngLinks those under {@link BaselineFreezer#MIN_FROZEN_AGE}
 * @param spreadingLinks see {@link ReferenceBaselines#findSpreadingLinks}
 * @param comparedLinks see {@link ReferenceBaselines#findComparedLinks}
 * @param overloadedLinks see {@link Capacities#findOverloadedLinks}
 */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
public record PrepareReply(
    LearnResult learned,
    byte[] hostOffsets,
    ExcessRates excesses,
    BitSet slowOffsetLinks,
    BitSet youngLinks,
    BitSet spreadingLinks,
    BitSet comparedLinks,
    Map<Integer, Float> overloadedLinks) {

  static PrepareReply describeState(LinkState state, LearnResult learned, ExcessRates excesses) {
    return new PrepareReply(
        learned,
        state.hosts().quantizeOffsets(),
        excesses,
        state.hosts().findSlowHostLinks(),
        state.baselines().findYoungLinks(BaselineFreezer.MIN_FROZEN_AGE),
        state.references().findSpreadingLinks(),
        state.references().findComparedLinks(state.baselines(), excesses),
        Capacities.findOverloadedLinks(state.baselines()));
  }

  public static PrepareReply merge(
      List<LinkReply> replies, Topology topology, PartitionLayout layout) {
    PrepareReply merged =
        new PrepareReply(
            LearnResult.createEmpty(),
            new byte[2 * topology.getHostLinkCount()],
            new ExcessRates(),
            new BitSet(),
            new BitSet(),
            new BitSet(),
            new BitSet(),
            new TreeMap<>());
    for (int partition = 0; partition < replies.size(); partition++) {
      merged.addFrom(
          new BinaryReader(replies.get(partition).body()),
          RangeIndex.of(layout.getLinks(partition)));
    }
    return merged;
  }

  void writeTo(BinaryWriter writer, RangeIndex links) {
    learned.writeTo(writer, links);
    excesses.writeTo(writer.writeRaw(hostOffsets));
    listSets().forEach(set -> links.writeLinks(writer, set));
    links.writeMap(writer, overloadedLinks, (utilization, _) -> writer.writeFloat(utilization));
  }

  private void addFrom(BinaryReader reader, RangeIndex links) {
    learned.addFrom(reader);
    for (IndexRange range : links.listHostRanges()) {
      int length = 2 * range.size();
      System.arraycopy(
          reader.getBuffer(), reader.skipBytes(length), hostOffsets, 2 * range.start(), length);
    }
    excesses.addFrom(reader);
    for (BitSet set : listSets()) {
      RangeIndex.readLinks(reader, set);
    }
    overloadedLinks.putAll(RangeIndex.readMap(reader, BinaryReader::readFloat));
  }

  private List<BitSet> listSets() {
    return List.of(slowOffsetLinks, youngLinks, spreadingLinks, comparedLinks);
  }
}
