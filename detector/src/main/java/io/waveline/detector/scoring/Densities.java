package io.waveline.detector.scoring;

import static io.waveline.detector.scoring.LogThroughput.BIN_COUNT;
import static io.waveline.detector.scoring.LogThroughput.UNITS_PER_BIN;
import static io.waveline.detector.scoring.LogThroughput.addShifted;
import static io.waveline.detector.scoring.LogThroughput.findMedian;
import static io.waveline.detector.scoring.LogThroughput.sumCounts;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Estimates the healthy density of a group's log throughput. A small group has not seen its rare
 * slow modes, such as retransmission timeouts, so it is shrunk toward the groups of the same path
 * and size, those toward all of that size, and those toward all groups, aligned at their medians.
 */
final class Densities {
  /** The bin of the median in histograms of distances from the median. */
  static final int CENTER_BIN = BIN_COUNT * 3 / 4;

  /** The weight of the next wider pool, as a number of records. */
  private static final float GROUP_PRIOR_COUNT = 30;

  private static final float POOL_PRIOR_COUNT = 200;

  /** This many records of each bin are spread over its neighbors, with this decay per bin. */
  private static final float SPREAD_COUNT = 1.5f;

  private static final float SPREAD_DECAY = 0.6f;

  /** The decay per bin of the widest prior, which continues the tail beyond all records. */
  private static final float TAIL_DECAY = 0.85f;

  /** The steepest slope per bin, so that a small move of a narrow mode cannot span all levels. */
  private static final float MIN_DECAY = 0.125f;

  private static final float MIN_DENSITY = 1e-12f;

  private final Map<Long, float[]> residualsByPool = new HashMap<>();
  private final Map<Long, float[]> densitiesByPool = new ConcurrentHashMap<>();

  /** Adds a group to its pools. All calls must precede {@link #estimateDensity}. */
  void addGroup(long key, float[] histogram) {
    int offset = CENTER_BIN - findMedianBin(histogram);
    for (long pool : GroupKey.getTailPools(key)) {
      addShifted(
          histogram, offset, residualsByPool.computeIfAbsent(pool, _ -> new float[BIN_COUNT]));
    }
  }

  /** {@code histogram} must not be empty. Any thread may call it. */
  float[] estimateDensity(long key, float[] histogram) {
    float[] prior = estimatePoolDensity(GroupKey.getTailPools(key), 0);
    return prior.length == 0
        ? estimateDensity(histogram)
        : shrinkHistogram(
            histogram, prior, findMedianBin(histogram) - CENTER_BIN, GROUP_PRIOR_COUNT);
  }

  /** Estimates a density without a pool. {@code histogram} must not be empty. */
  static float[] estimateDensity(float[] histogram) {
    return shrinkHistogram(
        histogram,
        spreadCounts(histogram, TAIL_DECAY, 1 / sumCounts(histogram)),
        0,
        GROUP_PRIOR_COUNT);
  }

  /** Returns an empty array if no pool from {@code index} on has a group. */
  private float[] estimatePoolDensity(long[] pools, int index) {
    if (index == pools.length) {
      return new float[0];
    }
    float[] density = densitiesByPool.get(pools[index]);
    if (density == null) {
      density = estimatePoolDensity(pools, index + 1);
      float[] residuals = residualsByPool.get(pools[index]);
      if (residuals != null) {
        density =
            density.length == 0
                ? estimateDensity(residuals)
                : shrinkHistogram(residuals, density, 0, POOL_PRIOR_COUNT);
      }
      densitiesByPool.put(pools[index], density);
    }
    return density;
  }

  private static float[] shrinkHistogram(
      float[] histogram, float[] prior, int priorOffset, float priorCount) {
    float[] sparseCounts = new float[BIN_COUNT];
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      sparseCounts[bin] = Math.min(SPREAD_COUNT, histogram[bin]);
    }
    float[] density = spreadCounts(sparseCounts, SPREAD_DECAY, 1);
    float scale = 1 / (sumCounts(histogram) + priorCount);
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      int priorBin = bin - priorOffset;
      float count =
          density[bin]
              + (histogram[bin] - sparseCounts[bin])
              + (priorBin >= 0 && priorBin < BIN_COUNT ? priorCount * prior[priorBin] : 0);
      density[bin] = MIN_DENSITY + scale * count;
    }
    limitDecay(density, 0, 1);
    limitDecay(density, BIN_COUNT - 1, -1);
    return density;
  }

  /** The limit rarely applies, so a branch is faster than a chain of maxima. */
  private static void limitDecay(float[] density, int firstBin, int step) {
    for (int bin = firstBin; bin != BIN_COUNT - 1 - firstBin; bin += step) {
      if (density[bin + step] < MIN_DECAY * density[bin]) {
        density[bin + step] = MIN_DECAY * density[bin];
      }
    }
  }

  /** Convolves {@code counts} with a two-sided geometric kernel whose sum is {@code scale}. */
  private static float[] spreadCounts(float[] counts, float decay, float scale) {
    float[] spread = new float[BIN_COUNT];
    float weight = scale * (1 - decay) / (1 + decay);
    float rising = 0;
    float falling = 0;
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      // MIN_DENSITY keeps the sums from decaying into slow subnormal floats.
      rising = decay * rising + counts[bin] + MIN_DENSITY;
      spread[bin] += weight * rising;
      spread[BIN_COUNT - 1 - bin] += weight * falling;
      falling = decay * (falling + counts[BIN_COUNT - 1 - bin]) + MIN_DENSITY;
    }
    return spread;
  }

  static int findMedianBin(float[] histogram) {
    return (int) Math.round(findMedian(histogram) / UNITS_PER_BIN);
  }
}
