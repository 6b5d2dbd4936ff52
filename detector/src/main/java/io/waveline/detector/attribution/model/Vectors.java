package io.waveline.detector.attribution.model;

import java.util.Arrays;

/**
 * Element-wise operations on arrays of equal length. The last argument receives the result, and may
 * be an operand too. A mask has only the values 0 and 1.
 */
final class Vectors {
  /** Scales the least difference from any threshold in use to more than 1. */
  private static final float STEP_SLOPE = 1e20f;

  private Vectors() {}

  static void multiplyElements(float[] first, float[] second, float[] products) {
    for (int index = 0; index < products.length; index++) {
      products[index] = first[index] * second[index];
    }
  }

  static void addProducts(float[] first, float[] second, float[] sums) {
    for (int index = 0; index < sums.length; index++) {
      sums[index] += first[index] * second[index];
    }
  }

  static void markAbove(float[] values, float threshold, float[] mask) {
    for (int index = 0; index < mask.length; index++) {
      mask[index] = Math.min(1, Math.max(0, (values[index] - threshold) * STEP_SLOPE));
    }
  }

  /** No element of {@code values} may be negative. */
  static int[] findPositiveIndexes(float[] values) {
    int[] indexes = new int[values.length];
    int count = 0;
    for (int index = 0; index < values.length; index++) {
      indexes[count] = index;
      count += Integer.signum(Float.floatToRawIntBits(values[index]));
    }
    return count == indexes.length ? indexes : Arrays.copyOf(indexes, count);
  }

  /** Returns exactly one of two finite values, without a branch. */
  static float selectValue(float mask, float valueIfSet, float valueIfClear) {
    return mask * valueIfSet + (1 - mask) * valueIfClear;
  }
}
