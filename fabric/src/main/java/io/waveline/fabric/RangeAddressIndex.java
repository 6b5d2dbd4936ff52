package io.waveline.fabric;

import io.waveline.common.IpAddress;
import java.util.Arrays;
import java.util.List;

/**
 * The index of an inventory in which a host has several addresses or a prefix. Block n is the nth
 * {@link HostRange}, and one further block stands for all other addresses.
 */
final class RangeAddressIndex implements AddressIndex {
  private static final long IPV4_MASK = 0xffffffffL;

  /** The high and the low half of each range's first address. */
  private final long[] firstHalves;

  private final long[] lastHalves;
  private final int[] hosts;

  /** The first and the last address of each IPv4 range in the high and the low half. */
  private final long[] ipv4Bounds;

  private final int ipv4Count;
  private final int rangeCount;

  RangeAddressIndex(List<HostRange> ranges) {
    rangeCount = ranges.size();
    ipv4Count = (int) ranges.stream().filter(range -> range.first().isIpv4()).count();
    firstHalves = new long[2 * rangeCount];
    lastHalves = new long[2 * rangeCount];
    hosts = new int[rangeCount + 1];
    hosts[rangeCount] = Topology.NONE;
    for (int block = 0; block < rangeCount; block++) {
      HostRange range = ranges.get(block);
      firstHalves[2 * block] = range.first().high();
      firstHalves[2 * block + 1] = range.first().low();
      lastHalves[2 * block] = range.last().high();
      lastHalves[2 * block + 1] = range.last().low();
      hosts[block] = range.host();
    }
    ipv4Bounds = new long[ipv4Count];
    Arrays.setAll(
        ipv4Bounds,
        block -> firstHalves[2 * block + 1] << 32 | (lastHalves[2 * block + 1] & IPV4_MASK));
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
    boolean isIpv4 = IpAddress.isIpv4(high, low);
    int firstBlock = isIpv4 ? 0 : ipv4Count;
    int start = firstBlock;
    int end = isIpv4 ? ipv4Count : rangeCount;
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (compareAddress(firstHalves, middle, high, low) <= 0) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start > firstBlock && compareAddress(lastHalves, start - 1, high, low) >= 0
        ? start - 1
        : rangeCount;
  }

  /** Takes each step of the binary search for all rows, so that their cache misses overlap. */
  @Override
  public void findBlocks(long[] highs, long[] lows, int count, int[] blocks) {
    int ipv6Count = 0;
    for (int row = 0; row < count; row++) {
      ipv6Count += IpAddress.isIpv4(highs[row], lows[row]) ? 0 : 1;
    }
    Arrays.fill(blocks, 0, count, rangeCount);
    if (ipv6Count < count && ipv4Count > 0) {
      findIpv4Blocks(highs, lows, count, blocks);
    }
    if (ipv6Count > 0 && ipv4Count < rangeCount) {
      findIpv6Blocks(highs, lows, count, blocks);
    }
  }

  private void findIpv4Blocks(long[] highs, long[] lows, int count, int[] blocks) {
    Arrays.fill(blocks, 0, count, 0);
    for (int length = ipv4Count; length > 1; length -= length >> 1) {
      int half = length >> 1;
      for (int row = 0; row < count; row++) {
        long margin = (lows[row] & IPV4_MASK) - (ipv4Bounds[blocks[row] + half] >>> 32);
        blocks[row] += half & ~(int) (margin >> 63);
      }
    }
    for (int row = 0; row < count; row++) {
      long address = lows[row] & IPV4_MASK;
      long bounds = ipv4Bounds[blocks[row]];
      if (address < bounds >>> 32
          || address > (bounds & IPV4_MASK)
          || !IpAddress.isIpv4(highs[row], lows[row])) {
        blocks[row] = rangeCount;
      }
    }
  }

  /** Leaves the blocks of IPv4 addresses unchanged. */
  private void findIpv6Blocks(long[] highs, long[] lows, int count, int[] blocks) {
    for (int row = 0; row < count; row++) {
      blocks[row] = IpAddress.isIpv4(highs[row], lows[row]) ? blocks[row] : ipv4Count;
    }
    for (int length = rangeCount - ipv4Count; length > 1; length -= length >> 1) {
      int half = length >> 1;
      for (int row = 0; row < count; row++) {
        if (isIpv6Block(blocks[row])) {
          int index = 2 * (blocks[row] + half);
          int order =
              2 * Long.compareUnsigned(highs[row], firstHalves[index])
                  + Long.compareUnsigned(lows[row], firstHalves[index + 1]);
          blocks[row] += half & ~(order >> 31);
        }
      }
    }
    for (int row = 0; row < count; row++) {
      if (isIpv6Block(blocks[row])
          && (compareAddress(firstHalves, blocks[row], highs[row], lows[row]) > 0
              || compareAddress(lastHalves, blocks[row], highs[row], lows[row]) < 0)) {
        blocks[row] = rangeCount;
      }
    }
  }

  private boolean isIpv6Block(int block) {
    return block >= ipv4Count && block < rangeCount;
  }

  @Override
  public void findDevicesInBlocks(long[] lows, int count, int[] blocks, long[] words) {
    for (int row = 0; row < count; row++) {
      blocks[row] = hosts[blocks[row]];
    }
  }

  private static int compareAddress(long[] halves, int block, long high, long low) {
    return halves[2 * block] != high
        ? Long.compareUnsigned(halves[2 * block], high)
        : Long.compareUnsigned(halves[2 * block + 1], low);
  }
}
