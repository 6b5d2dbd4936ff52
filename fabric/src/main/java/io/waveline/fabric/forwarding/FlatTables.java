package io.waveline.fabric.forwarding;

import java.util.BitSet;
import java.util.stream.LongStream;
import java.util.zip.CRC32;

/**
 * The routes in force at the end of a view as flat arrays, for the tracer's inner loop. One hop
 * reads a header, a row element, an entry and a member:
 *
 * <pre>
 * headers[4 * switch]                  seed, row offset, member offset, hash function
 * rows[row offset + class / 256]       page offset
 * pages[page offset + class % 256]     entry: changed (1 bit), group offset (18), group size (13)
 * members[member offset + group offset + hash % group size]     directed link, next switch
 * </pre>
 *
 * Group offsets are relative to the switch, so switches with the same position in the fabric share
 * rows and pages, and those stay in the cache. The entry {@link #UNRESOLVED} sends the tracer to
 * the {@link DeviceTable}; so does a changed entry, for a flow that starts before the last change.
 * The arrival of a switch's first routes does not count as a change, or every entry would be
 * changed while the full tables are in the view.
 */
public record FlatTables(int[] headers, int[] rows, int[] pages, long[] members) {
  public static final int HEADER_LENGTH = 4;
  public static final int SEED = 0;
  public static final int ROW_OFFSET = 1;
  public static final int MEMBER_OFFSET = 2;
  public static final int HASH_FUNCTION = 3;

  // Hash functions. The first two double as the masks of HashKeys.computeHashes.
  static final int MURMUR3 = 0;
  static final int CRC32 = -1;
  static final int OPAQUE = 1;
  static final int LINUX = 2;

  /** Like {@link #OPAQUE}, and a learned hash is not applied either. */
  static final int DISTRUSTED = 3;

  public static final int PAGE_SHIFT = 8;
  public static final int PAGE_LENGTH = 1 << PAGE_SHIFT;

  public static final int UNRESOLVED = 0;
  static final int UNRESOLVED_ROW_OFFSET = 0;
  static final int CHANGED_FLAG = 1 << 31;
  static final int GROUP_SIZE_BITS = 13;
  static final int GROUP_SIZE_MASK = (1 << GROUP_SIZE_BITS) - 1;
  static final int MAX_GROUP_OFFSET = (1 << 18) - 1;

  /** Marks a frontier's member that holds only for some spans; see {@code Frontiers}. */
  public static final long PROVISIONAL_FLAG = 1L << 31;

  private static final long OPAQUE_GROUP_FLAG = 1L << 30;

  /** A frontier's member that has not been computed. It is provisional. */
  public static final long EMPTY_MEMBER = -1;

  /** Element n is 2^64 / n, rounded up, modulo 2^64. */
  private static final long[] RECIPROCALS =
      LongStream.rangeClosed(0, GROUP_SIZE_MASK)
          .map(size -> size == 0 ? 0 : Long.divideUnsigned(-1, size) + 1)
          .toArray();

  public static long packMember(int hop, int nextNode) {
    return (long) hop << 32 | nextNode;
  }

  /**
   * Returns the only member that the entry of an opaque switch's group selects. It is provisional,
   * has the group's signature as its hop, and is followed by the group's members in the order of
   * their ranks.
   */
  static long packOpaqueGroup(MemberSet group) {
    return packMember(group.getSignature(), group.size()) | PROVISIONAL_FLAG | OPAQUE_GROUP_FLAG;
  }

  /**
   * Returns the number of members after a result of {@link #packOpaqueGroup}, and 0 for any other
   * member.
   */
  public static int getOpaqueGroupSize(long member) {
    int size = (int) (member ^ PROVISIONAL_FLAG ^ OPAQUE_GROUP_FLAG);
    return (size & ~GROUP_SIZE_MASK) == 0 ? size : 0;
  }

  public static int getHop(long member) {
    return (int) (member >>> 32);
  }

  public static int getNextNode(long member) {
    return (int) member & Integer.MAX_VALUE;
  }

  /** Returns tables in which the hashes of {@code switches} are unknown. */
  public FlatTables makeOpaque(BitSet switches) {
    if (switches.isEmpty()) {
      return this;
    }
    int[] newHeaders = headers.clone();
    for (int device : switches.stream().toArray()) {
      newHeaders[HEADER_LENGTH * device + ROW_OFFSET] = UNRESOLVED_ROW_OFFSET;
      newHeaders[HEADER_LENGTH * device + HASH_FUNCTION] = DISTRUSTED;
    }
    return new FlatTables(newHeaders, rows, pages, members);
  }

  public boolean isOpaque(int device) {
    return isLearnable(device) || isDistrusted(device);
  }

  public boolean isDistrusted(int device) {
    return headers[HEADER_LENGTH * device + HASH_FUNCTION] == DISTRUSTED;
  }

  /** Returns whether a learned hash applies to {@code device}. */
  public boolean isLearnable(int device) {
    return headers[HEADER_LENGTH * device + HASH_FUNCTION] == OPAQUE;
  }

  public boolean isLinux(int device) {
    return headers[HEADER_LENGTH * device + HASH_FUNCTION] == LINUX;
  }

  /**
   * Returns the hash of a key at {@code device}; the value is arbitrary for an opaque or Linux
   * switch.
   */
  public int computeHash(int device, HashKeys keys, int keyIndex) {
    int header = HEADER_LENGTH * device;
    return keys.computeHash(
        keyIndex, headers[header + SEED], headers[header + HASH_FUNCTION] == CRC32);
  }

  /** Returns the selected member's offset from the switch's member offset; 0 if unresolved. */
  public static int selectMember(int entry, int hash) {
    int groupSize = entry & GROUP_SIZE_MASK;
    // hash % groupSize without division: Lemire, Kaser and Kurz, "Faster Remainder by Direct
    // Computation".
    long fraction = RECIPROCALS[groupSize] * Integer.toUnsignedLong(hash);
    return (entry >> GROUP_SIZE_BITS & MAX_GROUP_OFFSET)
        + (int) Math.unsignedMultiplyHigh(fraction, groupSize);
  }
}
