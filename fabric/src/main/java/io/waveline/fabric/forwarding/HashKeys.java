package io.waveline.fabric.forwarding;

import static io.waveline.fabric.forwarding.Ecmp.IPV4_KEY_LENGTH;
import static io.waveline.fabric.forwarding.Ecmp.IPV6_KEY_LENGTH;
import static io.waveline.fabric.forwarding.Ecmp.finishMurmur3;
import static io.waveline.fabric.forwarding.Ecmp.foldBlock;
import static io.waveline.fabric.forwarding.Ecmp.scrambleWord;

import io.waveline.common.IpAddress;

/**
 * Columns of ECMP keys, with the part of each hash that does not depend on the seed computed once,
 * since a key is hashed at every hop. The loops over columns have no branches, so the compiler
 * vectorizes them.
 */
public final class HashKeys {
  /** The first six blocks of an IPv6 key; the other three take the place of an IPv4 key's. */
  private final int[][] leadingBlocks;

  private final int[] firstBlocks;
  private final int[] secondBlocks;
  private final int[] portBlocks;

  /** The scrambled protocol xor the key length. */
  private final int[] tails;

  /** All ones for an IPv6 key. */
  private final int[] ipv6Masks;

  private final int[] checksums;
  private final boolean needsCrc32;
  private boolean hasIpv6Key;

  public HashKeys(int capacity, boolean needsCrc32) {
    this.needsCrc32 = needsCrc32;
    leadingBlocks = new int[6][capacity];
    firstBlocks = new int[capacity];
    secondBlocks = new int[capacity];
    portBlocks = new int[capacity];
    tails = new int[capacity];
    ipv6Masks = new int[capacity];
    checksums = new int[capacity];
  }

  /** Replaces all keys with the first {@code count} rows of the columns. */
  public void setKeys(
      int count,
      AddressColumns sources,
      AddressColumns destinations,
      int[] ports,
      int portRotation,
      int[] protocols) {
    for (int row = 0; row < count; row++) {
      firstBlocks[row] = (int) sources.lows[row];
      secondBlocks[row] = (int) destinations.lows[row];
    }
    for (int row = 0; row < count; row++) {
      portBlocks[row] = scrambleWord(Integer.rotateLeft(ports[row], portRotation));
    }
    for (int row = 0; row < count; row++) {
      tails[row] = scrambleWord(protocols[row] << 24) ^ IPV4_KEY_LENGTH;
    }
    hasIpv6Key = sources.hasIpv6Address;
    if (hasIpv6Key) {
      setIpv6Keys(count, sources, destinations);
    }
    scrambleWords(count, firstBlocks);
    scrambleWords(count, secondBlocks);
    if (needsCrc32) {
      for (int row = 0; row < count; row++) {
        checksums[row] =
            Ecmp.computeCrc32KeyTerm(
                sources.highs[row],
                sources.lows[row],
                destinations.highs[row],
                destinations.lows[row],
                Integer.rotateLeft(ports[row], portRotation),
                protocols[row]);
      }
    }
  }

  /**
   * Hashes the first {@code count} keys.
   *
   * @param seeds for CRC-32, the result of {@link Ecmp#computeCrc32SeedTerm}
   * @param crc32Masks all ones for CRC-32 and zero for MurmurHash3
   */
  public void computeHashes(int count, int[] seeds, int[] crc32Masks, int[] hashes) {
    System.arraycopy(seeds, 0, hashes, 0, count);
    if (hasIpv6Key) {
      for (int block = 0; block < leadingBlocks.length; block += 2) {
        foldIpv6Blocks(count, leadingBlocks[block], leadingBlocks[block + 1], hashes);
      }
    }
    for (int row = 0; row < count; row++) {
      hashes[row] = foldBlock(foldBlock(hashes[row], firstBlocks[row]), secondBlocks[row]);
    }
    for (int row = 0; row < count; row++) {
      hashes[row] = finishMurmur3(foldBlock(hashes[row], portBlocks[row]) ^ tails[row]);
    }
    if (needsCrc32) {
      for (int row = 0; row < count; row++) {
        hashes[row] = blend(hashes[row], checksums[row] ^ seeds[row], crc32Masks[row]);
      }
    }
  }

  /** Like the above, for the first {@code rowCount} of {@code rows}. It is not vectorized. */
  public void computeHashes(int[] rows, int rowCount, int[] seeds, int[] crc32Masks, int[] hashes) {
    for (int position = 0; position < rowCount; position++) {
      int row = rows[position];
      hashes[row] = computeHash(row, seeds[row], needsCrc32 && crc32Masks[row] == FlatTables.CRC32);
    }
  }

  private void foldIpv6Blocks(int count, int[] upperWords, int[] lowerWords, int[] hashes) {
    for (int row = 0; row < count; row++) {
      int state = hashes[row];
      hashes[row] =
          blend(
              state, foldBlock(foldBlock(state, upperWords[row]), lowerWords[row]), ipv6Masks[row]);
    }
  }

  /** Hashes one key as {@link #computeHashes} does. */
  int computeHash(int row, int seed, boolean isCrc32) {
    if (isCrc32) {
      return checksums[row] ^ seed;
    }
    int state = seed;
    if (hasIpv6Key && ipv6Masks[row] != 0) {
      for (int[] blocks : leadingBlocks) {
        state = foldBlock(state, blocks[row]);
      }
    }
    state = foldBlock(foldBlock(state, firstBlocks[row]), secondBlocks[row]);
    return finishMurmur3(foldBlock(state, portBlocks[row]) ^ tails[row]);
  }

  private void setIpv6Keys(int count, AddressColumns sources, AddressColumns destinations) {
    for (int row = 0; row < count; row++) {
      long bits = sources.highs[row] | (sources.lows[row] ^ IpAddress.IPV4_PREFIX) >>> Integer.SIZE;
      ipv6Masks[row] = (int) ((bits | -bits) >> 63);
    }
    for (int row = 0; row < count; row++) {
      int mask = ipv6Masks[row];
      firstBlocks[row] = blend(firstBlocks[row], (int) (destinations.lows[row] >>> 32), mask);
      tails[row] ^= (IPV4_KEY_LENGTH ^ IPV6_KEY_LENGTH) & mask;
    }
    setLeadingBlocks(count, 0, sources.highs);
    setLeadingBlocks(count, 2, sources.lows);
    setLeadingBlocks(count, 4, destinations.highs);
  }

  private void setLeadingBlocks(int count, int firstBlock, long[] addressHalves) {
    int[] upperWords = leadingBlocks[firstBlock];
    int[] lowerWords = leadingBlocks[firstBlock + 1];
    for (int row = 0; row < count; row++) {
      upperWords[row] = (int) (addressHalves[row] >>> 32);
      lowerWords[row] = (int) addressHalves[row];
    }
    scrambleWords(count, upperWords);
    scrambleWords(count, lowerWords);
  }

  private static void scrambleWords(int count, int[] words) {
    for (int row = 0; row < count; row++) {
      words[row] = scrambleWord(words[row]);
    }
  }

  private static int blend(int whereClear, int whereSet, int mask) {
    return whereClear ^ ((whereClear ^ whereSet) & mask);
  }
}
