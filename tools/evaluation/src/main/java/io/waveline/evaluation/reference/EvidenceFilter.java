package io.waveline.evaluation.reference;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Selects the records that an oracle may treat as independent trials. */
final class EvidenceFilter {
  /** The shortest active timeout: a shorter record is the only slice of its flow, or the last. */
  private static final long MIN_SLICED_US = 1_000_000;

  private static final long BURST_US = 250_000;
  private static final int MIN_BURST_LEVEL = 3;

  private final OracleKind kind;
  private final Long2IntOpenHashMap flowLevels = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap burstLevels = new Long2IntOpenHashMap();

  EvidenceFilter(OracleKind kind) {
    this.kind = kind;
  }

  /** Returns whether the oracle is told that a cause other than a fault has touched the record. */
  boolean isExcluded(ObservedFlows observed) {
    return observed.slice.hasNonFaultCause
        || (kind == OracleKind.INFORMED ? observed.slice.isPaused : observed.flow.isIncast);
  }

  /**
   * Returns whether the record is new evidence. The slices or samples of one slow flow are not
   * independent, and neither are very slow flows that start towards one host together, as in a
   * pause. Of each such set, only a record that is slower than the earlier ones counts again.
   */
  boolean registerLevel(ObservedFlows observed, int level) {
    boolean isSliced =
        observed.isSflow
            || observed.flow.isPersistent
            || observed.slice.endUs - observed.slice.startUs >= MIN_SLICED_US;
    if (level > 0 && isSliced && !registerMaximum(flowLevels, observed.flow.id, level)) {
      return false;
    }
    return kind == OracleKind.INFORMED
        || level < MIN_BURST_LEVEL
        || registerMaximum(
            burstLevels,
            (observed.slice.startUs / BURST_US) << Integer.SIZE | observed.flow.destination,
            level);
  }

  private static boolean registerMaximum(Long2IntOpenHashMap levels, long key, int level) {
    boolean isHigher = level > levels.get(key);
    levels.mergeInt(key, level, Math::max);
    return isHigher;
  }
}
