package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.rounds.SliceSample;

/** What the records of one switch show about how it exports. */
final class ExporterModel {
  /** The active timeout that the documentation requires, and the least that is assumed. */
  static final int REQUIRED_TIMEOUT_SECONDS = 10;

  static final int MAX_TIMEOUT_SECONDS = 90;
  private static final float RETENTION = 0.9f;

  /** Long and compared records are rare, so their counts decay more slowly. */
  private static final float LONG_RECORD_RETENTION = 0.98f;

  private static final float MIN_SUM = 0.01f;

  /** The share of the long records that may exceed the required timeout of a conforming switch. */
  private static final double MAX_OVERLONG_SHARE = 0.03;

  /** Fewer records than this, after decay, show no absence of a kind of record. */
  private static final int MIN_RECORD_COUNT = 20;

  /** Egress records become repetitions at the first share, and cease to be below the second. */
  private static final double MIN_REPEATED_SHARE = 0.75;

  private static final double MIN_STILL_REPEATED_SHARE = 0.5;
  private static final double MIN_OUTBOUND_SHARE = 0.01;
  private static final double MIN_OWN_RESPONSE_SHARE = 0.1;
  static final double MAX_INVALID_SHARE = 0.1;
  private static final double MIN_SCALED_SHARE = 0.05;
  private static final double MIN_MULTIPLIED_SHARE = 0.9;

  /** The two directions of a flow can end together. */
  private static final double MAX_SHARED_END_SHARE = 0.5;

  /** Repetition is refuted by this many windows in which the two directions have other flows. */
  private static final int MAX_MISMATCH_COUNT = 2;

  /** The {@link #mismatchCount} after one flow was seen in both directions. */
  private static final int CONFIRMED_MISMATCH_COUNT = -30;

  /** The row of a switch without records. It is never modified. */
  static final long[] NO_COUNTS = new long[ExporterCounts.COLUMN_COUNT];

  /** The counts of the latest window, which are not in the checkpoint. */
  long[] counts = NO_COUNTS;

  /** Decayed sums of the first columns of {@link ExporterCounts}. */
  final float[] sums = new float[ExporterCounts.SUM_COUNT];

  /** The decayed number of windows in {@link #sums}. */
  float windowCount;

  /** See {@link ExporterCorrection#intervalFactor}. */
  float intervalFactor = 1;

  /** Whether the outbound load is impossible at the stated interval. */
  boolean isOverloaded;

  final MeteredSenders meteredSenders;

  private final SliceModel slices;
  private final CounterGrowth growth;
  private int flags;
  private int longestSeconds;
  private int mismatchCount;

  ExporterModel() {
    slices = new SliceModel();
    growth = new CounterGrowth();
    meteredSenders = new MeteredSenders();
  }

  ExporterModel(BinaryReader reader, int version) {
    slices = new SliceModel(reader);
    growth = version < 3 ? new CounterGrowth() : new CounterGrowth(reader);
    meteredSenders = version < 4 ? new MeteredSenders() : new MeteredSenders(reader);
    flags = reader.readByte();
    longestSeconds = reader.readVarInt();
    mismatchCount = (int) reader.readSignedVarLong();
    windowCount = reader.readFloat();
    intervalFactor = reader.readFloat();
    isOverloaded = reader.readBoolean();
    for (int columns = reader.readVarInt(); columns != 0; columns &= columns - 1) {
      sums[Integer.numberOfTrailingZeros(columns)] = reader.readFloat();
    }
    if (version < 6) {
      // The column had record sizes.
      sums[ExporterCounts.OWN_RESPONSES] = 0;
    }
  }

  void writeTo(BinaryWriter writer) {
    slices.writeTo(writer);
    growth.writeTo(writer);
    meteredSenders.writeTo(writer);
    writer.writeByte(flags).writeVarLong(longestSeconds).writeSignedVarLong(mismatchCount);
    writer.writeFloat(windowCount).writeFloat(intervalFactor).writeBoolean(isOverloaded);
    int columns = 0;
    for (int column = 0; column < sums.length; column++) {
      columns |= sums[column] == 0 ? 0 : 1 << column;
    }
    for (writer.writeVarLong(columns); columns != 0; columns &= columns - 1) {
      writer.writeFloat(sums[Integer.numberOfTrailingZeros(columns)]);
    }
  }

  /** Returns {@link #windowCount} after one more window. */
  float computeNextWindowCount() {
    return windowCount * RETENTION + 1;
  }

  /** Returns an element of {@link #sums} after a window with {@code windowCounts}. */
  float computeNextSum(int column, long[] windowCounts) {
    float retention =
        column >= ExporterCounts.LONG_RECORDS
                && column != ExporterCounts.SHARED_END_RECORDS
                && column < ExporterCounts.OWN_RESPONSES
            ? LONG_RECORD_RETENTION
            : RETENTION;
    return (sums[column] < MIN_SUM ? 0 : sums[column] * retention) + (float) windowCounts[column];
  }

  void learnWindow(long[] windowCounts, long endSecond) {
    counts = windowCounts;
    windowCount = computeNextWindowCount();
    for (int column = 0; column < sums.length; column++) {
      sums[column] = computeNextSum(column, counts);
    }

    SliceSample longest = SliceSample.decodeByDuration(counts[ExporterCounts.LONGEST_SLICE]);
    slices.addSample(longest);
    SliceSample random = SliceSample.decodeByIdentity(counts[ExporterCounts.RANDOM_SLICE]);
    slices.addSample(random);
    slices.addEarlierSlices(random, counts[ExporterCounts.RANDOM_SLICE_DURATIONS]);
    slices.expireSamples(endSecond);
    if (slices.getSliceSeconds() > 0) {
      growth.addSample(longest, counts[ExporterCounts.LONGEST_SLICE_OCTETS]);
    }
    int retainedSeconds =
        hasOverlongRecords() || windowCount <= 2
            ? longestSeconds
            : Math.min(longestSeconds, REQUIRED_TIMEOUT_SECONDS);
    longestSeconds =
        Math.max(retainedSeconds, Math.max(getSliceSeconds(longest), getSliceSeconds(random)));

    compareDirections();
    int ownFlowFlags =
        ExporterCorrection.MAY_REPEAT_OWN_FLOWS
            | (mismatchCount < MAX_MISMATCH_COUNT ? ExporterCorrection.REPEATS_OWN_FLOWS : 0);
    boolean hasRedundantSamples =
        (counts[ExporterCounts.REDUNDANT_SAMPLES] > 0
                || (flags & ExporterCorrection.HAS_REDUNDANT_SAMPLES) != 0)
            && sumDirectionClasses(0) >= 1;
    flags =
        (hasRedundantSamples ? ExporterCorrection.HAS_REDUNDANT_SAMPLES : 0)
            | (growth.hasTotalCounters() ? ExporterCorrection.HAS_TOTAL_COUNTERS : 0)
            | testRepetition(0, ownFlowFlags)
            | testRepetition(ExporterCounts.OTHER_SOURCE, ExporterCorrection.REPEATS_OTHER_FLOWS);
  }

  /** A saturated duration is that of a repeated or a corrupt start time, not of a slice. */
  private static int getSliceSeconds(SliceSample sample) {
    return sample.durationSeconds() < SliceSample.FIELD_MASK ? sample.durationSeconds() : 0;
  }

  /** Two sets of flows have the same maximum hash with the probability of their Jaccard index. */
  private void compareDirections() {
    long ingressCount = counts[ExporterCounts.OWN_DATA_RECORDS];
    long egressCount = counts[ExporterCounts.OWN_DATA_RECORDS + ExporterCounts.EGRESS];
    if (ingressCount + egressCount == 0) {
      return;
    }
    boolean isRepeated =
        ingressCount > MIN_STILL_REPEATED_SHARE * egressCount
            && counts[ExporterCounts.MAX_FLOW_HASH]
                == counts[ExporterCounts.MAX_FLOW_HASH + ExporterCounts.EGRESS];
    // Egress records without data are the ACKs of the ingress records.
    mismatchCount =
        isRepeated || egressCount == 0
            ? CONFIRMED_MISMATCH_COUNT
            : Math.min(MAX_MISMATCH_COUNT, mismatchCount + 1);
  }

  /**
   * Returns {@code flag} if there is an ingress record for most egress records, and otherwise 0.
   * The two address orders are compared apart, because softflowd derives the direction from them.
   */
  private int testRepetition(int sourceClass, int flag) {
    double egressCount = 0;
    double repeatedCount = 0;
    for (int column : new int[] {sourceClass, sourceClass | ExporterCounts.DESCENDING_ADDRESSES}) {
      egressCount += sums[column | ExporterCounts.EGRESS];
      repeatedCount += Math.min(sums[column], sums[column | ExporterCounts.EGRESS]);
    }
    double minShare = (flags & flag) != 0 ? MIN_STILL_REPEATED_SHARE : MIN_REPEATED_SHARE;
    return repeatedCount > minShare * egressCount ? flag : 0;
  }

  /** Flows to a switch's hosts, or from them at later switches, show that its hosts are sending. */
  boolean omitsOutboundFlows() {
    double otherCount =
        sums[ExporterCounts.LATER_RECORDS] + sumDirectionClasses(ExporterCounts.OTHER_SOURCE);
    return otherCount >= MIN_RECORD_COUNT
        && sums[ExporterCounts.OUTBOUND_RECORDS] < MIN_OUTBOUND_SHARE * otherCount;
  }

  /** Each biflow is then exported once, by the switch of its client. */
  private boolean omitsResponses() {
    return sums[ExporterCounts.OWN_RESPONSES]
        < MIN_OWN_RESPONSE_SHARE * sums[ExporterCounts.REVERSE_RESPONSES];
  }

  boolean scalesCounters() {
    return sums[ExporterCounts.OVERSPEED_RECORDS]
            >= Math.max(MIN_RECORD_COUNT, MIN_SCALED_SHARE * sumDirectionClasses(0))
        || (isOverloaded
            && getRecordShare(ExporterCounts.MULTIPLIED_RECORDS) > MIN_MULTIPLIED_SHARE);
  }

  boolean endsRecordsAtExport() {
    return sums[ExporterCounts.SHARED_END_RECORDS]
        > Math.max(MIN_RECORD_COUNT, MAX_SHARED_END_SHARE * sumDirectionClasses(0));
  }

  boolean exportsOtherFlows() {
    return sumDirectionClasses(ExporterCounts.OTHER_SOURCE) >= 1;
  }

  private double sumDirectionClasses(int firstColumn) {
    double sum = 0;
    for (int column = firstColumn; column < ExporterCounts.DIRECTION_CLASS_COUNT; column++) {
      sum += sums[column];
    }
    return sum;
  }

  /** Before its third window, a switch cannot have repeated a start time. */
  private boolean hasOverlongRecords() {
    return windowCount > 2
        && sums[ExporterCounts.OVERLONG_RECORDS]
            > MAX_OVERLONG_SHARE * sums[ExporterCounts.LONG_RECORDS];
  }

  /** Returns the active timeout, or 0 if the switch has exported no record long enough to tell. */
  int estimateTimeoutSeconds() {
    if (slices.getSliceSeconds() > 0 || hasOverlongRecords()) {
      int seconds = slices.getSliceSeconds() > 0 ? slices.getSliceSeconds() : longestSeconds;
      return Math.clamp(seconds, REQUIRED_TIMEOUT_SECONDS, MAX_TIMEOUT_SECONDS);
    }
    return longestSeconds > 0 ? REQUIRED_TIMEOUT_SECONDS : 0;
  }

  /** Returns the active timeout that a record has shown, or 0. */
  int getMeasuredTimeoutSeconds() {
    if (slices.getSliceSeconds() > 0) {
      return slices.getSliceSeconds();
    }
    return longestSeconds >= REQUIRED_TIMEOUT_SECONDS - 1 ? longestSeconds : 0;
  }

  /**
   * Returns the length of the longest slice if it exceeds the required timeout, and otherwise 0.
   */
  int getOverlongSeconds() {
    int seconds =
        slices.getSliceSeconds() > 0 || !hasOverlongRecords()
            ? slices.getSliceSeconds()
            : longestSeconds;
    return seconds > ExporterCounts.MAX_CONFORMING_SECONDS ? seconds : 0;
  }

  /** Returns the recent share of the records that a column of {@link ExporterCounts} counts. */
  double getRecordShare(int column) {
    return Math.min(1, sums[column] / Math.max(1, sumDirectionClasses(0)));
  }

  /** Returns the recent share of the records that equal another one, or 0 if they are too few. */
  double getRepeatedShare() {
    return sums[ExporterCounts.COMPARED_RECORDS] < MIN_RECORD_COUNT
        ? 0
        : sums[ExporterCounts.REPEATED_RECORDS] / sums[ExporterCounts.COMPARED_RECORDS];
  }

  /** Returns whether the records give the load from the switch's hosts, and in time. */
  boolean hasKnownLoad() {
    return intervalFactor == 1
        && getRecordShare(ExporterCounts.IMPOSSIBLE_RECORDS) <= MAX_INVALID_SHARE
        && getRecordShare(ExporterCounts.INCOMPLETE_RECORDS) <= MAX_INVALID_SHARE
        && getOverlongSeconds() <= MAX_TIMEOUT_SECONDS;
  }

  /** A switch without hosts has no outbound flows to omit. */
  ExporterCorrection createCorrection(boolean hasHosts) {
    return new ExporterCorrection(
        flags
            | (omitsResponses() ? ExporterCorrection.OMITS_RESPONSES : 0)
            | (scalesCounters() ? ExporterCorrection.SCALES_COUNTERS : 0)
            | (hasHosts && omitsOutboundFlows() ? ExporterCorrection.OMITS_OUTBOUND_FLOWS : 0),
        slices.getSliceSeconds(),
        intervalFactor,
        meteredSenders.getSenders());
  }
}
