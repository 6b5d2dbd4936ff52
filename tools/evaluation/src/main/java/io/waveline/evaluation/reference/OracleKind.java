package io.waveline.evaluation.reference;

/** The two oracles. Both are told which records congestion or a slow service has touched. */
public enum OracleKind {
  /** Keeps the false-alarm budget, and defines the classes of faults. */
  BUDGETED,

  /** Is also told of host pauses, and raises false alarms next to faults: a stricter yardstick. */
  INFORMED
}
