package io.waveline.detector.policy;

import java.util.Locale;

/** The four tests that a link fault must pass for an alarm. */
public enum Criterion {
  /** The other links at both ends are healthy. */
  CONTRAST,
  /** The impairment ignores what a cable cannot see. */
  BLINDNESS,
  /** No queue can cause the impairment. */
  NO_QUEUE,
  /** Flows that start later are impaired too. */
  PERSISTENCE;

  String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
