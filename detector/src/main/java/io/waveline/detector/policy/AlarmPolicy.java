package io.waveline.detector.policy;

import io.waveline.detector.attribution.causes.Cause;
import io.waveline.window.verdict.Signature;
import java.util.Collection;
import java.util.EnumSet;

/** Decides whether an impairment gets an alarm, a confirmed advisory or a plain one. */
@FunctionalInterface
public interface AlarmPolicy {
  /** The policy of every published verdict. */
  AlarmPolicy DEFAULT = new PositiveEvidencePolicy(EnumSet.allOf(Criterion.class))::decide;

  /**
   * Is called for each window in which the fault of a link without an alarm wins, or that of its
   * switch.
   *
   * @param state that of the link's previous decision, or {@link PolicyState#INITIAL}
   */
  Decision decide(FaultEvidence evidence, PolicyState state);

  /**
   * As {@link #decide}, but a confirmed fault of one link with a promoted signature is an alarm.
   */
  default Decision decideWithPromotions(
      FaultEvidence evidence, PolicyState state, Collection<Signature> promotedSignatures) {
    Decision decision = decide(evidence, state);
    if (decision.level() != Decision.Level.CONFIRMED || !evidence.canAlarm()) {
      return decision;
    }
    boolean isPromoted = promotedSignatures.contains(decision.signature());
    return new Decision(
        isPromoted ? Decision.Level.ALARM : decision.level(),
        decision.signature(),
        (isPromoted ? "%s; the settings promote its signature, %s" : "%s; its signature is %s")
            .formatted(decision.reason(), decision.signature().getLabel()),
        decision.state());
  }

  /** Returns whether a link fault must beat {@code cause} to win. */
  default boolean isRival(Cause cause) {
    return true;
  }
}
