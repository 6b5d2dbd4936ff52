package io.waveline.common;

import org.apache.commons.numbers.arrays.Selection;

/** Selects values by rank in linear time. */
public final class OrderStatistics {
  private OrderStatistics() {}

  /** Returns the value that sorting would put at {@code rank}. Reorders {@code values}. */
  public static double selectValue(double[] values, int rank) {
    Selection.select(values, rank);
    return values[rank];
  }

  /** Like {@link #selectValue(double[], int)}, for the first {@code count} values. */
  public static int selectValue(int[] values, int count, int rank) {
    Selection.select(values, 0, count, rank);
    return values[rank];
  }

  /** Returns the upper median, or 0 if there are no values. Reorders {@code values}. */
  public static double selectMedian(double[] values) {
    return values.length == 0 ? 0 : selectValue(values, values.length / 2);
  }
}
