package io.waveline.evaluation;

import io.waveline.evaluation.RunResult.Behavior;
import io.waveline.evaluation.RunResult.Fault;

/** The ways in which a run can miss a target. */
public enum ErrorKind {
  /** A fault was not named. */
  MISS,
  /** A fault was named only by a {@code suspected_fault} advisory. */
  NO_ALARM,
  /** The same, and that advisory was not confirmed. */
  UNCONFIRMED,
  /** The same as {@link #NO_ALARM}, for blocking or a fault in both directions between switches. */
  NO_CORE_ALARM,
  SLOW,
  FALSE_ALARM,
  /** A confirmed advisory had no fault behind it. */
  FALSE_CONFIRMATION,
  /** A failing switch got no confirmed advisory, or a second one, or an alarm on a port. */
  SWITCH_ADVISORY,
  LIFE_CYCLE,
  COVERAGE;

  public boolean occursIn(RunResult run) {
    Behavior behavior = run.behavior();
    return switch (this) {
      case MISS -> run.faults().stream().anyMatch(Fault::isMissed);
      case NO_ALARM -> run.faults().stream().anyMatch(Fault::isAlarmMissing);
      case UNCONFIRMED -> run.faults().stream().anyMatch(Fault::isUnconfirmed);
      case NO_CORE_ALARM -> run.faults().stream().anyMatch(Fault::isCoreAlarmMissing);
      case SLOW -> run.faults().stream().anyMatch(Fault::isSlow);
      case FALSE_ALARM -> !run.falseAlarms().isEmpty();
      case FALSE_CONFIRMATION ->
          run.eventAdvisories().stream().anyMatch(RunResult.EventAdvisory::isConfirmed);
      case SWITCH_ADVISORY ->
          !run.switchFailures().stream().allMatch(RunResult.SwitchFailure::hasSingleAdvisory);
      case LIFE_CYCLE ->
          behavior.prematureCloses()
                      + behavior.repeatedAlarms()
                      + behavior.staleAlarms()
                      + behavior.unrepairedReturnsMissed()
                      + behavior.switchAlarms()
                  > 0
              || behavior.switchFailuresFound() < behavior.switchFailures();
      case COVERAGE -> run.coverage().beyondToleranceCount() > 0;
    };
  }
}
