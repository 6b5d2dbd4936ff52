package io.waveline.fabric;

import io.waveline.common.IpAddress;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Maps addresses to the devices of one index range, in about 8 bytes a rack, so that it stays in
 * the cache.
 *
 * <pre>
 * | page key: hashed | block within the page: direct index | offset within the block |
 * </pre>
 *
 * The widths adapt to the inventory. A block is as wide as possible while its devices have
 * consecutive addresses, consecutive indexes and one group, so that one word describes it. A page
 * is as wide as possible while a quarter of the blocks are in use. For random addresses this
 * degenerates to a hash table of devices.
 */
final class BlockAddressIndex implements AddressIndex {
  private static final int MAX_BLOCK_BITS = 16;
  private static final int MAX_PAGE_BITS = 8;

  /** Addresses within a range of this many block bits get one page, which needs no hashing. */
  private static final int MAX_SINGLE_PAGE_BITS = 18;

  private static final int FIELD_BITS = 20;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  /** Page 0 has no devices. It stands for every page that is absent. */
  private static final int EMPTY_PAGE = 0;

  private static final int FIRST_PAGE = 1;

  private final int blockBits;
  private final int pageBits;
  private final int slotShift;
  private final int[] pageSlots;

  /** The high half of each page's address, and its low half without the page and block bits. */
  private final long[] pageKeys;

  /** From the top: first device, offset of its address, device count. */
  private final long[] blocks;

  BlockAddressIndex(Device[] devices, int firstDevice, int endDevice, IntUnaryOperator getGroup) {
    long[] highs = new long[endDevice];
    long[] lows = new long[endDevice];
    int[] order = IntStream.range(firstDevice, endDevice).toArray();
    int count = 0;
    for (int device = firstDevice; device < endDevice; device++) {
      IpAddress address = devices[device].address();
      if (address != null) {
        highs[device] = address.high();
        lows[device] = address.low();
        order[count++] = device;
      }
    }
    order = Arrays.copyOf(order, count);
    IntArrays.stableSort(
        order,
        (a, b) ->
            highs[a] != highs[b]
                ? Long.compare(highs[a], highs[b])
                : Long.compare(lows[a], lows[b]));

    // Element n counts the neighbors in address order whose highest differing bit is n or above.
    int[] boundaryCounts = new int[MAX_BLOCK_BITS + MAX_SINGLE_PAGE_BITS + 1];
    int widestBlockBits = MAX_BLOCK_BITS;
    for (int position = 1; position < count; position++) {
      int a = order[position - 1];
      int b = order[position];
      int bit = highs[a] != highs[b] ? 64 : 63 - Long.numberOfLeadingZeros(lows[a] ^ lows[b]);
      boundaryCounts[Math.min(bit, boundaryCounts.length - 1)]++;
      if (lows[b] != lows[a] + 1
          || b != a + 1
          || getGroup.applyAsInt(a) != getGroup.applyAsInt(b)) {
        widestBlockBits = Math.min(widestBlockBits, bit);
      }
    }
    for (int bit = boundaryCounts.length - 2; bit >= 0; bit--) {
      boundaryCounts[bit] += boundaryCounts[bit + 1];
    }
    blockBits = widestBlockBits;
    pageBits = choosePageBits(boundaryCounts, blockBits);

    int pageCount = boundaryCounts[blockBits + pageBits] + 2;
    pageSlots = new int[8 * Integer.highestOneBit(pageCount)];
    slotShift = Long.numberOfLeadingZeros(pageSlots.length - 1);
    pageKeys = new long[2 * pageCount];
    blocks = new long[pageCount << pageBits];
    int lastPage = EMPTY_PAGE;
    for (int device : order) {
      if (findBlock(highs[device], lows[device]) >> pageBits == EMPTY_PAGE) {
        addPage(++lastPage, highs[device], lows[device] >>> (blockBits + pageBits));
      }
      int block = findBlock(highs[device], lows[device]);
      if (blocks[block] == 0) {
        blocks[block] = ((long) device << FIELD_BITS | getOffset(lows[device])) << FIELD_BITS;
      }
      blocks[block]++;
    }
  }

  @Override
  public int getBlockCount() {
    return blocks.length;
  }

  @Override
  public int findDevice(long high, long low) {
    return findDeviceInBlock(blocks[findBlock(high, low)], low);
  }

  @Override
  public void findBlocks(long[] highs, long[] lows, int count, int[] blocks) {
    if (pageKeys.length == 2 * (FIRST_PAGE + 1)) {
      findBlocksInFirstPage(highs, lows, count, blocks);
      return;
    }
    for (int row = 0; row < count; row++) {
      blocks[row] = findBlock(highs[row], lows[row]);
    }
  }

  @Override
  public void findDevicesInBlocks(long[] lows, int count, int[] blocks, long[] words) {
    for (int row = 0; row < count; row++) {
      words[row] = this.blocks[blocks[row]];
    }
    for (int row = 0; row < count; row++) {
      blocks[row] = findDeviceInBlock(words[row], lows[row]);
    }
  }

  @Override
  public int findBlock(long high, long low) {
    long key = low >>> (blockBits + pageBits);
    int slot = getFirstSlot(high, key);
    int page = pageSlots[slot];
    while ((pageKeys[2 * page + 1] != key || pageKeys[2 * page] != high) && page != EMPTY_PAGE) {
      slot = (slot + 1) & (pageSlots.length - 1);
      page = pageSlots[slot];
    }
    return page << pageBits | ((int) (low >>> blockBits) & ((1 << pageBits) - 1));
  }

  /** Has no lookup and no branch, so that it is vectorized. */
  private void findBlocksInFirstPage(long[] highs, long[] lows, int count, int[] blocks) {
    long high = pageKeys[2 * FIRST_PAGE];
    long key = pageKeys[2 * FIRST_PAGE + 1];
    int keyShift = blockBits + pageBits;
    long firstBlock = (long) FIRST_PAGE << pageBits;
    for (int row = 0; row < count; row++) {
      long difference = (highs[row] ^ high) | ((lows[row] >>> keyShift) ^ key);
      long absentMask = (difference | -difference) >> 63;
      blocks[row] =
          (int) ((firstBlock & ~absentMask) | (lows[row] >>> blockBits & (firstBlock - 1)));
    }
  }

  private int findDeviceInBlock(long word, long low) {
    int position = getOffset(low) - ((int) (word >>> FIELD_BITS) & FIELD_MASK);
    // All bits set are Topology.NONE.
    int absentMask = (position | ~(position - ((int) word & FIELD_MASK))) >> 31;
    return ((int) (word >>> (2 * FIELD_BITS)) + position) | absentMask;
  }

  private static int choosePageBits(int[] boundaryCounts, int blockBits) {
    for (int bits = 0; bits <= MAX_SINGLE_PAGE_BITS; bits++) {
      if (boundaryCounts[blockBits + bits] == 0) {
        return bits;
      }
    }
    long usedBlockCount = boundaryCounts[blockBits] + 1L;
    int bits = MAX_PAGE_BITS;
    while ((boundaryCounts[blockBits + bits] + 1L) << bits > 4 * usedBlockCount) {
      bits--;
    }
    return bits;
  }

  private void addPage(int page, long high, long key) {
    pageKeys[2 * page] = high;
    pageKeys[2 * page + 1] = key;
    int slot = getFirstSlot(high, key);
    while (pageSlots[slot] != EMPTY_PAGE) {
      slot = (slot + 1) & (pageSlots.length - 1);
    }
    pageSlots[slot] = page;
  }

  private int getOffset(long low) {
    return (int) low & ((1 << blockBits) - 1);
  }

  private int getFirstSlot(long high, long key) {
    long folded = high ^ high >>> 32;
    return (int) (((folded * 0xc2b2ae3d27d4eb4fL + key) * 0x9e3779b97f4a7c15L) >>> slotShift);
  }
}
