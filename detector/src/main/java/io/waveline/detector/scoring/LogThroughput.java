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

  /**
   * Adds {@code source}, moved by {@code binOffset} bins, to {@code target}. What would leave the
   * scale is added to the bin at its end.
   */
  static void addShifted(float[] source, int binOffset, float[] target) {
    int start = Math.clamp(-(long) binOffset, 0, BIN_COUNT);
    int end = Math.clamp(BIN_COUNT - (long) binOffset, 0, BIN_COUNT);
    target[0] += sumRange(source, 0, start);
    target[BIN_COUNT - 1] += sumRange(source, end, BIN_COUNT);
    for (int bin = start; bin < end; bin++) {
      target[bin + binOffset] += source[bin];
    }
  }

  private static float sumRange(float[] histogram, int start, int end) {
    float total = 0;
    for (int bin = start; bin < end; bin++) {
      total += histogram[bin];
    }
    return total;
  }

  /** The inverse of {@link #encode}. */
  public static float decode(int value) {
    return Float.intBitsToFloat((value + ORIGIN_EXPONENT * UNITS_PER_OCTAVE) << 17);
  }
}
