package io.waveline.detector.shard;

import static io.waveline.detector.scoring.LogThroughput.BIN_COUNT;

import io.waveline.detector.scoring.GroupHistograms;
import io.waveline.detector.scoring.GroupKey;
import io.waveline.detector.scoring.LevelSteps;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.ThresholdTable;
import io.waveline.fabric.tracing.FlowBatch;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;

/** The thresholds and histograms of the peer groups that a worker has met, in flat arrays. */
final class GroupTable {
  /** The key of the records that are not ranked. Their group has no thresholds and no results. */
  static final long NO_KEY = -1;

  static final int NO_GROUP = 0;
  static final int NO_COUNTER = NO_GROUP * BIN_COUNT;

  private static final int SIZE_CLASS_COUNT = GroupKey.LONG_RECORD_CLASS + 1;

  private static final int CACHE_BITS = 14;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final ThresholdTable source;
  private final long[] cachedKeys = new long[1 << CACHE_BITS];
  private final int[] cachedRowOffsets = new int[1 << CACHE_BITS];

  /** Keys without a size class, which are few, so that their sparse table stays in the cache. */
  private final Long2IntOpenHashMap rowOffsetsByKey = new Long2IntOpenHashMap(64, 0.125f);

  /** A row of groups by size class for each of those keys; -1 until a record arrives. */
  private int[] groupsBySizeClass = {};

  private final LongArrayList groupKeys = new LongArrayList();
  private LevelSteps[] entries = {};
  private int[] firstThresholds = {};

  private final LevelTables levelTables = new LevelTables();
  private int[] counts = {};

  /** By row: its slot in the cache of keys. */
  private final int[] slots = new int[FlowBatch.CAPACITY];

  GroupTable(ThresholdTable source) {
    this.source = source;
    rowOffsetsByKey.defaultReturnValue(-1);
    createGroup(NO_KEY, 0);
    Arrays.fill(cachedKeys, NO_KEY);
  }

  /** {@code key} has size class 0. */
  int getOrCreateGroup(long key, int sizeClass) {
    int rowOffset = rowOffsetsByKey.get(key);
    int group = rowOffset < 0 ? -1 : groupsBySizeClass[rowOffset + sizeClass];
    return group >= 0 ? group : createGroup(key, sizeClass);
  }

  /** Does {@link #getOrCreateGroup} for columns, with a direct-mapped cache of the keys. */
  void findGroups(long[] keys, int[] sizeClasses, int count, int[] groups) {
    for (int row = 0; row < count; row++) {
      slots[row] = (int) ((keys[row] * HASH_MULTIPLIER) >>> -CACHE_BITS);
    }
    for (int row = findCachedGroups(keys, sizeClasses, 0, count, groups);
        row < count;
        row = findCachedGroups(keys, sizeClasses, row + 1, count, groups)) {
      groups[row] = getOrCreateGroup(keys[row], sizeClasses[row]);
      cachedKeys[slots[row]] = keys[row];
      cachedRowOffsets[slots[row]] = rowOffsetsByKey.get(keys[row]);
    }
  }

  /** Returns the first row that misses the cache. A call in this loop would spill its registers. */
  private int findCachedGroups(
      long[] keys, int[] sizeClasses, int firstRow, int count, int[] groups) {
    for (int row = firstRow; row < count; row++) {
      int slot = slots[row];
      int group = groupsBySizeClass[cachedRowOffsets[slot] + sizeClasses[row]];
      if (cachedKeys[slot] != keys[row] || group < 0) {
        return row;
      }
      groups[row] = group;
    }
    return count;
  }

  /** Reads the value below which a record may be an outlier of each group. */
  void readThresholds(int[] groups, int count, int[] groupThresholds) {
    for (int row = 0; row < count; row++) {
      groupThresholds[row] = firstThresholds[groups[row]];
    }
  }

  /** Returns 1 if the group has thresholds, and otherwise 0. */
  int testThresholds(int group) {
    return testThreshold(firstThresholds[group]);
  }

  static int testThreshold(int firstThreshold) {
    int difference = firstThreshold ^ Integer.MIN_VALUE;
    return (difference | -difference) >>> 31;
  }

  /** Does {@link #findLevel} for the listed rows. */
  void findLevels(
      int[] groups, int[] values, int[] corrections, int[] rows, int count, int[] levels) {
    for (int position = 0; position < count; position++) {
      int row = rows[position];
      levels[row] = findLevel(groups[row], values[row], corrections[row]);
    }
  }

  /** {@code correction} is what was added to the measured log throughput to give {@code value}. */
  int findLevel(int group, int value, int correction) {
    return levelTables.findLevel(group, value, value - correction);
  }

  /** Returns the index of the histogram counter for {@code value}. */
  static int getCounter(int group, int value) {
    return group * BIN_COUNT + LogThroughput.getBin(value);
  }

  /** Adds {@code increment} to a counter that {@link #getCounter} returned. */
  void adjustCounter(int index, int increment) {
    counts[index] += increment;
  }

  void incrementCounters(int[] indexes, int count) {
    for (int position = 0; position < count; position++) {
      counts[indexes[position]]++;
    }
  }

  /** Returns how many bins a counter lies below its group's median; 0 in {@link #NO_GROUP}. */
  int getDepthBins(int index) {
    LevelSteps entry = entries[index / BIN_COUNT];
    int median = entry.median() + entry.shift();
    return Math.max(0, LogThroughput.getBin(median) - index % BIN_COUNT);
  }

  /** Returns the key of the group that a counter belongs to. */
  long getKey(int index) {
    return groupKeys.getLong(index / BIN_COUNT);
  }

  int getCounterCount() {
    return groupKeys.size() * BIN_COUNT;
  }

  GroupHistograms createHistograms() {
    GroupHistograms histograms = new GroupHistograms();
    addHistograms(counts, histograms);
    return histograms;
  }

  /** Adds {@code counts}, which are indexed like this table's counters, to {@code histograms}. */
  void addHistograms(int[] counts, GroupHistograms histograms) {
    for (int group = NO_GROUP + 1; group < groupKeys.size(); group++) {
      histograms.addCounts(groupKeys.getLong(group), counts, group * BIN_COUNT);
    }
  }

  private int createGroup(long rowKey, int sizeClass) {
    if (!rowOffsetsByKey.containsKey(rowKey)) {
      int rowOffset = rowOffsetsByKey.size() * SIZE_CLASS_COUNT;
      rowOffsetsByKey.put(rowKey, rowOffset);
      groupsBySizeClass = IntArrays.grow(groupsBySizeClass, rowOffset + SIZE_CLASS_COUNT);
      Arrays.fill(groupsBySizeClass, rowOffset, rowOffset + SIZE_CLASS_COUNT, -1);
    }
    int group = groupKeys.size();
    long key = GroupKey.withSizeClass(rowKey, sizeClass);
    groupKeys.add(key);
    groupsBySizeClass[rowOffsetsByKey.get(rowKey) + sizeClass] = group;
    entries = ObjectArrays.grow(entries, group + 1);
    firstThresholds = IntArrays.grow(firstThresholds, group + 1);

    counts = IntArrays.grow(counts, (group + 1) * BIN_COUNT);
    entries[group] = group == NO_GROUP ? LevelSteps.NONE : source.findEntry(key);
    levelTables.addGroup(entries[group]);
    firstThresholds[group] = entries[group].getFirstThreshold();

    return group;
  }
}
