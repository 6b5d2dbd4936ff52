package io.waveline.detector.shard;

import static io.waveline.detector.shard.Predicates.testZero;
import static io.waveline.detector.shard.RecordTraits.ACK_ONLY;
import static io.waveline.detector.shard.RecordTraits.KNOWN_HOSTS;
import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.rounds.UnknownLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.scoring.HostProfile;
import io.waveline.fabric.HostSwitches;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Where on its path each record of a chunk was metered, as far as that is known without a trace.
 */
final class MeteringPoints {
  // The fields of a count word, each of which holds the rows of a chunk.
  private static final PackedField DESCENDING = new PackedField(0, 16);
  private static final PackedField OUTBOUND = DESCENDING.createNext(16);
  private static final PackedField RESPONSES = OUTBOUND.createNext(16);

  /** A mask that keeps a sum of octets from overflowing. */
  private static final long MAX_OCTETS = (1L << 42) - 1;

  /** An independent packet sampler also finds a flow with this many sampled packets. */
  private static final int MIN_SHARED_PACKET_COUNT = 16;

  /** The rows that do not come from the ingress of their source's switch, or lack a host. */
  final int[] laterRows = new int[CAPACITY];

  int laterRowCount;

  private final Topology topology;
  private final FabricLayout layout;
  private final Int2ObjectMap<ExporterCorrection> corrections;
  private final RecordColumns columns;
  private final int[] exporters;
  private final IntArrayList runStarts;
  private final RecordTraits traits;
  private final RecordScorer scorer;
  private final ReportedPorts ports;

  /** The {@link ExporterCorrection#flags} by switch index plus one. */
  private final byte[] exporterFlags;

  // By row.
  private final int[] sourceSwitches = new int[CAPACITY];
  private final long[] countWords = new long[CAPACITY];
  private final long[] outboundOctets = new long[CAPACITY];

  /** 1 for a flow from the exporter's hosts to another switch that is no repetition, or else 0. */
  private final int[] outboundCounts = new int[CAPACITY];

  // By row: see HostSwitches.
  private final int[] secondSourceSwitches = new int[CAPACITY];
  private final int[] secondDestinationSwitches = new int[CAPACITY];

  MeteringPoints(
      Topology topology,
      Int2ObjectMap<ExporterCorrection> corrections,
      RecordChunks chunks,
      RecordTraits traits,
      RecordScorer scorer,
      ReportedPorts ports) {
    this.topology = topology;
    this.corrections = corrections;
    this.traits = traits;
    this.scorer = scorer;
    this.ports = ports;
    layout = FabricLayout.of(topology);
    columns = chunks.columns;
    exporters = chunks.exporters;
    runStarts = chunks.runStarts;
    Arrays.fill(secondDestinationSwitches, Topology.NONE);
    exporterFlags = new byte[topology.getSwitchCount() + 1];
    corrections.forEach(
        (int device, ExporterCorrection correction) ->
            exporterFlags[device + 1] = (byte) correction.flags());
  }

  /** Classifies a chunk whose host profiles are set, and adds it to its exporters' counts. */
  void classifyChunk(ExportTally tally) {
    int rowCount = columns.size;
    findSourceSwitches(rowCount);
    if (topology.hasMultihomedHosts()) {
      selectAmongSourceSwitches(rowCount);
    }
    selectLaterRows(rowCount);
    countLaterRows(tally);
    computeCounts(rowCount);
    boolean hasUnknownSizes = (traits.getRecordFlags() & UnknownLoadScan.UNKNOWN_SIZE_FLAGS) != 0;
    for (int run = 1; run < runStarts.size(); run++) {
      int firstRow = runStarts.getInt(run - 1);
      int endRow = runStarts.getInt(run);
      long[] counts = tally.getExporterRow(exporters[firstRow]);
      countExporterRows(firstRow, endRow, counts);
      if (hasUnknownSizes || corrections.get(exporters[firstRow]).intervalFactor() > 1) {
        countUnknownLongFlows(firstRow, endRow, tally);
      }
      if ((exporterFlags[exporters[firstRow] + 1] & ExporterCorrection.MAY_REPEAT_OWN_FLOWS) != 0) {
        sketchOwnFlows(firstRow, endRow, counts);
      }
    }
  }

  boolean isSourceSwitch(int row) {
    return exporters[row] == sourceSwitches[row];
  }

  /** Returns whether a known exporter has a link to the record's known destination. */
  boolean isDestinationSwitch(int row) {
    return testAttached(row, 1, secondDestinationSwitches[row]) != 0;
  }

  /** Returns whether the switch of the record's source exports the flows that leave it. */
  boolean isExportedAtSource(int row) {
    if (exportsOutboundFlows(sourceSwitches[row], row)) {
      return true;
    }
    // A standby switch has no outbound flows, and so seems to omit them.
    if (!topology.hasMultihomedHosts() || !traits.hasTrait(row, KNOWN_HOSTS)) {
      return false;
    }
    int second = secondSourceSwitches[row];
    return second == HostSwitches.MANY_SWITCHES
        ? Arrays.stream(topology.listAttachedSwitches(traits.sourceHosts[row]))
            .anyMatch(device -> exportsOutboundFlows(device, row))
        : exportsOutboundFlows(getFirstSwitch(row, 0), row)
            || (second != Topology.NONE && exportsOutboundFlows(second, row));
  }

  boolean exportsOutboundFlows(int device, int row) {
    int omissionFlags =
        ExporterCorrection.OMITS_OUTBOUND_FLOWS
            | (columns.isReverseRow(row) ? ExporterCorrection.OMITS_RESPONSES : 0);
    return layout.isExporting(device) && (exporterFlags[device + 1] & omissionFlags) == 0;
  }

  /** Returns whether the record is from the egress of a switch that meters it at ingress too. */
  boolean isRepetition(int row) {
    int flag =
        isSourceSwitch(row)
            ? ExporterCorrection.REPEATS_OWN_FLOWS
            : ExporterCorrection.REPEATS_OTHER_FLOWS;
    return isEgress(row) && (exporterFlags[exporters[row] + 1] & flag) != 0;
  }

  private boolean isEgress(int row) {
    return (columns.flags[row] & FlowRecord.EGRESS) != 0;
  }

  private void findSourceSwitches(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int sender = HostProfile.getSwitch(scorer.senderProfiles[row]);
      int receiver = HostProfile.getSwitch(scorer.receiverProfiles[row]);
      int source = sender ^ ((sender ^ receiver) & -traits.testTrait(row, ACK_ONLY));
      sourceSwitches[row] = source;
      outboundCounts[row] =
          traits.testTrait(row, KNOWN_HOSTS)
              & ~testZero(sender ^ receiver)
              & testZero((source + 1) ^ (exporters[row] + 1));
    }
  }

  /**
   * The exporter is the first switch of a host that it has a link to, unless the flow came from a
   * switch.
   */
  private void selectAmongSourceSwitches(int rowCount) {
    HostSwitches hosts = topology.getHostSwitches();
    hosts.readSecondSwitches(traits.sourceHosts, rowCount, secondSourceSwitches);
    hosts.readSecondSwitches(traits.destinationHosts, rowCount, secondDestinationSwitches);
    int firstCoreLink = 2 * topology.getHostLinkCount();
    for (int row = 0; row < rowCount; row++) {
      int exporter = exporters[row];
      int second = secondSourceSwitches[row];
      if (!traits.hasTrait(row, KNOWN_HOSTS)
          || exporter == Topology.NONE
          || testAttached(row, 0, second) == 0) {
        continue;
      }
      int ingressCable = ports.ingressCables[row];
      int ingressLink = ingressCable == Topology.NONE ? ports.findIngressLeader(row) : ingressCable;
      if (ingressLink >= firstCoreLink && second != Topology.NONE) {
        sourceSwitches[row] = findOtherSwitch(traits.sourceHosts[row], exporter);
        outboundCounts[row] = 0;
      } else {
        sourceSwitches[row] = exporter;
        outboundCounts[row] = 1 - testAttached(row, 1, secondDestinationSwitches[row]);
      }
    }
  }

  /** Returns the lowest switch of the record's source for {@code end} 0, or of its destination. */
  private int getFirstSwitch(int row, int end) {
    int sender = HostProfile.getSwitch(scorer.senderProfiles[row]);
    int receiver = HostProfile.getSwitch(scorer.receiverProfiles[row]);
    return sender ^ ((sender ^ receiver) & -(traits.testTrait(row, ACK_ONLY) ^ end));
  }

  /** Returns 1 if the exporter has a link to the known host at {@code end}, and otherwise 0. */
  private int testAttached(int row, int end, int secondSwitch) {
    int exporter = exporters[row];
    if (secondSwitch == HostSwitches.MANY_SWITCHES) {
      int host = (end == 0 ? traits.sourceHosts : traits.destinationHosts)[row];
      return topology.isAttached(host, exporter) ? 1 : 0;
    }
    return testZero(exporter ^ getFirstSwitch(row, end))
        | testZero((exporter + 1) ^ (secondSwitch + 1));
  }

  private int findOtherSwitch(int host, int device) {
    int[] switches = topology.listAttachedSwitches(host);
    return switches[switches[0] == device ? 1 : 0];
  }

  private void selectLaterRows(int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int bits =
          (exporters[row] ^ sourceSwitches[row])
              | (columns.flags[row] & FlowRecord.EGRESS)
              | (~traits.traits[row] & 1 << KNOWN_HOSTS);
      if (bits != 0) {
        laterRows[count++] = row;
      }
    }
    laterRowCount = count;
  }

  /**
   * Moves the later rows out of the direction class in which {@link #countExporterRows} has all.
   */
  private void countLaterRows(ExportTally tally) {
    for (int position = 0; position < laterRowCount; position++) {
      int row = laterRows[position];
      long[] counts = tally.getExporterRow(exporters[row]);
      int column = ExporterCounts.DESCENDING_ADDRESSES * (int) testDescending(row);
      counts[column]--;
      if (!traits.hasTrait(row, KNOWN_HOSTS)) {
        continue;
      }
      if (!isSourceSwitch(row)) {
        column |= ExporterCounts.OTHER_SOURCE;
        long[] sourceCounts = tally.getExporterRow(sourceSwitches[row]);
        sourceCounts[ExporterCounts.LATER_RECORDS]++;
        sourceCounts[ExporterCounts.REVERSE_RESPONSES] +=
            columns.isReverseRow(row) ? testResponse(row) : 0;
      }
      counts[column | (isEgress(row) ? ExporterCounts.EGRESS : 0)]++;
      outboundCounts[row] &= isRepetition(row) ? 0 : 1;
    }
  }

  /** Computes what {@link #countExporterRows} sums, in loops that are vectorized. */
  private void computeCounts(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      countWords[row] = testDescending(row);
    }
    for (int row = 0; row < rowCount; row++) {
      countWords[row] |=
          OUTBOUND.packValue(outboundCounts[row])
              | RESPONSES.packValue(outboundCounts[row] & testResponse(row));
    }
    for (int row = 0; row < rowCount; row++) {
      outboundOctets[row] = columns.octets[row] & -outboundCounts[row] & MAX_OCTETS;
    }
  }

  private void countExporterRows(int firstRow, int endRow, long[] counts) {
    long packedCounts = 0;
    long octets = 0;
    long intervals = 0;
    long singlePacketCount = 0;
    for (int row = firstRow; row < endRow; row++) {
      packedCounts += countWords[row];
      octets += outboundOctets[row];
      intervals += traits.samplingIntervals[row] & -outboundCounts[row];
      singlePacketCount += columns.packets[row] == 1 ? outboundCounts[row] : 0;
    }
    long descendingCount = DESCENDING.unpackValue(packedCounts);
    counts[0] += endRow - firstRow - descendingCount;
    counts[ExporterCounts.DESCENDING_ADDRESSES] += descendingCount;
    counts[ExporterCounts.OUTBOUND_RECORDS] += OUTBOUND.unpackValue(packedCounts);
    counts[ExporterCounts.OWN_RESPONSES] += RESPONSES.unpackValue(packedCounts);
    counts[ExporterCounts.OUTBOUND_OCTETS] += octets;
    counts[ExporterCounts.OUTBOUND_INTERVALS] += intervals;
    counts[ExporterCounts.OUTBOUND_SINGLE_PACKETS] += singlePacketCount;
  }

  /** Returns 1 for data from a service port, and otherwise 0. */
  private int testResponse(int row) {
    return scorer.serviceSides[row] & ~traits.testTrait(row, ACK_ONLY);
  }

  /** A long flow can fill any link between its racks, so doubt about its size extends to both. */
  private void countUnknownLongFlows(int firstRow, int endRow, ExportTally tally) {
    double missingShare = corrections.get(exporters[firstRow]).intervalFactor() - 1;
    for (int row = firstRow; row < endRow; row++) {
      boolean isUnbounded = (columns.flags[row] & UnknownLoadScan.UNKNOWN_SIZE_FLAGS) != 0;
      if ((isUnbounded || missingShare > 0) && traits.hasTrait(row, RecordTraits.LONG)) {
        double maxBytes =
            isUnbounded ? Double.POSITIVE_INFINITY : missingShare * traits.loadBytes[row];
        tally.addUnknownLoad(
            HostProfile.getSwitch(scorer.senderProfiles[row]), UnknownLoad.LONG_FLOW, maxBytes);
        tally.addUnknownLoad(
            HostProfile.getSwitch(scorer.receiverProfiles[row]), UnknownLoad.LONG_FLOW, maxBytes);
      }
    }
  }

  private void sketchOwnFlows(int firstRow, int endRow, long[] counts) {
    for (int row = firstRow; row < endRow; row++) {
      if (isSourceSwitch(row)
          && traits.hasTrait(row, KNOWN_HOSTS)
          && !traits.hasTrait(row, ACK_ONLY)) {
        int direction = isEgress(row) ? ExporterCounts.EGRESS : 0;
        int hashColumn = ExporterCounts.MAX_FLOW_HASH + direction;
        counts[ExporterCounts.OWN_DATA_RECORDS + direction]++;
        if (!traits.hasTrait(row, RecordTraits.PACKET_SAMPLED)
            || columns.packets[row] >= MIN_SHARED_PACKET_COUNT) {
          counts[hashColumn] = Math.max(counts[hashColumn], traits.hashes[row] >>> Integer.SIZE);
        }
      }
    }
  }

  /** Returns 1 if the source address is greater than the destination address, and otherwise 0. */
  private long testDescending(int row) {
    long borrow = computeBorrow(columns.destinationLow[row], columns.sourceLow[row], 0);
    return computeBorrow(columns.destinationHigh[row], columns.sourceHigh[row], borrow);
  }

  /** Returns the borrow of the unsigned subtraction {@code left - right - borrow}. */
  private static long computeBorrow(long left, long right, long borrow) {
    return ((~left & right) | (~(left ^ right) & (left - right - borrow))) >>> 63;
  }
}
