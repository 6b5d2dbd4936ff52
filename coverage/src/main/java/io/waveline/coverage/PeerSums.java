package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * Integer sums over the sources of one region and tier, or of the fabric, from which the rate of a
 * source without deliveries is predicted.
 */
final class PeerSums {
  private static final int MIN_PEER_COUNT = 3;

  /** Rates are summed in this fraction of a record a second. */
  private static final int RATE_UNITS = 16;

  /** Draws the slope toward proportionality as if the bases varied by this share of their mean. */
  private static final double PRIOR_DEVIATION = 0.15;

  /** Peers that rise further had a base from a period with hardly any traffic. */
  private static final double MAX_RISE = 20;

  // The regression of the present rate on the base rate, over the sources that have both.
  private static final int COUNT = 0;
  private static final int BASE = 1;
  private static final int RATE = 2;
  private static final int BASE_SQUARE = 3;
  private static final int PRODUCT = 4;

  /** The change of their base rates by this window, in the square of {@link #RATE_UNITS}. */
  private static final int BASE_CHANGE = 5;

  // The records by second of the sources that sent in every second.
  private static final int PROFILE_COUNT = 6;
  private static final int PROFILE = 7;

  private final long[] sums = new long[PROFILE + WINDOW_SECONDS];

  void addSource(SourceModel model) {
    SourceObservation observation = model.observation;
    if (!model.hasBaseRate() || observation.rate == 0 || observation.hidesLoss()) {
      return;
    }
    long base = Math.round(RATE_UNITS * (double) model.baseRate);
    long rate = Math.round(RATE_UNITS * observation.rate);
    sums[COUNT]++;
    sums[BASE_CHANGE] +=
        Math.round(RATE_UNITS * RATE_UNITS * (model.computeNextBaseRate() - model.baseRate));
    sums[BASE] += base;
    sums[RATE] += rate;
    sums[BASE_SQUARE] += base * base;
    sums[PRODUCT] += base * rate;
    if (Integer.bitCount(observation.activeSeconds) == WINDOW_SECONDS
        && !model.isSilent
        && observation.leading.records < observation.rate / 10) {
      sums[PROFILE_COUNT]++;
      for (int second = 0; second < WINDOW_SECONDS; second++) {
        sums[PROFILE + second] += Math.round(observation.getEmittedRecords(second));
      }
    }
  }

  void addAll(PeerSums other) {
    CoverageSums.addArray(other.sums, sums);
  }

  boolean hasEnoughPeers() {
    return sums[COUNT] >= MIN_PEER_COUNT;
  }

  /** These factors telescope, so their errors do not accumulate over a long silence. */
  double getBaseGrowth() {
    return sums[BASE] == 0 ? 1 : 1 + (double) sums[BASE_CHANGE] / RATE_UNITS / (double) sums[BASE];
  }

  /**
   * Returns the present rate of a peer with {@code baseRate}. A surge multiplies the rates and an
   * incast adds to them, so the line has both a slope and an intercept.
   */
  double predictRate(double baseRate) {
    if (!hasEnoughPeers() || sums[BASE] == 0) {
      return baseRate;
    }
    double count = (double) sums[COUNT];
    double meanBase = (double) sums[BASE] / count;
    double meanRate = (double) sums[RATE] / count;
    double prior = PRIOR_DEVIATION * PRIOR_DEVIATION * meanBase * meanBase;
    double slope =
        ((double) sums[PRODUCT] / count - meanBase * meanRate + prior * meanRate / meanBase)
            / ((double) sums[BASE_SQUARE] / count - meanBase * meanBase + prior);
    double rate = meanRate + Math.clamp(slope, 0.0, MAX_RISE) * (RATE_UNITS * baseRate - meanBase);
    return Math.max(0, rate / RATE_UNITS);
  }

  /** Returns the peers' records in {@code second}, relative to their mean over the window. */
  double getProfile(int second) {
    if (sums[PROFILE_COUNT] < MIN_PEER_COUNT) {
      return 1;
    }
    double total = 0;
    for (int index = PROFILE; index < sums.length; index++) {
      total += (double) sums[index];
    }
    return (WINDOW_SECONDS * (double) sums[PROFILE + second] + 1) / (total + 1);
  }

  void writeTo(BinaryWriter writer) {
    CoverageSums.writeArray(sums, writer);
  }

  void readSums(BinaryReader reader) {
    CoverageSums.readArray(reader, sums);
  }
}
