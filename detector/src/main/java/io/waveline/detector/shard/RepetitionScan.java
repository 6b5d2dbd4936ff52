package io.waveline.detector.shard;

import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the records that a switch exports twice in one window, in a sample of its flows. */
final class RepetitionScan {
  private static final int SAMPLE_BITS = 5;

  /**
   * By switch index plus one. They are compared at the end, while one switch's are in the cache.
   */
  private final List<@Nullable LongArrayList> recordHashes;

  private final RowSelection sample = new RowSelection();

  RepetitionScan(int switchCount) {
    recordHashes = new ArrayList<>(Collections.nCopies(switchCount + 1, null));
  }

  /** Records of one packet are left out, because two sampled packets of a flow can be equal. */
  void scanChunk(RecordChunks chunks, RecordTraits traits) {
    RecordColumns columns = chunks.columns;
    for (int row = 0; row < columns.size; row++) {
      sample.marks[row] =
          (byte) Predicates.testEqual(traits.hashes[row] >>> (Long.SIZE - SAMPLE_BITS), 0);
    }
    sample.selectMarkedRows(columns.size);
    for (int position = 0; position < sample.count; position++) {
      int row = sample.rows[position];
      if (columns.packets[row] <= 1) {
        continue;
      }
      // The flow's hash is the same for both of its directions.
      long hash =
          HashCommon.mix(traits.hashes[row] + columns.sourceLow[row]) + chunks.exporters[row];
      hash = HashCommon.mix(hash) + columns.endUs[row] / 1000;
      hash = HashCommon.mix(hash) + columns.packets[row];
      hash = HashCommon.mix(hash) + columns.ingressIfindex[row];
      hash = HashCommon.mix(hash) + (columns.flags[row] & FlowRecord.EGRESS);
      LongArrayList hashes = recordHashes.get(chunks.exporters[row] + 1);
      if (hashes == null) {
        hashes = new LongArrayList();
        recordHashes.set(chunks.exporters[row] + 1, hashes);
      }
      hashes.add(hash);
    }
  }

  /** Ends the scan. */
  void countRepetitions(ExportTally tally) {
    for (int index = 0; index < recordHashes.size(); index++) {
      LongArrayList hashes = recordHashes.set(index, null);
      if (hashes != null) {
        long[] counts = tally.getExporterRow(index - 1);
        counts[ExporterCounts.COMPARED_RECORDS] += hashes.size();
        counts[ExporterCounts.REPEATED_RECORDS] +=
            hashes.size() - new LongOpenHashSet(hashes).size();
      }
    }
  }
}
