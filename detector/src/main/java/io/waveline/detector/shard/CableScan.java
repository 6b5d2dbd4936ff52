package io.waveline.detector.shard;

import static io.waveline.detector.rounds.CableStatistic.OBSERVER_COUNT;

import io.waveline.detector.rounds.CableStatistic;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.MeteringMode;
import io.waveline.detector.rounds.ReportKeys;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Counts the {@link CableStatistic}s of the members of bundles and of the links of multihomed
 * hosts. The records of every exporter count, so no two switches need to sample the same flows.
 */
final class CableScan {
  private static final int MODE_SHIFT = Long.SIZE - MeteringMode.BITS;
  private static final long COUNTS_MASK = (1L << MODE_SHIFT) - 1;
  private static final int FIELD_BITS = MODE_SHIFT / CableStatistic.COUNT;
  private static final long FIELD_MASK = (1L << FIELD_BITS) - 1;

  private final Topology topology;
  private final RecordTraits traits;
  private final RecordScorer scorer;
  private final MeteringPoints points;
  private final TracedRecords traced;
  private final MaskedFlows masked;

  /**
   * By directed link and observer: one field for each statistic, and their {@link MeteringMode}.
   */
  private final long[] words;

  /** By {@link ReportKeys#getCableKey}: what the fields could not hold, and other modes. */
  private final CounterMap carries = new CounterMap();

  private final BitSet modes = new BitSet();

  // The chunk's additions to words. A loop of their own overlaps the cache misses.
  private final IntArrayList pendingIndexes = new IntArrayList();
  private final LongArrayList pendingIncrements = new LongArrayList();

  CableScan(
      Topology topology,
      RecordTraits traits,
      RecordScorer scorer,
      MeteringPoints points,
      TracedRecords traced,
      MaskedFlows masked) {
    this.topology = topology;
    this.traits = traits;
    this.scorer = scorer;
    this.points = points;
    this.traced = traced;
    this.masked = masked;
    words =
        new long[topology.hasCableChoices() ? OBSERVER_COUNT * topology.getDirectedLinkCount() : 0];
  }

  /**
   * Call this after the masked flows are found, and before the scores of redundant outliers are
   * discarded, or those of a cable in maintenance, which would then seem healthy.
   */
  void scanChunk() {
    for (int flow = 0; words.length > 0 && flow < traced.batch.size(); flow++) {
      int row = traced.rows[flow];
      if ((scorer.levels[row] == 0 && !traits.hasTrait(row, RecordTraits.RANKED))
          || traits.hasTrait(row, RecordTraits.ACK_ONLY)
          || points.isRepetition(row)) {
        continue;
      }
      int mode = findMode(row);
      modes.set(mode);
      long increment =
          ((long) mode << MODE_SHIFT)
              + packCount(CableStatistic.TESTED, traced.weights[flow])
              + packCount(CableStatistic.OUTLIERS, scorer.levels[row] > 0 ? 1 : 0)
              + packCount(
                  CableStatistic.DEEP_OUTLIERS,
                  Severity.getBand(scorer.levels[row]) > Severity.MILD ? 1 : 0);
      addRecord(flow, traced.findEgressCable(row), 0, increment);
      if (points.isSourceSwitch(row)) {
        addRecord(flow, traced.senderHops[row], 1, increment);
        addRecord(flow, traced.receiverHops[row], 1, increment);
      } else {
        addRecord(flow, traced.findIngressCable(row), 1, increment);
      }
    }
    for (int position = 0; position < pendingIndexes.size(); position++) {
      addIncrement(pendingIndexes.getInt(position), pendingIncrements.getLong(position));
    }
    pendingIndexes.clear();
    pendingIncrements.clear();
  }

  /**
   * Adds the counts of the redundant ones among {@code links}, and of their siblings, to {@code
   * reports}.
   */
  void collectCounts(int[] links, CounterMap reports) {
    int[] cables =
        Arrays.stream(links)
            .filter(topology::isRedundantLink)
            .flatMap(link -> Arrays.stream(topology.listRedundantLinks(link)))
            .distinct()
            .toArray();
    for (int cable : cables) {
      for (int index = 2 * cable * OBSERVER_COUNT;
          index < 2 * (cable + 1) * OBSERVER_COUNT;
          index++) {
        for (int mode = modes.nextSetBit(0); mode >= 0; mode = modes.nextSetBit(mode + 1)) {
          collectMode(index, mode, reports);
        }
      }
    }
  }

  private int findMode(int row) {
    return MeteringMode.encodeMode(
        traits.columns.timeResolutionUs[row],
        traits.hasTrait(row, RecordTraits.PACKET_SAMPLED) ? traits.samplingIntervals[row] : 1);
  }

  private void collectMode(int index, int mode, CounterMap reports) {
    long word = words[index] >>> MODE_SHIFT == mode ? words[index] : 0;
    for (CableStatistic statistic : CableStatistic.values()) {
      long key = getKey(index, mode, statistic);
      long count = unpackCount(statistic, word) + carries.get(key);
      if (count > 0) {
        reports.add(key, count);
        reports.add(ReportKeys.getModeKey(mode), count);
      }
    }
  }

  private void addRecord(int flow, int hop, int observer, long increment) {
    if (hop == Topology.NONE
        || hop >= topology.getDirectedLinkCount()
        || (masked.isMaskedFlow(flow) && !masked.isMaskedHop(hop))) {
      return;
    }
    pendingIndexes.add(hop * OBSERVER_COUNT + observer);
    pendingIncrements.add(increment);
  }

  private void addIncrement(int index, long increment) {
    long word = words[index];
    if ((word ^ increment) >>> MODE_SHIFT == 0
        && unpackCount(CableStatistic.TESTED, word) <= FIELD_MASK / 2) {
      words[index] += increment & COUNTS_MASK;
      return;
    }
    words[index] = increment;
    for (CableStatistic statistic : CableStatistic.values()) {
      long count = unpackCount(statistic, word);
      if (count > 0) {
        carries.add(getKey(index, (int) (word >>> MODE_SHIFT), statistic), count);
      }
    }
  }

  private static long getKey(int index, int mode, CableStatistic statistic) {
    return ReportKeys.getCableKey(index / OBSERVER_COUNT, index % OBSERVER_COUNT, mode, statistic);
  }

  private static long packCount(CableStatistic statistic, long count) {
    return count << (FIELD_BITS * statistic.index);
  }

  private static long unpackCount(CableStatistic statistic, long word) {
    return word >>> (FIELD_BITS * statistic.index) & FIELD_MASK;
  }
}
