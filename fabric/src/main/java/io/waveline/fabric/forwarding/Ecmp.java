package io.waveline.fabric.forwarding;

import io.waveline.common.IpAddress;
import io.waveline.fabric.EcmpHash;

/**
 * ECMP member selection. The key is source address, destination address, source port, destination
 * port and protocol, in network byte order. Both hashes take it as 32-bit words, so that it is
 * never serialized.
 */
public final class Ecmp {
  static final int IPV4_KEY_LENGTH = 13;
  static final int IPV6_KEY_LENGTH = 37;

  private static final int CRC32_POLYNOMIAL = 0xedb88320;

  /** Element 256 * n + b is the CRC register after byte b and n zero bytes (slicing by 4). */
  private static final int[] CRC32_TABLE = new int[4 * 256];

  static {
    for (int index = 0; index < CRC32_TABLE.length; index++) {
      int register = index & 0xff;
      for (int bit = 0; bit < 8 * (1 + index / 256); bit++) {
        register = register >>> 1 ^ (CRC32_POLYNOMIAL & -(register & 1));
      }
      CRC32_TABLE[index] = register;
    }
  }

  private Ecmp() {}

  /** Returns the unsigned hash of {@code key}; {@code function} must not be opaque. */
  public static int computeHash(EcmpHash function, int seed, FlowKey key) {
    return computeHash(function, seed, HashInput.of(key, 0));
  }

  /** Returns the unsigned hash of {@code input}; {@code function} must not be opaque. */
  public static int computeHash(EcmpHash function, int seed, HashInput input) {
    return switch (function) {
      case MURMUR3 -> computeMurmur3(seed, input);
      case CRC32 ->
          computeCrc32KeyTerm(
                  input.sourceHigh(),
                  input.sourceLow(),
                  input.destinationHigh(),
                  input.destinationLow(),
                  input.ports(),
                  input.protocol())
              ^ computeCrc32SeedTerm(seed);
      case LINUX_POLICY1 -> LinuxMultipath.computePolicy1Hash(seed, input);
      case LINUX_POLICY3 -> LinuxMultipath.computePolicy3Hash(seed, input);
      case OPAQUE -> throw new IllegalArgumentException("function OPAQUE cannot be computed");
    };
  }

  public static int selectMember(int hash, int memberCount) {
    return Integer.remainderUnsigned(hash, memberCount);
  }

  public static int packPorts(int sourcePort, int destinationPort) {
    return sourcePort << 16 | (destinationPort & 0xffff);
  }

  /** CRC-32 is affine: the CRC of a key followed by a seed is this term xor the seed's term. */
  static int computeCrc32KeyTerm(
      long sourceHigh,
      long sourceLow,
      long destinationHigh,
      long destinationLow,
      int ports,
      int protocol) {
    int register;
    if (IpAddress.isIpv4(sourceHigh, sourceLow)) {
      register = foldCrc32Words(-1, sourceLow << 32 | (destinationLow & 0xffff_ffffL));
    } else {
      register = foldCrc32Words(foldCrc32Words(-1, sourceHigh), sourceLow);
      register = foldCrc32Words(foldCrc32Words(register, destinationHigh), destinationLow);
    }
    register = foldCrc32Word(register, ports);
    register = register >>> 8 ^ CRC32_TABLE[(register ^ protocol) & 0xff];
    return ~foldCrc32Word(register, 0);
  }

  static int computeCrc32SeedTerm(int seed) {
    return foldCrc32Word(0, seed);
  }

  /** Returns the MurmurHash3 block of a word's four bytes, which does not depend on the seed. */
  static int scrambleWord(int word) {
    return Integer.rotateLeft(Integer.reverseBytes(word) * 0xcc9e2d51, 15) * 0x1b873593;
  }

  static int foldBlock(int state, int block) {
    return Integer.rotateLeft(state ^ block, 13) * 5 + 0xe6546b64;
  }

  /** Takes the state xor the scrambled last byte xor the key length. */
  static int finishMurmur3(int state) {
    state = (state ^ state >>> 16) * 0x85ebca6b;
    state = (state ^ state >>> 13) * 0xc2b2ae35;
    return state ^ state >>> 16;
  }

  private static int computeMurmur3(int seed, HashInput input) {
    int state;
    if (input.isIpv4()) {
      state =
          foldMurmur3Words(seed, input.sourceLow() << 32 | (input.destinationLow() & 0xffff_ffffL));
    } else {
      state = foldMurmur3Words(foldMurmur3Words(seed, input.sourceHigh()), input.sourceLow());
      state =
          foldMurmur3Words(
              foldMurmur3Words(state, input.destinationHigh()), input.destinationLow());
    }
    int keyLength = input.isIpv4() ? IPV4_KEY_LENGTH : IPV6_KEY_LENGTH;
    return finishMurmur3(
        foldBlock(state, scrambleWord(input.ports()))
            ^ scrambleWord(input.protocol() << 24)
            ^ keyLength);
  }

  private static int foldMurmur3Words(int state, long words) {
    return foldBlock(
        foldBlock(state, scrambleWord((int) (words >>> 32))), scrambleWord((int) words));
  }

  private static int foldCrc32Words(int register, long words) {
    return foldCrc32Word(foldCrc32Word(register, (int) (words >>> 32)), (int) words);
  }

  private static int foldCrc32Word(int register, int word) {
    int bytes = register ^ Integer.reverseBytes(word);
    return CRC32_TABLE[3 * 256 + (bytes & 0xff)]
        ^ CRC32_TABLE[2 * 256 + (bytes >>> 8 & 0xff)]
        ^ CRC32_TABLE[256 + (bytes >>> 16 & 0xff)]
        ^ CRC32_TABLE[bytes >>> 24];
  }
}
