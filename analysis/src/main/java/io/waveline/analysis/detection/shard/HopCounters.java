package io.waveline.analysis.detection.shard;

import static io.waveline.analysis.detection.scoring.Severity.BAND_COUNT;

import io.waveline.analysis.detection.rounds.CountSummary;
import io.waveline.analysis.detection.rounds.CounterMap;
import io.waveline.analysis.detection.rounds.LinkRows;
import io.waveline.analysis.detection.scoring.FabricLayout;
import io.waveline.analysis.detection.scoring.GroupHistograms;
import io.waveline.analysis.detection.scoring.HostProfile;
import io.waveline.analysis.detection.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.fabric.tracing.Tracer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Counters by hop: a directed link, or a bundle of possible links behind an opaque hash. What most
 * records need of a hop is in adjacent words, so that it costs one cache miss.
 */
final class HopCounters {
  /** Added to a count word, which holds records in its low half and mild outliers above. */
  static final long MILD_INCREMENT = 1L << Integer.SIZE;

  private static final int LOAD_WORD = 0;
  private static final int VARIANCE_WORD = 1;
  private static final int DATA_WORD = 2;

  /** A host link has no ACK counts; this word holds its profile. */
  private static final int ACK_WORD = 3;

  /** Unscored records: of data in the low half, and of ACKs in the high half. */
  private static final int UNSCORED_WORD = 4;

  /** Records that are not the arrival of a short flow. */
  private static final int NON_ARRIVAL_WORD = 5;

  private static final int WORD_COUNT = 6;
  private static final long LOW_HALF = 0xffffffffL;
  private static final int RARE_BAND_COUNT = BAND_COUNT - 1;
  private static final int RARE_COUNT = 2 * RARE_BAND_COUNT;

  /** What each record or flow of a chunk adds to a count word, in KiB and in square MiB. */
  static final class Increments {
    final long[] counts = new long[FlowBatch.CAPACITY];
    final long[] loads = new long[FlowBatch.CAPACITY];
    final long[] variances = new long[FlowBatch.CAPACITY];
  }

  private final CounterPool pool;
  private final int directedLinkCount;
  private final int firstCoreLink;
  private long[] words;

  /** For each hop: the outliers above the mild band, of data and then of ACKs. */
  private int[] rareCounts;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long prefetchSum;

  HopCounters(Topology topology, byte[] hostOffsets, BitSet hostsNearMasks, CounterPool pool) {
    this.pool = pool;
    directedLinkCount = topology.getDirectedLinkCount();
    firstCoreLink = 2 * topology.getHostCount();
    // A record with an unknown host adds zero to hop 0, which must therefore exist.
    CounterPool.Tables tables =
        pool.borrowTables(
            (directedLinkCount + 1) * WORD_COUNT, (directedLinkCount + 1) * RARE_COUNT);
    words = tables.words();
    rareCounts = tables.rareCounts();
    FabricLayout layout = FabricLayout.of(topology);
    for (int hop = 0; hop < firstCoreLink; hop++) {
      words[hop * WORD_COUNT + ACK_WORD] =
          layout.getHostProfile(hop, hostOffsets)
              | (hostsNearMasks.get(hop >> 1) ? 1L << HostProfile.NEAR_MASK_SHIFT : 0);
    }
  }

  void ensureBundleCapacity(int bundleCount) {
    if ((directedLinkCount + bundleCount) * WORD_COUNT > words.length) {
      int hopCount = directedLinkCount + Math.max(2 * bundleCount, directedLinkCount / 16);
      words = Arrays.copyOf(words, hopCount * WORD_COUNT);
      rareCounts = Arrays.copyOf(rareCounts, hopCount * RARE_COUNT);
    }
  }

  /** Also brings the links' counters into the cache: only a loop this short overlaps the misses. */
  void readHostProfiles(int[] hostLinks, int rowCount, long[] profiles) {
    long[] words = this.words;
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      profiles[row] = words[hostLinks[row] * WORD_COUNT + ACK_WORD];
      sum += words[hostLinks[row] * WORD_COUNT + LOAD_WORD];
    }
    prefetchSum = sum;
  }

  void addRecords(int[] hostLinks, int rowCount, Increments increments) {
    long[] words = this.words;
    for (int row = 0; row < rowCount; row++) {
      int offset = hostLinks[row] * WORD_COUNT;
      words[offset + LOAD_WORD] += increments.loads[row];
      words[offset + VARIANCE_WORD] += increments.variances[row];
      words[offset + DATA_WORD] += increments.counts[row];
    }
  }

  /**
   * @param role 0 if {@code paths} has the direction of the records, and 1 for the opposite
   * @param ackOnlyCounts by flow: 1 if the record describes ACKs, which exchanges the roles
   */
  void addCoreHops(PathColumns paths, int role, int[] ackOnlyCounts, Increments increments) {
    prefetchWords(paths);
    long[] words = this.words;
    for (int step = 0, stepCount = paths.getStepCount(); step < stepCount; step++) {
      int flow = paths.getStepFlow(step);
      int offset = paths.getStepHop(step) * WORD_COUNT;
      int isAck = role ^ ackOnlyCounts[flow];
      long dataMask = isAck - 1L;
      words[offset + LOAD_WORD] += increments.loads[flow] & dataMask;
      words[offset + VARIANCE_WORD] += increments.variances[flow] & dataMask;
      words[offset + DATA_WORD + isAck] += increments.counts[flow];
    }
  }

  /** {@code role} is 0 for a hop of the data and 1 for a hop of the ACKs. */
  void addOutlier(int hop, int role, int band) {
    if (band == Severity.MILD) {
      words[hop * WORD_COUNT + DATA_WORD + role] += MILD_INCREMENT;
    } else {
      rareCounts[hop * RARE_COUNT + role * RARE_BAND_COUNT + band - 1]++;
    }
  }

  void addRareCounts(int hop, int unscoredCount, int nonArrivalCount) {
    words[hop * WORD_COUNT + UNSCORED_WORD] += unscoredCount;
    words[hop * WORD_COUNT + NON_ARRIVAL_WORD] += nonArrivalCount;
  }

  void addUnscoredAcks(int hop, int count) {
    words[hop * WORD_COUNT + UNSCORED_WORD] += (long) count << Integer.SIZE;
  }

  /** Adds to {@link LinkRows#UNTRACED_AMBIGUOUS} of a directed host link. */
  void addUntracedAmbiguous(int hop, int count) {
    addUnscoredAcks(hop, count);
  }

  /** Returns the tables to the pool, so it is the last call. */
  void releaseTables() {
    pool.returnTables(new CounterPool.Tables(words, rareCounts));
  }

  /** Moves the counts to a summary, and leaves them at zero. */
  CountSummary createSummary(CounterMap statistics, GroupHistograms histograms, Tracer tracer) {
    return new CountSummary(
        statistics,
        histograms,
        encodeExactRows(),
        encodeWeightedRows(tracer, false),
        encodeWeightedRows(tracer, true));
  }

  /** Java has no prefetch instruction; a loop of nothing but loads comes closest. */
  private void prefetchWords(PathColumns paths) {
    long[] words = this.words;
    long sum = 0;
    for (int step = 0, stepCount = paths.getStepCount(); step < stepCount; step++) {
      int offset = paths.getStepHop(step) * WORD_COUNT;
      sum += words[offset + LOAD_WORD] + words[offset + ACK_WORD];
    }
    prefetchSum = sum;
  }

  private byte[] encodeExactRows() {
    LinkRows rows = new LinkRows();
    long[] row = new long[LinkRows.STRIDE];
    for (int hop = 0; hop < directedLinkCount; hop++) {
      if ((words[hop * WORD_COUNT + DATA_WORD] | getAckWord(hop)) != 0) {
        takeRow(hop, row);
        rows.moveRow(hop, row, 0);
      }
    }
    return rows.toByteArray();
  }

  /** Spreads each bundle's counts over its links, with integer weights so that sums are exact. */
  private byte[] encodeWeightedRows(Tracer tracer, boolean isSquared) {
    LinkRows rows = new LinkRows();
    if (tracer.getBundleCount() == 0) {
      return rows.toByteArray();
    }
    long[] table = new long[(directedLinkCount - firstCoreLink) * LinkRows.STRIDE];
    long[] row = new long[LinkRows.STRIDE];
    for (int hop = directedLinkCount; hop < directedLinkCount + tracer.getBundleCount(); hop++) {
      takeRow(hop, row);
      LinkBundle bundle = tracer.getBundle(hop);
      for (int member = 0; member < bundle.directedLinks().length; member++) {
        int offset = (bundle.directedLinks()[member] - firstCoreLink) * LinkRows.STRIDE;
        int weight = getWeight(bundle, member);
        if (isSquared) {
          int squaredWeight = Math.ceilDiv(weight * weight, LinkRows.FULL_WEIGHT);
          table[offset + LinkRows.SCORED] += squaredWeight * row[LinkRows.SCORED];
          table[offset + LinkRows.ACK_SCORED] += squaredWeight * row[LinkRows.ACK_SCORED];
        } else {
          for (int column = 0; column < LinkRows.COLUMN_COUNT; column++) {
            table[offset + column] += weight * row[column];
          }
        }
      }
    }
    for (int link = firstCoreLink; link < directedLinkCount; link++) {
      rows.moveRow(link, table, (link - firstCoreLink) * LinkRows.STRIDE);
    }
    return rows.toByteArray();
  }

  static int getWeight(LinkBundle bundle, int member) {
    return Math.clamp(
        Math.round(bundle.probabilities()[member] * LinkRows.FULL_WEIGHT),
        1,
        LinkRows.FULL_WEIGHT - 1);
  }

  private long getAckWord(int hop) {
    return hop < firstCoreLink ? 0 : words[hop * WORD_COUNT + ACK_WORD];
  }

  private void takeRow(int hop, long[] row) {
    long dataWord = words[hop * WORD_COUNT + DATA_WORD];
    long ackWord = getAckWord(hop);
    long unscored = words[hop * WORD_COUNT + UNSCORED_WORD] & LOW_HALF;
    long ackUnscored = words[hop * WORD_COUNT + UNSCORED_WORD] >>> Integer.SIZE;

    row[LinkRows.SCORED] = (dataWord & LOW_HALF) - unscored;
    row[LinkRows.UNSCORED] = unscored;
    row[LinkRows.ACK_SCORED] = hop < firstCoreLink ? 0 : (ackWord & LOW_HALF) - ackUnscored;
    row[LinkRows.ACK_UNSCORED] = ackUnscored;
    row[LinkRows.LOAD] = words[hop * WORD_COUNT + LOAD_WORD];
    row[LinkRows.NON_ARRIVALS] = words[hop * WORD_COUNT + NON_ARRIVAL_WORD];

    row[LinkRows.LOAD_VARIANCE] = words[hop * WORD_COUNT + VARIANCE_WORD];
    row[LinkRows.OUTLIERS] = dataWord >>> Integer.SIZE;
    row[LinkRows.ACK_OUTLIERS] = ackWord >>> Integer.SIZE;
    for (int band = 1; band < BAND_COUNT; band++) {
      int index = hop * RARE_COUNT + band - 1;
      row[LinkRows.OUTLIERS + band] = rareCounts[index];
      row[LinkRows.ACK_OUTLIERS + band] = rareCounts[index + RARE_BAND_COUNT];
      rareCounts[index] = 0;
      rareCounts[index + RARE_BAND_COUNT] = 0;
    }
    long profile = words[hop * WORD_COUNT + ACK_WORD] - ackWord;
    for (int word = 0; word < WORD_COUNT; word++) {
      words[hop * WORD_COUNT + word] = word == ACK_WORD ? profile : 0;
    }
  }
}
