package io.waveline.simulator.scenario;

import java.math.BigDecimal;

/** Range checks whose messages name the scenario key. */
public final class Ranges {
  private Ranges() {}

  public static void requireRange(String key, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          "%s is %s; expected %s to %s"
              .formatted(key, formatNumber(value), formatNumber(minimum), formatNumber(maximum)));
    }
  }

  public static void requireFraction(String key, double value) {
    requireRange(key, value, 0, 1);
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : String.valueOf(value);
  }
}
