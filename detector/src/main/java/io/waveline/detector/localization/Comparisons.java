package io.waveline.detector.localization;

import io.waveline.detector.budget.FairOrder;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.localization.AlternativeSearch.Alternative;
import io.waveline.detector.localization.LocationEvidence.Comparison;
import io.waveline.detector.observation.Observation;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Compares candidates with their alternatives on all threads, within {@link Stage#ALTERNATIVES}. A
 * candidate whose search is deferred gains no margin in the window. An alternative whose fit is
 * deferred counts as explaining all of the candidate's gain, so it stays tied.
 */
final class Comparisons {
  private final AlternativeSearch search;
  private final Observation observation;
  private final WorkBudget budget;

  /** The fit of one alternative in the place of {@code evidence}. */
  private static final class Task {
    final WindowEvidence evidence;
    final Alternative alternative;
    final long cost;
    Comparison result;

    Task(WindowEvidence evidence, Alternative alternative, long cost) {
      this.evidence = evidence;
      this.alternative = alternative;
      this.cost = cost;
      result = new Comparison(alternative.evidence().link, (float) evidence.comparedGain, 0);
    }
  }

  /** The tasks of one candidate, from the alternative with most of its slow flows. */
  private record Plan(WindowEvidence evidence, List<Task> tasks) {
    long sumCosts() {
      return tasks.stream().mapToLong(task -> task.cost).sum();
    }
  }

  Comparisons(Int2ObjectMap<WindowEvidence> evidenceByLink, Observation observation) {
    search = new AlternativeSearch(evidenceByLink, observation);
    this.observation = observation;
    budget = observation.budget();
  }

  /**
   * Sets the comparisons of {@code evidences}, which are ordered strongest first.
   *
   * @param budgetShare the most of the stage's remaining operations that this call may spend
   */
  void compareCandidates(List<WindowEvidence> evidences, AlternativeFits fits, double budgetShare) {
    long reservedCount = (long) ((1 - budgetShare) * budget.getRemainingCount(Stage.ALTERNATIVES));
    for (WindowEvidence evidence : evidences) {
      evidence.comparedGain = fits.getGain(evidence);
      evidence.comparisons.clear();
      evidence.isCompared = false;
      evidence.isDeferred = evidence.comparedGain >= AlternativeFits.MIN_TESTED_GAIN;
    }
    List<Map.Entry<WindowEvidence, Long>> costs =
        observation
            .parallelism()
            .mapElements(
                FairOrder.interleaveByDevice(
                    evidences.stream()
                        .filter(evidence -> evidence.isDeferred && !evidence.isSelectionDeferred)
                        .toList(),
                    evidence -> evidence.link,
                    observation.getTopology()),
                evidence ->
                    Map.entry(
                        evidence,
                        search.estimateCost(evidence)
                            + AlternativeFits.estimatePairCost(evidence, fits.findPair(evidence))));
    List<WindowEvidence> searched =
        budget
            .admitTasks(
                Stage.ALTERNATIVES,
                costs,
                Map.Entry::getValue,
                (budget.getRemainingCount(Stage.ALTERNATIVES) - reservedCount) / 2)
            .stream()
            .map(Map.Entry::getKey)
            .toList();
    List<Plan> plans =
        observation.parallelism().mapElements(searched, evidence -> createPlan(evidence, fits));
    observation
        .parallelism()
        .forEachElement(
            admitTasks(plans, reservedCount),
            task -> task.result = fits.compareAlternative(task.evidence, task.alternative));
    observation.parallelism().forEachElement(plans, plan -> completePlan(plan, fits));
  }

  private Plan createPlan(WindowEvidence evidence, AlternativeFits fits) {
    AlternativeSearch.Result result = search.findAlternatives(evidence);
    for (int link : result.unwatchedLinks()) {
      evidence.comparisons.add(new Comparison(link, (float) evidence.comparedGain, 0));
    }
    return new Plan(
        evidence,
        result.alternatives().stream()
            .sorted(Comparator.comparingDouble(alternative -> -alternative.share()))
            .map(
                alternative ->
                    new Task(
                        evidence,
                        alternative,
                        fits.estimateCost(evidence, alternative, result.hopCount())))
            .toList());
  }

  /**
   * A candidate that needs no more than an equal share gets all of its fits, so expensive causes
   * cannot delay it. The fits of the others take turns.
   */
  private List<Task> admitTasks(List<Plan> plans, long reservedCount) {
    long fairShare =
        WorkBudget.computeFairShare(
            plans.stream().mapToLong(Plan::sumCosts).toArray(),
            budget.getRemainingCount(Stage.ALTERNATIVES) - reservedCount);
    List<Task> smallTasks = new ArrayList<>();
    List<Task> largeTasks = new ArrayList<>();
    plans.forEach(
        plan -> (plan.sumCosts() <= fairShare ? smallTasks : largeTasks).addAll(plan.tasks));
    return Stream.of(smallTasks, largeTasks)
        .flatMap(
            tasks ->
                budget
                    .admitTasks(
                        Stage.ALTERNATIVES,
                        tasks,
                        task -> task.cost,
                        budget.getRemainingCount(Stage.ALTERNATIVES) - reservedCount)
                    .stream())
        .toList();
  }

  private static void completePlan(Plan plan, AlternativeFits fits) {
    WindowEvidence evidence = plan.evidence;
    plan.tasks.forEach(task -> evidence.comparisons.add(task.result));
    List<WindowEvidence> pair = fits.findPair(evidence);
    float sharedGain = pair.isEmpty() ? 0 : fits.computeSharedGain(evidence, pair);
    for (WindowEvidence alternative : pair) {
      int link = alternative.link;
      Comparison single =
          evidence.comparisons.stream()
              .filter(comparison -> comparison.link() == link)
              .findFirst()
              .orElse(new Comparison(link, 0, 0));
      evidence.comparisons.remove(single);
      evidence.comparisons.add(
          new Comparison(link, Math.max(sharedGain, single.sharedGain()), single.advantage()));
    }
    evidence.isCompared = true;
    evidence.isDeferred = false;
  }
}
