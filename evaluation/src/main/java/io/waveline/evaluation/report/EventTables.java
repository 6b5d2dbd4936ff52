package io.waveline.evaluation.report;

import static io.waveline.evaluation.report.Table.formatNumber;

import io.waveline.evaluation.RunResult;
import io.waveline.simulator.scenario.OperationCatalog;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * False alarms and advisories by the kind of event that caused them, and what they imply for a
 * week.
 */
final class EventTables {
  private static final String NO_EVENT = "(no event nearby)";
  private static final Map<String, OperationCatalog.Kind> CATALOG =
      OperationCatalog.BUILT_IN.kinds();

  private final Map<String, Counts> countsByType = new TreeMap<>();

  private static final class Counts {
    final int weeklyCount;
    final boolean isAmbiguous;
    long eventCount;
    long falseAlarmCount;

    /** The run and the description of each event that raised an advisory. */
    final Set<String> advisedEvents = new HashSet<>();

    Counts(String type) {
      OperationCatalog.Kind kind = CATALOG.get(type);
      weeklyCount = kind == null ? 0 : kind.weeklyCount();
      isAmbiguous = kind != null && kind.ambiguous();
    }

    double scaleToWeek(double count) {
      return eventCount == 0 ? 0 : count * weeklyCount / (double) eventCount;
    }
  }

  EventTables(List<RunResult> runs) {
    for (RunResult run : runs) {
      run.eventCounts().forEach((type, count) -> getCounts(type).eventCount += count);
      run.falseAlarms()
          .forEach(alarm -> getCounts(getType(alarm.nearbyEvents())).falseAlarmCount++);
      for (RunResult.EventAdvisory advisory : run.eventAdvisories()) {
        getCounts(getType(advisory.nearbyEvents()))
            .advisedEvents
            .add(
                run.getId()
                    + advisory.nearbyEvents().stream().findFirst().orElse(advisory.toString()));
      }
    }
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
            "like a fault");
    countsByType.forEach(
        (type, counts) ->
            table.addRow(
                type,
                counts.eventCount,
                counts.weeklyCount,
                counts.falseAlarmCount,
                formatNumber("%.1f", counts.scaleToWeek((double) counts.falseAlarmCount)),
                counts.advisedEvents.size(),
                counts.isAmbiguous ? "yes" : ""));
    return table;
  }

  /**
   * Each kind is weighted by its weekly count, so the result does not depend on the mix that was
   * run.
   */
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
    List<Counts> kinds =
        countsByType.values().stream().filter(counts -> counts.weeklyCount > 0).toList();
    List<Counts> distinguishable = kinds.stream().filter(counts -> !counts.isAmbiguous).toList();
    if (!kinds.isEmpty()) {
      table.addRow(
          kinds.size() + "/" + CATALOG.size(),
          kinds.stream().mapToInt(counts -> counts.weeklyCount).sum(),
          formatNumber(
              "%.1f",
              kinds.stream()
                  .mapToDouble(counts -> counts.scaleToWeek((double) counts.falseAlarmCount))
                  .sum()),
          countsByType.values().stream()
              .filter(counts -> counts.weeklyCount == 0)
              .mapToLong(counts -> counts.falseAlarmCount)
              .sum(),
          formatNumber("%.0f", sumWeeklyAdvisories(kinds)),
          formatNumber(
              "%.2f%%",
              100
                  * sumWeeklyAdvisories(distinguishable)
                  / distinguishable.stream().mapToInt(counts -> counts.weeklyCount).sum()));
    }
    return table;
  }

  private static double sumWeeklyAdvisories(List<Counts> kinds) {
    return kinds.stream()
        .mapToDouble(counts -> counts.scaleToWeek(counts.advisedEvents.size()))
        .sum();
  }

  private Counts getCounts(String type) {
    return countsByType.computeIfAbsent(type, Counts::new);
  }

  private static String getType(List<String> nearbyEvents) {
    return nearbyEvents.stream()
        .findFirst()
        .map(text -> text.substring(0, text.indexOf(' ')))
        .orElse(NO_EVENT);
  }
}
