package io.waveline.detector.policy;

/**
 * The result of an {@link AlarmPolicy} for one link and window.
 *
 * @param reason what confirms the fault, or what else could cause its records, as a lowercase
 *     sentence for the operator
 * @param state the argument of the link's next decision
 */
public record Decision(boolean isAlarm, Signature signature, String reason, PolicyState state) {
  public Decision withoutAlarm() {
    return new Decision(false, signature, reason, state);
  }
}
