package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.forwarding.DestinationClasses.Range;
import org.jspecify.annotations.Nullable;

/**
 * Finds the destination classes that a prefix set matches. It caches the result of each subtree, so
 * a set costs only the nodes that it does not share with others. Thread-safe.
 */
final class CoverageIndex {
  /** A prefix with fewer host bits is a loopback address or a point-to-point subnet. */
  private static final int MIN_NETWORK_HOST_BITS = 3;

  private static final int MIN_CACHE_LENGTH = 1 << 10;
  private static final int MAX_CACHE_LENGTH = 1 << 19;
  private static final int CACHE_ENTRIES_PER_CLASS = 16;

  private final DestinationClasses classes;

  /** By hash of the set. Threads that race here store valid immutable values. */
  private final @Nullable Coverage[] cache;

  enum Kind {
    /** Each class of the range is wholly within a prefix. */
    WHOLE,
    /** Each prefix that matches a class matches only some addresses of some class. */
    PARTIAL,
    MIXED
  }

  /** The set matches no class outside of the range from {@code start} up to {@code end}. */
  record Coverage(PrefixSet prefixes, int start, int end, Kind kind, boolean hasNetwork) {
    boolean isEmpty() {
      return start == end;
    }

    boolean overlaps(int rangeStart, int rangeEnd) {
      return Math.max(start, rangeStart) < Math.min(end, rangeEnd);
    }

    private boolean absorbs(Coverage other) {
      return other.isEmpty() || (kind == Kind.WHOLE && start <= other.start && other.end <= end);
    }
  }

  CoverageIndex(DestinationClasses classes) {
    this.classes = classes;
    long entryCount = (long) CACHE_ENTRIES_PER_CLASS * classes.size();
    cache =
        new Coverage
            [Integer.highestOneBit(Math.clamp(entryCount, MIN_CACHE_LENGTH, MAX_CACHE_LENGTH))];
  }

  DestinationClasses getClasses() {
    return classes;
  }

  /** {@code prefixes} must not be empty. */
  @SuppressWarnings("ReferenceEquality") // Sets are interned, and equals would read the other one.
  Coverage findCoverage(PrefixSet prefixes) {
    int index = prefixes.hashCode() & (cache.length - 1);
    Coverage coverage = cache[index];
    if (coverage == null || coverage.prefixes != prefixes) {
      coverage = prefixes.size() == 1 ? coverPrefix(prefixes) : coverHalves(prefixes);
      cache[index] = coverage;
    }
    return coverage;
  }

  /** Omits the subtrees that match no class from {@code start} up to {@code end}. */
  PrefixSet selectPrefixes(PrefixSet prefixes, int start, int end) {
    Coverage coverage = findCoverage(prefixes);
    if (!coverage.overlaps(start, end)) {
      return PrefixSet.EMPTY;
    }
    if (prefixes.size() == 1 || (start <= coverage.start && coverage.end <= end)) {
      return prefixes;
    }
    return selectPrefixes(prefixes.getLowerHalf(), start, end)
        .unite(selectPrefixes(prefixes.getUpperHalf(), start, end));
  }

  private Coverage coverPrefix(PrefixSet singleton) {
    Prefix prefix = singleton.getFirst();
    Range range = classes.findRange(prefix);
    return new Coverage(
        singleton,
        range.start(),
        range.end(),
        range.isPartial() ? Kind.PARTIAL : Kind.WHOLE,
        (prefix.address().isIpv4() ? 32 : 128) - prefix.length() >= MIN_NETWORK_HOST_BITS);
  }

  private Coverage coverHalves(PrefixSet prefixes) {
    Coverage lower = findCoverage(prefixes.getLowerHalf());
    Coverage upper = findCoverage(prefixes.getUpperHalf());
    boolean hasNetwork = lower.hasNetwork || upper.hasNetwork;
    if (lower.isEmpty() || lower.absorbs(upper)) {
      Coverage only = lower.isEmpty() ? upper : lower;
      return new Coverage(prefixes, only.start, only.end, only.kind, hasNetwork);
    }
    boolean isUniform =
        lower.kind == upper.kind && (lower.kind != Kind.WHOLE || upper.start <= lower.end);
    return new Coverage(
        prefixes,
        lower.start,
        Math.max(lower.end, upper.end),
        isUniform ? lower.kind : Kind.MIXED,
        hasNetwork);
  }
}
