package io.waveline.detector.localization;

import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Selects causes greedily by their likelihood gain plus that of recent windows, within {@link
 * Stage#SELECTION}. Each choice depends on the one before, so this runs on one thread.
 */
final class CauseSelection {
  /** The prior cost of a cause, in nats. */
  static final double CAUSE_COST = 9;

  /** Open alarms are fitted first, so that a link with the same flows cannot take them over. */
  private static final double ALARM_STRENGTH = 1e7;

  /** Presumed causes follow, so that other links get only what the maintenance cannot explain. */
  private static final double PRESUMED_STRENGTH = ALARM_STRENGTH / 2;

  static final Comparator<WindowEvidence> STRONGEST_FIRST =
      Comparator.comparingDouble((WindowEvidence evidence) -> -getStrength(evidence))
          .thenComparingInt(evidence -> evidence.link);

  private final WorkBudget budget;

  CauseSelection(WorkBudget budget) {
    this.budget = budget;
  }

  /**
   * Gains only shrink as causes are added, so only the candidate at the head is evaluated again.
   * Once the repeated fits have used half of what the first ones leave, none is repeated.
   */
  List<WindowEvidence> selectCauses(List<WindowEvidence> evidences) {
    List<WindowEvidence> eligible =
        evidences.stream()
            .filter(evidence -> getStrength(evidence) >= CAUSE_COST)
            .sorted(STRONGEST_FIRST)
            .toList();
    eligible.forEach(evidence -> evidence.isSelectionDeferred = true);
    PriorityQueue<WindowEvidence> queue = new PriorityQueue<>(STRONGEST_FIRST);
    queue.addAll(
        budget.admitTasks(
            Stage.SELECTION,
            eligible,
            evidence -> evidence.estimateFitCost() + evidence.estimateUpdateCost(),
            budget.getRemainingCount(Stage.SELECTION) / 2));
    queue.forEach(evidence -> evidence.isSelectionDeferred = false);
    long reservedCount = budget.getRemainingCount(Stage.SELECTION) / 2;
    List<WindowEvidence> causes = new ArrayList<>();
    while (!queue.isEmpty() && getStrength(queue.element()) >= CAUSE_COST) {
      WindowEvidence head = queue.remove();
      head.conditionalEvidence = Math.min(head.conditionalEvidence, head.fitRates());
      if (!queue.isEmpty()
          && STRONGEST_FIRST.compare(head, queue.element()) > 0
          && budget.getRemainingCount(Stage.SELECTION) - head.estimateFitCost() >= reservedCount) {
        budget.spendOperations(Stage.SELECTION, head.estimateFitCost());
        queue.add(head);
      } else if (getStrength(head) >= CAUSE_COST) {
        head.addRates();
        causes.add(head);
      }
    }
    return causes;
  }

  /**
   * Fits each of {@code causes} given the others, which removes one that later ones explain better.
   * A cause whose fit is deferred keeps its rates.
   */
  void refitCauses(List<WindowEvidence> causes) {
    if (causes.size() > 1) {
      refitPresumedCauses(causes);
      refitInTurn(causes.stream().filter(cause -> !cause.isPresumedCause).toList());
    }
  }

  /**
   * A presumed cause has only flows that may cross it, so a link that they certainly cross fits
   * them better. It therefore yields only to causes that have mostly flows of their own.
   */
  private void refitPresumedCauses(List<WindowEvidence> causes) {
    if (causes.stream().noneMatch(cause -> cause.isPresumedCause)) {
      return;
    }
    List<WindowEvidence> explainedCauses =
        causes.stream()
            .filter(
                cause ->
                    !cause.isPresumedCause
                        && !cause.candidate.hasAlarm()
                        && cause.hasMostlyExplainedFlows())
            .toList();
    if (budget.admitTask(
        Stage.SELECTION,
        2 * explainedCauses.stream().mapToLong(WindowEvidence::estimateUpdateCost).sum())) {
      explainedCauses.forEach(WindowEvidence::removeRates);
      refitInTurn(causes.stream().filter(cause -> cause.isPresumedCause).toList());
      explainedCauses.forEach(WindowEvidence::restoreRates);
    }
  }

  /** Half of the remaining operations are left to later passes and to the exchanges. */
  private void refitInTurn(List<WindowEvidence> causes) {
    budget
        .admitTasks(
            Stage.SELECTION,
            causes,
            CauseSelection::estimateRefitCost,
            budget.getRemainingCount(Stage.SELECTION) / 2)
        .forEach(CauseSelection::refitCause);
  }

  static long estimateRefitCost(WindowEvidence cause) {
    return cause.estimateFitCost() + 2 * cause.estimateUpdateCost();
  }

  private static void refitCause(WindowEvidence cause) {
    cause.removeRates();
    cause.conditionalEvidence = cause.fitRates();
    if (getStrength(cause) >= CAUSE_COST) {
      cause.addRates();
    } else {
      cause.deselectCause();
    }
  }

  private static double getStrength(WindowEvidence evidence) {
    if (evidence.isOutOfService) {
      return 0;
    }
    if (evidence.hasFaultySibling) { // Selected last, so that the sibling explains its flows first.
      return Math.min(CAUSE_COST, evidence.conditionalEvidence);
    }
    double strength = evidence.candidate.getPriority() + evidence.conditionalEvidence;
    if (evidence.candidate.hasAlarm()) {
      return strength + ALARM_STRENGTH;
    }
    return strength + (evidence.isPresumedCause && strength >= CAUSE_COST ? PRESUMED_STRENGTH : 0);
  }
}
