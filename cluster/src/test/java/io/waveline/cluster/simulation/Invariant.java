package io.waveline.cluster.simulation;

/** What every run must satisfy. docs/guarantees.md states the promises P1 to P5. */
enum Invariant {
  P1_ACKNOWLEDGED_AFTER_COMMIT,
  P1_ONE_OUTCOME_PER_MESSAGE,
  P1_COUNTED_EXACTLY_ONCE,
  P1_CONNECTED_SENDER_LOSES_NOTHING,
  P1_IDENTITIES_SURVIVE_SITE_LOSS,
  MESSAGES_SURVIVE_SITE_LOSS,
  P2_NODES_AGREE,
  P2_DIGEST_EQUALS_OFFLINE,
  P2_RECOMPUTED_FROM_SEGMENTS,
  P2_KNOWN_ROUTES_ARE_CURRENT,
  P3_INCOMPLETE_WINDOW_IS_MARKED,
  P3_ALARM_HAS_EVIDENCE_AND_COVERAGE,
  P3_NO_FALSE_ALARM,
  P4_MAJORITY_PUBLISHES,
  P4_FAULT_IS_NAMED,
  P4_CONNECTED_FEED_IS_AWAITED,
  P4_MINORITY_PUBLISHES_NOTHING,
  P5_FEED_IS_APPEND_ONLY,
  P5_SEQUENCES_INCREASE,
  P5_FEED_EQUALS_OFFLINE,
  MAINTENANCE_IS_DURABLE,
  MAINTENANCE_RAISES_NOTHING,
  ARCHIVE_EQUALS_PUBLISHED,
  DRAIN_GRANT_IS_DURABLE,
  DRAINS_STAY_WITHIN_BUDGET,
  DRAINS_ARE_SAFE_TOGETHER,
  CHECKPOINT_IS_ON_A_MAJORITY,
  ONLY_CURRENT_ATTEMPT_COMMITS,
  ROLES_HAVE_ACTIVE_VERSION,
  READY_NODE_IS_CAUGHT_UP,
  MESSAGES_STAY_IN_THEIR_SITE,
  MEMORY_IS_BOUNDED,
  CONVERGES_AFTER_HEALING;

  @SuppressWarnings("AnnotateFormatMethod")
  void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new Violation(name() + ": " + String.format(format, arguments));
    }
  }

  /** A broken invariant. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }
}
