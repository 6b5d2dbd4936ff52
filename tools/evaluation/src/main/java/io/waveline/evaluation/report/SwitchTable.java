package io.waveline.evaluation.report;

import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.RunResult.SwitchFailure;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What was published about failing switches, by the kind of failure. */
final class SwitchTable {
  private SwitchTable() {}

  static Table createTable(List<RunResult> runs) {
    Table table =
        new Table(
            "Failing switches",
            "kind",
            "failures",
            "with a confirmed advisory",
            "p50 s",
            "with only that",
            "with an alarm",
            "failing ports",
            "of them listed",
            "other ports listed");
    runs.stream()
        .flatMap(run -> run.switchFailures().stream())
        .collect(Collectors.groupingBy(SwitchFailure::kind, TreeMap::new, Collectors.toList()))
        .forEach(
            (kind, failures) -> {
              double[] delaysS =
                  failures.stream()
                      .mapToDouble(failure -> Report.getSeconds(failure.confirmedS()))
                      .sorted()
                      .toArray();
              table.addRow(
                  kind,
                  failures.size(),
                  failures.stream().filter(failure -> failure.confirmedS() != null).count(),
                  Table.formatNumber("%.1f", delaysS[(delaysS.length - 1) / 2]),
                  failures.stream().filter(SwitchFailure::hasSingleAdvisory).count(),
                  failures.stream().filter(failure -> failure.alarmCount() > 0).count(),
                  failures.stream().mapToInt(SwitchFailure::portCount).sum(),
                  failures.stream().mapToInt(SwitchFailure::listedPortCount).sum(),
                  failures.stream().mapToInt(SwitchFailure::otherListedPortCount).sum());
            });
    return table;
  }
}
