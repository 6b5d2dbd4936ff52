package io.waveline.detector.policy;

import io.waveline.detector.policy.Decision.Level;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.policy.Outcome.Status;
import io.waveline.window.verdict.Symptom;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Raises an alarm if the fault passes all {@code criteria} in one window, and confirms its advisory
 * if it fails none. The criteria test properties of a faulty cable, and know no other event. See
 * journal/decisions/alarms-from-positive-tests.md.
 */
public record PositiveEvidencePolicy(Set<Criterion> criteria) {
  public PositiveEvidencePolicy {
    criteria = Set.copyOf(criteria);
  }

  /** See {@link AlarmPolicy#decide}. */
  public Decision decide(FaultEvidence evidence, PolicyState previous) {
    Signature signature = Signature.classifyEvidence(evidence);
    PolicyState span = Persistence.extendSpan(previous, evidence);
    if (isShownByPort(evidence)) {
      return new Decision(
          evidence.canAlarm() ? Level.ALARM : Level.SUSPECTED,
          signature,
          "the port's own counters show the fault",
          span);
    }
    Map<Criterion, Outcome> outcomes = new EnumMap<>(Criterion.class);
    for (Criterion criterion : criteria) {
      outcomes.put(
          criterion,
          switch (criterion) {
            case CONTRAST -> Contrast.testEvidence(evidence);
            case BLINDNESS -> Blindness.testEvidence(evidence);
            case NO_QUEUE -> NoQueue.testEvidence(evidence);
            case PERSISTENCE -> Persistence.testSpan(span, evidence);
          });
    }
    boolean isConfined =
        evidence.canAlarm()
            && Stream.of(Criterion.CONTRAST, Criterion.BLINDNESS)
                .map(outcomes::get)
                .allMatch(outcome -> outcome == null || outcome.status() != Status.FAILED);
    Outcome contrast = outcomes.get(Criterion.CONTRAST);
    PolicyState state =
        contrast != null && contrast.status() == Status.FAILED
            ? span.markShared(evidence.windowEndMs()).withConfinement(false)
            : span.withConfinement(isConfined);
    String failed = describeOutcomes(outcomes, status -> status == Status.FAILED);
    String ambiguous = describeOutcomes(outcomes, status -> status == Status.AMBIGUOUS);
    String passed = describeOutcomes(outcomes, status -> status == Status.PASSED);
    if (!failed.isEmpty() || !evidence.canAlarm()) {
      String unmet = describeOutcomes(outcomes, status -> status != Status.PASSED);
      return new Decision(
          Level.SUSPECTED,
          signature,
          "a link fault is the most probable cause"
              + (unmet.isEmpty() ? "" : ", but an alarm needs " + unmet),
          state);
    }
    return ambiguous.isEmpty()
        ? new Decision(Level.ALARM, signature, "tests passed: " + passed, state)
        : new Decision(
            Level.CONFIRMED,
            signature,
            "tests passed: " + passed + "; but an alarm needs " + ambiguous,
            state);
  }

  /** A port that goes down in separate outages of the flows needs no further test either. */
  private static boolean isShownByPort(FaultEvidence evidence) {
    return evidence.source() == Source.PORT_COUNTERS
        || (evidence.symptom() == Symptom.FLAPPING
            && evidence.load().portState() == PortState.DOWN);
  }

  private static String describeOutcomes(
      Map<Criterion, Outcome> outcomes, Predicate<Status> isIncluded) {
    return outcomes.entrySet().stream()
        .filter(entry -> isIncluded.test(entry.getValue().status()))
        .map(entry -> entry.getKey().getLabel() + " (" + entry.getValue().detail() + ")")
        .collect(Collectors.joining(", "));
  }
}
