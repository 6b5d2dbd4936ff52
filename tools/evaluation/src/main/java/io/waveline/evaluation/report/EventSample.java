package io.waveline.evaluation.report;

import io.waveline.evaluation.RunResult;
import io.waveline.simulator.scenario.OperationCatalog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The events of a set of runs, as a sample of a fabric-week that is stratified by kind. An event's
 * weight is its kind's weekly count over its kind's count in the sample, so estimates do not depend
 * on the mix that was run. Kinds outside the catalogue have the weight 0.
 */
final class EventSample {
  static final String NO_EVENT = "(no event nearby)";

  private final List<RunResult> runs;
  private final Map<String, Integer> eventCounts = new TreeMap<>();

  EventSample(List<RunResult> runs) {
    this.runs = runs;
    runs.forEach(
        run ->
            run.eventCounts()
                .forEach((kind, count) -> eventCounts.merge(kind, count, Integer::sum)));
  }

  /** Returns the kind of the likeliest cause among {@code nearbyEvents}. */
  static String getCauseKind(List<String> nearbyEvents) {
    return nearbyEvents.stream()
        .findFirst()
        .map(text -> text.substring(0, text.indexOf(' ')))
        .orElse(NO_EVENT);
  }

  static int getWeeklyCount(String kind) {
    OperationCatalog.Kind entry = OperationCatalog.ALL.kinds().get(kind);
    return entry == null ? 0 : entry.weeklyCount();
  }

  Set<String> getKinds() {
    return eventCounts.keySet();
  }

  int getEventCount(String kind) {
    return eventCounts.getOrDefault(kind, 0);
  }

  /**
   * Estimates the weekly count of the occurrences whose causes' kinds {@code listKinds} returns.
   * The events of a run share a fabric, so the variance between runs counts if it is the larger.
   */
  WeeklyRate estimateRate(Function<RunResult, Stream<String>> listKinds) {
    double[] runSums = new double[runs.size()];
    Map<String, Double> kindSums = new TreeMap<>();
    double estimate = 0;
    double poissonVariance = 0;
    for (int index = 0; index < runs.size(); index++) {
      for (String kind : listKinds.apply(runs.get(index)).toList()) {
        double weight = getWeight(kind);
        runSums[index] += weight;
        kindSums.merge(kind, weight, Double::sum);
        estimate += weight;
        poissonVariance += weight * weight;
      }
    }
    double runVariance = 0;
    for (int index = 0; index < runs.size(); index++) {
      double residual = runSums[index];
      for (Map.Entry<String, Integer> count : runs.get(index).eventCounts().entrySet()) {
        residual -=
            kindSums.getOrDefault(count.getKey(), 0.0)
                * count.getValue()
                / getEventCount(count.getKey());
      }
      runVariance += residual * residual;
    }
    return WeeklyRate.fromMoments(
        estimate,
        Math.max(poissonVariance, runVariance),
        getKinds().stream().mapToDouble(this::getWeight).max().orElse(0));
  }

  Map<String, Long> countByKind(Function<RunResult, Stream<String>> listKinds) {
    return runs.stream()
        .flatMap(listKinds)
        .collect(Collectors.groupingBy(kind -> kind, TreeMap::new, Collectors.counting()));
  }

  double getWeight(String kind) {
    int eventCount = getEventCount(kind);
    return eventCount == 0 ? 0 : (double) getWeeklyCount(kind) / eventCount;
  }
}
