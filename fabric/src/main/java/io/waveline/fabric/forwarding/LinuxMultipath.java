package io.waveline.fabric.forwarding;

/**
 * The next-hop selection of a little-endian Linux kernel that hashes the 5-tuple with {@code
 * net.ipv4.fib_multipath_hash_seed}. The hash is SipHash-2-4 of the end of {@code struct
 * flow_keys}, in which unused fields are zero:
 *
 * <pre>
 * byte 2     protocol
 * bytes 28   the two ports, the lower first
 * bytes 36   the two addresses, the lower first, and 4 bytes of padding
 * </pre>
 *
 * The kernel compares ports and IPv4 addresses without converting them from network byte order.
 */
public final class LinuxMultipath {
  /** The number of bits in a hash. */
  public static final int HASH_WIDTH = 31;

  private static final int JENKINS_INITIAL_VALUE = 0xdeadbeef + 2 * Integer.BYTES;
  private static final int[] JENKINS_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  private LinuxMultipath() {}

  static int computePolicy1Hash(int seed, HashInput input) {
    return hashFlowKeys(seed, input) >>> 1;
  }

  /** Joins the outer header's hash with the inner header's, which is 0, by Jenkins's lookup3. */
  static int computePolicy3Hash(int seed, HashInput input) {
    int previous = JENKINS_INITIAL_VALUE;
    int current = JENKINS_INITIAL_VALUE;
    int next = JENKINS_INITIAL_VALUE + hashFlowKeys(seed, input);
    for (int rotation : JENKINS_ROTATIONS) {
      int mixed = (current ^ previous) - Integer.rotateLeft(previous, rotation);
      current = next;
      next = previous;
      previous = mixed;
    }
    return previous >>> 1;
  }

  private static int hashFlowKeys(int seed, HashInput input) {
    boolean swapsAddresses =
        input.isIpv4()
            ? toLittleEndian(input.destinationLow()) < toLittleEndian(input.sourceLow())
            : input.isSourceGreater();
    HashInput key =
        input.swapFields(
            swapsAddresses,
            toLittleEndian(input.getDestinationPort()) < toLittleEndian(input.getSourcePort()));
    SipHash state = new SipHash(Integer.toUnsignedLong(seed) * 0x1_0000_0001L);
    state.addWord((long) key.protocol() << 16);
    state.addWord(0);
    state.addWord(0);
    state.addWord(joinWords(0, key.ports()));
    if (key.isIpv4()) {
      state.addWord(joinWords(0, key.sourceLow()));
    } else {
      state.addWord(joinWords(0, key.sourceHigh() >>> 32));
      state.addWord(joinWords(key.sourceHigh(), key.sourceLow() >>> 32));
      state.addWord(joinWords(key.sourceLow(), key.destinationHigh() >>> 32));
      state.addWord(joinWords(key.destinationHigh(), key.destinationLow() >>> 32));
    }
    state.addWord(joinWords(key.destinationLow(), 0));
    return (int) state.finishHash();
  }

  /**
   * Returns the first member whose threshold exceeds {@code hash}. The threshold of member i is (i
   * + 1) * 2^31 / {@code memberCount}, rounded to the nearest integer.
   */
  public static int selectMember(int hash, int memberCount) {
    return (int) (((hash + 1L) * memberCount - memberCount / 2 - 1) >> HASH_WIDTH);
  }

  /** Reads the low 32 bits of two values, stored in network byte order, as a little-endian long. */
  private static long joinWords(long first, long second) {
    return toLittleEndian(first) | toLittleEndian(second) << 32;
  }

  private static long toLittleEndian(long word) {
    return Integer.toUnsignedLong(Integer.reverseBytes((int) word));
  }

  /** SipHash-2-4 of whole words, with a key whose halves are equal. */
  private static final class SipHash {
    private long v0;
    private long v1;
    private long v2;
    private long v3;
    private long byteCount;

    SipHash(long keyHalf) {
      v0 = keyHalf ^ 0x736f6d6570736575L;
      v1 = keyHalf ^ 0x646f72616e646f6dL;
      v2 = keyHalf ^ 0x6c7967656e657261L;
      v3 = keyHalf ^ 0x7465646279746573L;
    }

    void addWord(long word) {
      v3 ^= word;
      applyRounds(2);
      v0 ^= word;
      byteCount += Long.BYTES;
    }

    long finishHash() {
      addWord(byteCount << 56);
      v2 ^= 0xff;
      applyRounds(4);
      return v0 ^ v1 ^ v2 ^ v3;
    }

    private void applyRounds(int roundCount) {
      for (int round = 0; round < roundCount; round++) {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
      }
    }
  }
}
