package io.waveline.detector.shard;

import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.RecordUnpacker;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Decodes messages into columns, in chunks of as many rows as a batch of flows. */
final class RecordChunks {
  final RecordColumns columns = new RecordColumns(CAPACITY);

  /** The exporting switch of each row, or {@code Topology.NONE}. */
  final int[] exporters = new int[CAPACITY];

  final long[] exportTimesMs = new long[CAPACITY];

  /** The first row of each run of rows with one exporter, followed by the number of rows. */
  final IntArrayList runStarts = new IntArrayList();

  /** The rows of the messages that were added as sampled. */
  final BitSet sampledRows = new BitSet(CAPACITY);

  private final RecordNormalizer normalizer;
  private final Runnable chunkConsumer;

  /** The records of a message that is larger than a chunk. */
  private final RecordColumns largeMessage = new RecordColumns(0);

  /** The messages of the present chunk, and unused instances after {@link #messageCount}. */
  private final List<MessageRows> messages = new ArrayList<>();

  private int messageCount;
  private RecordUnpacker unpacker = columns.startUnpacking(CAPACITY);

  RecordChunks(RecordNormalizer normalizer, Runnable chunkConsumer) {
    this.normalizer = normalizer;
    this.chunkConsumer = chunkConsumer;
  }

  void addMessage(FlowMessage message, int exporter, boolean isSampled) {
    normalizer.checkUndecodedData(message, exporter);
    int rowCount = message.getRowCount();
    if (columns.size + rowCount > CAPACITY) {
      flushChunk();
    }
    if (rowCount > CAPACITY) {
      addLargeMessage(message, exporter, isSampled);
    } else if (rowCount > 0) {
      int firstRow = columns.size;
      unpacker.addMessage(message);
      describeRows(firstRow, message, exporter, isSampled);
    }
  }

  /** Passes the rows so far to the consumer. */
  void flushChunk() {
    if (columns.size > 0) {
      unpacker.finishRows();
      consumeChunk();
    }
  }

  private void addLargeMessage(FlowMessage message, int exporter, boolean isSampled) {
    largeMessage.clear();
    message.appendRecords(largeMessage);
    for (int firstRow = 0; firstRow < largeMessage.size; firstRow += CAPACITY) {
      columns.setRows(largeMessage, firstRow, Math.min(CAPACITY, largeMessage.size - firstRow));
      describeRows(0, message, exporter, isSampled);
      consumeChunk();
    }
  }

  private void consumeChunk() {
    runStarts.add(columns.size);
    normalizer.normalizeChunk(columns, messages.subList(0, messageCount), exportTimesMs);
    chunkConsumer.run();
    columns.clear();
    sampledRows.clear();
    runStarts.clear();
    messageCount = 0;
    unpacker = columns.startUnpacking(CAPACITY);
  }

  private void describeRows(int firstRow, FlowMessage message, int exporter, boolean isSampled) {
    if (messageCount == messages.size()) {
      messages.add(new MessageRows());
    }
    MessageRows rows = messages.get(messageCount++);
    rows.firstRow = firstRow;
    rows.endRow = columns.size;
    rows.exporter = exporter;
    rows.exportUs = 1000 * message.getExportTimeMs();
    rows.isSflow = message.getProtocol() == ExportProtocol.SFLOW5;
    if (firstRow == 0 || exporters[firstRow - 1] != exporter) {
      runStarts.add(firstRow);
    }
    Arrays.fill(exporters, firstRow, columns.size, exporter);
    Arrays.fill(exportTimesMs, firstRow, columns.size, message.getExportTimeMs());
    if (isSampled) {
      sampledRows.set(firstRow, columns.size);
    }
  }
}
