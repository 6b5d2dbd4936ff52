package io.waveline.detector.scoring;

/** Throughput on a logarithmic integer scale, and quantiles of histograms over that scale. */
public final class LogThroughput {
  public static final int UNITS_PER_OCTAVE = 64;
  public static final int UNITS_PER_BIN = 16;
  public static final int BIN_COUNT = 160;

  private static final int BIN_SHIFT = Integer.numberOfTrailingZeros(UNITS_PER_BIN);
  private static final int MAX_VALUE = BIN_COUNT * UNITS_PER_BIN - 1;

  /** The biased float exponent of 4 bytes/s, the origin of the scale. */
  private static final int ORIGIN_EXPONENT = 129;

  private LogThroughput() {}

  /** Uses the exponent and leading mantissa bits of the float as a piecewise linear logarithm. */
  public static int encode(float bytesPerSecond) {
    return (Float.floatToRawIntBits(bytesPerSecond) >> 17) - ORIGIN_EXPONENT * UNITS_PER_OCTAVE;
  }

  public static int getBin(int value) {
    // Unlike Math.clamp and a division, this is vectorized.
    return Math.min(Math.max(value, 0), MAX_VALUE) >> BIN_SHIFT;
  }

  /** Adds four bins at a time, which shortens the chain of dependent additions. */
  static float sumCounts(float[] histogram) {
    float total = 0;
    for (int bin = 0; bin < BIN_COUNT; bin += 4) {
      total += (histogram[bin] + histogram[bin + 1]) + (histogram[bin + 2] + histogram[bin + 3]);
    }
    return total;
  }

  /** Returns the value below which {@code rank} records lie, interpolated within its bin. */
  static double findValueAtRank(float[] histogram, double rank) {
    double remaining = rank;
    for (int bin = 0; bin < histogram.length; bin++) {
      if (histogram[bin] > remaining) {
        return (bin + remaining / histogram[bin]) * UNITS_PER_BIN;
      }
      remaining -= histogram[bin];
    }
    return (double) histogram.length * UNITS_PER_BIN;
  }

  static double findMedian(float[] histogram) {
    return findValueAtRank(histogram, sumCounts(histogram) / 2.0);
  }

  /** Adds {@code source}, moved by {@code binOffset} bins, to {@code target}. */
  static void addShifted(float[] source, int binOffset, float[] target) {
    for (int bin = 0; bin < source.length; bin++) {
      if (source[bin] != 0) {
        target[Math.clamp((long) bin + binOffset, 0, target.length - 1)] += source[bin];
      }
    }
  }

  /** The inverse of {@link #encode}. */
  public static float decode(int value) {
    return Float.intBitsToFloat((value + ORIGIN_EXPONENT * UNITS_PER_OCTAVE) << 17);
  }
}
