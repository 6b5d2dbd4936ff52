package io.waveline.flow.decoding;

import io.waveline.flow.SampleGap;
import io.waveline.flow.decoding.SampleSources.Source;

/** Measures the {@link SampleGap} of each datagram of one sFlow agent. */
final class SampleGaps {
  /** After a gap without a missed datagram, this many samples must be consecutive. */
  private static final int PROBATION_SAMPLE_COUNT = 256;

  /** With fewer samples for each source, only sources that recur early by chance are measured. */
  private static final int MIN_SAMPLES_PER_SOURCE = 4;

  /** A jumbo frame holds no more samples with a packet header. */
  private static final int MAX_SAMPLES_PER_DATAGRAM = 64;

  /** The samples that even a source with a small share can have in a gap. */
  private static final int MAX_CHANCE_SAMPLE_COUNT = 8;

  private boolean hasDatagram;
  private int latestSequence;
  private int latestUptimeMs;
  private int restartCount;
  private int missedDatagramCount;
  private int sampleCount;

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
      if (step <= 0 || (missedCount == 0 && step > 1)) {
        // The numbers are constant, shared among the sources, or include dropped samples.
        remainingProbationSamples = PROBATION_SAMPLE_COUNT;
      } else if (remainingProbationSamples > 0) {
        remainingProbationSamples -= missedCount == 0 ? 1 : 0;
      } else if (missedCount > 0 && remainingWarmupSamples == 0) {
        addGap(step - 1, missedCount, Math.max(1, sampleCount - source.agentSampleCount));
      }
    } else {
      remainingWarmupSamples += MIN_SAMPLES_PER_SOURCE;
    }
    source.restartCount = restartCount;
    source.missedDatagramCount = missedDatagramCount;
    source.agentSampleCount = sampleCount;
  }

  /**
   * @param interval the agent's samples since the source's previous one. A source's share changes
   *     with its traffic, so it is taken from this interval alone
   */
  private void addGap(int skippedCount, int missedCount, int interval) {
    double datagramCount = missedCount / (double) interval;
    // A source whose burst began or ended within the gap had a larger share there, which is
    // unknown.
    if (skippedCount <= MAX_CHANCE_SAMPLE_COUNT + MAX_SAMPLES_PER_DATAGRAM * datagramCount) {
      gapSamples += skippedCount;
      gapDatagrams += datagramCount;
    }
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
