package io.waveline.flow.decoding;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** A map with an entry for each stream, whose lookups miss the cache in a large fabric. */
final class PositionMap extends Long2LongOpenHashMap {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long prefetchedBits;

  /** Starts the cache misses of a lookup, so that other work can overlap them. */
  void prefetchSlot(long entryKey) {
    int index = (int) HashCommon.mix(entryKey) & mask;
    prefetchedBits += key[index] + value[index];
  }
}
