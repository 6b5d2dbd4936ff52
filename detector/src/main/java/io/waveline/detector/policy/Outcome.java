package io.waveline.detector.policy;

/**
 * The result of one {@link Criterion}.
 *
 * @param detail the observation with its counts, as a lowercase clause for the operator
 */
record Outcome(Status status, String detail) {
  enum Status {
    PASSED,
    /** The link is impaired, but the inputs cannot tell its fault from a rare event on it. */
    AMBIGUOUS,
    /** The same for an event that is far more common than a fault, but ends by itself. */
    COMMON,
    FAILED
  }

  static Outcome pass(String detail) {
    return new Outcome(Status.PASSED, detail);
  }

  static Outcome leaveAmbiguous(String detail) {
    return new Outcome(Status.AMBIGUOUS, detail);
  }

  static Outcome markCommon(String detail) {
    return new Outcome(Status.COMMON, detail);
  }

  static Outcome fail(String detail) {
    return new Outcome(Status.FAILED, detail);
  }
}
