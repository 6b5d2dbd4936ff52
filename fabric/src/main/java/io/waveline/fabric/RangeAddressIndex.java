package io.waveline.fabric;

import io.waveline.common.IpAddress;
import java.util.List;

/**
 * The index of an inventory in which a host has several addresses or a prefix. Block n is the nth
 * {@link HostRange}, and one further block stands for all other addresses.
 */
final class RangeAddressIndex implements AddressIndex {
  /** The high and the low half of each range's first address. */
  private final long[] firstHalves;

  private final long[] lastHalves;
  private final int[] hosts;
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

  @Override
  public void findBlocks(long[] highs, long[] lows, int count, int[] blocks) {
    for (int row = 0; row < count; row++) {
      blocks[row] = findBlock(highs[row], lows[row]);
    }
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
