package io.waveline.detector.policy;

import java.util.Locale;

/**
 * The result of one {@link Criterion}.
 *
 * @param detail the observation with its counts, as a lowercase clause for the operator
 */
record Outcome(Status status, String detail) {
  enum Status {
    PASSED,
    /** The link is impaired, but the inputs cannot tell its fault from another event on it. */
    AMBIGUOUS,
    FAILED
  }

  static Outcome pass(String format, Object... arguments) {
    return new Outcome(Status.PASSED, String.format(Locale.ROOT, format, arguments));
  }

  static Outcome leaveAmbiguous(String format, Object... arguments) {
    return new Outcome(Status.AMBIGUOUS, String.format(Locale.ROOT, format, arguments));
  }

  static Outcome fail(String format, Object... arguments) {
    return new Outcome(Status.FAILED, String.format(Locale.ROOT, format, arguments));
  }
}
