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
 */
record LostMessageSize(double meanSize, double sizeFactor) {
  /** Random loss among templates and counter samples alone stays below this many for each one. */
  private static final int MAX_LOST_PER_EMPTY_MESSAGE = 4;

  /** The weight of a {@link #sizeFactor} of 1. */
  private static final int PRIOR_SAMPLE_COUNT = 20;

  /** The {@link #sizeFactor} is below 1 only by what exceeds this many standard deviations. */
  private static final double MIN_STANDARD_SCORE = 3;

  static LostMessageSize estimate(List<StreamTally> tallies) {
    double recordCount = 1;
    double messageCount = 1;
    double gapSamples = PRIOR_SAMPLE_COUNT;
    double expectedGapSamples = PRIOR_SAMPLE_COUNT;
    for (StreamTally tally : tallies) {
      recordCount += (double) tally.recordCount;
      messageCount += tally.activeMessageCount;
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
        meanSize, Math.clamp(expectedGapSamples, gapSamples, maxGapSamples) / expectedGapSamples);
  }

  /** Returns the records in each of the {@code lostCount} messages that {@code tally} lacks. */
  double estimateRecords(StreamTally tally, double lostCount) {
    if (tally.activeMessageCount == 0) {
      return lostCount > MAX_LOST_PER_EMPTY_MESSAGE * (double) tally.messageCount ? meanSize : 0;
    }
    double size = tally.estimateRecordsPerMessage();
    if (tally.unit != StreamTally.SequenceUnit.UNTIMED_DATAGRAMS || lostCount <= 0) {
      return size;
    }
    // A data source shows its part of a gap only with its next sample.
    double unmeasuredCount = Math.max(0, lostCount - tally.getGapDatagrams());
    double lostSize =
        ((double) tally.gapSampleCount + unmeasuredCount * sizeFactor * size)
            / (tally.getGapDatagrams() + unmeasuredCount);
    return Math.max(lostSize, (double) tally.provenLostSampleCount / lostCount);
  }
}
