package io.waveline.fabric;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.waveline.common.IpAddress;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of prefixes in their natural order. Thread-safe.
 *
 * <p>It is a Patricia trie over the bits of family, address and length, whose nodes are interned.
 * Sets therefore share every subtree that they have in common, however they were built, and an
 * operation on two sets visits only the paths on which they differ. A set that lacks one of
 * another's 25,000 prefixes adds about 15 nodes.
 */
@SuppressWarnings("ReferenceEquality") // Equal sets are one object.
public final class PrefixSet implements Iterable<Prefix> {
  private static final int ADDRESS_END_BIT = 1 + 128;
  private static final int KEY_BIT_COUNT = ADDRESS_END_BIT + Byte.SIZE;

  public static final PrefixSet EMPTY = new PrefixSet(new Prefix(new IpAddress(0, 0), 0), 0);

  private static final Interner<PrefixSet> NODES = Interners.newWeakInterner();

  private static final int CACHE_LEVEL_COUNT = 16;
  private static final int CACHE_LEVEL_LENGTH = 1 << 11;

  /**
   * Recent results by the logarithm of the sets' size and by hash, so that the many results of
   * small subtrees do not evict those of large ones. Thousands of switches apply the same change to
   * nearly the same sets. Threads that race here store valid immutable values.
   */
  private static final @Nullable Result[] RESULT_CACHE =
      new Result[CACHE_LEVEL_COUNT * CACHE_LEVEL_LENGTH];

  private final @Nullable PrefixSet lowerHalf;
  private final @Nullable PrefixSet upperHalf;
  private final Prefix first;
  private final Prefix last;

  /** The index of the first bit in which the keys differ. */
  private final int branchBit;

  private final int size;
  private final long contentHash;

  private enum Operation {
    UNION,
    DIFFERENCE,
    INTERSECTION
  }

  private record Result(Operation operation, PrefixSet left, PrefixSet right, PrefixSet value) {}

  private PrefixSet(Prefix prefix, int size) {
    lowerHalf = null;
    upperHalf = null;
    first = prefix;
    last = prefix;
    branchBit = KEY_BIT_COUNT;
    this.size = size;
    long highHash = HashCommon.murmurHash3(prefix.address().high() ^ ~(long) prefix.length());
    contentHash = size * HashCommon.murmurHash3(highHash + prefix.address().low());
  }

  private PrefixSet(PrefixSet lowerHalf, PrefixSet upperHalf) {
    this.lowerHalf = lowerHalf;
    this.upperHalf = upperHalf;
    first = lowerHalf.first;
    last = upperHalf.last;
    branchBit = findDifferingBit(first, last);
    size = lowerHalf.size + upperHalf.size;
    contentHash = lowerHalf.contentHash + upperHalf.contentHash;
  }

  public static PrefixSet of(Prefix prefix) {
    return NODES.intern(new PrefixSet(prefix, 1));
  }

  /** {@code prefixes} may have any order and duplicates. */
  public static PrefixSet of(Collection<Prefix> prefixes) {
    Prefix[] sorted = prefixes.toArray(Prefix[]::new);
    Arrays.sort(sorted);
    return sorted.length == 0 ? EMPTY : createTrie(sorted, 0, sorted.length);
  }

  /**
   * Returns the set with these halves.
   *
   * @throws IllegalArgumentException if no set has them
   */
  public static PrefixSet ofHalves(PrefixSet lowerHalf, PrefixSet upperHalf) {
    if (lowerHalf.isEmpty()
        || upperHalf.isEmpty()
        || lowerHalf.last.compareTo(upperHalf.first) >= 0
        || findDifferingBit(lowerHalf.first, upperHalf.first)
            >= Math.min(lowerHalf.branchBit, upperHalf.branchBit)) {
      throw new IllegalArgumentException(
          "the sets " + lowerHalf + " and " + upperHalf + " are not the halves of a prefix set");
    }
    return joinHalves(lowerHalf, upperHalf);
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** Requires that the set is not empty. */
  public Prefix getFirst() {
    return first;
  }

  /** Requires that the set is not empty. */
  public Prefix getLast() {
    return last;
  }

  /** Returns the first of the two subtrees, which need not be of equal size. Requires size > 1. */
  public PrefixSet getLowerHalf() {
    return Objects.requireNonNull(lowerHalf);
  }

  /** See {@link #getLowerHalf}. */
  public PrefixSet getUpperHalf() {
    return Objects.requireNonNull(upperHalf);
  }

  /** Returns the sum of a hash of each prefix, so the hashes of disjoint sets add up. */
  public long getContentHash() {
    return contentHash;
  }

  public boolean contains(Prefix prefix) {
    PrefixSet node = this;
    while (node.size > 1) {
      int bit = findDifferingBit(node.first, prefix);
      if (bit < node.branchBit) {
        return false;
      }
      node = bit == node.branchBit ? node.getUpperHalf() : node.getLowerHalf();
    }
    return node.size == 1 && node.first.equals(prefix);
  }

  public PrefixSet unite(PrefixSet other) {
    return combine(Operation.UNION, this, other);
  }

  public PrefixSet subtract(PrefixSet other) {
    return combine(Operation.DIFFERENCE, this, other);
  }

  public PrefixSet intersect(PrefixSet other) {
    if (other.size == 1) {
      return contains(other.first) ? other : EMPTY;
    }
    return combine(Operation.INTERSECTION, this, other);
  }

  public List<Prefix> toList() {
    List<Prefix> prefixes = new ArrayList<>(size);
    forEach(prefixes::add);
    return prefixes;
  }

  @Override
  public Iterator<Prefix> iterator() {
    Deque<PrefixSet> stack = new ArrayDeque<>(isEmpty() ? List.of() : List.of(this));
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !stack.isEmpty();
      }

      @Override
      public Prefix next() {
        PrefixSet node = stack.pop();
        for (; node.size > 1; node = node.getLowerHalf()) {
          stack.push(node.getUpperHalf());
        }
        return node.first;
      }
    };
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof PrefixSet set
            && contentHash == set.contentHash
            && size == set.size
            && (size <= 1
                ? first.equals(set.first)
                : lowerHalf == set.lowerHalf && upperHalf == set.upperHalf));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(contentHash);
  }

  @Override
  public String toString() {
    return switch (size) {
      case 0 -> "no prefix";
      case 1 -> first.toString();
      default -> size + " prefixes from " + first + " to " + last;
    };
  }

  private static PrefixSet createTrie(Prefix[] sorted, int start, int end) {
    int bit = findDifferingBit(sorted[start], sorted[end - 1]);
    if (bit == KEY_BIT_COUNT) {
      return of(sorted[start]);
    }
    int lowerIndex = start;
    int upperIndex = end - 1;
    while (upperIndex - lowerIndex > 1) {
      int middle = (lowerIndex + upperIndex) >>> 1;
      if (findDifferingBit(sorted[start], sorted[middle]) == bit) {
        upperIndex = middle;
      } else {
        lowerIndex = middle;
      }
    }
    return joinHalves(createTrie(sorted, start, upperIndex), createTrie(sorted, upperIndex, end));
  }

  private static PrefixSet combine(Operation operation, PrefixSet left, PrefixSet right) {
    if (left == right) {
      return operation == Operation.DIFFERENCE ? EMPTY : left;
    }
    int bit = Math.min(left.branchBit, right.branchBit);
    int differingBit = findDifferingBit(left.first, right.first);
    if (left.isEmpty() || right.isEmpty() || differingBit < bit) {
      return switch (operation) {
        case UNION ->
            left.first.compareTo(right.first) < 0
                ? joinHalves(left, right)
                : joinHalves(right, left);
        case DIFFERENCE -> left;
        case INTERSECTION -> EMPTY;
      };
    }
    int level = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(left.size | right.size);
    long hash =
        HashCommon.mix(31 * left.contentHash + right.contentHash + operation.name().hashCode());
    int cacheIndex =
        Math.min(level, CACHE_LEVEL_COUNT - 1) * CACHE_LEVEL_LENGTH
            + ((int) hash & (CACHE_LEVEL_LENGTH - 1));
    Result cached = RESULT_CACHE[cacheIndex];
    if (cached != null
        && cached.operation() == operation
        && cached.left() == left
        && cached.right() == right) {
      return cached.value();
    }
    boolean isDeeperSetUpper = differingBit == bit;
    PrefixSet lower =
        combine(
            operation,
            left.selectLowerKeys(bit, isDeeperSetUpper),
            right.selectLowerKeys(bit, isDeeperSetUpper));
    PrefixSet upper =
        combine(
            operation,
            left.selectUpperKeys(bit, isDeeperSetUpper),
            right.selectUpperKeys(bit, isDeeperSetUpper));
    PrefixSet value =
        lower == left.lowerHalf && upper == left.upperHalf ? left : joinHalves(lower, upper);
    RESULT_CACHE[cacheIndex] = new Result(operation, left, right, value);
    return value;
  }

  /** {@code isUpper} tells the value of {@code bit} in a set that branches at a later one. */
  private PrefixSet selectLowerKeys(int bit, boolean isUpper) {
    return branchBit == bit ? getLowerHalf() : isUpper ? EMPTY : this;
  }

  private PrefixSet selectUpperKeys(int bit, boolean isUpper) {
    return branchBit == bit ? getUpperHalf() : isUpper ? this : EMPTY;
  }

  private static PrefixSet joinHalves(PrefixSet lowerHalf, PrefixSet upperHalf) {
    if (lowerHalf.isEmpty() || upperHalf.isEmpty()) {
      return lowerHalf.isEmpty() ? upperHalf : lowerHalf;
    }
    return NODES.intern(new PrefixSet(lowerHalf, upperHalf));
  }

  /** Returns {@link #KEY_BIT_COUNT} for equal prefixes. */
  private static int findDifferingBit(Prefix left, Prefix right) {
    if (left.address().isIpv4() != right.address().isIpv4()) {
      return 0;
    }
    long highBits = left.address().high() ^ right.address().high();
    long lowBits = left.address().low() ^ right.address().low();
    if (highBits != 0) {
      return 1 + Long.numberOfLeadingZeros(highBits);
    }
    return lowBits != 0
        ? 1 + Long.SIZE + Long.numberOfLeadingZeros(lowBits)
        : KEY_BIT_COUNT
            - Integer.SIZE
            + Integer.numberOfLeadingZeros(left.length() ^ right.length());
  }
}
