package io.waveline.detector.shard;

import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** Counts the records that a switch exports twice in one window, in a sample of its flows. */
final class RepetitionScan {
  private static final int SAMPLE_BITS = 5;

  private final LongOpenHashSet recordHashes = new LongOpenHashSet();

  /** Records of one packet are left out, because two sampled packets of a flow can be equal. */
  void scanChunk(RecordChunks chunks, RecordTraits traits, ExportTally tally) {
    RecordColumns columns = chunks.columns;
    for (int row = 0; row < columns.size; row++) {
      if (traits.hashes[row] >>> (Long.SIZE - SAMPLE_BITS) != 0 || columns.packets[row] <= 1) {
        continue;
      }
      // The flow's hash is the same for both of its directions.
      long hash =
          HashCommon.mix(traits.hashes[row] + columns.sourceLow[row]) + chunks.exporters[row];
      hash = HashCommon.mix(hash) + columns.endUs[row] / 1000;
      hash = HashCommon.mix(hash) + columns.packets[row];
      hash = HashCommon.mix(hash) + columns.ingressIfindex[row];
      hash = HashCommon.mix(hash) + (columns.flags[row] & FlowRecord.EGRESS);
      long[] counts = tally.getExporterRow(chunks.exporters[row]);
      counts[ExporterCounts.COMPARED_RECORDS]++;
      counts[ExporterCounts.REPEATED_RECORDS] += recordHashes.add(hash) ? 0 : 1;
    }
  }
}
