package io.waveline.detector.shard;

import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.flow.FlowMessage;
import io.waveline.flow.RecordColumns;
import java.util.Arrays;
import java.util.BitSet;

/** Decodes messages into columns, in chunks of as many rows as a batch of flows. */
final class RecordChunks {
  final RecordColumns columns = new RecordColumns(CAPACITY);

  /** The exporting switch of each row, or {@code Topology.NONE}. */
  final int[] exporters = new int[CAPACITY];

  final long[] exportTimesMs = new long[CAPACITY];

  /** The rows of the messages that were added as sampled. */
  final BitSet sampledRows = new BitSet(CAPACITY);

  private final RecordNormalizer normalizer;
  private final Runnable chunkConsumer;

  /** The records of a message that is larger than a chunk. */
  private final RecordColumns largeMessage = new RecordColumns(0);

  RecordChunks(RecordNormalizer normalizer, Runnable chunkConsumer) {
    this.normalizer = normalizer;
    this.chunkConsumer = chunkConsumer;
  }

  void addMessage(FlowMessage message, int exporter, boolean isSampled) {
    int rowCount = message.getRowCount();
    if (columns.size + rowCount > CAPACITY) {
      flushChunk();
    }
    if (rowCount <= CAPACITY) {
      int firstRow = columns.size;
      message.appendRecords(columns);
      describeRows(firstRow, message, exporter, isSampled);
      return;
    }
    largeMessage.clear();
    message.appendRecords(largeMessage);
    for (int firstRow = 0; firstRow < rowCount; firstRow += CAPACITY) {
      columns.setRows(largeMessage, firstRow, Math.min(CAPACITY, rowCount - firstRow));
      describeRows(0, message, exporter, isSampled);
      flushChunk();
    }
  }

  /** Passes the rows so far to the consumer. */
  void flushChunk() {
    if (columns.size > 0) {
      chunkConsumer.run();
      columns.clear();
      sampledRows.clear();
    }
  }

  private void describeRows(int firstRow, FlowMessage message, int exporter, boolean isSampled) {
    normalizer.normalizeRows(columns, firstRow, message, exporter);
    Arrays.fill(exporters, firstRow, columns.size, exporter);
    Arrays.fill(exportTimesMs, firstRow, columns.size, message.getExportTimeMs());
    if (isSampled) {
      sampledRows.set(firstRow, columns.size);
    }
  }
}
