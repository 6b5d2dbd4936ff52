package io.waveline.window.verdict;

import org.jspecify.annotations.Nullable;

/**
 * A verdict's decision about one link, before {@link AlarmFeed} numbers it. The components after
 * {@code evidence} are set only when raising.
 *
 * @param reason why the link's open alarm is superseded, or null to raise one
 * @param safeToDrain whether the fabric can carry its traffic without the link
 * @param drainReason one sentence that justifies {@code safeToDrain}
 * @param explanation the evidence that is stored with the alarm
 * @param caveat an unconfirmed input on which the choice of this link depends, as a sentence
 */
public record AlarmChange(
    String link,
    @Nullable AlarmReason reason,
    Evidence evidence,
    @Nullable Boolean safeToDrain,
    @Nullable String drainReason,
    @Nullable Symptom symptom,
    @Nullable Long onsetMs,
    @Nullable LinkExplanation explanation,
    @Nullable String caveat) {
  public static AlarmChange raise(String link, Evidence evidence, boolean safeToDrain) {
    return new AlarmChange(link, null, evidence, safeToDrain, null, null, null, null, null);
  }

  public static AlarmChange supersede(String link, AlarmReason reason, Evidence evidence) {
    return new AlarmChange(link, reason, evidence, null, null, null, null, null, null);
  }

  public AlarmChange withSymptom(Symptom newSymptom, long newOnsetMs) {
    return new AlarmChange(
        link,
        reason,
        evidence,
        safeToDrain,
        drainReason,
        newSymptom,
        newOnsetMs,
        explanation,
        caveat);
  }

  /** Returns this change as not safe to drain, in its explanation too. */
  public AlarmChange withObjection(String newDrainReason) {
    AlarmChange change = withDrainSafety(false, newDrainReason);
    return explanation == null
        ? change
        : change.withExplanation(explanation.withDrainSafety(false, newDrainReason));
  }

  public AlarmChange withDrainSafety(boolean isSafe, String newDrainReason) {
    return new AlarmChange(
        link, reason, evidence, isSafe, newDrainReason, symptom, onsetMs, explanation, caveat);
  }

  public AlarmChange withExplanation(LinkExplanation newExplanation) {
    return new AlarmChange(
        link, reason, evidence, safeToDrain, drainReason, symptom, onsetMs, newExplanation, caveat);
  }

  public AlarmChange withCaveat(String newCaveat) {
    return new AlarmChange(
        link, reason, evidence, safeToDrain, drainReason, symptom, onsetMs, explanation, newCaveat);
  }
}
