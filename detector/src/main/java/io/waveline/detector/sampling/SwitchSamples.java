package io.waveline.detector.sampling;

import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.RecordUnpacker;
import io.waveline.window.MessageList;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.Consumer;

/** The packet samples of one switch in a window, unpacked once and grouped by flow. Reused. */
public final class SwitchSamples {
  public static final int NO_ROW = -1;

  public final RecordColumns columns = new RecordColumns(0);

  private final long windowStartMs;
  private final FlowMessage message = new FlowMessage();
  private final IntArrayList firstRows = new IntArrayList();

  // By row.
  private long[] exportTimesMs = {};
  private long[] flowHashes = {};
  private int[] nextRows = {};

  private int exporter;

  private SwitchSamples(long windowStartMs) {
    this.windowStartMs = windowStartMs;
  }

  /**
   * Passes each switch of {@code messages} that has samples. The messages are ordered by switch.
   */
  public static void forEachSwitch(
      MessageList messages, long windowStartMs, Consumer<SwitchSamples> consumer) {
    SwitchSamples samples = new SwitchSamples(windowStartMs);
    for (int first = 0, end = 0; first < messages.size(); first = end) {
      samples.exporter = messages.getExporterSwitch(first);
      int rowCount = 0;
      for (; end < messages.size() && messages.getExporterSwitch(end) == samples.exporter; end++) {
        rowCount += messages.getMessage(end, samples.message).getRowCount();
      }
      if (samples.exporter != Topology.NONE && rowCount > 0) {
        samples.unpackMessages(messages, first, end, rowCount);
        samples.groupRows();
        consumer.accept(samples);
      }
    }
  }

  public int getExporter() {
    return exporter;
  }

  public FlowMessage getLastMessage() {
    return message;
  }

  public int getFlowCount() {
    return firstRows.size();
  }

  /** The flows are in the order of their first rows. */
  public int getFirstRow(int flow) {
    return firstRows.getInt(flow);
  }

  /** Returns the next row of the same flow, or {@link #NO_ROW}. */
  public int getNextRow(int row) {
    return nextRows[row];
  }

  public long findLatestExportTimeMs() {
    return Arrays.stream(exportTimesMs, 0, columns.size).max().orElseThrow();
  }

  long getExportTimeMs(int row) {
    return exportTimesMs[row];
  }

  /** Returns {@link LossyFlow#hashKey} of the row. */
  long getFlowHash(int row) {
    return flowHashes[row];
  }

  /** Returns {@link LossyFlow#hashKey} of the row's opposite direction. */
  long computeReverseHash(int row) {
    return LossyFlow.hashKey(
        foldDestination(row),
        foldSource(row),
        columns.destinationPort[row],
        columns.sourcePort[row],
        windowStartMs);
  }

  private long foldSource(int row) {
    return LossyFlow.foldAddress(columns.sourceHigh[row], columns.sourceLow[row]);
  }

  private long foldDestination(int row) {
    return LossyFlow.foldAddress(columns.destinationHigh[row], columns.destinationLow[row]);
  }

  private void unpackMessages(MessageList messages, int first, int end, int rowCount) {
    exportTimesMs = LongArrays.grow(exportTimesMs, rowCount, 0);
    flowHashes = LongArrays.grow(flowHashes, rowCount, 0);
    nextRows = IntArrays.grow(nextRows, rowCount, 0);
    columns.clear();
    RecordUnpacker unpacker = columns.startUnpacking(rowCount);
    for (int index = first; index < end; index++) {
      int firstRow = columns.size;
      if (messages.getMessage(index, message).getRowCount() > 0) {
        unpacker.addMessage(message);
        Arrays.fill(exportTimesMs, firstRow, columns.size, message.getExportTimeMs());
      }
    }
    unpacker.finishRows();
  }

  /** A flow is told from the switch's other flows by a hash of 64 bits. */
  private void groupRows() {
    firstRows.clear();
    for (int row = 0; row < columns.size; row++) {
      flowHashes[row] =
          LossyFlow.hashKey(
              foldSource(row),
              foldDestination(row),
              columns.sourcePort[row],
              columns.destinationPort[row],
              windowStartMs);
    }
    Long2IntOpenHashMap lastRows = new Long2IntOpenHashMap(2 * columns.size);
    lastRows.defaultReturnValue(NO_ROW);
    for (int row = 0; row < columns.size; row++) {
      long metering =
          (long) columns.egressIfindex[row] << Integer.SIZE | columns.samplingInterval[row];
      int kind =
          (columns.flags[row] & (FlowRecord.EGRESS | FlowRecord.NOT_FORWARDED)) << Byte.SIZE
              | columns.protocol[row];
      int previousRow = lastRows.put(flowHashes[row] + HashCommon.mix(metering) + kind, row);
      nextRows[row] = NO_ROW;
      if (previousRow == NO_ROW) {
        firstRows.add(row);
      } else {
        nextRows[previousRow] = row;
      }
    }
  }
}
