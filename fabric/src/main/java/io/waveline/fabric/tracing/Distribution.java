package io.waveline.fabric.tracing;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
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
    private final Int2DoubleOpenHashMap sums = new Int2DoubleOpenHashMap();

    void add(int key, double probability) {
      sums.addTo(key, probability);
    }

    void addEvenly(int[] keys, double probability) {
      for (int key : keys) {
        add(key, probability / keys.length);
      }
    }

    Distribution build() {
      int[] keys = sums.keySet().toIntArray();
      Arrays.sort(keys);
      float[] probabilities = new float[keys.length];
      for (int index = 0; index < keys.length; index++) {
        probabilities[index] = (float) sums.get(keys[index]);
      }
      return new Distribution(keys, probabilities);
    }
  }
}
