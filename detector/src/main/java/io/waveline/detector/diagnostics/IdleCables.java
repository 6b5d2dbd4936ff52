package io.waveline.detector.diagnostics;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The cables of bundles and of multihomed hosts that carry no traffic. Their link counts do not
 * show that, because a record that does not name a cable counts on each cable it may have used.
 */
final class IdleCables {
  /** A sibling's switch may export in bursts, 10 s apart, and one flow may have many records. */
  private static final int MIN_WINDOW_COUNT = 3;

  /**
   * The windows in which only the siblings of a cable were named, since its last record.
   *
   * @param missingCount the records of the average sibling in those windows
   */
  private record Silence(int windowCount, float missingCount) {}

  /** By twice the slot plus the direction: whether a record has named it since it last resumed. */
  private final BitSet usedLinks = new BitSet();

  private final SortedMap<Integer, Silence> silenceBySlot = new TreeMap<>();

  static IdleCables readFrom(BinaryReader reader) {
    IdleCables cables = new IdleCables();
    cables.usedLinks.or(BitSet.valueOf(reader.readBytes()));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      cables.silenceBySlot.put(
          reader.readVarInt(), new Silence(reader.readVarInt(), reader.readFloat()));
    }
    return cables;
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeBytes(usedLinks.toByteArray())
        .writeList(
            silenceBySlot.entrySet(),
            (entry, _) ->
                writer
                    .writeVarLong(entry.getKey())
                    .writeVarLong(entry.getValue().windowCount)
                    .writeFloat(entry.getValue().missingCount));
  }

  /** Forgets the use of the cables of {@code standbyLinks}, whose ports work without traffic. */
  void resetStandbys(RangeIndex links, BitSet standbyLinks) {
    for (int slot : List.copyOf(silenceBySlot.keySet())) {
      if (standbyLinks.get(links.getLink(slot))) {
        usedLinks.clear(2 * slot, 2 * slot + 2);
        silenceBySlot.remove(slot);
      }
    }
  }

  /** Adds a complete window of the pod of {@code links}, and reports its cables without records. */
  void addWindow(
      Topology topology, RangeIndex links, CounterMap statistics, DiagnosticsReply reply) {
    if (!topology.hasCableChoices()) {
      return;
    }
    long[] recordCounts = new long[2 * links.getLinkCount()];
    for (IndexRange range : links.listRanges()) {
      int offset = 2 * (links.getSlot(range.start()) - range.start());
      statistics.forEachCounter(
          Statistic.NAMED_CABLE,
          2 * range.start(),
          2 * range.end(),
          (directedLink, count) -> recordCounts[directedLink + offset] = count);
    }
    double minMissingCount =
        LinkClassifier.computeMinExpectedCount(topology.getDirectedLinkCount());
    for (int slot = 0; slot < links.getLinkCount(); slot++) {
      int link = links.getLink(slot);
      if (recordCounts[2 * slot] + recordCounts[2 * slot + 1] > 0) {
        boolean isResumed = hasStopped(slot, minMissingCount);
        for (int index = 2 * slot; index <= 2 * slot + 1; index++) {
          usedLinks.set(index, recordCounts[index] > 0 || (usedLinks.get(index) && !isResumed));
        }
        silenceBySlot.remove(slot);
      } else if (topology.isRedundantLink(link)) {
        if (!hasStopped(slot, minMissingCount)) {
          addSilentWindow(topology, links, slot, recordCounts);
        }
        reply.unnamedCables.set(link);
        if (hasStopped(slot, minMissingCount)) {
          reply.stoppedCables.set(link);
        }
      }
    }
  }

  void copyLink(IdleCables source, int sourceSlot, int slot) {
    usedLinks.set(2 * slot, source.usedLinks.get(2 * sourceSlot));
    usedLinks.set(2 * slot + 1, source.usedLinks.get(2 * sourceSlot + 1));
    Silence silence = source.silenceBySlot.get(sourceSlot);
    if (silence != null) {
      silenceBySlot.put(slot, silence);
    }
  }

  /** Requires the state of all links, whose slots are their indexes. */
  IdleCables changeTopology(TopologyChange change) {
    IdleCables moved = new IdleCables();
    usedLinks.stream()
        .map(change::mapDirectedLink)
        .filter(link -> link != Topology.NONE)
        .forEach(moved.usedLinks::set);
    moved.silenceBySlot.putAll(TopologyChange.mapKeys(silenceBySlot, change::mapCable));
    return moved;
  }

  private boolean wasUsed(int slot) {
    return usedLinks.get(2 * slot) || usedLinks.get(2 * slot + 1);
  }

  private boolean hasStopped(int slot, double minMissingCount) {
    Silence silence = silenceBySlot.get(slot);
    return silence != null
        && silence.missingCount >= minMissingCount
        && (silence.windowCount >= MIN_WINDOW_COUNT || !wasUsed(slot));
  }

  private void addSilentWindow(Topology topology, RangeIndex links, int slot, long[] recordCounts) {
    int link = links.getLink(slot);
    // A host's cable that was never used may be a standby.
    if (!wasUsed(slot) && topology.isHostLink(link)) {
      return;
    }
    int[] cables = topology.listRedundantLinks(link);
    long siblingCount = 0;
    for (int direction = 0; direction < 2; direction++) {
      long recordCount = 0;
      for (int cable : cables) {
        recordCount += recordCounts[2 * links.getSlot(cable) + direction];
      }
      // The directions are not added, because a flow and its ACKs have both.
      if (recordCount > siblingCount && isComparable(topology, slot, cables, direction)) {
        siblingCount = recordCount;
      }
    }
    if (siblingCount > 0) {
      silenceBySlot.merge(
          slot,
          new Silence(1, (float) siblingCount / (cables.length - 1)),
          (earlier, latest) ->
              new Silence(earlier.windowCount + 1, earlier.missingCount + latest.missingCount));
    }
  }

  /**
   * Returns whether the cable in {@code slot} should be named as often as its siblings in {@code
   * direction}. One device must divide the flows. A standby may only receive, and the far end may
   * not export.
   */
  private boolean isComparable(Topology topology, int slot, int[] cables, int direction) {
    return hasOneSender(topology, cables, direction)
        && (wasUsed(slot)
            ? usedLinks.get(2 * slot + direction)
            : hasOneSender(topology, cables, 1 - direction));
  }

  private static boolean hasOneSender(Topology topology, int[] cables, int direction) {
    int sender = topology.getSourceDevice(2 * cables[0] + direction);
    return Arrays.stream(cables)
        .allMatch(cable -> topology.getSourceDevice(2 * cable + direction) == sender);
  }
}
