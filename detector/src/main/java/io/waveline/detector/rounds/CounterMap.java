package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.IntLongBiConsumer;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.Arrays;

/**
 * Sparse counters with non-negative keys, merged by addition. They are kept in sorted arrays, so a
 * merge is one pass. Several threads may read the result of {@link #addFrom}.
 */
public final class CounterMap {
  /** From this size on, repeated keys are joined before the arrays grow. */
  private static final int MIN_COMPACTION_SIZE = 1 << 18;

  /** Keys are partitioned by their high half, which is the {@link Statistic}, up to this count. */
  private static final int KIND_COUNT = 64;

  private long[] keys = {};
  private long[] counts = {};
  private int size;

  /** False if {@link #add} has appended a key out of order, or twice. */
  private boolean isSorted = true;

  public void add(long key, long increment) {
    if (increment != 0) {
      if (size == keys.length) {
        makeRoom();
      }
      isSorted &= size == 0 || keys[size - 1] < key;
      keys[size] = key;
      counts[size++] = increment;
    }
  }

  public long get(long key) {
    sortKeys();
    int index = Arrays.binarySearch(keys, 0, size, key);
    return index < 0 ? 0 : counts[index];
  }

  /** Returns the number of keys below {@code key}. Indexes are valid until the next addition. */
  public int findCeilingIndex(long key) {
    sortKeys();
    int index = Arrays.binarySearch(keys, 0, size, key);
    return index < 0 ? -index - 1 : index;
  }

  public long getKeyAt(int index) {
    return keys[index];
  }

  public long getCountAt(int index) {
    return counts[index];
  }

  /** Returns a count and sets it to 0. */
  public long takeCountAt(int index) {
    long count = counts[index];
    counts[index] = 0;
    return count;
  }

  /** Visits the keys and counts in ascending order of key. */
  public void forEachCounter(LongLongBiConsumer visitor) {
    sortKeys();
    for (int index = 0; index < size; index++) {
      visitor.accept(keys[index], counts[index]);
    }
  }

  /** Visits the indexes and counts of one kind of statistic, in ascending order of key. */
  public void forEachCounter(Statistic kind, IntLongBiConsumer visitor) {
    for (int index = findCeilingIndex(kind.getKey());
        index < size && kind.isKindOf(keys[index]);
        index++) {
      visitor.accept((int) keys[index], counts[index]);
    }
  }

  /** Visits only the indexes from {@code start} up to the exclusive {@code end}. */
  public void forEachCounter(Statistic kind, int start, int end, IntLongBiConsumer visitor) {
    int endPosition = findCeilingIndex(kind.getKey(end));
    for (int position = findCeilingIndex(kind.getKey(start)); position < endPosition; position++) {
      visitor.accept((int) keys[position], counts[position]);
    }
  }

  public long[] getSortedKeys() {
    sortKeys();
    return Arrays.copyOf(keys, size);
  }

  /** Adds the counters that {@link #writeTo} wrote. */
  public void addFrom(BinaryReader reader) {
    sortKeys();
    long[] oldKeys = keys;
    long[] oldCounts = counts;
    int oldSize = size;
    int remaining = reader.readVarInt();
    keys = new long[oldSize + remaining];
    counts = new long[keys.length];
    size = 0;
    int oldIndex = 0;
    for (long key = 0; remaining > 0; remaining--) {
      key += reader.readVarLong();
      for (; oldIndex < oldSize && oldKeys[oldIndex] <= key; oldIndex++) {
        appendInOrder(oldKeys[oldIndex], oldCounts[oldIndex]);
      }
      appendInOrder(key, reader.readVarLong());
    }
    for (; oldIndex < oldSize; oldIndex++) {
      appendInOrder(oldKeys[oldIndex], oldCounts[oldIndex]);
    }
  }

  public void writeTo(BinaryWriter writer) {
    sortKeys();
    writer.writeVarLong(size);
    for (int index = 0; index < size; index++) {
      writer
          .writeVarLong(keys[index] - (index == 0 ? 0 : keys[index - 1]))
          .writeVarLong(counts[index]);
    }
  }

  private void makeRoom() {
    if (size >= MIN_COMPACTION_SIZE) {
      sortKeys();
    }
    keys = LongArrays.grow(keys, 2 * size + 1);
    counts = LongArrays.ensureCapacity(counts, keys.length);
  }

  private void sortKeys() {
    if (isSorted) {
      return;
    }
    sortByKind();
    int oldSize = size;
    size = 0;
    for (int index = 0; index < oldSize; index++) {
      appendInOrder(keys[index], counts[index]);
    }
    isSorted = true;
  }

  /**
   * The many counters of switches are added in order within each kind, so they only have to move.
   */
  private void sortByKind() {
    int[] ends = new int[KIND_COUNT + 1];
    for (int index = 0; index < size; index++) {
      ends[getKind(keys[index]) + 1]++;
    }
    for (int kind = 0; kind < KIND_COUNT; kind++) {
      ends[kind + 1] += ends[kind];
    }
    long[] movedKeys = new long[keys.length];
    long[] movedCounts = new long[keys.length];
    for (int index = 0; index < size; index++) {
      int target = ends[getKind(keys[index])]++;
      movedKeys[target] = keys[index];
      movedCounts[target] = counts[index];
    }
    keys = movedKeys;
    counts = movedCounts;
    for (int kind = 0, start = 0; kind < KIND_COUNT; start = ends[kind++]) {
      int end = start + 1;
      while (end < ends[kind] && keys[end - 1] <= keys[end]) {
        end++;
      }
      if (end < ends[kind]) {
        LongArrays.radixSort(keys, counts, start, ends[kind]);
      }
    }
  }

  private static int getKind(long key) {
    return (int) Math.min(KIND_COUNT - 1, key >>> Integer.SIZE);
  }

  private void appendInOrder(long key, long count) {
    if (size > 0 && keys[size - 1] == key) {
      counts[size - 1] += count;
    } else {
      keys[size] = key;
      counts[size++] = count;
    }
  }
}
