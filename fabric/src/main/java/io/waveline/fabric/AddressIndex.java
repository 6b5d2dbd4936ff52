package io.waveline.fabric;

/**
 * Maps addresses to devices in two steps. A block is a range of addresses whose hosts are attached
 * to the same switches.
 */
public sealed interface AddressIndex permits BlockAddressIndex, RangeAddressIndex {
  int getBlockCount();

  /** Returns the device with the address, or {@link Topology#NONE}. */
  int findDevice(long high, long low);

  /** Returns the only block that can contain the address. */
  int findBlock(long high, long low);

  void findBlocks(long[] highs, long[] lows, int count, int[] blocks);

  /** Replaces each element of {@code blocks} with the device. {@code words} is overwritten. */
  void findDevicesInBlocks(long[] lows, int count, int[] blocks, long[] words);

  /**
   * Looks up {@code count} addresses, and overwrites {@code words}. Each table has a loop, so that
   * cache misses overlap.
   */
  default void findDevices(long[] highs, long[] lows, int count, int[] devices, long[] words) {
    findBlocks(highs, lows, count, devices);
    findDevicesInBlocks(lows, count, devices, words);
  }
}
