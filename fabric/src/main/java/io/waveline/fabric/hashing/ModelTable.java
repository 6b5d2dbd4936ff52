package io.waveline.fabric.hashing;

import io.waveline.fabric.forwarding.PredictionBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The models of {@link LearnedHashes} in flat arrays: a hash table with linear probing, and the
 * ranks of all models. Selectors that differ only in their seed are shared, so a prediction costs
 * two cache misses, each in a loop that overlaps them.
 */
final class ModelTable {
  // The words of an entry. A pair has the first value in its high half.
  private static final int KEY = 0;
  private static final int SEED_AND_SELECTOR = 1;
  private static final int MEMBER_COUNT_AND_RANKS = 2;
  private static final int ENTRY_LENGTH = 3;

  /** The offset in {@link #ranks} of {@link GroupModel#UNKNOWN}, which an empty entry has. */
  private static final int UNKNOWN_OFFSET = 0;

  private final long[] entries;
  private final int entryMask;
  private final SlotSelector[] selectors;
  private final short[] ranks;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long prefetchSum;

  ModelTable(Long2ObjectMap<GroupModel> models) {
    entryMask = 4 * Integer.highestOneBit(models.size() + 1) - 1;
    entries = new long[ENTRY_LENGTH * (entryMask + 1)];
    ranks = new short[1 + models.values().stream().mapToInt(model -> model.ranks().length).sum()];
    ranks[UNKNOWN_OFFSET] = GroupModel.UNKNOWN;
    int rankCount = 1;
    Map<SlotSelector, Integer> indexes = new LinkedHashMap<>();
    for (Long2ObjectMap.Entry<GroupModel> mapping : models.long2ObjectEntrySet()) {
      GroupModel model = mapping.getValue();
      SlotSelector selector = model.selector();
      int selectorIndex =
          indexes.computeIfAbsent(
              new SlotSelector(selector.function(), 0, selector.window(), selector.reduction()),
              _ -> indexes.size());
      int entry = findEntry(mapping.getLongKey(), getFirstEntry(mapping.getLongKey()));
      entries[entry + KEY] = mapping.getLongKey();
      entries[entry + SEED_AND_SELECTOR] = (long) selector.seed() << Integer.SIZE | selectorIndex;
      entries[entry + MEMBER_COUNT_AND_RANKS] =
          (long) model.memberCount() << Integer.SIZE | rankCount;
      for (int rank : model.ranks()) {
        ranks[rankCount++] = (short) rank;
      }
    }
    selectors = indexes.keySet().toArray(SlotSelector[]::new);
  }

  void predictRanks(PredictionBatch batch) {
    // Each result is first the offset of an entry, and then that of a rank.
    int[] results = batch.ranks;
    for (int index = 0; index < batch.size; index++) {
      results[index] = getFirstEntry(GroupKeys.createKey(batch, index));
    }
    long sum = 0;
    for (int index = 0; index < batch.size; index++) {
      sum += entries[results[index] + KEY] + entries[results[index] + MEMBER_COUNT_AND_RANKS];
    }
    prefetchSum = sum;
    for (int index = 0; index < batch.size; index++) {
      results[index] = findEntry(GroupKeys.createKey(batch, index), results[index]);
    }
    for (int index = 0; index < batch.size; index++) {
      results[index] = findRank(batch, index, results[index]);
    }
    for (int index = 0; index < batch.size; index++) {
      results[index] = ranks[results[index]];
    }
  }

  /** Returns the offset in {@link #ranks} that a selection reads. */
  private int findRank(PredictionBatch batch, int index, int entry) {
    long sizes = entries[entry + MEMBER_COUNT_AND_RANKS];
    if (sizes == UNKNOWN_OFFSET) {
      return UNKNOWN_OFFSET;
    }
    long seedAndSelector = entries[entry + SEED_AND_SELECTOR];
    SlotSelector selector = selectors[(int) seedAndSelector];
    if (!selector.canHash(batch.ingressIfindexes[index])) {
      return UNKNOWN_OFFSET;
    }
    int seed = (int) (seedAndSelector >> Integer.SIZE);
    int slot =
        selector.reduceHash(
            selector.function().computeHash(batch, index, seed), (int) (sizes >> Integer.SIZE));
    return slot == SlotSelector.NO_SLOT ? UNKNOWN_OFFSET : (int) sizes + slot;
  }

  private int getFirstEntry(long groupKey) {
    return ENTRY_LENGTH * ((int) HashCommon.mix(groupKey) & entryMask);
  }

  /** Returns the offset of the entry with {@code groupKey}, or of the empty entry for it. */
  private int findEntry(long groupKey, int firstEntry) {
    int entry = firstEntry;
    while (entries[entry + KEY] != groupKey
        && entries[entry + MEMBER_COUNT_AND_RANKS] != UNKNOWN_OFFSET) {
      entry = entry + ENTRY_LENGTH == entries.length ? 0 : entry + ENTRY_LENGTH;
    }
    return entry;
  }
}
