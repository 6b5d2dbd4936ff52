package io.waveline.detector.shard;

import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.common.IpAddress;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.rounds.SliceSample;
import io.waveline.detector.rounds.UnknownLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;

/**
 * Rewrites decoded rows as a conforming switch would have exported them: it removes impossible
 * counters and times, and applies the switch's {@link ExporterCorrection}. No message depends on
 * another.
 */
final class RecordNormalizer {
  private static final long SECOND_US = 1_000_000;

  /**
   * Shorter records are not slices of a switch with the required active timeout or a longer one.
   */
  private static final long MIN_SLICE_US = 9 * SECOND_US;

  private static final int MAX_PACKET_OCTET_BITS = 16;

  /** Counters are impossible above this multiple of the rate of the fastest link of any rack. */
  private static final double MAX_RATE_FACTOR = 1.25;

  /** A switch that scales its counters may exceed that rate by this factor. */
  private static final double MAX_SCALE_FACTOR = 1 << 14;

  /** Keeps an inventory with understated speeds from discarding real records. */
  private static final double MIN_SPEED_GBPS = 10;

  private static final long DURATION_TOLERANCE_US = 10_000;

  /** The time allowed for a record without timestamps, or whose switch has a coarse clock. */
  private static final long UNTIMED_DURATION_US = 60 * SECOND_US;

  /** Flows within one tick of a coarse clock have equal ends even if they are exported at once. */
  private static final long MAX_CLOCK_TICK_US = 100_000;

  private static final int FIN_OR_RST = 0x05;

  /** After this many slices, the drift of a cache scan hides whether a slice was a full one. */
  private static final int MAX_PERIODIC_SLICE_COUNT = 4;

  private static final long SLICE_TOLERANCE_US = 250_000;

  /** A record that ends earlier than this before its export, or lasts longer, is only load. */
  private static final long MAX_AGE_US = 120 * SECOND_US;

  /** Export times are whole seconds, and a line card's clock may be ahead of the exporter's. */
  private static final long MAX_LEAD_US = 6 * SECOND_US;

  private static final int MAX_SAMPLING_INTERVAL = 1 << 24;
  private static final int UDP = 17;

  private final Topology topology;
  private final FabricLayout layout;
  private final Int2ObjectMap<ExporterCorrection> corrections;
  private final ExportTally tally;
  private final UnknownLoadScan unknownLoads;
  private final double maxOctetsPerUs;
  private final long[] margins = new long[CAPACITY];
  private final RowSelection selection = new RowSelection();

  /** A record with at most this many octets has a possible rate, whatever its duration. */
  private final long maxUncheckedOctets;

  RecordNormalizer(
      Topology topology, Int2ObjectMap<ExporterCorrection> corrections, ExportTally tally) {
    this.topology = topology;
    this.corrections = corrections;
    this.tally = tally;
    layout = FabricLayout.of(topology);
    unknownLoads = new UnknownLoadScan(layout, tally);
    maxOctetsPerUs =
        MAX_RATE_FACTOR * Math.max(MIN_SPEED_GBPS, layout.getMaxRackSpeedGbps()) * 1e3 / 8;
    maxUncheckedOctets = (long) (maxOctetsPerUs * DURATION_TOLERANCE_US);
  }

  void checkUndecodedData(FlowMessage message, int exporter) {
    if (message.getUndecodedBytes() > 0) {
      tally.addUnknownLoad(exporter, UnknownLoad.UNDECODED_DATA, Double.POSITIVE_INFINITY);
    }
  }

  /** Vectorized loops over the whole chunk find the few rows that need their message. */
  void normalizeChunk(RecordColumns columns, List<MessageRows> messages, long[] exportTimesMs) {
    markMissingValues(columns, columns.size);
    boolean hasMissingValues = combineMargins(columns.size) < 0;
    for (MessageRows message : messages) {
      boolean isOrdinary = unknownLoads.usesStatedIntervals(message.exporter);
      for (int row = message.firstRow;
          (hasMissingValues || !isOrdinary) && row < message.endRow;
          row++) {
        if (margins[row] < 0 || !isOrdinary) {
          unknownLoads.scanRow(columns, row, message.exporter);
          markIncompleteRecord(columns, message, row);
        }
      }
      if (!message.isSflow) {
        countSharedEnds(columns, message);
      }
      countMultipliedRecords(columns, message);
    }

    computeMargins(columns, columns.size, exportTimesMs);
    int count = selectNegativeMargins(columns.size);
    int position = 0;
    for (MessageRows message : messages) {
      for (; position < count && selection.rows[position] < message.endRow; position++) {
        inspectRecord(columns, message, selection.rows[position]);
      }
      applyCorrection(columns, message);
    }
    if (mayHaveLogicalInterfaces(columns)) {
      messages.forEach(message -> replaceUnlistedPorts(columns, message));
    }
  }

  private static boolean mayHaveLogicalInterfaces(RecordColumns columns) {
    int bits = 0;
    for (int row = 0; row < columns.size; row++) {
      bits |= columns.tcpSequence[row];
    }
    return bits != 0;
  }

  /** Reports the logical egress interface where the inventory lists a LAG as one link. */
  private void replaceUnlistedPorts(RecordColumns columns, MessageRows message) {
    for (int row = message.firstRow;
        message.exporter != Topology.NONE && row < message.endRow;
        row++) {
      if ((columns.flags[row] & FlowRecord.HAS_TCP_SEQUENCE) == 0
          && columns.tcpSequence[row] != 0
          && topology.findEgressLink(message.exporter, columns.egressIfindex[row])
              == Topology.NONE) {
        columns.egressIfindex[row] = columns.tcpSequence[row];
      }
    }
  }

  /** Gives a negative margin to each row that may be incomplete or of unknown size. */
  private void markMissingValues(RecordColumns columns, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      margins[row] =
          -(columns.flags[row] & UnknownLoadScan.DOUBT_FLAGS)
              | (columns.timeResolutionUs[row] - 1)
              | (columns.protocol[row] - 1)
              | ((columns.sourcePort[row] | columns.destinationPort[row]) - 1);
    }
    for (int row = 0; row < rowCount; row++) {
      margins[row] |=
          (columns.octets[row] - 1)
              | ((columns.sourceLow[row] & 0xffffffffL) - 1)
              | ((columns.destinationLow[row] & 0xffffffffL) - 1);
    }
  }

  /** Gives a negative margin to each row that may be a slice or have an impossible value. */
  private void computeMargins(RecordColumns columns, int rowCount, long[] exportTimesMs) {
    for (int row = 0; row < rowCount; row++) {
      long endUs = columns.endUs[row];
      margins[row] =
          (MIN_SLICE_US - (endUs - columns.startUs[row]))
              | computeTimeMargins(endUs, 1000 * exportTimesMs[row]);
    }
    for (int row = 0; row < rowCount; row++) {
      long octets = columns.octets[row];
      long packets = columns.packets[row];
      margins[row] |=
          (MAX_SAMPLING_INTERVAL - (long) columns.samplingInterval[row])
              | (maxUncheckedOctets - octets)
              | (octets - packets)
              | (packets - (octets >> MAX_PACKET_OCTET_BITS));
    }
  }

  private long combineMargins(int rowCount) {
    long bits = 0;
    for (int row = 0; row < rowCount; row++) {
      bits |= margins[row];
    }
    return bits;
  }

  private int selectNegativeMargins(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      selection.marks[row] = (byte) (margins[row] >>> 63);
    }
    return selection.selectMarkedRows(rowCount);
  }

  private void applyCorrection(RecordColumns columns, MessageRows message) {
    int exporter = message.exporter;
    ExporterCorrection correction = corrections.get(exporter);
    for (int row = message.firstRow; correction.sliceSeconds() > 0 && row < message.endRow; row++) {
      if (correction.hasFlag(ExporterCorrection.HAS_TOTAL_COUNTERS)) {
        columns.flags[row] |= FlowRecord.CUMULATIVE_COUNTERS;
      }
      restoreSliceStart(columns, row, correction.sliceSeconds() * SECOND_US);
    }
    for (int row = message.firstRow;
        correction.intervalFactor() < 1 && row < message.endRow;
        row++) {
      if (correction.rescalesCounters()) {
        scaleCounters(columns, row, correction.intervalFactor());
      } else {
        int interval = getStatedInterval(columns, row, exporter);
        columns.samplingInterval[row] =
            Math.max(1, Math.round(interval * correction.intervalFactor()));
      }
    }
  }

  private int getStatedInterval(RecordColumns columns, int row, int exporter) {
    return layout.resolveSamplingInterval(exporter, columns.samplingInterval[row]);
  }

  /** A switch multiplies all of its counters or none, so the count ends at the first other one. */
  private void countMultipliedRecords(RecordColumns columns, MessageRows message) {
    int exporter = message.exporter;
    for (int row = message.firstRow; row < message.endRow; row++) {
      int interval = getStatedInterval(columns, row, exporter);
      if (interval <= 1
          || columns.packets[row] < interval
          || columns.packets[row] % interval != 0) {
        return;
      }
      tally.getExporterRow(exporter)[ExporterCounts.MULTIPLIED_RECORDS]++;
    }
  }

  /** A switch ends all of its records at their export or none, so the count ends at another end. */
  private void countSharedEnds(RecordColumns columns, MessageRows message) {
    for (int row = message.firstRow + 1;
        row < message.endRow && columns.endUs[row] == columns.endUs[message.firstRow];
        row++) {
      long durationUs = columns.endUs[row] - columns.startUs[row];
      if (columns.endUs[row] >= message.exportUs
          && columns.timeResolutionUs[row] < SECOND_US
          && durationUs > MAX_CLOCK_TICK_US
          && durationUs < MIN_SLICE_US
          && durationUs % SECOND_US != 0) {
        tally.getExporterRow(message.exporter)[ExporterCounts.SHARED_END_RECORDS]++;
      }
    }
  }

  /** Returns a negative number if {@code endUs} is implausible. */
  private static long computeTimeMargins(long endUs, long exportUs) {
    return (exportUs + MAX_LEAD_US - endUs) | (endUs - exportUs + MAX_AGE_US);
  }

  private static boolean isIncomplete(RecordColumns columns, MessageRows message, int row) {
    return (columns.octets[row] == 0
            && (row + 1 == message.endRow || !columns.isReverseRow(row + 1)))
        || columns.timeResolutionUs[row] == 0
        || lacksFlowKey(columns, row);
  }

  /** Without its addresses, protocol and ports, a record would be traced along a wrong path. */
  private static boolean lacksFlowKey(RecordColumns columns, int row) {
    int protocol = columns.protocol[row];
    return protocol == 0
        || (columns.sourceHigh[row] | columns.sourceLow[row] | columns.destinationLow[row]) == 0
        || columns.sourceLow[row] == IpAddress.IPV4_PREFIX
        || columns.destinationLow[row] == IpAddress.IPV4_PREFIX
        || ((columns.sourcePort[row] | columns.destinationPort[row]) == 0
            && (protocol == RecordTraits.TCP || protocol == UDP));
  }

  private void markIncompleteRecord(RecordColumns columns, MessageRows message, int row) {
    if (message.isSflow || !isIncomplete(columns, message, row)) {
      return;
    }
    tally.addIncompleteRecord(message.exporter);
    if (lacksFlowKey(columns, row)) {
      unknownLoads.addKeylessRecord(columns, row, message.exporter);
      discardCounters(columns, row);
      columns.ingressIfindex[row] = 0;
      columns.egressIfindex[row] = 0;
    }
  }

  private static void discardCounters(RecordColumns columns, int row) {
    columns.octets[row] = 0;
    columns.packets[row] = 0;
    columns.flags[row] |= FlowRecord.MISSING_COUNTERS;
  }

  /** The inventory's speeds may be wrong instead, so the flow's size is unknown, and not zero. */
  private void discardImpossibleCounters(RecordColumns columns, int row, int exporter) {
    discardCounters(columns, row);
    columns.flags[row] |= FlowRecord.UNDECODED_COUNTERS;
    tally.addImpossibleRecord(exporter);
  }

  /** A counter that is not 0 remains at least 1. */
  private static void scaleCounters(RecordColumns columns, int row, double factor) {
    long octets = columns.octets[row];
    long packets = columns.packets[row];
    columns.octets[row] = Math.max(Long.signum(octets), Math.round(octets * factor));
    columns.packets[row] = Math.max(Long.signum(packets), Math.round(packets * factor));
  }

  private void inspectRecord(RecordColumns columns, MessageRows message, int row) {
    int exporter = message.exporter;
    long exportUs = message.exportUs;
    if (Integer.toUnsignedLong(columns.samplingInterval[row]) > MAX_SAMPLING_INTERVAL) {
      columns.samplingInterval[row] = 0;
      discardImpossibleCounters(columns, row, exporter);
    } else if (hasImpossibleCounters(columns, message, row)) {
      discardImpossibleCounters(columns, row, exporter);
    }

    long durationUs = columns.endUs[row] - columns.startUs[row];
    if (durationUs > MIN_SLICE_US) {
      long hash = HashCommon.mix(columns.startUs[row]) + columns.sourceLow[row];
      hash = HashCommon.mix(hash) + columns.destinationLow[row];
      hash = HashCommon.mix(hash) + (columns.sourcePort[row] << 16 | columns.destinationPort[row]);
      tally.addSliceSample(
          exporter,
          new SliceSample(
              (int) (HashCommon.murmurHash3(hash) >>> 33),
              (int) Math.min(SliceSample.FIELD_MASK, (durationUs + SECOND_US / 2) / SECOND_US),
              (int) (columns.endUs[row] / SECOND_US) & SliceSample.FIELD_MASK),
          Math.max(0, columns.octets[row]));
    }
    if (computeTimeMargins(columns.endUs[row], exportUs) < 0) {
      columns.startUs[row] = exportUs - durationUs;
      columns.endUs[row] = exportUs;
      columns.timeResolutionUs[row] = 0;
      tally.addMisdatedRecord(exporter);
    }
    if (durationUs > MAX_AGE_US && corrections.get(exporter).sliceSeconds() == 0) {
      // No active timeout saturates a sample, so such a start is repeated or corrupt.
      boolean isSlice = durationUs < SliceSample.FIELD_MASK * SECOND_US;
      restoreSliceStart(columns, row, isSlice ? MAX_AGE_US : MIN_SLICE_US);
      columns.timeResolutionUs[row] = 0;
    }
  }

  /** A counter of 0 is one that the template lacks. */
  private boolean hasImpossibleCounters(RecordColumns columns, MessageRows message, int row) {
    int exporter = message.exporter;
    long octets = columns.octets[row];
    long packets = columns.packets[row];
    if (octets > 0
        && packets > 0
        && (packets > octets || octets >> MAX_PACKET_OCTET_BITS > packets)) {
      return true;
    }
    long durationUs = columns.endUs[row] - columns.startUs[row];
    double maxOctets = maxOctetsPerUs * (durationUs + DURATION_TOLERANCE_US);
    if (octets > maxOctets && !hasSubsecondDuration(columns, message)) {
      maxOctets = maxOctetsPerUs * (durationUs == 0 ? UNTIMED_DURATION_US : durationUs + SECOND_US);
    }
    if (octets <= maxOctets || octets > MAX_SCALE_FACTOR * maxOctets) {
      return octets > maxOctets;
    }
    tally.addOverspeedRecord(exporter);
    return !corrections.get(exporter).hasFlag(ExporterCorrection.SCALES_COUNTERS);
  }

  /** Returns whether the message shows a clock that is finer than seconds. */
  private static boolean hasSubsecondDuration(RecordColumns columns, MessageRows message) {
    for (int row = message.firstRow; row < message.endRow; row++) {
      if ((columns.endUs[row] - columns.startUs[row]) % SECOND_US != 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Moves the start of a later slice from the flow's start to one active timeout before its end. A
   * flow's last slice is shorter by an unknown time, so it counts as load and has no throughput.
   */
  private static void restoreSliceStart(RecordColumns columns, int row, long sliceUs) {
    long ageUs = columns.endUs[row] - columns.startUs[row];
    if (ageUs <= sliceUs) {
      return;
    }
    columns.startUs[row] = columns.endUs[row] - sliceUs;
    if ((columns.flags[row] & FlowRecord.CUMULATIVE_COUNTERS) != 0) {
      scaleCounters(columns, row, (double) sliceUs / ageUs);
      columns.flags[row] &= ~FlowRecord.CUMULATIVE_COUNTERS;
      return;
    }
    boolean isPartialSlice =
        ageUs < MAX_PERIODIC_SLICE_COUNT * sliceUs
            && (ageUs + SLICE_TOLERANCE_US) % sliceUs > 2 * SLICE_TOLERANCE_US;
    if (isPartialSlice || (columns.tcpFlags[row] & FIN_OR_RST) != 0) {
      columns.timeResolutionUs[row] = 0;
    }
  }
}
