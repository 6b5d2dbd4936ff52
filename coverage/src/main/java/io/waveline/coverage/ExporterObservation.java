package io.waveline.coverage;

import java.util.Arrays;

/** One {@link Source}'s deliveries in one window, summed over its streams. */
final class ExporterObservation {
  private static final double NEGLIGIBLE_LOSS_RATE = 0.01;
  private static final int ITERATION_COUNT = 4;

  /** The switch index, or {@link io.waveline.fabric.Topology#NONE}. */
  int device;

  /** The estimated share of its datagrams that are lost. */
  double lossRate;

  /** Messages emitted in a second in which any arrived. */
  double messageRate;

  /** Records in an active second, as predicted from its history and its peers. */
  double expectedVolume;

  /** The records in an active second without a surge of its own. */
  double peerLevelVolume;

  /** The least volume that is expected of a source without messages. It is not learned. */
  double minVolume;

  /** The result of {@link RackSurge}, which is not learned. */
  double surgeFactor = 1;

  /** The volume of its peers in each second, relative to their mean. */
  double[] profile = VolumeForecast.FLAT_PROFILE;

  /** Whether any message arrived, also one without records. */
  boolean isReporting;

  /** The messages with records. */
  int messageCount;

  long recordCount;
  long droppedSampleCount;

  /** See {@link StreamTally#refusedRecordCount}. */
  long refusedRecordCount;

  /** The window's share of long gaps, if they are divided evenly among their seconds. */
  double spreadGapRecords;

  /** Whether the inventory expects no records from it, so that nothing is forecast. */
  boolean isRetired;

  /** Whether a stream never changes its sequence number, so that its loss cannot be measured. */
  boolean hasConstantSequence;

  /** Whether the numbers of a stream have never followed a {@link SequenceRule}. */
  boolean hasIrregularSequence;

  /** The result of {@link HiddenLoss}. It is signed, so that its noise cancels over exporters. */
  double hiddenLossRecords;

  /** Bit i is set if a message was exported in second i of the window. */
  int activeSeconds;

  final long[] recordsBySecond = new long[ActivityModel.WINDOW_SECONDS];

  /** The part of {@link #missingRecords} that lies in each second. */
  final double[] gapRecords = new double[ActivityModel.WINDOW_SECONDS];

  /**
   * The results of {@link LastSecondLoss}: a signed record count, and whether it is significant.
   */
  double lastSecondShortfall;

  boolean isTruncated;

  /** Whether the last message has several records, and at least as many as the average one. */
  boolean endsWithFullMessage;

  /** Whether a stream with records lacks {@link StreamTally#hasWholeLastSecond}. */
  boolean mayBeTruncated;

  /** See {@link StreamTally#estimateAbsentRecords}. */
  double absentMessageRecords;

  /** Whether the source has missed a flush, so that even a short leading gap is an outage. */
  boolean hasMissedFlush;

  /** See {@link ActivityModel#getMaxFlushIntervalSeconds}. */
  int maxFlushIntervalSeconds;

  /** Whether a gap is too long for random loss, so that the deliveries understate the volume. */
  boolean hasLongGap;

  /** Whether an established stream continued an earlier window without a gap. */
  boolean hasGaplessStart;

  /** The size of the gaps that reach back into earlier windows. */
  double leadingGapRecords;

  /** Whether the routes led through the switch earlier, and no longer do. */
  boolean isDrained;

  /** Whether the switch is in maintenance, so that its activity and volume are not learned. */
  boolean isInMaintenance;

  /** Records lost in outages that began in earlier windows and ended in this one. */
  double outageRecords;

  /** The part of {@link #outageRecords} that lies between two consecutive flushes. */
  double flushGapRecords;

  /** Records that the streams with such an outage delivered after it. */
  long resumedRecordCount;

  /** The second in which the last of those streams resumed. */
  int resumeSecond;

  /** Records missing before the exporter's last message, other than {@link #outageRecords}. */
  double missingRecords;

  /** The records of one message for each of the {@link SeparateCounters} that sent any. */
  double counterRecords;

  /** Messages missing in short gaps. */
  double lostMessages;

  /** Bit i is set if a lost message may have been exported in second i. */
  int gapSeconds;

  /** Whether a sequence gap reaches back into earlier windows. */
  boolean hasLeadingGap;

  /** Whether a stream continued the sequence numbers of an earlier window. */
  boolean isContinuous;

  /**
   * Sets {@link #lossRate} and {@link #messageRate}. A second of {@code n} messages is active with
   * probability {@code 1 - lossRate^n}, so {@code n} is a fixed point.
   */
  void correctForLoss(double estimatedLossRate) {
    lossRate = estimatedLossRate;
    double deliveredRate = (double) messageCount / Math.max(1, Integer.bitCount(activeSeconds));
    messageRate = 1 + (deliveredRate - 1) / (1 - lossRate);
    for (int iteration = 0;
        lossRate > NEGLIGIBLE_LOSS_RATE && iteration < ITERATION_COUNT;
        iteration++) {
      messageRate = deliveredRate * (1 - StrictMath.pow(lossRate, messageRate)) / (1 - lossRate);
    }
  }

  /** Returns whether a datagram can be lost without leaving a gap that counts. */
  boolean hidesLoss() {
    return hasConstantSequence || hasIrregularSequence;
  }

  boolean isActive(int second) {
    return (activeSeconds & 1 << second) != 0;
  }

  /** Returns whether a message may be lost in the pause before the active {@code second}. */
  boolean hasGapBefore(int second) {
    return second == Integer.numberOfTrailingZeros(activeSeconds)
        ? hasLeadingGap
        : (gapSeconds & 1 << (second - 1)) != 0;
  }

  boolean hasKnownVolume() {
    return recordCount > 0 && !hasLongGap && !isDrained && !isInMaintenance;
  }

  /** Returns the records expected in {@code second}, if the source is active in it. */
  double getExpectedVolume(int second) {
    return Math.max(minVolume, surgeFactor * expectedVolume * profile[second]);
  }

  /** Returns the records of {@code second} that arrived or left a gap within the window. */
  double getEmittedRecords(int second) {
    return (double) recordsBySecond[second] + gapRecords[second];
  }

  /** Returns the records emitted in an active second. */
  double getVolume() {
    return messageRate * recordCount / messageCount;
  }

  /** Records a long gap of a stream that began in an earlier window and ended in {@code second}. */
  void addOutage(double records, long laterRecordCount, int second) {
    hasLongGap = true;
    outageRecords += records;
    resumedRecordCount += laterRecordCount;
    resumeSecond = Math.max(resumeSecond, second);
  }

  /** Assumes an outage up to the first message, of a size that no sequence gap bounds. */
  void addUnboundedOutage() {
    outageRecords = Double.POSITIVE_INFINITY;
    hasLongGap = true;
    resumedRecordCount = recordCount;
    resumeSecond = Integer.numberOfTrailingZeros(activeSeconds);
    addGap(-1, resumeSecond);
  }

  /** Records a gap between messages of two seconds, relative to the window's start. */
  void addGap(int secondBefore, int secondAfter) {
    hasLeadingGap |= secondBefore < 0;
    gapSeconds |= (2 << secondAfter) - (1 << Math.max(0, secondBefore));
  }

  /**
   * Divides {@code records} among the seconds of a gap, so that their volumes become as even as
   * possible. Requires the {@link #recordsBySecond} of the gap's stream.
   */
  void addGapRecords(int secondBefore, int secondAfter, double records) {
    int firstSecond = Math.max(0, secondBefore);
    // The level is the least mean of any set of seconds that takes all of the records.
    double[] volumes = new double[secondAfter - firstSecond + 1];
    Arrays.setAll(volumes, index -> getEmittedRecords(firstSecond + index));
    Arrays.sort(volumes);
    double sum = records;
    double level = Double.POSITIVE_INFINITY;
    for (int index = 0; index < volumes.length; index++) {
      sum += volumes[index];
      level = Math.min(level, sum / (index + 1));
    }
    for (int second = firstSecond; second <= secondAfter; second++) {
      gapRecords[second] += Math.max(0, level - getEmittedRecords(second));
    }
  }

  /** Returns the first second after the last message, or 0 if there was none. */
  int getTailSecond() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(activeSeconds);
  }
}
