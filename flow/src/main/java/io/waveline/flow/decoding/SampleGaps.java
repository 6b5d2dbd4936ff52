package io.waveline.flow.decoding;

import io.waveline.flow.SampleGap;
import io.waveline.flow.decoding.SampleSources.Source;

/** Measures the {@link SampleGap} of each datagram of one sFlow agent. */
final class SampleGaps {
  /** After a gap without a missed datagram, this many samples must be consecutive. */
  private static final int PROBATION_SAMPLE_COUNT = 256;

  /** With fewer samples for each source, only sources that recur early by chance are measured. */
  private static final int MIN_SAMPLES_PER_SOURCE = 4;

  /** Of the latest interval in {@link Source#meanInterval}. */
  private static final float INTERVAL_WEIGHT = 1 / 16f;

  private boolean hasDatagram;
  private int latestSequence;
  private int latestUptimeMs;
  private int restartCount;
  private int missedDatagramCount;
  private int sampleCount;
  private int sourceCount;

  /** The samples that the sources since the last restart still need. */
  private int remainingWarmupSamples;

  private int remainingProbationSamples;

  // Of the present datagram.
  private boolean isInOrder;
  private double gapSamples;
  private double gapDatagrams;

  void startDatagram(int sequence, int uptimeMs) {
    gapSamples = 0;
    gapDatagrams = 0;
    int step = sequence - latestSequence;
    boolean hasRestarted =
        !hasDatagram
            || (uptimeMs - latestUptimeMs < 0
                && !SampleSources.isReordered(uptimeMs, latestUptimeMs))
            || (step < 0 && !SampleSources.isReordered(sequence, latestSequence));
    isInOrder = hasRestarted || step > 0;
    if (isInOrder) {
      restartCount += hasRestarted ? 1 : 0;
      sourceCount = hasRestarted ? 0 : sourceCount;
      missedDatagramCount += hasRestarted ? 0 : step - 1;
      latestSequence = sequence;
      latestUptimeMs = uptimeMs;
      hasDatagram = true;
    }
  }

  /** Must precede the update of {@link Source#counters}. */
  void addSample(Source source, int sequence) {
    if (!isInOrder) {
      return;
    }
    sampleCount++;
    remainingWarmupSamples = Math.max(0, remainingWarmupSamples - 1);
    int step = sequence - source.counters.sequence();
    int missedCount = missedDatagramCount - source.missedDatagramCount;
    if (source.restartCount == restartCount) {
      float meanInterval = source.meanInterval > 0 ? source.meanInterval : sourceCount;
      if (step <= 0 || (missedCount == 0 && step > 1)) {
        // The numbers are constant, shared among the sources, or include dropped samples.
        remainingProbationSamples = PROBATION_SAMPLE_COUNT;
      } else if (remainingProbationSamples > 0) {
        remainingProbationSamples -= missedCount == 0 ? 1 : 0;
      } else if (missedCount > 0 && remainingWarmupSamples == 0) {
        gapSamples += step - 1;
        gapDatagrams += missedCount / (double) meanInterval;
      }
      if (remainingWarmupSamples == 0) {
        int interval = Math.max(1, sampleCount - source.agentSampleCount);
        source.meanInterval = meanInterval + INTERVAL_WEIGHT * (interval - meanInterval);
      }
    } else {
      source.meanInterval = 0;
      sourceCount++;
      remainingWarmupSamples += MIN_SAMPLES_PER_SOURCE;
    }
    source.restartCount = restartCount;
    source.missedDatagramCount = missedDatagramCount;
    source.agentSampleCount = sampleCount;
  }

  /** In a new datagram, a repeated number shows that the numbers do not count samples. */
  void addRepeatedSample() {
    if (isInOrder) {
      remainingProbationSamples = PROBATION_SAMPLE_COUNT;
    }
  }

  SampleGap getGap() {
    return SampleGap.of(gapSamples, gapDatagrams);
  }
}
