package io.waveline.simulator.scenario;

import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.ContinuousSampler;
import org.apache.commons.rng.sampling.distribution.PoissonSampler;
import org.apache.commons.rng.sampling.distribution.ZigguratSampler;

/**
 * A SplitMix64 generator that is reseeded without allocation. Every random decision is keyed by the
 * run's seed and by its subject, never by the order of generation, so any part of a run can be
 * generated alone.
 */
public final class SeededRandom implements UniformRandomProvider {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final ContinuousSampler gaussian = ZigguratSampler.NormalizedGaussian.of(this);
  private final ContinuousSampler exponential = ZigguratSampler.Exponential.of(this);
  private long state;

  public SeededRandom(long seed) {
    state = seed;
  }

  public SeededRandom(long seed, String purpose) {
    this(deriveSeed(seed, purpose));
  }

  public static long deriveSeed(long seed, String purpose) {
    return purpose.chars().asLongStream().reduce(seed, SeededRandom::deriveSeed);
  }

  public static long deriveSeed(long seed, long key) {
    return mixBits(mixBits(seed + GOLDEN_RATIO) + key * GOLDEN_RATIO);
  }

  /** Returns a value in [0, 1) that is a function of the arguments. */
  public static double deriveFraction(long seed, long key) {
    return (deriveSeed(seed, key) >>> 11) * 0x1.0p-53;
  }

  public void setSeed(long seed) {
    state = seed;
  }

  @Override
  public long nextLong() {
    state += GOLDEN_RATIO;
    return mixBits(state);
  }

  /** Returns an index below {@code count}, with a bias below {@code count / 2^32}. */
  public int nextIndex(int count) {
    return (int) (((nextLong() >>> 32) * count) >>> 32);
  }

  public double nextExponential() {
    return exponential.sample();
  }

  /** Returns a log-normal value with median 1. */
  public double nextLogNormal(double sigma) {
    return Math.exp(sigma * gaussian.sample());
  }

  public int nextPoisson(double mean) {
    if (mean > 30) {
      return PoissonSampler.of(this, mean).sample();
    }
    int count = 0;
    for (double sum = nextExponential(); sum < mean; sum += nextExponential()) {
      count++;
    }
    return count;
  }

  /** Counts successes by their geometric gaps, in time proportional to the rarer outcome. */
  public long nextBinomial(long trialCount, double probability) {
    if (probability > 0.5) {
      return trialCount - nextBinomial(trialCount, 1 - probability);
    }
    if (probability <= 0) {
      return 0;
    }
    double rate = -Math.log1p(-probability);
    long count = 0;
    for (double index = Math.floor(nextExponential() / rate);
        index < trialCount;
        index += 1 + Math.floor(nextExponential() / rate)) {
      count++;
    }
    return count;
  }

  private static long mixBits(long value) {
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }
}
