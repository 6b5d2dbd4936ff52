package io.waveline.flow.decoding;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** Turns the cumulative {@code drops} of each sFlow data source into newly dropped samples. */
final class SampleDrops {
  static final int UNKNOWN = -1;

  private static final int MAX_ENTRY_COUNT = 1 << 21;
  private static final long ABSENT = -1;

  /** By data source, and by agent for its latest sample: the drops, then the sample pool. */
  private final Long2LongOpenHashMap counters = new Long2LongOpenHashMap();

  /**
   * Returns the samples dropped since the source's last sample, or {@link #UNKNOWN}. The first
   * value is only a baseline, since the drops may be of any age.
   */
  int countNewDrops(long agentKey, long sourceId, int drops, int samplePool, int interval) {
    if (counters.size() >= MAX_ENTRY_COUNT) {
      counters.clear();
    }
    long sourceKey = agentKey + HashCommon.mix(sourceId + 1);
    long previous = counters.getOrDefault(sourceKey, ABSENT);
    int dropCount = drops - (int) (previous >> Integer.SIZE);
    if (previous != ABSENT
        && dropCount < 0
        && (isOverHalf(drops, (int) (previous >> Integer.SIZE))
            || (samplePool - (int) previous < 0 && isOverHalf(samplePool, (int) previous)))) {
      // A reordered sample; after a restart both counters are far lower.
      return UNKNOWN;
    }
    long present = (long) drops << Integer.SIZE | Integer.toUnsignedLong(samplePool);
    counters.put(sourceKey, present);
    if (drops == 0) {
      // This source may not share the counter of the agent's other sources.
      return 0;
    }
    int agentDropCount = drops - (int) (counters.put(agentKey, present) >> Integer.SIZE);
    if (previous == ABSENT || dropCount < 0) {
      return UNKNOWN;
    }
    // Some agents repeat one counter in all sources. Its growth then exceeds a source's own pool.
    long sampleCount = Integer.toUnsignedLong(samplePool - (int) previous) / Math.max(1, interval);
    boolean isShared = dropCount > 2 * sampleCount && agentDropCount >= 0;
    return isShared ? Math.min(dropCount, agentDropCount) : dropCount;
  }

  private static boolean isOverHalf(int counter, int previousCounter) {
    return 2 * Integer.toUnsignedLong(counter) > Integer.toUnsignedLong(previousCounter);
  }
}
