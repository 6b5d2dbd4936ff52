package io.waveline.analysis.detection.shard;

import io.waveline.analysis.WindowContext;
import io.waveline.analysis.detection.rounds.CounterMap;
import io.waveline.analysis.detection.rounds.Statistic;
import io.waveline.analysis.maintenance.MaintainedLinks;
import io.waveline.fabric.tracing.PathColumns;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the records of a chunk that are no evidence for or against any link, because they crossed a
 * link during its maintenance. They count as load, and on their host links as arrivals.
 */
final class ExcludedFlows {
  private final MaintainedLinks maintained;
  private final RecordTraits traits;
  private final RecordScorer scorer;
  private final TracedRecords traced;

  private final BitSet rows = new BitSet();
  private long excludedCount;
  private long untracedCount;

  ExcludedFlows(
      WindowContext context, RecordTraits traits, RecordScorer scorer, TracedRecords traced) {
    maintained = context.getMaintainedLinks();
    this.traits = traits;
    this.scorer = scorer;
    this.traced = traced;
  }

  /** Discards the scores of the excluded rows among those whose {@code evidenceCounts} is 1. */
  void excludeRecords(int rowCount, int[] evidenceCounts, HopCounters counters) {
    rows.clear();
    if (maintained.isEmpty()) {
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      if (isMaintained(traits.senderLinks[row], row)
          || isMaintained(traits.receiverLinks[row], row)) {
        rows.set(row);
      }
    }
    for (PathColumns paths : List.of(traced.batch.getDataPaths(), traced.batch.getAckPaths())) {
      for (int step = 0; step < paths.getStepCount(); step++) {
        int flow = paths.getStepFlows()[step];
        if (isMaintained(paths.getStepHops()[step], traced.rows[flow])) {
          excludeTracedFlow(flow, evidenceCounts, counters);
        }
      }
    }
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      excludedCount += evidenceCounts[row];
      scorer.discardScore(row);
    }
  }

  boolean containsRow(int row) {
    return rows.get(row);
  }

  /** Leaves the excluded flows only their load on the links between switches. */
  void clearCounts(HopIncrements flowIncrements) {
    for (int flow = 0; !rows.isEmpty() && flow < traced.batch.size(); flow++) {
      if (rows.get(traced.rows[flow])) {
        flowIncrements.countWords[flow] = 0;
      }
    }
  }

  void addStatistics(CounterMap statistics) {
    statistics.add(Statistic.EXCLUDED.getKey(), excludedCount);
    statistics.add(Statistic.EXCLUDED_UNTRACED.getKey(), untracedCount);
  }

  /**
   * The link index of a bundle is above that of every link, so a bundle is never in maintenance.
   */
  private boolean isMaintained(int hop, int row) {
    long endMs = maintained.getEndMs(hop >> 1);
    return endMs != Long.MIN_VALUE && traced.computeEarliestMs(row) < endMs;
  }

  /** A traced flow stands for others on such paths, which stay scored. */
  private void excludeTracedFlow(int flow, int[] evidenceCounts, HopCounters counters) {
    int row = traced.rows[flow];
    if (!rows.get(row)) {
      rows.set(row);
      int count = (traced.weights[flow] - 1) * scorer.scoredCounts[row] * evidenceCounts[row];
      counters.addUntracedAmbiguous(traits.senderLinks[row], count);
      counters.addUntracedAmbiguous(traits.receiverLinks[row], count);
      untracedCount += count;
    }
  }
}
