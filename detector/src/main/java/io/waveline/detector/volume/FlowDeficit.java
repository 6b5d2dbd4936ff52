package io.waveline.detector.volume;

import java.util.BitSet;

/**
 * Sampled flows that a link lacks, compared with its controls.
 *
 * @param evidence in nats
 * @param seconds those with the deficit, counted back from the end of the latest window
 * @param share of those seconds
 * @param isProven whether no change of routes, bundles or a host's active link can have caused it
 */
record FlowDeficit(
    Kind kind, int direction, double evidence, BitSet seconds, FlowShare share, boolean isProven) {
  enum Kind {
    SILENCE,
    PARTIAL,
    /** Too few outages to be called flapping. */
    OUTAGES,
    FLAPPING
  }

  /** Returns whether half of the seconds that either deficit has are common to both. */
  boolean coincidesWith(FlowDeficit other) {
    // The histories of two links can begin in different outages.
    int length =
        (kind == Kind.SILENCE && other.kind == Kind.SILENCE)
            ? Math.max(seconds.length(), other.seconds.length())
            : Math.min(seconds.length(), other.seconds.length());
    BitSet common = seconds.get(0, length);
    BitSet union = seconds.get(0, length);
    common.and(other.seconds);
    union.or(other.seconds.get(0, length));
    return 2 * common.cardinality() >= union.cardinality();
  }

  /**
   * Returns whether these outages are mostly among those of {@code other}: their common share is
   * nearer to all than to chance. A link in series keeps a part of its flows, so it shows only some
   * of the outages.
   */
  boolean isWithinOutagesOf(FlowDeficit other) {
    if (kind != Kind.FLAPPING || other.kind != Kind.FLAPPING) {
      return false;
    }
    int length = other.seconds.length();
    BitSet own = seconds.get(0, length);
    int ownCount = own.cardinality();
    own.and(other.seconds);
    double chanceShare = (double) other.seconds.cardinality() / length;
    return ownCount > 0 && 2 * own.cardinality() >= (1 + chanceShare) * ownCount;
  }
}
