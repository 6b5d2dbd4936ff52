package io.waveline.flow;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Flow records as reusable primitive columns, each with the meaning of the {@link FlowRecord} field
 * of the same name. Counters are never negative and {@code startUs <= endUs}. Appending may replace
 * the arrays, so read the fields again after it.
 */
public final class RecordColumns {
  /** The number of valid rows. */
  public int size;

  public long[] sourceHigh = {};
  public long[] sourceLow = {};
  public long[] destinationHigh = {};
  public long[] destinationLow = {};
  public int[] sourcePort = {};
  public int[] destinationPort = {};
  public int[] protocol = {};
  public int[] classOfService = {};
  public int[] tcpFlags = {};
  public int[] tcpSequence = {};
  public int[] sampleDetails = {};
  public long[] octets = {};
  public long[] packets = {};
  public long[] startUs = {};
  public long[] endUs = {};
  public int[] timeResolutionUs = {};
  public int[] ingressIfindex = {};
  public int[] egressIfindex = {};
  public int[] samplingInterval = {};
  public int[] flags = {};

  private final RecordUnpacker unpacker = new RecordUnpacker(this);

  public RecordColumns() {
    this(1024);
  }

  public RecordColumns(int initialCapacity) {
    resizeColumns(initialCapacity);
  }

  public void clear() {
    size = 0;
  }

  /** Begins to append messages that have at most {@code maxRowCount} rows in all. */
  public RecordUnpacker startUnpacking(int maxRowCount) {
    reserveRows(maxRowCount);
    unpacker.startRows(maxRowCount);
    return unpacker;
  }

  public int getCapacity() {
    return flags.length;
  }

  /** Returns whether {@code row} exists and has {@link FlowRecord#REVERSE}. */
  public boolean isReverseRow(int row) {
    return row < size && (flags[row] & FlowRecord.REVERSE) != 0;
  }

  /** Copies row {@code index} into {@code record} and returns {@code record}. */
  public FlowRecord readRecord(int index, FlowRecord record) {
    record.sourceHigh = sourceHigh[index];
    record.sourceLow = sourceLow[index];
    record.destinationHigh = destinationHigh[index];
    record.destinationLow = destinationLow[index];
    record.sourcePort = sourcePort[index];
    record.destinationPort = destinationPort[index];
    record.protocol = protocol[index];
    record.classOfService = classOfService[index];
    record.tcpFlags = tcpFlags[index];
    record.tcpSequence = tcpSequence[index];
    record.sampleDetails = sampleDetails[index];
    record.octets = octets[index];
    record.packets = packets[index];
    record.startUs = startUs[index];
    record.endUs = endUs[index];
    record.timeResolutionUs = timeResolutionUs[index];
    record.ingressIfindex = ingressIfindex[index];
    record.egressIfindex = egressIfindex[index];
    record.samplingInterval = samplingInterval[index];
    record.flags = flags[index];
    return record;
  }

  /** Replaces the rows with {@code rowCount} rows of {@code source}, from {@code firstRow} on. */
  public void setRows(RecordColumns source, int firstRow, int rowCount) {
    clear();
    reserveRows(rowCount);
    size = rowCount;
    System.arraycopy(source.sourceHigh, firstRow, sourceHigh, 0, rowCount);
    System.arraycopy(source.sourceLow, firstRow, sourceLow, 0, rowCount);
    System.arraycopy(source.destinationHigh, firstRow, destinationHigh, 0, rowCount);
    System.arraycopy(source.destinationLow, firstRow, destinationLow, 0, rowCount);
    System.arraycopy(source.sourcePort, firstRow, sourcePort, 0, rowCount);
    System.arraycopy(source.destinationPort, firstRow, destinationPort, 0, rowCount);
    System.arraycopy(source.protocol, firstRow, protocol, 0, rowCount);
    System.arraycopy(source.classOfService, firstRow, classOfService, 0, rowCount);
    System.arraycopy(source.tcpFlags, firstRow, tcpFlags, 0, rowCount);
    System.arraycopy(source.tcpSequence, firstRow, tcpSequence, 0, rowCount);
    System.arraycopy(source.sampleDetails, firstRow, sampleDetails, 0, rowCount);
    System.arraycopy(source.octets, firstRow, octets, 0, rowCount);
    System.arraycopy(source.packets, firstRow, packets, 0, rowCount);
    System.arraycopy(source.startUs, firstRow, startUs, 0, rowCount);
    System.arraycopy(source.endUs, firstRow, endUs, 0, rowCount);
    System.arraycopy(source.timeResolutionUs, firstRow, timeResolutionUs, 0, rowCount);
    System.arraycopy(source.ingressIfindex, firstRow, ingressIfindex, 0, rowCount);
    System.arraycopy(source.egressIfindex, firstRow, egressIfindex, 0, rowCount);
    System.arraycopy(source.samplingInterval, firstRow, samplingInterval, 0, rowCount);
    System.arraycopy(source.flags, firstRow, flags, 0, rowCount);
  }

  /** Compares durations instead of times, which shift with each announcement of a boot time. */
  boolean hasSameFlows(RecordColumns other) {
    return size == other.size
        && IntStream.range(0, size)
            .allMatch(row -> Arrays.equals(listFlowValues(row), other.listFlowValues(row)));
  }

  private long[] listFlowValues(int row) {
    return new long[] {
      sourceHigh[row],
      sourceLow[row],
      destinationHigh[row],
      destinationLow[row],
      sourcePort[row],
      destinationPort[row],
      protocol[row],
      classOfService[row],
      tcpFlags[row],
      octets[row],
      packets[row],
      endUs[row] - startUs[row],
      ingressIfindex[row],
      egressIfindex[row],
      samplingInterval[row],
      // Senders of earlier releases do not set this flag.
      flags[row] & ~FlowRecord.VENDOR_VALUE
    };
  }

  void reserveRows(int rowCount) {
    if (size + rowCount > getCapacity()) {
      resizeColumns(Math.max(size + rowCount, 2 * getCapacity()));
    }
  }

  private void resizeColumns(int capacity) {
    sourceHigh = Arrays.copyOf(sourceHigh, capacity);
    sourceLow = Arrays.copyOf(sourceLow, capacity);
    destinationHigh = Arrays.copyOf(destinationHigh, capacity);
    destinationLow = Arrays.copyOf(destinationLow, capacity);
    sourcePort = Arrays.copyOf(sourcePort, capacity);
    destinationPort = Arrays.copyOf(destinationPort, capacity);
    protocol = Arrays.copyOf(protocol, capacity);
    classOfService = Arrays.copyOf(classOfService, capacity);
    tcpFlags = Arrays.copyOf(tcpFlags, capacity);
    tcpSequence = Arrays.copyOf(tcpSequence, capacity);
    sampleDetails = Arrays.copyOf(sampleDetails, capacity);
    octets = Arrays.copyOf(octets, capacity);
    packets = Arrays.copyOf(packets, capacity);
    startUs = Arrays.copyOf(startUs, capacity);
    endUs = Arrays.copyOf(endUs, capacity);
    timeResolutionUs = Arrays.copyOf(timeResolutionUs, capacity);
    ingressIfindex = Arrays.copyOf(ingressIfindex, capacity);
    egressIfindex = Arrays.copyOf(egressIfindex, capacity);
    samplingInterval = Arrays.copyOf(samplingInterval, capacity);
    flags = Arrays.copyOf(flags, capacity);
  }
}
