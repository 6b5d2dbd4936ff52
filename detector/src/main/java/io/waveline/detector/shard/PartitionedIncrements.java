package io.waveline.detector.shard;

import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import java.util.Arrays;

/**
 * Buffers the increments of single records by range of hops, so that a range's counters are updated
 * together while they are in the cache. An entry is one word:
 *
 * <pre>
 * bit 63..21                       20..14      13..0
 *     compressed load and variance  count bits  hop within the range
 * </pre>
 */
final class PartitionedIncrements {
  static final int RANGE_BITS = 14;
  private static final int BUFFER_LENGTH = 1 << 14;

  /** The padding keeps the ends of equally full buffers out of the same cache set. */
  private static final int BUFFER_STRIDE = BUFFER_LENGTH + CAPACITY + 8;

  private static final long COUNT_MASK = HopIncrements.SINGLE_RECORD_BITS;
  private static final int LOAD_SHIFT = RANGE_BITS + Long.bitCount(COUNT_MASK);

  /** Holds a record of up to 2 GiB. */
  static final long LOAD_MASK =
      HopIncrements.LOAD.packValue((1 << 21) - 1) | HopIncrements.VARIANCE.packValue((1 << 22) - 1);

  private final long[] entries;
  private final int[] ends;
  private final HopCounters counters;

  PartitionedIncrements(int hopCount, HopCounters counters) {
    this.counters = counters;
    ends = new int[(hopCount >> RANGE_BITS) + 1];
    entries = new long[ends.length * BUFFER_STRIDE];
    Arrays.setAll(ends, range -> range * BUFFER_STRIDE);
  }

  /** Adds the counts of a chunk, and the bits of its load words that are in {@link #LOAD_MASK}. */
  void addRecords(int[] hops, int rowCount, HopIncrements increments) {
    long[] entries = this.entries;
    int[] ends = this.ends;
    long[] countWords = increments.countWords;
    long[] loadWords = increments.loadWords;
    for (int row = 0; row < rowCount; row++) {
      int hop = hops[row];
      entries[ends[hop >> RANGE_BITS]++] =
          (hop & ((1 << RANGE_BITS) - 1))
              | Long.compress(countWords[row], COUNT_MASK) << RANGE_BITS
              | Long.compress(loadWords[row], LOAD_MASK) << LOAD_SHIFT;
    }
    drainBuffers(BUFFER_LENGTH);
  }

  /** Moves the entries of the buffers with at least {@code minLength} of them to the counters. */
  void drainBuffers(int minLength) {
    for (int range = 0; range < ends.length; range++) {
      if (ends[range] - range * BUFFER_STRIDE >= minLength) {
        drainBuffer(range << RANGE_BITS, range * BUFFER_STRIDE, ends[range]);
        ends[range] = range * BUFFER_STRIDE;
      }
    }
  }

  private void drainBuffer(int firstHop, int start, int end) {
    long[] entries = this.entries;
    HopCounters counters = this.counters;
    long[] words = counters.prefetchRange(firstHop, 1 << RANGE_BITS);
    for (int index = start; index < end; index++) {
      long entry = entries[index];
      counters.addWords(
          words,
          firstHop + ((int) entry & ((1 << RANGE_BITS) - 1)),
          0,
          Long.expand(entry >>> RANGE_BITS, COUNT_MASK),
          Long.expand(entry >>> LOAD_SHIFT, LOAD_MASK));
    }
  }
}
