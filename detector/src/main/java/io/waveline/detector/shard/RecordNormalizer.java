package io.waveline.detector.shard;

import io.waveline.common.IpAddress;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.rounds.SliceSample;
import io.waveline.detector.rounds.UnknownLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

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

  private final FabricLayout layout;
  private final Int2ObjectMap<ExporterCorrection> corrections;
  private final ExportTally tally;
  private final UnknownLoadScan unknownLoads;
  private final double maxOctetsPerUs;

  /** A record with at most this many octets has a possible rate, whatever its duration. */
  private final long maxUncheckedOctets;

  RecordNormalizer(
      Topology topology, Int2ObjectMap<ExporterCorrection> corrections, ExportTally tally) {
    this.corrections = corrections;
    this.tally = tally;
    layout = FabricLayout.of(topology);
    unknownLoads = new UnknownLoadScan(layout, tally);
    maxOctetsPerUs =
        MAX_RATE_FACTOR * Math.max(MIN_SPEED_GBPS, layout.getMaxRackSpeedGbps()) * 1e3 / 8;
    maxUncheckedOctets = (long) (maxOctetsPerUs * DURATION_TOLERANCE_US);
  }

  /** Normalizes the rows from {@code firstRow} on, which are one message of {@code exporter}. */
  void normalizeRows(RecordColumns columns, int firstRow, FlowMessage message, int exporter) {
    if (message.getUndecodedBytes() > 0) {
      tally.addUnknownLoad(exporter, UnknownLoad.UNDECODED_DATA, Double.POSITIVE_INFINITY);
    }
    unknownLoads.scanRows(columns, firstRow, exporter);
    if (message.getProtocol() != ExportProtocol.SFLOW5) {
      markIncompleteRecords(columns, firstRow, exporter);
      countSharedEnds(columns, firstRow, message, exporter);
    }

    countMultipliedRecords(columns, firstRow, exporter);

    long exportUs = 1000 * message.getExportTimeMs();
    for (int row = firstRow; row < columns.size; row++) {
      long octets = columns.octets[row];
      long packets = columns.packets[row];
      long margins =
          (MIN_SLICE_US - (columns.endUs[row] - columns.startUs[row]))
              | computeTimeMargins(columns.endUs[row], exportUs)
              | (MAX_SAMPLING_INTERVAL - Integer.toUnsignedLong(columns.samplingInterval[row]))
              | (maxUncheckedOctets - octets)
              | (octets - packets)
              | (packets - (octets >> MAX_PACKET_OCTET_BITS));
      if (margins < 0) {
        inspectRecord(columns, firstRow, row, exportUs, exporter);
      }
    }

    ExporterCorrection correction = corrections.get(exporter);
    for (int row = firstRow; correction.sliceSeconds() > 0 && row < columns.size; row++) {
      if (correction.hasFlag(ExporterCorrection.HAS_TOTAL_COUNTERS)) {
        columns.flags[row] |= FlowRecord.CUMULATIVE_COUNTERS;
      }
      restoreSliceStart(columns, row, correction.sliceSeconds() * SECOND_US);
    }
    for (int row = firstRow; correction.intervalFactor() < 1 && row < columns.size; row++) {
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
  private void countMultipliedRecords(RecordColumns columns, int firstRow, int exporter) {
    for (int row = firstRow; row < columns.size; row++) {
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
  private void countSharedEnds(
      RecordColumns columns, int firstRow, FlowMessage message, int exporter) {
    for (int row = firstRow + 1;
        row < columns.size && columns.endUs[row] == columns.endUs[firstRow];
        row++) {
      long durationUs = columns.endUs[row] - columns.startUs[row];
      if (columns.endUs[row] >= 1000 * message.getExportTimeMs()
          && columns.timeResolutionUs[row] < SECOND_US
          && durationUs > MAX_CLOCK_TICK_US
          && durationUs < MIN_SLICE_US
          && durationUs % SECOND_US != 0) {
        tally.getExporterRow(exporter)[ExporterCounts.SHARED_END_RECORDS]++;
      }
    }
  }

  /** Returns a negative number if {@code endUs} is implausible. */
  private static long computeTimeMargins(long endUs, long exportUs) {
    return (exportUs + MAX_LEAD_US - endUs) | (endUs - exportUs + MAX_AGE_US);
  }

  private static boolean isIncomplete(RecordColumns columns, int row) {
    return (columns.octets[row] == 0 && !columns.isReverseRow(row + 1))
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

  private void markIncompleteRecords(RecordColumns columns, int firstRow, int exporter) {
    for (int row = firstRow; row < columns.size; row++) {
      if (isIncomplete(columns, row)) {
        tally.addIncompleteRecord(exporter);
      }
      if (lacksFlowKey(columns, row)) {
        unknownLoads.addKeylessRecord(columns, row, exporter);
        discardCounters(columns, row);
        columns.ingressIfindex[row] = 0;
        columns.egressIfindex[row] = 0;
      }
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

  private void inspectRecord(
      RecordColumns columns, int firstRow, int row, long exportUs, int exporter) {
    if (Integer.toUnsignedLong(columns.samplingInterval[row]) > MAX_SAMPLING_INTERVAL) {
      columns.samplingInterval[row] = 0;
      discardImpossibleCounters(columns, row, exporter);
    } else if (hasImpossibleCounters(columns, firstRow, row, exporter)) {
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
  private boolean hasImpossibleCounters(
      RecordColumns columns, int firstRow, int row, int exporter) {
    long octets = columns.octets[row];
    long packets = columns.packets[row];
    if (octets > 0
        && packets > 0
        && (packets > octets || octets >> MAX_PACKET_OCTET_BITS > packets)) {
      return true;
    }
    long durationUs = columns.endUs[row] - columns.startUs[row];
    double maxOctets = maxOctetsPerUs * (durationUs + DURATION_TOLERANCE_US);
    if (octets > maxOctets && !hasSubsecondDuration(columns, firstRow)) {
      maxOctets = maxOctetsPerUs * (durationUs == 0 ? UNTIMED_DURATION_US : durationUs + SECOND_US);
    }
    if (octets <= maxOctets || octets > MAX_SCALE_FACTOR * maxOctets) {
      return octets > maxOctets;
    }
    tally.addOverspeedRecord(exporter);
    return !corrections.get(exporter).hasFlag(ExporterCorrection.SCALES_COUNTERS);
  }

  /** Returns whether the message shows a clock that is finer than seconds. */
  private static boolean hasSubsecondDuration(RecordColumns columns, int firstRow) {
    for (int row = firstRow; row < columns.size; row++) {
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
