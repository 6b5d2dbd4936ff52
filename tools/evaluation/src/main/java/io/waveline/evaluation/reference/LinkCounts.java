package io.waveline.evaluation.reference;

import static io.waveline.evaluation.reference.HealthyModel.LEVEL_COUNT;

import java.util.Arrays;

/**
 * Records by level for five views of each link: the data in each direction, the data and the ACKs
 * in each direction, and everything that crosses the cable.
 */
final class LinkCounts {
  static final int VIEW_COUNT = 5;

  private static final int DATA_VIEW = 0;
  private static final int DIRECTION_VIEW = 2;
  private static final int CABLE_VIEW = 4;

  /** The records of the whole fabric by level. */
  final long[] totals = new long[LEVEL_COUNT];

  private final int[] counts;

  LinkCounts(int linkCount) {
    counts = new int[linkCount * VIEW_COUNT * LEVEL_COUNT];
  }

  /** Adds a record, or removes it if {@code weight} is -1. */
  void addRecord(ScoredRecords records, int record, int weight) {
    int level = records.getLevel(record);
    int hopCount = records.getHopCount(record);
    totals[level] += weight;
    for (int index = 0; index < 2 * hopCount; index++) {
      int directedLink = records.getDirectedLink(record, index);
      int offset = (directedLink >> 1) * VIEW_COUNT * LEVEL_COUNT + level;
      counts[offset + (DIRECTION_VIEW + (directedLink & 1)) * LEVEL_COUNT] += weight;
      if (index < hopCount) {
        counts[offset + (DATA_VIEW + (directedLink & 1)) * LEVEL_COUNT] += weight;
      }
      if (!records.isRepeatedCable(record, index)) {
        counts[offset + CABLE_VIEW * LEVEL_COUNT] += weight;
      }
    }
  }

  void addAll(LinkCounts other) {
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    Arrays.setAll(totals, level -> totals[level] + other.totals[level]);
  }

  int getCount(int link, int view, int level) {
    return counts[(link * VIEW_COUNT + view) * LEVEL_COUNT + level];
  }
}
