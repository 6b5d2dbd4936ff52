package io.waveline.detector.policy;

import io.waveline.window.verdict.Signature;

/**
 * The result of an {@link AlarmPolicy} for one link and window.
 *
 * @param reason the tests that the fault has passed, or those that it has not, as lowercase text
 *     for the operator
 * @param state the argument of the link's next decision
 */
public record Decision(Level level, Signature signature, String reason, PolicyState state) {
  /** What is published about the link. */
  public enum Level {
    /** An advisory that is not confirmed. */
    SUSPECTED,
    /** The same advisory, for an impairment that is lasting and confined to its links. */
    CONFIRMED,
    ALARM
  }

  public boolean isAlarm() {
    return level == Level.ALARM;
  }

  public Decision withLevel(Level newLevel) {
    return new Decision(newLevel, signature, reason, state);
  }
}
