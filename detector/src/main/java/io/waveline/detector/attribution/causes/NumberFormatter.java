package io.waveline.detector.attribution.causes;

import java.math.BigDecimal;
import java.math.MathContext;

/** Formats estimates for the operator, to two significant digits. */
public final class NumberFormatter {
  private static final MathContext PRECISION = new MathContext(2);

  private NumberFormatter() {}

  public static String formatNumber(double value) {
    return !Double.isFinite(value)
        ? Double.toString(value)
        : new BigDecimal(value, PRECISION).stripTrailingZeros().toPlainString();
  }

  public static String formatPercent(double share) {
    return formatNumber(100 * share) + "%";
  }
}
