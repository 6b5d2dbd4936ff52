package io.waveline.fabric.tracing;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Probabilities of links or switches, by ascending key, with equality by content. Sums are formed
 * in double precision and then rounded, so equal distributions that were reached by different sums
 * are nearly always equal here too.
 */
record Distribution(int[] keys, float[] probabilities) {
  static Distribution of(int certainKey) {
    return new Distribution(new int[] {certainKey}, new float[] {1});
  }

  /** Gives equal probabilities to {@code keys}, of which some may be equal. */
  static Distribution ofUniform(int[] keys) {
    Builder builder = new Builder();
    builder.addEvenly(keys, 1);
    return builder.build();
  }

  int size() {
    return keys.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Distribution distribution
        && Arrays.equals(keys, distribution.keys)
        && Arrays.equals(probabilities, distribution.probabilities);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(keys) + Arrays.hashCode(probabilities);
  }

  static final class Builder {
    /** Each has a key above its index in {@link #terms}. */
    private final LongArrayList entries = new LongArrayList();

    private final DoubleArrayList terms = new DoubleArrayList();

    void add(int key, double probability) {
      entries.add((long) key << Integer.SIZE | terms.size());
      terms.add(probability);
    }

    void addEvenly(int[] keys, double probability) {
      for (int key : keys) {
        add(key, probability / keys.length);
      }
    }

    Distribution build() {
      long[] sorted = entries.toLongArray();
      Arrays.sort(sorted);
      int[] keys = new int[sorted.length];
      float[] probabilities = new float[sorted.length];
      int count = 0;
      for (int index = 0; index < sorted.length; count++) {
        keys[count] = (int) (sorted[index] >> Integer.SIZE);
        double sum = 0;
        for (; index < sorted.length && sorted[index] >> Integer.SIZE == keys[count]; index++) {
          sum += terms.getDouble((int) sorted[index]);
        }
        probabilities[count] = (float) sum;
      }
      return new Distribution(IntArrays.trim(keys, count), FloatArrays.trim(probabilities, count));
    }
  }
}
