package io.waveline.fabric.forwarding;

import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Operations on ascending arrays of distinct values. */
public final class SortedArrays {
  private SortedArrays() {}

  public static int countAtMost(long[] sorted, long value) {
    int index = Arrays.binarySearch(sorted, value);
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

  /** Returns the first index from {@code start} that satisfies a monotonic predicate, or end. */
  static int findFirst(int start, int end, IntPredicate predicate) {
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (predicate.test(middle)) {
        end = middle;
      } else {
        start = middle + 1;
      }
    }
    return start;
  }

  /** Returns the distinct {@code values} other than {@code excluded}, in ascending order. */
  public static long[] sortDistinct(long[] values, long excluded) {
    if (values.length == 0) {
      return LongArrays.EMPTY_ARRAY;
    }
    LongOpenHashSet distinct = new LongOpenHashSet(2);
    long previous = excluded;
    for (long value : values) {
      if (value != previous && value != excluded) {
        distinct.add(value);
        previous = value;
      }
    }
    long[] sorted = distinct.isEmpty() ? LongArrays.EMPTY_ARRAY : distinct.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
