package io.waveline.evaluation.report;

import static io.waveline.evaluation.report.Table.formatNumber;

import io.waveline.common.Json;
import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.RunResult.EventAdvisory;
import io.waveline.evaluation.RunResult.Fault;
import io.waveline.simulator.scenario.OperationCatalog;
import io.waveline.window.verdict.AdvisoryCause;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * False alarms and advisories by the kind of event that caused them, and what they imply for a
 * week.
 */
final class EventTables {
  /** The low and the high estimate of link faults in a fabric-week, for precision. */
  private static final List<Integer> WEEKLY_FAULT_COUNTS = List.of(40, 150);

  private static final Map<String, OperationCatalog.Kind> CATALOG =
      OperationCatalog.BUILT_IN.kinds();

  private final List<RunResult> runs;
  private final EventSample sample;
  private final List<String> catalogKinds;

  EventTables(List<RunResult> runs) {
    this.runs = runs;
    sample = new EventSample(runs);
    catalogKinds = sample.getKinds().stream().filter(CATALOG::containsKey).toList();
  }

  Table createKindTable() {
    Table table =
        new Table(
            "False alarms and advisories by the event behind them",
            "type",
            "events",
            "events a week",
            "false alarms",
            "false alarms a week",
            "events with an advisory",
            "with suspected_fault",
            "like a fault");
    Map<String, Long> alarmCounts = sample.countByKind(EventTables::listFalseAlarmKinds);
    Map<String, Long> advisedCounts = sample.countByKind(run -> listAdvisedKinds(run, _ -> true));
    Map<String, Long> suspectedCounts =
        sample.countByKind(
            run ->
                listAdvisedKinds(
                    run, advisory -> advisory.cause() == AdvisoryCause.SUSPECTED_FAULT));
    Set<String> kinds = new TreeSet<>(sample.getKinds());
    kinds.addAll(alarmCounts.keySet());
    kinds.addAll(advisedCounts.keySet());
    for (String kind : kinds) {
      long alarmCount = alarmCounts.getOrDefault(kind, 0L);
      table.addRow(
          kind,
          sample.getEventCount(kind),
          EventSample.getWeeklyCount(kind),
          alarmCount,
          formatNumber("%.1f", (double) alarmCount * sample.getWeight(kind)),
          advisedCounts.getOrDefault(kind, 0L),
          suspectedCounts.getOrDefault(kind, 0L),
          isAmbiguous(kind) ? "yes" : "");
    }
    return table;
  }

  Table createWeekTable() {
    Table table =
        new Table(
            "A week of operations, from the kinds that occurred",
            "kinds",
            "their events a week",
            "false alarms a week",
            "false alarms of other causes",
            "advisories a week",
            "events unlike a fault with an advisory");
    Predicate<String> isDistinguishable = kind -> !isAmbiguous(kind);
    if (!catalogKinds.isEmpty()) {
      table.addRow(
          catalogKinds.size() + "/" + CATALOG.size(),
          catalogKinds.stream().mapToInt(EventSample::getWeeklyCount).sum(),
          sample.estimateRate(EventTables::listFalseAlarmKinds).formatEstimate(),
          countUnweighted(EventTables::listFalseAlarmKinds),
          sample.estimateRate(run -> listAdvisedKinds(run, _ -> true)).formatEstimate(),
          formatNumber(
              "%.2f%%",
              100
                  * sample
                      .estimateRate(
                          run -> listAdvisedKinds(run, _ -> true).filter(isDistinguishable))
                      .estimate()
                  / catalogKinds.stream()
                      .filter(isDistinguishable)
                      .mapToInt(EventSample::getWeeklyCount)
                      .sum()));
    }
    return table;
  }

  /** Precision is the share of a week's alarms, or advisories of one cause, that have a fault. */
  Table createPrecisionTable() {
    Table table =
        new Table(
            "Weekly counts and precision",
            "published as",
            "faults inside the promise",
            "without a fault",
            "of those, of other causes",
            "a week",
            "95% interval",
            "precision at %d faults a week".formatted(WEEKLY_FAULT_COUNTS.getFirst()),
            "at " + WEEKLY_FAULT_COUNTS.getLast());
    if (catalogKinds.isEmpty()) {
      return table;
    }
    addPrecisionRow(table, "alarm", Fault::hasAlarm, EventTables::listFalseAlarmKinds);
    addPrecisionRow(
        table,
        "confirmed advisory",
        fault -> fault.confirmedS() != null,
        run -> listAdvisedKinds(run, EventAdvisory::isConfirmed));
    for (AdvisoryCause cause : AdvisoryCause.values()) {
      addPrecisionRow(
          table,
          Json.MAPPER.convertValue(cause, String.class),
          fault -> fault.advisoryCauses().contains(cause),
          run -> listAdvisedKinds(run, advisory -> advisory.cause() == cause));
    }
    return table;
  }

  private void addPrecisionRow(
      Table table,
      String name,
      Predicate<Fault> isPublished,
      Function<RunResult, Stream<String>> listKinds) {
    List<Fault> faults =
        runs.stream().flatMap(run -> run.faults().stream()).filter(Fault::isPromised).toList();
    double recall = (double) faults.stream().filter(isPublished).count() / faults.size();
    WeeklyRate rate = sample.estimateRate(listKinds);
    List<String> precisions =
        WEEKLY_FAULT_COUNTS.stream()
            .map(
                count ->
                    formatNumber(
                        "%.1f%%", 100 * recall * count / (recall * count + rate.estimate())))
            .toList();
    table.addRow(
        name,
        Table.formatShare(faults, isPublished),
        runs.stream().flatMap(listKinds).count(),
        countUnweighted(listKinds),
        rate.formatEstimate(),
        rate.formatInterval(),
        precisions.getFirst(),
        precisions.getLast());
  }

  private long countUnweighted(Function<RunResult, Stream<String>> listKinds) {
    return runs.stream().flatMap(listKinds).filter(kind -> sample.getWeight(kind) == 0).count();
  }

  private static Stream<String> listFalseAlarmKinds(RunResult run) {
    return run.falseAlarms().stream().map(alarm -> EventSample.getCauseKind(alarm.nearbyEvents()));
  }

  /** An event counts once, however many advisories it raised. */
  private static Stream<String> listAdvisedKinds(RunResult run, Predicate<EventAdvisory> filter) {
    return run.eventAdvisories().stream()
        .filter(filter)
        .collect(
            Collectors.toMap(
                advisory ->
                    advisory.nearbyEvents().stream().findFirst().orElseGet(advisory::toString),
                advisory -> EventSample.getCauseKind(advisory.nearbyEvents()),
                (first, _) -> first))
        .values()
        .stream();
  }

  private static boolean isAmbiguous(String kind) {
    OperationCatalog.Kind entry = OperationCatalog.ALL.kinds().get(kind);
    return entry != null && entry.ambiguous();
  }
}
