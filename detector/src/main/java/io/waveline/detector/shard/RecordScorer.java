package io.waveline.detector.shard;

import static io.waveline.detector.shard.Predicates.testLess;
import static io.waveline.detector.shard.Predicates.testZero;
import static io.waveline.detector.shard.RecordTraits.PACKET_SAMPLED;
import static io.waveline.detector.shard.RecordTraits.RANKED;
import static io.waveline.detector.shard.RecordTraits.SMALL_PACKETS;
import static io.waveline.detector.shard.RecordTraits.STALLED;
import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.scoring.GroupKey;
import io.waveline.detector.scoring.HostProfile;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.Severity;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import java.util.Arrays;

/**
 * Ranks each record of a chunk within its peer group, in stages over columns. A record without a
 * throughput passes through all stages, into {@link GroupTable#NO_GROUP}. Indexed by row.
 */
final class RecordScorer {
  private static final int UDP = 17;

  /** The least level at which a long record counts as an outlier of its size class. */
  private static final int MIN_LONG_SIZE_LEVEL = 3;

  /** Inputs: the {@link HostProfile} of each record's sender link and receiver link. */
  final long[] senderProfiles = new long[CAPACITY];

  final long[] receiverProfiles = new long[CAPACITY];

  // Results.
  final int[] levels = new int[CAPACITY];
  final int[] servicePorts = new int[CAPACITY];

  /** 1 if the source port is the service port, and otherwise 0. */
  final int[] serviceSides = new int[CAPACITY];

  /** 1 for a record that had thresholds, and otherwise 0. */
  final int[] scoredCounts = new int[CAPACITY];

  /** The histogram counters that each record incremented. */
  final int[] sizeCounters = new int[CAPACITY];

  final int[] longCounters = new int[CAPACITY];

  /** What the hosts' offsets and the dither add to each record's log throughput. */
  final int[] corrections = new int[CAPACITY];

  /** The rows below the first threshold of their size class. */
  final RowSelection slowRecords = new RowSelection();

  private final RecordColumns columns;
  private final RecordTraits traits;
  private final GroupTable groups;

  /** 0 for an ephemeral port; higher for a more frequent service. */
  private final byte[] portRanks = new byte[1 << 16];

  private final long[] keys = new long[CAPACITY];
  private final int[] protocolClasses = new int[CAPACITY];
  private final int[] pathClasses = new int[CAPACITY];
  private final int[] thresholds = new int[CAPACITY];

  private final float[] octets = new float[CAPACITY];
  private final float[] throughputs = new float[CAPACITY];
  private final float[] seconds = new float[CAPACITY];

  private final int[] sizeClasses = new int[CAPACITY];
  private final int[] sizeGroups = new int[CAPACITY];
  private final int[] values = new int[CAPACITY];

  // By position in a list of rows.

  private final int[] longRows = new int[CAPACITY];
  private final int[] longValues = new int[CAPACITY];

  RecordScorer(RecordColumns columns, RecordTraits traits, int[] servicePorts, GroupTable groups) {
    this.columns = columns;
    this.traits = traits;
    this.groups = groups;
    for (int index = 0; index < servicePorts.length; index++) {
      portRanks[servicePorts[index]] = (byte) (servicePorts.length - index);
    }
  }

  /** Scores a classified chunk whose profiles are set, and adds it to the groups' histograms. */
  void scoreChunk() {
    int rowCount = columns.size;
    findServices(rowCount);
    encodeServices(rowCount);
    readProfiles(rowCount);
    encodePaths(rowCount);
    ditherDurations(rowCount);
    computeThroughputs(rowCount);
    int longCount = selectLongRecords();
    replaceLongValues(longCount);
    groups.findGroups(keys, sizeClasses, rowCount, sizeGroups);
    groups.readThresholds(sizeGroups, rowCount, thresholds);
    rankThroughputs(rowCount);
    int slowCount = selectSlowRecords(rowCount);
    groups.incrementCounters(sizeCounters, rowCount);
    groups.findLevels(sizeGroups, values, corrections, slowRecords.rows, slowCount, levels);
    rankLongRecords(longCount);
  }

  /** Makes a record unscorable and removes it from the histograms. */
  void discardScore(int row) {
    removeFromHistograms(row);
    sizeCounters[row] = GroupTable.NO_COUNTER;
    longCounters[row] = GroupTable.NO_COUNTER;
    scoredCounts[row] = 0;
    levels[row] = 0;
  }

  void removeFromHistograms(int row) {
    groups.adjustCounter(sizeCounters[row], -1);
    groups.adjustCounter(longCounters[row], -1);
  }

  private void findServices(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int destinationRank = portRanks[columns.destinationPort[row] & 0xffff];
      serviceSides[row] = destinationRank - portRanks[columns.sourcePort[row] & 0xffff];
      servicePorts[row] = destinationRank;
    }
    // So far the columns hold the difference of the ranks and the destination's rank.
    for (int row = 0; row < rowCount; row++) {
      int sourceMask = serviceSides[row] >> 31;
      int destinationMask = -servicePorts[row] >> 31 & ~sourceMask;
      servicePorts[row] =
          (columns.sourcePort[row] & sourceMask) | (columns.destinationPort[row] & destinationMask);
      serviceSides[row] = -sourceMask;
    }
  }

  private void encodeServices(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int protocol = columns.protocol[row];
      int tcpFlags = columns.tcpFlags[row];
      // The record of a connection that was open before may span idle time, and has no handshake.
      int isReused = testZero(tcpFlags & RecordTraits.SYN) & ~testZero(tcpFlags);
      protocolClasses[row] =
          2 + (3 * isReused - 2) * testZero(protocol ^ RecordTraits.TCP) - testZero(protocol ^ UDP);
    }
    for (int row = 0; row < rowCount; row++) {
      keys[row] =
          GroupKey.encodeService(
              servicePorts[row],
              serviceSides[row],
              protocolClasses[row],
              columns.classOfService[row] >> 2 & 63);
    }
  }

  private void readProfiles(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      pathClasses[row] =
          HostProfile.computeDistanceClass(senderProfiles[row], receiverProfiles[row]);
    }
    for (int row = 0; row < rowCount; row++) {
      long sender = senderProfiles[row];
      long receiver = receiverProfiles[row];
      pathClasses[row] = HostProfile.computePathClass(pathClasses[row], sender, receiver);
      corrections[row] =
          -(HostProfile.getOffset(sender) + HostProfile.getOffset(receiver))
              * CountQuery.OFFSET_STEP;
    }
  }

  private void encodePaths(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int bits =
          pathClasses[row] << GroupKey.PATH_CLASS_SHIFT
              | ((int) GroupKey.PACKET_SAMPLED & -traits.testTrait(row, PACKET_SAMPLED))
              | ((int) GroupKey.COARSE_TIMES
                  & -testZero(columns.timeResolutionUs[row] ^ FlowRecord.SECONDS))
              | ((int) GroupKey.SMALL_PACKETS & -traits.testTrait(row, SMALL_PACKETS));
      // All bits set are GroupTable.NO_KEY.
      keys[row] |= bits | (traits.testTrait(row, RANKED) - 1);
    }
  }

  /**
   * Dithering by one timestamp tick and one histogram bin makes the distribution continuous, so
   * that quantiles exist even if most records have the same size and a duration of zero.
   */
  private void ditherDurations(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int dither = (int) (traits.hashes[row] >>> 48);
      float ditherUs = columns.timeResolutionUs[row] * (0.5f + (dither >>> 8) * 0x1p-8f);
      seconds[row] = (columns.endUs[row] - columns.startUs[row] + ditherUs) * 1e-6f;
      corrections[row] +=
          (dither & (LogThroughput.UNITS_PER_BIN - 1)) - LogThroughput.UNITS_PER_BIN / 2;
    }
  }

  private void computeThroughputs(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int scale =
          1 + ((traits.samplingIntervals[row] - 1) & -traits.testTrait(row, PACKET_SAMPLED));
      octets[row] = traits.octets[row] * scale;
      throughputs[row] = octets[row] / seconds[row];
    }
    // The compiler does not vectorize access to the bits of a float.
    for (int row = 0; row < rowCount; row++) {
      sizeClasses[row] = Math.getExponent(octets[row]);
      values[row] = LogThroughput.encode(throughputs[row]);
    }
    for (int row = 0; row < rowCount; row++) {
      sizeClasses[row] =
          Math.min(sizeClasses[row], GroupKey.LONG_RECORD_CLASS - 1)
              & -traits.testTrait(row, RANKED);
      values[row] += corrections[row];
    }
  }

  private int selectLongRecords() {
    int longCount = 0;
    for (int position = 0; position < traits.longRecords.count; position++) {
      int row = traits.longRecords.rows[position];
      longRows[longCount] = row;
      longCount += traits.testTrait(row, RANKED);
    }
    return longCount;
  }

  /**
   * The size of a slice is proportional to its throughput, so long records are ranked among other
   * long records. In their size class only the duration counts, which exposes a small flow that
   * became long.
   */
  private void replaceLongValues(int longCount) {
    for (int position = 0; position < longCount; position++) {
      int row = longRows[position];
      longValues[position] = values[row];
      values[row] =
          LogThroughput.encode((float) (1L << sizeClasses[row]) * 2 / seconds[row])
              + corrections[row];
    }
  }

  private void rankThroughputs(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      scoredCounts[row] = GroupTable.testThreshold(thresholds[row]);
      sizeCounters[row] = GroupTable.getCounter(sizeGroups[row], values[row]);
      levels[row] = Severity.STALLED_LEVEL & -traits.testTrait(row, STALLED);
    }
  }

  private int selectSlowRecords(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      slowRecords.marks[row] = (byte) testLess(values[row], thresholds[row]);
    }
    return slowRecords.selectMarkedRows(rowCount);
  }

  private void rankLongRecords(int longCount) {
    Arrays.fill(longCounters, GroupTable.NO_COUNTER);
    for (int position = 0; position < longCount; position++) {
      int row = longRows[position];
      int group = groups.getOrCreateGroup(keys[row], GroupKey.LONG_RECORD_CLASS);
      longCounters[row] = GroupTable.getCounter(group, longValues[position]);
      groups.adjustCounter(longCounters[row], 1);
      scoredCounts[row] |= groups.testThresholds(group);
      levels[row] =
          Math.max(
              levels[row] >= MIN_LONG_SIZE_LEVEL ? levels[row] : 0,
              groups.findLevel(group, longValues[position], corrections[row]));
    }
  }
}
