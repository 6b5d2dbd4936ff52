package io.waveline.coverage;

import io.waveline.flow.SampleGap;
import java.util.List;

/**
 * Estimates the records in a lost message, where sequence numbers count messages. Loss can depend
 * on the size, so the mean of the delivered messages is used only if no {@link SampleGap} states
 * it.
 *
 * @param meanSize the records in a message with records, over all streams of the window
 * @param sizeFactor the size of the window's lost sFlow datagrams relative to the delivered ones
 * @param meanStreamRecords the records that a stream with records has delivered, on average
 * @param followsLargeMessages whether the messages before the window's gaps are larger than the
 *     others, over all streams
 */
record LostMessageSize(
    double meanSize, double sizeFactor, double meanStreamRecords, boolean followsLargeMessages) {
  /** Switches differ in volume, and the sum of a few gaps varies by chance. */
  private static final double MAX_VOLUME_FACTOR = 4;

  /** Random loss among templates and counter samples alone stays below this many for each one. */
  private static final int MAX_LOST_PER_EMPTY_MESSAGE = 4;

  /** The lost messages that are taken to resemble the delivered one before them. */
  private static final int SIMILAR_MESSAGE_COUNT = 2;

  /** The weight of a {@link #sizeFactor} of 1. */
  private static final int PRIOR_SAMPLE_COUNT = 20;

  /** The {@link #sizeFactor} is below 1 only by what exceeds this many standard deviations. */
  private static final double MIN_STANDARD_SCORE = 3;

  static LostMessageSize estimate(List<StreamTally> tallies) {
    double recordCount = 1;
    double messageCount = 1;
    int streamCount = 0;
    double excessBeforeGaps = 0;
    double gapSamples = PRIOR_SAMPLE_COUNT;
    double expectedGapSamples = PRIOR_SAMPLE_COUNT;
    for (StreamTally tally : tallies) {
      recordCount += (double) tally.recordCount;
      messageCount += tally.activeMessageCount;
      streamCount += tally.recordCount > 0 ? 1 : 0;
      excessBeforeGaps += sumExcessBeforeGaps(tally);
    }
    for (List<StreamTally> group : StreamTally.groupByProtocol(tallies)) {
      // Several sub-agents may share a counter, which inflates their missed datagrams.
      if (group.size() == 1) {
        StreamTally tally = group.getFirst();
        gapSamples += (double) tally.gapSampleCount;
        expectedGapSamples += tally.getGapDatagrams() * tally.estimateRecordsPerMessage();
      }
    }
    double meanSize = recordCount / messageCount;
    double maxGapSamples = gapSamples + MIN_STANDARD_SCORE * Math.sqrt(meanSize * gapSamples);
    return new LostMessageSize(
        meanSize,
        Math.clamp(expectedGapSamples, gapSamples, maxGapSamples) / expectedGapSamples,
        recordCount / Math.max(1, streamCount),
        excessBeforeGaps > 0);
  }

  /** Returns the loss up to which a stream's gaps only give it a volume like that of the others. */
  double getMaxPlausibleRecords() {
    return MAX_VOLUME_FACTOR * meanStreamRecords;
  }

  /**
   * Returns the records in each of the {@code lostCount} messages that {@code tally} lacks.
   *
   * @param recentSize the mean size of the stream's recent messages, including this window's
   */
  double estimateRecords(StreamTally tally, double lostCount, double recentSize) {
    if (tally.activeMessageCount == 0) {
      return lostCount > MAX_LOST_PER_EMPTY_MESSAGE * (double) tally.messageCount ? meanSize : 0;
    }
    double size = tally.estimateRecordsPerMessage();
    if (lostCount <= 0) {
      return size;
    }
    if (lostCount > MAX_LOST_PER_EMPTY_MESSAGE * (double) tally.messageCount) {
      // The few messages that heavy loss leaves can be small by chance.
      size = Math.max(size, recentSize);
    }
    if (tally.unit != StreamTally.SequenceUnit.UNTIMED_DATAGRAMS) {
      return followsLargeMessages
          ? Math.max(Math.min(1, size), size + sumExcessBeforeGaps(tally) / lostCount)
          : size;
    }
    // A data source shows its part of a gap only with its next sample.
    double unmeasuredCount = Math.max(0, lostCount - tally.getGapDatagrams());
    double lostSize =
        ((double) tally.gapSampleCount + unmeasuredCount * sizeFactor * size)
            / (tally.getGapDatagrams() + unmeasuredCount);
    return Math.max(lostSize, (double) tally.provenLostSampleCount / lostCount);
  }

  /**
   * Returns by how many records the lost messages exceed the delivered ones, if the first of each
   * gap resemble the message before it. Full messages come in bursts, which queues and policers
   * drop.
   */
  private static double sumExcessBeforeGaps(StreamTally tally) {
    if (tally.runs.size() == 1
        || tally.unit == StreamTally.SequenceUnit.UNTIMED_DATAGRAMS
        || tally.selectRule() != SequenceRule.MESSAGES) {
      return 0;
    }
    double size = (double) tally.recordCount / Math.max(1, tally.activeMessageCount);
    double excess = 0;
    for (int index = 1; index < tally.runs.size(); index++) {
      MessageRun previous = tally.runs.get(index - 1);
      int gap = tally.runs.get(index).firstSequence() - previous.lastSequence() - 1;
      excess +=
          previous.lastSize() == 0
              ? 0
              : Math.clamp(gap, 0, SIMILAR_MESSAGE_COUNT) * (previous.lastSize() - size);
    }
    return excess;
  }
}
