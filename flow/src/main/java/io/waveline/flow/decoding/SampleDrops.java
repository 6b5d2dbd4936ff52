package io.waveline.flow.decoding;

import io.waveline.flow.decoding.SampleSources.Counters;

/**
 * Turns the cumulative {@code drops} of one sFlow agent into newly dropped samples. Some agents
 * count for each data source, and others repeat one total in all of them. The counter is taken as
 * shared unless a source lags behind the total, or the sample pools confirm the sources' own drops.
 */
final class SampleDrops {
  static final int UNKNOWN = -1;

  /** Evidence of separate counters lasts for about this many samples. */
  private static final int MEMORY_SAMPLE_COUNT = 1024;

  private static final double DECAY = 1 - 1.0 / MEMORY_SAMPLE_COUNT;

  private int highestDrops;

  /** The samples for which a source's lag still shows separate counters. */
  private int remainingLagSamples;

  // The recent drops if the counters are separate, if they are shared, and by the sample pools.
  private double separateCount;
  private double sharedCount;
  private double poolCount;

  int getHighestDrops() {
    return highestDrops;
  }

  /**
   * Returns the samples dropped since the last sample of the source in {@code slot}, or {@link
   * #UNKNOWN}. A source's first value is only a baseline, since the drops may be of any age.
   */
  int countNewDrops(SampleSources sources, int slot, Counters sample, int interval) {
    Counters latest = sources.getCounters(slot);
    int sourceGrowth = sample.drops() - latest.drops();
    if (sources.hasSample(slot) && sourceGrowth < 0) {
      // The agent has restarted.
      highestDrops = sample.drops();
    }
    int agentGrowth = 0;
    if (sample.drops() != 0 && (highestDrops == 0 || sample.drops() - highestDrops > 0)) {
      agentGrowth = Math.max(0, sample.drops() - highestDrops);
      highestDrops = sample.drops();
    }
    boolean isLagging = sample.drops() - sources.getAgentDrops(slot) < 0;
    if (sample.drops() == 0) {
      return 0;
    }
    if (!sources.hasSample(slot) || sourceGrowth < 0) {
      return UNKNOWN;
    }
    remainingLagSamples = isLagging ? MEMORY_SAMPLE_COUNT : Math.max(0, remainingLagSamples - 1);
    separateCount = DECAY * separateCount + sourceGrowth;
    sharedCount = DECAY * sharedCount + agentGrowth;
    poolCount =
        DECAY * poolCount
            + (double) (sample.pool() - latest.pool()) / Math.max(1, interval)
            - (sample.sequence() - latest.sequence());
    return hasSeparateCounters() ? sourceGrowth : Math.min(sourceGrowth, agentGrowth);
  }

  /** A pool far above both counts is shared too, and shows nothing. */
  private boolean hasSeparateCounters() {
    return remainingLagSamples > 0
        || (poolCount > (separateCount + sharedCount) / 2 && poolCount < 2 * separateCount);
  }
}
