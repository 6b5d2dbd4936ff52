package io.waveline.evaluation.report;

import static io.waveline.evaluation.report.Table.formatNumber;

import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.RunResult.FalseAlarm;
import io.waveline.evaluation.RunResult.Fault;
import io.waveline.evaluation.RunResult.FaultClass;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What differs between two evaluations, on the runs that both have made with the same faults. */
public final class Changes {
  private static final double MIN_LISTED_CHANGE_S = 15;

  private final List<RunResult> before = new ArrayList<>();
  private final List<RunResult> after = new ArrayList<>();

  public Changes(List<RunResult> earlierRuns, List<RunResult> runs) {
    Map<String, RunResult> earlierById =
        earlierRuns.stream()
            .collect(Collectors.toMap(RunResult::getId, run -> run, (first, _) -> first));
    for (RunResult run : runs) {
      RunResult earlier = earlierById.get(run.getId());
      if (earlier != null && getFaultLinks(earlier).equals(getFaultLinks(run))) {
        before.add(earlier);
        after.add(run);
      }
    }
  }

  public String formatText() {
    StringBuilder text = new StringBuilder("## Changes\n\n");
    for (int index = 0; index < after.size(); index++) {
      for (String change : listChanges(before.get(index), after.get(index))) {
        text.append("- `%s` %s\n".formatted(after.get(index).getId(), change));
      }
    }
    Map<String, Function<List<RunResult>, Object>> measures = new LinkedHashMap<>();
    measures.put("inside the promise named", runs -> Report.formatRecall(getPromisedFaults(runs)));
    measures.put(
        "inside the promise with an alarm",
        runs -> Table.formatShare(getPromisedFaults(runs), Fault::hasAlarm));
    measures.put("clear named", runs -> Report.formatRecall(getFaults(runs, FaultClass.CLEAR)));
    for (int percent : List.of(50, 95, 99)) {
      measures.put(
          "clear p%d s".formatted(percent),
          runs ->
              Report.formatQuantile(
                  getFaults(runs, FaultClass.CLEAR), Fault::getNamingS, percent / 100.0));
    }
    measures.put(
        "clear with an alarm",
        runs -> Table.formatShare(getFaults(runs, FaultClass.CLEAR), Fault::hasAlarm));
    measures.put(
        "marginal named", runs -> Report.formatRecall(getFaults(runs, FaultClass.MARGINAL)));
    measures.put(
        "beyond the oracle named",
        runs -> Report.formatRecall(getFaults(runs, FaultClass.BEYOND_ORACLE)));
    measures.put(
        "false alarms", runs -> runs.stream().mapToInt(run -> run.falseAlarms().size()).sum());
    measures.put(
        "windows with coverage beyond 2 points",
        runs -> runs.stream().mapToInt(run -> run.coverage().beyondToleranceCount()).sum());
    Table table = new Table("The same " + after.size() + " runs", "measure", "before", "after");
    measures.forEach(
        (name, measure) -> table.addRow(name, measure.apply(before), measure.apply(after)));
    return text + "\n" + table.formatMarkdown();
  }

  private static List<String> listChanges(RunResult earlier, RunResult run) {
    List<String> changes = new ArrayList<>();
    for (int index = 0; index < run.faults().size(); index++) {
      Fault fault = run.faults().get(index);
      double beforeS = Report.getSeconds(earlier.faults().get(index).getNamingS());
      double afterS = Report.getSeconds(fault.getNamingS());
      if (fault.isPromised() && Math.abs(afterS - beforeS) >= MIN_LISTED_CHANGE_S) {
        changes.add(
            "%s: %s, named %s, before %s"
                .formatted(
                    afterS < beforeS ? "better" : "WORSE",
                    Report.formatFault(fault),
                    formatNumber("%.0f s", afterS),
                    formatNumber("%.0f s", beforeS)));
      }
    }
    formatExtraFalseAlarms(earlier, run).forEach(alarm -> changes.add("better: gone, " + alarm));
    formatExtraFalseAlarms(run, earlier).forEach(alarm -> changes.add("WORSE: new, " + alarm));
    return changes;
  }

  private static Stream<String> formatExtraFalseAlarms(RunResult run, RunResult other) {
    Predicate<FalseAlarm> isShared =
        alarm -> other.falseAlarms().stream().map(FalseAlarm::link).anyMatch(alarm.link()::equals);
    return run.falseAlarms().stream().filter(isShared.negate()).map(Report::formatFalseAlarm);
  }

  private static List<Fault> getFaults(List<RunResult> runs, FaultClass faultClass) {
    return Report.selectClass(
        runs.stream().flatMap(run -> run.faults().stream()).toList(), faultClass);
  }

  private static List<Fault> getPromisedFaults(List<RunResult> runs) {
    return runs.stream().flatMap(run -> run.faults().stream()).filter(Fault::isPromised).toList();
  }

  private static List<String> getFaultLinks(RunResult run) {
    return run.faults().stream().map(Fault::link).toList();
  }
}
