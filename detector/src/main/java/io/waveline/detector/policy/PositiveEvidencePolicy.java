package io.waveline.detector.policy;

import io.waveline.detector.policy.Decision.Level;
import io.waveline.detector.policy.FaultEvidence.Extent;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.policy.Outcome.Status;
import io.waveline.window.verdict.Symptom;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Raises an alarm if the fault passes all {@code criteria} in one window, and confirms its advisory
 * if only rare events could give the same evidence. The criteria test properties of a faulty cable
 * or switch, and know no other event. See journal/decisions/alarms-from-positive-tests.md and
 * confirmed-advisories.md.
 */
public record PositiveEvidencePolicy(Set<Criterion> criteria) {
  /**
   * Of the fits in the many windows of an event, one can pass by chance. Only one link between
   * switches has controls at both ends, and is confirmed by a single win.
   */
  private static final int MIN_CONSISTENT_WIN_COUNT = 2;

  public PositiveEvidencePolicy {
    criteria = Set.copyOf(criteria);
  }

  /** See {@link AlarmPolicy#decide}. */
  public Decision decide(FaultEvidence evidence, PolicyState previous) {
    PolicyState span = Persistence.extendSpan(previous, evidence);
    if (isShownByPort(evidence)) {
      return new Decision(
          evidence.canAlarm()
              ? Level.ALARM
              : (evidence.extent() == Extent.LINK ? Level.SUSPECTED : Level.CONFIRMED),
          evidence.classifySignature(),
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
    PolicyState state = advanceState(span, evidence, outcomes);
    Level level = selectLevel(evidence, outcomes, state);
    return new Decision(
        level, evidence.classifySignature(), describeDecision(level, evidence, outcomes), state);
  }

  private static PolicyState advanceState(
      PolicyState span, FaultEvidence evidence, Map<Criterion, Outcome> outcomes) {
    boolean isShared =
        outcomes.containsKey(Criterion.CONTRAST) && Contrast.isSharedWithOtherLinks(evidence);
    Status blindness = findWorstStatus(outcomes, Criterion.BLINDNESS);
    Status fit =
        findWorstStatus(outcomes, Criterion.CONTRAST, Criterion.BLINDNESS, Criterion.NO_QUEUE);
    return (isShared ? span.markShared(evidence.windowEndMs()) : span)
        .withConfinement(evidence.canAlarm() && !isShared && blindness != Status.FAILED)
        .addWin(allowsConfirmation(fit, evidence, span));
  }

  private static Level selectLevel(
      FaultEvidence evidence, Map<Criterion, Outcome> outcomes, PolicyState state) {
    Status worst = findWorstStatus(outcomes, Criterion.values());
    if (evidence.canAlarm() && worst == Status.PASSED) {
      return Level.ALARM;
    }
    // A link that cannot have an alarm is in an incomplete window.
    return (evidence.canAlarm() || evidence.extent() != Extent.LINK)
            && allowsConfirmation(worst, evidence, state)
            && (state.consistentWinCount() >= MIN_CONSISTENT_WIN_COUNT
                || (evidence.extent() == Extent.LINK && !evidence.isHostLink()))
        ? Level.CONFIRMED
        : Level.SUSPECTED;
  }

  private static boolean allowsConfirmation(
      Status status, FaultEvidence evidence, PolicyState span) {
    // The onset of a measured loss moves with the windows that its monitor keeps.
    long elapsedMs =
        Math.max(evidence.windowEndMs() - evidence.onsetMs(), span.latestMs() - span.firstMs());
    return switch (status) {
      case PASSED, AMBIGUOUS -> true;
      case COMMON -> NamingRules.outlastsCommonEvents(elapsedMs);
      case FAILED -> false;
    };
  }

  private static Status findWorstStatus(Map<Criterion, Outcome> outcomes, Criterion... included) {
    return Stream.of(included)
        .filter(outcomes::containsKey)
        .map(criterion -> outcomes.getOrDefault(criterion, Outcome.pass("")).status())
        .max(Comparator.naturalOrder())
        .orElse(Status.PASSED);
  }

  private static String describeDecision(
      Level level, FaultEvidence evidence, Map<Criterion, Outcome> outcomes) {
    String passed =
        "tests passed: " + describeOutcomes(outcomes, status -> status == Status.PASSED);
    String unmet = describeOutcomes(outcomes, status -> status != Status.PASSED);
    boolean isLink = evidence.extent() == Extent.LINK;
    String caveat = unmet.isEmpty() ? "" : (isLink ? "an alarm needs " : "not passed: ") + unmet;
    if (level != Level.SUSPECTED) {
      return caveat.isEmpty() ? passed : passed + (isLink ? "; but " : "; ") + caveat;
    }
    return (isLink ? "a link fault is the most probable cause" : "it is not yet confirmed")
        + (caveat.isEmpty() ? "" : (isLink ? ", but " : "; ") + caveat);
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
