package io.waveline.flow.decoding;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The counters in the latest flow sample of each sFlow data source. A large fabric has too many for
 * any cache, so they lie beside their keys in one hash table, and a lookup is one cache miss.
 */
final class SampleSources {
  private static final int MAX_SOURCE_COUNT = 1 << 21;

  // The fields of a slot. Its key is a 64-bit hash, which is 0 only if the slot is free.
  private static final int KEY_HIGH = 0;
  private static final int KEY_LOW = 1;
  private static final int SEQUENCE = 2;
  private static final int POOL = 3;
  private static final int DROPS = 4;
  private static final int AGENT_DROPS = 5;
  private static final int FIELD_COUNT = 6;

  /** The cumulative counters of one flow sample. */
  record Counters(int sequence, int pool, int drops) {
    /** Returns whether it is a copy of {@code latest} or was overtaken by it. */
    boolean isObsoletedBy(Counters latest) {
      if (sequence != latest.sequence) {
        return isReordered(sequence, latest.sequence);
      }
      return (pool == latest.pool && drops == latest.drops)
          || isReordered(pool, latest.pool)
          || isReordered(drops, latest.drops);
    }
  }

  private int[] slots = new int[64 * FIELD_COUNT];
  private int slotCount = 64;
  private int sourceCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private int prefetchedKey;

  /** Returns whether {@code counter} is lower, but not as far as after a restart. */
  static boolean isReordered(int counter, int latest) {
    long distance = Integer.toUnsignedLong(latest - counter);
    return counter - latest < 0 && distance < Integer.toUnsignedLong(counter);
  }

  static long computeKey(long agentKey, long sourceId) {
    return (agentKey + HashCommon.murmurHash3(sourceId)) | 1;
  }

  /** Starts the cache miss of {@link #findSlot}, so that those of several keys overlap. */
  void prefetchSlot(long key) {
    prefetchedKey += slots[getFirstSlot(key) + KEY_LOW];
  }

  /**
   * Makes room for {@code count} further sources, which moves the slots. A full table forgets all.
   */
  void reserveSlots(int count) {
    while (2 * (sourceCount + count) > slotCount) {
      int[] previous = slots;
      boolean isFull = slotCount == 2 * MAX_SOURCE_COUNT;
      slotCount *= isFull ? 1 : 2;
      slots = new int[slotCount * FIELD_COUNT];
      sourceCount = isFull ? 0 : sourceCount;
      for (int slot = 0; !isFull && slot < previous.length; slot += FIELD_COUNT) {
        if (previous[slot + KEY_LOW] != 0) {
          System.arraycopy(previous, slot, slots, findSlot(readKey(previous, slot)), FIELD_COUNT);
        }
      }
    }
  }

  /** Returns the slot of {@code key}, which is free if the source has had no sample. */
  int findSlot(long key) {
    int slot = getFirstSlot(key);
    while (readKey(slots, slot) != key && hasSample(slot)) {
      slot = slot + FIELD_COUNT == slots.length ? 0 : slot + FIELD_COUNT;
    }
    return slot;
  }

  boolean hasSample(int slot) {
    return slots[slot + KEY_LOW] != 0;
  }

  Counters getCounters(int slot) {
    return new Counters(slots[slot + SEQUENCE], slots[slot + POOL], slots[slot + DROPS]);
  }

  /** Returns the highest {@code drops} of the source's agent at its latest sample. */
  int getAgentDrops(int slot) {
    return slots[slot + AGENT_DROPS];
  }

  void putSample(int slot, long key, Counters sample, int agentDrops) {
    sourceCount += hasSample(slot) ? 0 : 1;
    slots[slot + KEY_HIGH] = (int) (key >>> Integer.SIZE);
    slots[slot + KEY_LOW] = (int) key;
    slots[slot + SEQUENCE] = sample.sequence();
    slots[slot + POOL] = sample.pool();
    slots[slot + DROPS] = sample.drops();
    slots[slot + AGENT_DROPS] = agentDrops;
  }

  private int getFirstSlot(long key) {
    return ((int) (key >>> Integer.SIZE) & (slotCount - 1)) * FIELD_COUNT;
  }

  private static long readKey(int[] slots, int slot) {
    return (long) slots[slot + KEY_HIGH] << Integer.SIZE
        | Integer.toUnsignedLong(slots[slot + KEY_LOW]);
  }
}
