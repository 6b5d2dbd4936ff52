package io.waveline.fabric;

import io.waveline.common.IpAddress;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The index of an inventory in which a host has several addresses or a prefix. Block n is the nth
 * {@link HostRange}, and one further block stands for all other addresses. The ranges are disjoint
 * prefixes, so a lookup probes a hash table once for each prefix length, in any order.
 */
final class RangeAddressIndex implements AddressIndex {
  /** The two halves of a block's first address, and of its network mask. */
  private static final int WORD_COUNT = 4;

  private static final int ADDRESS_BITS = 128;

  /** A prefix length is common if at least one in this many ranges has it. */
  private static final int COMMON_LENGTH_DIVISOR = 8;

  private final long[] prefixWords;
  private final int[] hosts;
  private final int ipv4Count;
  private final int absentBlock;

  /** Blocks by the hash of their first address, with linear probing. */
  private final int[] slots;

  private final int slotShift;

  /** The prefix lengths in use, of 128 bits, with the most frequent first. */
  private final int[] lengths;

  private final int commonLengthCount;

  RangeAddressIndex(List<HostRange> ranges) {
    absentBlock = ranges.size();
    ipv4Count = (int) ranges.stream().filter(range -> range.first().isIpv4()).count();
    prefixWords = new long[WORD_COUNT * (absentBlock + 1)];
    hosts = new int[absentBlock + 1];
    hosts[absentBlock] = Topology.NONE;
    slots = new int[8 * Integer.highestOneBit(absentBlock + 1)];
    slotShift = Long.numberOfLeadingZeros(slots.length - 1);
    Arrays.fill(slots, absentBlock);
    int[] countsByLength = new int[ADDRESS_BITS + 1];
    for (int block = 0; block < absentBlock; block++) {
      countsByLength[addRange(block, ranges.get(block))]++;
    }
    lengths =
        IntStream.rangeClosed(0, ADDRESS_BITS)
            .filter(length -> countsByLength[length] > 0)
            .boxed()
            .sorted(Comparator.comparingInt(length -> -countsByLength[length]))
            .mapToInt(Integer::intValue)
            .toArray();
    commonLengthCount =
        (int)
            Arrays.stream(lengths)
                .filter(length -> countsByLength[length] >= ranges.size() / COMMON_LENGTH_DIVISOR)
                .count();
  }

  @Override
  public int getBlockCount() {
    return hosts.length;
  }

  @Override
  public int findDevice(long high, long low) {
    return hosts[findBlock(high, low)];
  }

  @Override
  public int findBlock(long high, long low) {
    for (int length : lengths) {
      int slot = getFirstSlot(high & getHighMask(length), low & getLowMask(length));
      for (; slots[slot] != absentBlock; slot = (slot + 1) & (slots.length - 1)) {
        if (computeMismatch(slots[slot], high, low) == 0 && matchesFamily(slots[slot], high, low)) {
          return slots[slot];
        }
      }
    }
    return absentBlock;
  }

  /** Reads the first slot for each common length without a branch, so that cache misses overlap. */
  @Override
  public void findBlocks(long[] highs, long[] lows, int count, int[] blocks) {
    Arrays.fill(blocks, 0, count, absentBlock);
    for (int index = 0; index < commonLengthCount; index++) {
      long highMask = getHighMask(lengths[index]);
      long lowMask = getLowMask(lengths[index]);
      for (int row = 0; row < count; row++) {
        int block = slots[getFirstSlot(highs[row] & highMask, lows[row] & lowMask)];
        long mismatch = computeMismatch(block, highs[row], lows[row]);
        int mismatchMask = (int) ((mismatch | -mismatch) >> 63);
        blocks[row] = Math.min(blocks[row], block | mismatchMask >>> 1);
      }
    }
    for (int row = 0; row < count; row++) {
      if (blocks[row] == absentBlock || !matchesFamily(blocks[row], highs[row], lows[row])) {
        blocks[row] = findBlock(highs[row], lows[row]);
      }
    }
  }

  @Override
  public void findDevicesInBlocks(long[] lows, int count, int[] blocks, long[] words) {
    for (int row = 0; row < count; row++) {
      blocks[row] = hosts[blocks[row]];
    }
  }

  /** Returns the prefix length of {@code range}. */
  private int addRange(int block, HostRange range) {
    IpAddress first = range.first();
    int offset = WORD_COUNT * block;
    prefixWords[offset] = first.high();
    prefixWords[offset + 1] = first.low();
    prefixWords[offset + 2] = ~(first.high() ^ range.last().high());
    prefixWords[offset + 3] = ~(first.low() ^ range.last().low());
    int slot = getFirstSlot(first.high(), first.low());
    while (slots[slot] != absentBlock) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = block;
    hosts[block] = range.host();
    return Long.bitCount(prefixWords[offset + 2]) + Long.bitCount(prefixWords[offset + 3]);
  }

  /** Returns 0 if the prefix of {@code block} contains the address. */
  private long computeMismatch(int block, long high, long low) {
    int offset = WORD_COUNT * block;
    return ((high ^ prefixWords[offset]) & prefixWords[offset + 2])
        | ((low ^ prefixWords[offset + 1]) & prefixWords[offset + 3]);
  }

  /** A short IPv6 prefix also covers the mapped form of IPv4 addresses. */
  private boolean matchesFamily(int block, long high, long low) {
    return (block < ipv4Count) == IpAddress.isIpv4(high, low);
  }

  private int getFirstSlot(long high, long low) {
    return (int) ((HashCommon.mix(HashCommon.mix(high) + low) * 0xc2b2ae3d27d4eb4fL) >>> slotShift);
  }

  private static long getHighMask(int length) {
    return length == 0 ? 0 : -1L << Math.max(0, Long.SIZE - length);
  }

  private static long getLowMask(int length) {
    return getHighMask(Math.max(0, length - Long.SIZE));
  }
}
