package io.waveline.fabric.forwarding;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/** Operations on ascending arrays of distinct values. */
public final class SortedArrays {
  private static final long[] EMPTY = {};

  private SortedArrays() {}

  public static int countAtMost(long[] sorted, long value) {
    return findUpperBound(sorted, 0, sorted.length, value);
  }

  /** Returns the first index from {@code start} with an element above value, or {@code end}. */
  static int findUpperBound(long[] sorted, int start, int end, long value) {
    int index = Arrays.binarySearch(sorted, start, end, value);
    return index >= 0 ? index + 1 : ~index;
  }

  /** Returns the index of the last element that is at most value; the first must be. */
  public static int findFloorIndex(int[] sorted, int value) {
    int index = 0;
    for (int remaining = sorted.length; remaining > 1; remaining -= remaining >> 1) {
      // Arithmetic instead of a branch, which would be mispredicted every second time.
      int half = remaining >> 1;
      index += half & ~((value - sorted[index + half]) >> 31);
    }
    return index;
  }

  /** Returns the distinct {@code values} other than {@code excluded}, in ascending order. */
  public static long[] sortDistinct(long[] values, long excluded) {
    if (values.length == 0) {
      return EMPTY;
    }
    LongOpenHashSet distinct = new LongOpenHashSet(2);
    long previous = excluded;
    for (long value : values) {
      if (value != previous && value != excluded) {
        distinct.add(value);
        previous = value;
      }
    }
    long[] sorted = distinct.isEmpty() ? EMPTY : distinct.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
