package io.waveline.evaluation.report;

import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.RunResult.Fault;
import io.waveline.evaluation.RunResult.FaultClass;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The share and the delay of naming, beside those of alarms. */
final class AlarmTables {
  private AlarmTables() {}

  static Table createClassTable(List<RunResult> runs) {
    return createTable(
        "Naming and alarms within 120 s, by class",
        runs,
        Fault::isPromised,
        fault -> Report.formatClass(fault.faultClass()) + ", " + formatTier(fault));
  }

  static Table createKindTable(List<RunResult> runs) {
    return createTable(
        "Naming and alarms within 120 s, by kind of clear or unclassified fault",
        runs,
        fault ->
            fault.faultClass() == FaultClass.CLEAR || fault.faultClass() == FaultClass.UNCLASSIFIED,
        fault -> formatTier(fault) + ", " + fault.kind());
  }

  /** A fault that is not named counts as infinitely late; alarm delays are of timely alarms. */
  private static Table createTable(
      String title, List<RunResult> runs, Predicate<Fault> filter, Function<Fault, String> key) {
    Table table =
        new Table(
            title,
            "faults",
            "named",
            "p50 s",
            "p95 s",
            "with an alarm",
            "their p50 s",
            "their p95 s",
            "with an alarm or confirmed",
            "their p50 s");
    runs.stream()
        .flatMap(run -> run.faults().stream())
        .filter(filter)
        .collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()))
        .forEach(
            (name, faults) -> {
              List<Fault> alarmed = faults.stream().filter(Fault::hasAlarm).toList();
              table.addRow(
                  name,
                  Report.formatRecall(faults),
                  Report.formatQuantile(faults, Fault::getNamingS, 0.5),
                  Report.formatQuantile(faults, Fault::getNamingS, 0.95),
                  Table.formatShare(faults, Fault::hasAlarm),
                  Report.formatQuantile(alarmed, Fault::alarmS, 0.5),
                  Report.formatQuantile(alarmed, Fault::alarmS, 0.95),
                  Table.formatShare(faults, fault -> fault.getPagingS() != null),
                  Report.formatQuantile(
                      faults.stream().filter(fault -> fault.getPagingS() != null).toList(),
                      Fault::getPagingS,
                      0.5));
            });
    return table;
  }

  private static String formatTier(Fault fault) {
    return fault.isOnHostLink() ? "on a host link" : "between switches";
  }
}
