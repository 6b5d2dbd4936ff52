package io.waveline.detector.policy;

import io.waveline.detector.attribution.causes.Cause;
import java.util.EnumSet;

/** Decides between an alarm and a {@code suspected_fault} advisory. */
@FunctionalInterface
public interface AlarmPolicy {
  /** The policy of every published verdict. */
  AlarmPolicy DEFAULT = new PositiveEvidencePolicy(EnumSet.allOf(Criterion.class))::decide;

  /**
   * Is called for each window in which the fault of a link without an alarm wins.
   *
   * @param state that of the link's previous decision, or {@link PolicyState#INITIAL}
   */
  Decision decide(FaultEvidence evidence, PolicyState state);

  /** Returns whether a link fault must beat {@code cause} to win. */
  default boolean isRival(Cause cause) {
    return true;
  }
}
