package io.waveline.evaluation.reference;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** One window's records by link, so that a link's records can be taken out of the counts. */
final class RecordIndex {
  final LinkCounts counts;
  final LinkCounts allCounts;

  private final ScoredRecords records;
  private final IntArrayList[] recordsByLink;

  /** Only {@link #allCounts} has the records that cross {@code removedLinks}. */
  RecordIndex(ScoredRecords records, BitSet removedLinks, int linkCount) {
    this.records = records;
    counts = new LinkCounts(linkCount);
    allCounts = new LinkCounts(linkCount);
    recordsByLink = new IntArrayList[linkCount];
    Arrays.setAll(recordsByLink, _ -> new IntArrayList());
    for (int record = 0; record < records.getEnd(); record = records.getNext(record)) {
      if (!records.isForOracle(record)) {
        continue;
      }
      if (records.crossesAny(record, removedLinks)) {
        allCounts.addRecord(records, record, 1);
      } else {
        counts.addRecord(records, record, 1);
        for (int index = 0; index < 2 * records.getHopCount(record); index++) {
          if (!records.isRepeatedCable(record, index)) {
            recordsByLink[records.getDirectedLink(record, index) / 2].add(record);
          }
        }
      }
    }
    allCounts.addAll(counts);
  }

  /**
   * Adds {@code weight} times the records that cross {@code link} and none of {@code removedLinks}.
   */
  void updateCounts(int link, BitSet removedLinks, int weight) {
    IntArrayList crossing = recordsByLink[link];
    for (int index = 0; index < crossing.size(); index++) {
      if (!records.crossesAny(crossing.getInt(index), removedLinks)) {
        counts.addRecord(records, crossing.getInt(index), weight);
      }
    }
  }
}
