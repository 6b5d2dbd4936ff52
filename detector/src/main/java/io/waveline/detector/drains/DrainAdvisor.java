package io.waveline.detector.drains;

import io.waveline.common.Windows;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.drain.Advice;
import io.waveline.drain.DrainAssessor;
import io.waveline.drain.OperationBudget;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.LinkExplanation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The drain advice of a verdict, for the new alarms and the explained links that are more than
 * watched. It counts no grant, so that a verdict depends on none.
 */
public final class DrainAdvisor {
  private final Map<String, Advice> adviceByLink = new HashMap<>();
  private final List<LinkExplanation> explanations;

  /** New alarms come first, since an event keeps its advice. The other links take turns. */
  public DrainAdvisor(
      WindowContext context,
      AssessmentInputs inputs,
      List<AlarmChange> changes,
      List<LinkExplanation> links,
      WorkBudget workBudget) {
    Topology topology = context.topology();
    OperationBudget budget = new OperationBudget(workBudget.getRemainingCount(Stage.DRAIN_ADVICE));
    List<String> ids = new ArrayList<>();
    links.stream().filter(DrainAdvisor::needsAdvice).forEach(link -> ids.add(link.link()));
    Collections.rotate(ids, Math.floorMod(context.startMs() / Windows.LENGTH_MS, ids.size() + 1));
    ids.addAll(
        0,
        changes.stream().filter(change -> change.reason() == null).map(AlarmChange::link).toList());
    if (!ids.isEmpty()) {
      DrainAssessor assessor = inputs.createAssessor(budget);
      for (String id : ids) {
        adviceByLink.computeIfAbsent(id, _ -> assessor.assessDrain(topology.findLink(id)));
      }
    }
    workBudget.spendOperations(Stage.DRAIN_ADVICE, budget.getSpentCount());
    workBudget.addDeferredTasks(
        Stage.DRAIN_ADVICE,
        (int)
            adviceByLink.values().stream()
                .filter(advice -> advice.result() == Advice.Result.DEFERRED)
                .count());
    explanations = links.stream().map(this::annotateLink).toList();
  }

  private static boolean needsAdvice(LinkExplanation explanation) {
    return explanation.status() != LinkExplanation.Status.WATCHED;
  }

  public List<LinkExplanation> getExplanations() {
    return explanations;
  }

  /** Spare capacity does not lift an objection that the explanation already has. */
  private LinkExplanation annotateLink(LinkExplanation explanation) {
    Advice advice = adviceByLink.get(explanation.link());
    return advice == null || (advice.isSafe() && explanation.drainReason() != null)
        ? explanation
        : explanation.withDrainSafety(advice.isSafe(), advice.reason());
  }

  /** Adds to each new alarm its advice, and the explanation of its link. */
  public List<AlarmChange> annotateAlarms(List<AlarmChange> changes) {
    Map<String, LinkExplanation> explanationByLink = new HashMap<>();
    explanations.forEach(link -> explanationByLink.putIfAbsent(link.link(), link));
    return changes.stream()
        .map(change -> change.reason() == null ? annotateAlarm(change, explanationByLink) : change)
        .toList();
  }

  private AlarmChange annotateAlarm(
      AlarmChange change, Map<String, LinkExplanation> explanationByLink) {
    LinkExplanation explanation = explanationByLink.get(change.link());
    if (explanation != null) {
      return change
          .withDrainSafety(
              Boolean.TRUE.equals(explanation.safeToDrain()),
              Objects.requireNonNull(explanation.drainReason()))
          .withExplanation(explanation);
    }
    Advice advice = Objects.requireNonNull(adviceByLink.get(change.link()));
    return (advice.isSafe() && change.caveat() != null)
        ? change.withDrainSafety(false, change.caveat())
        : change.withDrainSafety(advice.isSafe(), advice.reason());
  }
}
