package io.waveline.analysis.detection.shard;

import static io.waveline.analysis.detection.shard.Predicates.testEqual;
import static io.waveline.analysis.detection.shard.Predicates.testLess;
import static io.waveline.analysis.detection.shard.RecordTraits.LONG;
import static io.waveline.analysis.detection.shard.RecordTraits.PACKET_SAMPLED;
import static io.waveline.analysis.detection.shard.RecordTraits.RANKED;
import static io.waveline.analysis.detection.shard.RecordTraits.SMALL_PACKETS;
import static io.waveline.analysis.detection.shard.RecordTraits.STALLED;
import static io.waveline.fabric.FlowBatch.CAPACITY;

import io.waveline.analysis.detection.rounds.SampleQuery;
import io.waveline.analysis.detection.scoring.GroupKey;
import io.waveline.analysis.detection.scoring.HostProfile;
import io.waveline.analysis.detection.scoring.LogThroughput;
import io.waveline.analysis.detection.scoring.Severity;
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

  /** 1 for a record that had thresholds, and otherwise 0. */
  final int[] scoredCounts = new int[CAPACITY];

  /** The histogram counters that each record incremented. */
  final int[] sizeCounters = new int[CAPACITY];

  final int[] longCounters = new int[CAPACITY];

  private final RecordColumns columns;
  private final RecordTraits traits;
  private final GroupTable groups;

  /** 0 for an ephemeral port; higher for a more frequent service. */
  private final byte[] portRanks = new byte[1 << 16];

  private final long[] keys = new long[CAPACITY];
  private final float[] seconds = new float[CAPACITY];
  private final int[] corrections = new int[CAPACITY];
  private final int[] sizeClasses = new int[CAPACITY];
  private final int[] sizeGroups = new int[CAPACITY];
  private final int[] values = new int[CAPACITY];

  // By position in a list of rows.
  private final int[] slowRows = new int[CAPACITY];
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
    readProfiles(rowCount);
    int longCount = computeThroughputs(rowCount);
    replaceLongValues(longCount);
    findGroups(rowCount);
    int slowCount = rankThroughputs(rowCount);
    groups.incrementCounters(sizeCounters, rowCount);
    findLevels(slowCount);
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
      int sourcePort = columns.sourcePort[row];
      int destinationPort = columns.destinationPort[row];
      int destinationRank = portRanks[destinationPort];
      int isSourceService = testLess(destinationRank, portRanks[sourcePort]);
      int servicePort =
          (sourcePort & -isSourceService)
              | (destinationPort & -(testLess(0, destinationRank) & ~isSourceService));
      int protocol = columns.protocol[row];
      int protocolClass = 2 - 2 * testEqual(protocol, RecordTraits.TCP) - testEqual(protocol, UDP);
      servicePorts[row] = servicePort;
      keys[row] =
          GroupKey.encodeService(
              servicePort, isSourceService, protocolClass, columns.classOfService[row] >> 2 & 63);
    }
  }

  private void readProfiles(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long sender = senderProfiles[row];
      long receiver = receiverProfiles[row];
      keys[row] |=
          (long) HostProfile.computePathClass(sender, receiver) << GroupKey.PATH_CLASS_SHIFT
              | GroupKey.PACKET_SAMPLED * traits.testTrait(row, PACKET_SAMPLED)
              | GroupKey.SMALL_PACKETS * traits.testTrait(row, SMALL_PACKETS)
              | ((traits.testTrait(row, RANKED) - 1) & GroupTable.NO_KEY);
      corrections[row] =
          -(HostProfile.getOffset(sender) + HostProfile.getOffset(receiver))
              * SampleQuery.OFFSET_STEP;
    }
  }

  /** Returns the number of long records. */
  private int computeThroughputs(int rowCount) {
    int longCount = 0;
    for (int row = 0; row < rowCount; row++) {
      // Dithering by one timestamp tick and one histogram bin makes the distribution continuous, so
      // that quantiles exist even if most records have the same size and a duration of zero.
      int dither = (int) (traits.hashes[row] >>> 48);
      float ditherUs = columns.timeResolutionUs[row] * (0.5f + (dither >>> 8) * 0x1p-8f);
      seconds[row] = (columns.endUs[row] - columns.startUs[row] + ditherUs) * 1e-6f;
      corrections[row] +=
          (dither & (LogThroughput.UNITS_PER_BIN - 1)) - LogThroughput.UNITS_PER_BIN / 2;
      float octets =
          (float) columns.octets[row]
              * (traits.hasTrait(row, PACKET_SAMPLED) ? traits.samplingIntervals[row] : 1);
      sizeClasses[row] =
          Math.min(Math.getExponent(octets), GroupKey.LONG_RECORD_CLASS - 1)
              & -traits.testTrait(row, RANKED);
      values[row] = LogThroughput.encode(octets / seconds[row]) + corrections[row];
      longRows[longCount] = row;
      longCount += traits.testTrait(row, LONG) & traits.testTrait(row, RANKED);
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

  private void findGroups(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      sizeGroups[row] = groups.getOrCreateGroup(keys[row], sizeClasses[row]);
    }
  }

  /** Returns the number of records below their group's first threshold. */
  private int rankThroughputs(int rowCount) {
    int slowCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int group = sizeGroups[row];
      scoredCounts[row] = groups.testThresholds(group);
      sizeCounters[row] = groups.findCounter(group, values[row]);
      levels[row] = Severity.STALLED_LEVEL * traits.testTrait(row, STALLED);
      slowRows[slowCount] = row;
      slowCount += testLess(values[row], groups.getFirstThreshold(group));
    }
    return slowCount;
  }

  private void findLevels(int slowCount) {
    for (int position = 0; position < slowCount; position++) {
      int row = slowRows[position];
      levels[row] = groups.findLevel(sizeGroups[row], values[row], corrections[row]);
    }
  }

  private void rankLongRecords(int longCount) {
    Arrays.fill(longCounters, GroupTable.NO_COUNTER);
    for (int position = 0; position < longCount; position++) {
      int row = longRows[position];
      int group = groups.getOrCreateGroup(keys[row], GroupKey.LONG_RECORD_CLASS);
      longCounters[row] = groups.findCounter(group, longValues[position]);
      groups.adjustCounter(longCounters[row], 1);
      scoredCounts[row] |= groups.testThresholds(group);
      levels[row] =
          Math.max(
              levels[row] >= MIN_LONG_SIZE_LEVEL ? levels[row] : 0,
              groups.findLevel(group, longValues[position], corrections[row]));
    }
  }
}
