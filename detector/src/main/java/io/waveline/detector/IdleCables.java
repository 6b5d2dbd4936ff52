package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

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

  /** The directed links that a record has named since their cable last resumed. */
  private final BitSet usedLinks = new BitSet();

  private final SortedMap<Integer, Silence> silenceByLink = new TreeMap<>();

  /** The result of the latest {@link #addWindow}, which is not stored. */
  private final BitSet idleLinks = new BitSet();

  static IdleCables readFrom(BinaryReader reader) {
    IdleCables cables = new IdleCables();
    cables.usedLinks.or(BitSet.valueOf(reader.readBytes()));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      cables.silenceByLink.put(
          reader.readVarInt(), new Silence(reader.readVarInt(), reader.readFloat()));
    }
    return cables;
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeBytes(usedLinks.toByteArray())
        .writeList(
            silenceByLink.entrySet(),
            (entry, _) ->
                writer
                    .writeVarLong(entry.getKey())
                    .writeVarLong(entry.getValue().windowCount)
                    .writeFloat(entry.getValue().missingCount));
  }

  /**
   * Adds a complete window.
   *
   * @param upLinks those whose port counters of this window show a working port
   * @param isDown selects the links whose latest port counters show a port that is down
   */
  void addWindow(Topology topology, CounterMap statistics, BitSet upLinks, IntPredicate isDown) {
    idleLinks.clear();
    if (!topology.hasCableChoices()) {
      return;
    }
    long[] recordCounts = new long[topology.getDirectedLinkCount()];
    statistics.forEachCounter(Statistic.NAMED_CABLE, (link, count) -> recordCounts[link] = count);
    double minMissingCount = LinkClassifier.computeMinExpectedCount(recordCounts.length);
    for (int link = 0; link < topology.getLinkCount(); link++) {
      if (recordCounts[2 * link] + recordCounts[2 * link + 1] > 0) {
        boolean isResumed = hasStopped(link, minMissingCount);
        for (int directedLink = 2 * link; directedLink <= 2 * link + 1; directedLink++) {
          usedLinks.set(
              directedLink,
              recordCounts[directedLink] > 0 || (usedLinks.get(directedLink) && !isResumed));
        }
        silenceByLink.remove(link);
      } else if (topology.isRedundantLink(link)) {
        if (!hasStopped(link, minMissingCount)) {
          addSilentWindow(topology, link, recordCounts);
        } else if (topology.isHostLink(link) && upLinks.get(link)) {
          // It has become a standby.
          usedLinks.clear(2 * link, 2 * link + 2);
          silenceByLink.remove(link);
        }
        idleLinks.set(link, hasStopped(link, minMissingCount) || isDown.test(link));
      }
    }
  }

  boolean isIdle(int link) {
    return idleLinks.get(link);
  }

  IdleCables changeTopology(TopologyChange change) {
    IdleCables moved = new IdleCables();
    usedLinks.stream()
        .map(change::mapDirectedLink)
        .filter(link -> link != Topology.NONE)
        .forEach(moved.usedLinks::set);
    moved.silenceByLink.putAll(TopologyChange.mapKeys(silenceByLink, change::mapCable));
    return moved;
  }

  private boolean wasUsed(int link) {
    return usedLinks.get(2 * link) || usedLinks.get(2 * link + 1);
  }

  private boolean hasStopped(int link, double minMissingCount) {
    Silence silence = silenceByLink.get(link);
    return silence != null
        && silence.missingCount >= minMissingCount
        && (silence.windowCount >= MIN_WINDOW_COUNT || !wasUsed(link));
  }

  private void addSilentWindow(Topology topology, int link, long[] recordCounts) {
    // A host's cable that was never used may be a standby.
    if (!wasUsed(link) && topology.isHostLink(link)) {
      return;
    }
    int[] cables = topology.listRedundantLinks(link);
    long siblingCount = 0;
    for (int direction = 0; direction < 2; direction++) {
      long recordCount = 0;
      for (int cable : cables) {
        recordCount += recordCounts[2 * cable + direction];
      }
      // The directions are not added, because a flow and its ACKs have both.
      if (recordCount > siblingCount && isComparable(topology, link, cables, direction)) {
        siblingCount = recordCount;
      }
    }
    if (siblingCount > 0) {
      silenceByLink.merge(
          link,
          new Silence(1, (float) siblingCount / (cables.length - 1)),
          (earlier, latest) ->
              new Silence(earlier.windowCount + 1, earlier.missingCount + latest.missingCount));
    }
  }

  /**
   * Returns whether {@code link} should be named as often as its siblings in {@code direction}. One
   * device must divide the flows. A standby may only receive, and the far end may not export.
   */
  private boolean isComparable(Topology topology, int link, int[] cables, int direction) {
    return hasOneSender(topology, cables, direction)
        && (wasUsed(link)
            ? usedLinks.get(2 * link + direction)
            : hasOneSender(topology, cables, 1 - direction));
  }

  private static boolean hasOneSender(Topology topology, int[] cables, int direction) {
    int sender = topology.getSourceDevice(2 * cables[0] + direction);
    return Arrays.stream(cables)
        .allMatch(cable -> topology.getSourceDevice(2 * cable + direction) == sender);
  }
}
