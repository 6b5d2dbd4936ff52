package io.waveline.detector.scoring;

import java.util.stream.IntStream;

/**
 * A natural logarithm that gives the same bits on every platform, like {@link StrictMath#log}, from
 * a table and a second-order series. The absolute error is below 1e-7.
 */
public final class FastLog {
  private static final int TABLE_BITS = 8;
  private static final int FRACTION_BITS = 52 - TABLE_BITS;
  private static final int TABLE_SIZE = 1 << TABLE_BITS;
  private static final double LOG_2 = StrictMath.log(2);
  private static final double[] LOGS =
      IntStream.range(0, TABLE_SIZE)
          .mapToDouble(index -> StrictMath.log1p((double) index / TABLE_SIZE))
          .toArray();
  private static final double[] SCALES =
      IntStream.range(0, TABLE_SIZE)
          .mapToDouble(index -> 1.0 / (TABLE_SIZE + index) / (1L << FRACTION_BITS))
          .toArray();

  private FastLog() {}

  /** {@code value} must be positive, finite and normal. */
  public static double log(double value) {
    long bits = Double.doubleToRawLongBits(value);
    int index = (int) (bits >>> FRACTION_BITS) & (TABLE_SIZE - 1);
    double remainder = (bits & ((1L << FRACTION_BITS) - 1)) * SCALES[index];
    return ((bits >> 52) - Double.MAX_EXPONENT) * LOG_2
        + LOGS[index]
        + remainder * (1 - 0.5 * remainder);
  }

  /**
   * Returns the log-likelihood ratio, in nats, of a Poisson mean of {@code count} against {@code
   * expected}, or 0 if the count is not above it.
   */
  public static double computeExcessEvidence(double count, double expected) {
    return count <= expected || count < 1e-9
        ? 0
        : count * log(count / Math.max(expected, 1e-9)) - (count - expected);
  }
}
