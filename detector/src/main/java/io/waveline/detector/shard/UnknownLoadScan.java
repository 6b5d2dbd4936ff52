package io.waveline.detector.shard;

import io.waveline.detector.rounds.UnknownLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;

/** Resolves the sampling interval of records, and tallies those whose load is not known. */
final class UnknownLoadScan {
  /** After the scan, a record with one of these flags can stand for any number of bytes. */
  static final int UNKNOWN_SIZE_FLAGS = FlowRecord.UNDECODED_COUNTERS | FlowRecord.UNKNOWN_SAMPLING;

  static final int DOUBT_FLAGS = UNKNOWN_SIZE_FLAGS | FlowRecord.VENDOR_VALUE;

  private static final double JUMBO_FRAME_OCTETS = 9216;

  private final FabricLayout layout;
  private final ExportTally tally;

  UnknownLoadScan(FabricLayout layout, ExportTally tally) {
    this.layout = layout;
    this.tally = tally;
  }

  /**
   * Returns whether {@link #scanRow} changes no row that has octets and no {@link #DOUBT_FLAGS}.
   */
  boolean usesStatedIntervals(int exporter) {
    return layout.hasSamplingInterval(exporter) && !layout.isSamplingVerified(exporter);
  }

  void scanRow(RecordColumns columns, int row, int exporter) {
    if (!usesStatedIntervals(exporter)
        || (columns.flags[row] & DOUBT_FLAGS) != 0
        || columns.octets[row] == 0) {
      resolveSampling(columns, row, exporter);
      checkCounters(columns, row, exporter);
    }
  }

  /** Tallies a record whose path cannot be traced. */
  void addKeylessRecord(RecordColumns columns, int row, int exporter) {
    addUnknownOctets(
        columns, row, exporter, UnknownLoad.MISSING_FLOW_KEYS, (double) columns.octets[row]);
  }

  private void resolveSampling(RecordColumns columns, int row, int exporter) {
    int stated = columns.samplingInterval[row];
    int listed = layout.hasSamplingInterval(exporter) ? layout.getSamplingInterval(exporter) : 0;
    boolean isDoubted = (columns.flags[row] & FlowRecord.UNKNOWN_SAMPLING) != 0;
    boolean isKnown;
    if (listed > 0 && (isDoubted || layout.isSamplingVerified(exporter))) {
      columns.samplingInterval[row] = listed;
      // The inventory confirms an expired interval, or completes an algorithm without parameters.
      isKnown =
          layout.isSamplingVerified(exporter) || (stated == 0 ? listed > 1 : listed == stated);
    } else {
      isKnown = !isDoubted && (stated > 0 || listed > 0);
    }
    columns.flags[row] &= ~FlowRecord.UNKNOWN_SAMPLING;
    if (!isKnown) {
      columns.flags[row] |= FlowRecord.UNKNOWN_SAMPLING;
      tally.addUnknownLoad(exporter, UnknownLoad.UNKNOWN_SAMPLING, Double.POSITIVE_INFINITY);
    }
  }

  private void checkCounters(RecordColumns columns, int row, int exporter) {
    boolean hasOnlyPackets = columns.octets[row] == 0 && columns.packets[row] > 0;
    int unboundedFlags =
        FlowRecord.UNDECODED_COUNTERS
            | FlowRecord.MISSING_COUNTERS
            | (layout.isCountersVerified(exporter) ? 0 : FlowRecord.VENDOR_VALUE);
    if ((columns.flags[row] & unboundedFlags) != 0) {
      addUnknownOctets(
          columns, row, exporter, UnknownLoad.UNDECODED_COUNTERS, Double.POSITIVE_INFINITY);
    } else if (hasOnlyPackets) {
      addUnknownOctets(
          columns,
          row,
          exporter,
          UnknownLoad.UNDECODED_COUNTERS,
          JUMBO_FRAME_OCTETS * (double) columns.packets[row]);
    }
  }

  private void addUnknownOctets(
      RecordColumns columns, int row, int exporter, UnknownLoad cause, double maxOctets) {
    double maxBytes =
        maxOctets * layout.resolveSamplingInterval(exporter, columns.samplingInterval[row]);
    tally.addUnknownLoad(exporter, cause, maxBytes);
    if (layout.isSignificantLoad(exporter, maxBytes)) {
      columns.flags[row] |= FlowRecord.UNDECODED_COUNTERS;
    }
  }
}
