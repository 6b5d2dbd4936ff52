package io.waveline.evaluation.reference;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** One window's records by link, so that a link's records can be taken out of the counts. */
final class RecordIndex {
  private final ScoredRecords records;
  private final LinkCounts counts;
  private final IntArrayList[] recordsByLink;

  /** Adds the evidence in {@code records} that avoids {@code removedLinks} to {@code counts}. */
  RecordIndex(ScoredRecords records, BitSet removedLinks, LinkCounts counts, int linkCount) {
    this.records = records;
    this.counts = counts;
    recordsByLink = new IntArrayList[linkCount];
    Arrays.setAll(recordsByLink, _ -> new IntArrayList());
    for (int record = 0; record < records.getEnd(); record = records.getNext(record)) {
      if (records.isForOracle(record) && !records.crossesAny(record, removedLinks)) {
        counts.addRecord(records, record, 1);
        for (int index = 0; index < 2 * records.getHopCount(record); index++) {
          if (!records.isRepeatedCable(record, index)) {
            recordsByLink[records.getDirectedLink(record, index) / 2].add(record);
          }
        }
      }
    }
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
