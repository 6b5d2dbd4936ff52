package io.waveline.flow;

import static io.waveline.flow.MessageLayout.CLASS_OF_SERVICE_SHIFT;
import static io.waveline.flow.MessageLayout.EXTENDED_FLAGS_MASK;
import static io.waveline.flow.MessageLayout.EXTENDED_FLAGS_SHIFT;
import static io.waveline.flow.MessageLayout.MAX_EXTENDED_INTERVAL;
import static io.waveline.flow.MessageLayout.PROTOCOL_SHIFT;
import static io.waveline.flow.MessageLayout.RECORD_FLAGS_MASK;
import static io.waveline.flow.MessageLayout.RECORD_FLAGS_SHIFT;
import static io.waveline.flow.MessageLayout.RESOLUTION_SHIFT;
import static io.waveline.flow.MessageLayout.SAMPLING_SHIFT;

import java.util.Arrays;

/**
 * Unpacks messages into columns in two passes. The first separates the bit fields of each message.
 * The second converts them for all messages together, in loops that are long enough to be
 * vectorized (journal/decisions/column-unpacking.md).
 */
public final class RecordUnpacker {
  /** Covers the year 3000, and keeps sums and differences of garbage times from overflowing. */
  private static final long TIME_MASK = (1L << 55) - 1;

  private final RecordColumns columns;
  private final RowReader rows = new RowReader();

  private long[] attributeWords = {};

  /** By row: the export time in milliseconds, above 16 bits with its remainder in the second. */
  private long[] exportTimes = {};

  /** The rows from this one on have had only the first pass. */
  private int firstRow;

  RecordUnpacker(RecordColumns columns) {
    this.columns = columns;
  }

  /** Prepares for messages with at most {@code rowCount} rows in all. */
  void startRows(int rowCount) {
    firstRow = columns.size;
    if (attributeWords.length < columns.getCapacity()) {
      attributeWords = new long[columns.getCapacity()];
      exportTimes = new long[columns.getCapacity()];
    }
    Arrays.fill(columns.sourceHigh, firstRow, firstRow + rowCount, 0);
    Arrays.fill(columns.destinationHigh, firstRow, firstRow + rowCount, 0);
    Arrays.fill(columns.tcpSequence, firstRow, firstRow + rowCount, 0);
    Arrays.fill(columns.sampleDetails, firstRow, firstRow + rowCount, 0);
  }

  /** Adds {@link FlowMessage#getRowCount} rows, which are valid after {@link #finishRows}. */
  public void addMessage(FlowMessage message) {
    int rowCount = message.getRowCount();
    if (rowCount == 0) {
      return;
    }
    rows.wrap(message.getData(), message.getRecordSectionOffset(), columns.size, rowCount);
    rows.readKeys(message.getAddressBaseLow(), message.getAttributeBase(), columns, attributeWords);
    rows.readAgesAndInterfaces(columns, columns.endUs);
    rows.readNumbers(message.getMantissasEnd(), columns, columns.sourcePort, columns.startUs);
    rows.readRareFields(message.getAddressBaseHigh(), columns);
    if (message.hasSecondBase()) {
      rows.applySecondBase(
          message.getMantissasEnd(),
          message.getAddressBaseHigh() ^ message.getSecondBaseHigh(),
          message.getAddressBaseLow() ^ message.getSecondBaseLow(),
          columns);
    }

    long exportTimeMs = message.getExportTimeMs();
    Arrays.fill(
        exportTimes,
        columns.size,
        columns.size + rowCount,
        exportTimeMs << Short.SIZE | exportTimeMs % 1000);
    columns.size += rowCount;
  }

  /** Completes the rows of the added messages. It is the last call. */
  public void finishRows() {
    splitPorts(firstRow, columns.size);
    splitHeaderFields(firstRow, columns.size);
    splitFlags(firstRow, columns.size);
    convertTimes(firstRow, columns.size);
  }

  private void splitPorts(int firstRow, int endRow) {
    int[] sourcePorts = columns.sourcePort;
    int[] destinationPorts = columns.destinationPort;
    for (int row = firstRow; row < endRow; row++) {
      int ports = sourcePorts[row];
      sourcePorts[row] = ports & 0xffff;
      destinationPorts[row] = ports >>> Short.SIZE;
    }
  }

  /** Leaves the halves of the attributes in the columns of the flags and of the intervals. */
  private void splitHeaderFields(int firstRow, int endRow) {
    RecordColumns columns = this.columns;
    for (int row = firstRow; row < endRow; row++) {
      long attributes = attributeWords[row];
      columns.flags[row] = (int) attributes;
      columns.samplingInterval[row] = (int) (attributes >>> SAMPLING_SHIFT);
    }
    for (int row = firstRow; row < endRow; row++) {
      int low = columns.flags[row];
      columns.tcpFlags[row] = low & 0xff;
      columns.classOfService[row] = low >>> CLASS_OF_SERVICE_SHIFT & 0xff;
      columns.protocol[row] = low >>> PROTOCOL_SHIFT & 0xff;
    }
    for (int row = firstRow; row < endRow; row++) {
      int low = columns.flags[row];
      // The codes 1, 2 and 3 are microseconds, milliseconds and seconds.
      int isOdd = low >>> RESOLUTION_SHIFT & 1;
      columns.timeResolutionUs[row] =
          isOdd
              + (low >> 31
                  & (FlowRecord.MILLISECONDS
                      + isOdd * (FlowRecord.SECONDS - FlowRecord.MILLISECONDS - 1)));
    }
  }

  private void splitFlags(int firstRow, int endRow) {
    int[] flags = columns.flags;
    int[] intervals = columns.samplingInterval;
    for (int row = firstRow; row < endRow; row++) {
      int high = intervals[row];
      flags[row] =
          (flags[row] >>> RECORD_FLAGS_SHIFT & RECORD_FLAGS_MASK)
              | (high >>> (EXTENDED_FLAGS_SHIFT - SAMPLING_SHIFT)
                  & EXTENDED_FLAGS_MASK
                  & high >> 31);
    }
    for (int row = firstRow; row < endRow; row++) {
      int high = intervals[row];
      intervals[row] = high & (~(high >> 31) | MAX_EXTENDED_INTERVAL);
    }
  }

  /** So far the end times are encoded ages, and the start times are durations. */
  private void convertTimes(int firstRow, int endRow) {
    long[] starts = columns.startUs;
    long[] ends = columns.endUs;
    int[] resolutionsUs = columns.timeResolutionUs;
    for (int row = firstRow; row < endRow; row++) {
      long age = ends[row];
      ends[row] = ((age >>> 1) ^ -(age & 1)) * resolutionsUs[row];
    }
    for (int row = firstRow; row < endRow; row++) {
      long exportTime = exportTimes[row];
      // Times in seconds count from the whole export second.
      long remainderMask =
          (FlowRecord.MILLISECONDS - (long) resolutionsUs[row]) >>> (Long.SIZE - Short.SIZE);
      ends[row] =
          TIME_MASK
              & (((exportTime >>> Short.SIZE) - (exportTime & remainderMask)) * 1000 - ends[row]);
    }
    for (int row = firstRow; row < endRow; row++) {
      starts[row] = ends[row] - (TIME_MASK & (starts[row] * resolutionsUs[row]));
    }
  }
}
