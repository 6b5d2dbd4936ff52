package io.waveline.detector.policy;

/** Decides between an alarm and a {@code suspected_fault} advisory. */
@FunctionalInterface
public interface AlarmPolicy {
  /** The policy of every published verdict. */
  AlarmPolicy DEFAULT = SignaturePolicy::decide;

  /**
   * Is called for each window in which the fault of a link without an alarm wins.
   *
   * @param state that of the link's previous decision, or {@link PolicyState#INITIAL}
   */
  Decision decide(FaultEvidence evidence, PolicyState state);
}
