package io.waveline.evaluation.report;

import static io.waveline.evaluation.report.Table.formatNumber;

import io.waveline.common.Json;
import io.waveline.evaluation.ErrorKind;
import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.RunResult.Behavior;
import io.waveline.evaluation.RunResult.Coverage;
import io.waveline.evaluation.RunResult.Fault;
import io.waveline.evaluation.RunResult.FaultClass;
import io.waveline.evaluation.report.BaselineComparison.OperatingPoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables, plots and list of errors of a set of runs. */
public final class Report {
  private final List<RunResult> runs;
  private final BaselineComparison comparison;

  public Report(List<RunResult> runs) {
    this.runs =
        runs.stream()
            .sorted(Comparator.comparing(RunResult::name).thenComparingLong(RunResult::seed))
            .toList();
    comparison = new BaselineComparison(this.runs, Fault::isPromised);
  }

  /** Writes report.md, report.json and the plots. */
  public void writeFiles(Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.writeString(directory.resolve("report.md"), formatText());
    Json.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(directory.resolve("report.json"), createTables());
    List<Fault> faults = runs.stream().flatMap(run -> run.faults().stream()).toList();
    Files.writeString(directory.resolve("frontier.svg"), Plots.drawFrontier(faults));
    Files.writeString(directory.resolve("time-to-name.svg"), Plots.drawTimeToName(faults));
    if (!comparison.runs.isEmpty()) {
      Files.writeString(directory.resolve("baselines.svg"), Plots.drawBaselines(comparison));
    }
  }

  public String formatText() {
    List<String> errors =
        runs.stream().map(Report::formatErrors).filter(text -> !text.isEmpty()).toList();
    return (errors.isEmpty()
            ? ""
            : "## Misses, slow alarms and false alarms\n\n" + String.join("", errors) + "\n")
        + createTables().stream().map(Table::formatMarkdown).collect(Collectors.joining("\n"));
  }

  private List<Table> createTables() {
    List<Table> tables = new ArrayList<>();
    Map<String, BiFunction<RunResult, Fault, String>> dimensions = new LinkedHashMap<>();
    dimensions.put("case", (run, _) -> run.name());
    dimensions.put("tier", (_, fault) -> fault.tier());
    dimensions.put("kind", (_, fault) -> fault.kind());
    dimensions.put("sampling", (run, _) -> formatSampling(run.setup()));
    dimensions.put("active timeout", (run, _) -> "%2d s".formatted(run.setup().activeTimeoutS()));
    dimensions.put("protocol", (run, _) -> run.setup().protocol());
    dimensions.put("timestamps", (run, _) -> run.setup().timestamps());
    dimensions.put("hash", (run, _) -> run.setup().hash());
    dimensions.forEach(
        (name, key) -> {
          Table table = createBreakdown(name, key);
          if (table.rows().size() > 1) {
            tables.add(table);
          }
        });
    Map<String, List<RunResult>> runsBySuite = groupRuns(RunResult::suite);
    EventTables eventTables = new EventTables(runs);
    tables.addAll(
        List.of(
            createCoverageTable(),
            createBehaviorTable(),
            eventTables.createKindTable(),
            eventTables.createWeekTable(),
            FalseAlarmTables.createTailTable(runsBySuite),
            FalseAlarmTables.createRateTable(runsBySuite),
            createBaselineTable(comparison, "faults inside the promise"),
            createBaselineTable(
                new BaselineComparison(runs, BaselineComparison::isDetectable),
                "clear and marginal faults"),
            createClassTable("Faults by the informed oracle's class", Fault::withInformedOracle),
            createClassTable("Faults by class", fault -> fault),
            AlarmTables.createKindTable(runs),
            AlarmTables.createClassTable(runs),
            SwitchTable.createTable(runs),
            SignatureTable.createTable(runs),
            eventTables.createPrecisionTable()));
    tables.removeIf(table -> table.rows().isEmpty());
    return tables;
  }

  private Table createClassTable(String title, UnaryOperator<Fault> selectOracle) {
    Table table =
        new Table(
            title,
            "class",
            "faults",
            "named in 120 s",
            "by an alarm",
            "only by suspected_fault",
            "by another advisory",
            "its mean links",
            "unnamed with an advisory",
            "only a suspect",
            "p50 s",
            "p95 s",
            "p99 s",
            "oracle p50 s",
            "oracle p99 s");
    List<Fault> allFaults =
        runs.stream().flatMap(run -> run.faults().stream()).map(selectOracle).toList();
    Map<String, List<Fault>> groups = new LinkedHashMap<>();
    for (FaultClass faultClass : FaultClass.values()) {
      groups.put(formatClass(faultClass), selectClass(allFaults, faultClass));
    }
    groups.put("all inside the promise", allFaults.stream().filter(Fault::isPromised).toList());
    for (Map.Entry<String, List<Fault>> group : groups.entrySet()) {
      List<Fault> faults = group.getValue();
      List<Fault> withOracle =
          faults.stream().filter(fault -> fault.faultClass() != FaultClass.UNCLASSIFIED).toList();
      int[] setSizes =
          faults.stream()
              .filter(Fault::isAdvised)
              .mapToInt(fault -> Objects.requireNonNull(fault.advisory()).linkCount())
              .toArray();
      if (!faults.isEmpty()) {
        table.addRow(
            group.getKey(),
            faults.size(),
            formatRecall(faults),
            faults.stream().filter(Fault::hasAlarm).count(),
            faults.stream().filter(Fault::isOnlySuspectedFault).count(),
            setSizes.length,
            formatNumber("%.1f", Arrays.stream(setSizes).average().orElse(Double.NaN)),
            faults.stream().filter(fault -> fault.advisory() != null && !fault.isNamed()).count(),
            faults.stream().filter(fault -> fault.isSuspected() && !fault.isNamed()).count(),
            formatQuantile(faults, Fault::getNamingS, 0.5),
            formatQuantile(faults, Fault::getNamingS, 0.95),
            formatQuantile(faults, Fault::getNamingS, 0.99),
            formatQuantile(withOracle, Fault::oracleS, 0.5),
            formatQuantile(withOracle, Fault::oracleS, 0.99));
      }
    }
    return table;
  }

  private Table createBreakdown(String dimension, BiFunction<RunResult, Fault, String> key) {
    Map<String, List<Fault>> groups = new TreeMap<>();
    for (RunResult run : runs) {
      run.faults().stream()
          .filter(fault -> fault.isPromised() && fault.faultClass() != FaultClass.UNCLASSIFIED)
          .forEach(
              fault ->
                  groups.computeIfAbsent(key.apply(run, fault), _ -> new ArrayList<>()).add(fault));
    }
    Table table =
        new Table(
            "Named within 120 s by " + dimension,
            dimension,
            "clear",
            "p50 s",
            "p99 s",
            "oracle p50 s",
            "marginal",
            "p50 s",
            "beyond the oracle",
            "only a suspect");
    groups.forEach(
        (name, faults) -> {
          List<Fault> clear = selectClass(faults, FaultClass.CLEAR);
          List<Fault> marginal = selectClass(faults, FaultClass.MARGINAL);
          table.addRow(
              name,
              formatRecall(clear),
              formatQuantile(clear, Fault::getNamingS, 0.5),
              formatQuantile(clear, Fault::getNamingS, 0.99),
              formatQuantile(clear, Fault::oracleS, 0.5),
              formatRecall(marginal),
              formatQuantile(marginal, Fault::getNamingS, 0.5),
              formatRecall(selectClass(faults, FaultClass.BEYOND_ORACLE)),
              faults.stream().filter(fault -> fault.isSuspected() && !fault.isNamed()).count());
        });
    return table;
  }

  private static Table createBaselineTable(BaselineComparison comparison, String faultDescription) {
    Table table =
        new Table(
            "Errors on %d %s, each baseline at its best"
                .formatted(comparison.getCountedFaults().size(), faultDescription),
            "method",
            "missed",
            "false alarms",
            "errors",
            "threshold",
            "settings");
    Map<String, OperatingPoint> points = new LinkedHashMap<>();
    if (!comparison.runs.isEmpty()) {
      points.put("Waveline", comparison.getDetectorPoint());
      points.put("oracle", comparison.getOraclePoint());
    }
    comparison.curves.forEach(
        (method, curve) -> points.put(method, BaselineComparison.findBest(curve)));
    points.forEach(
        (method, point) ->
            table.addRow(
                method,
                point.misses(),
                point.falseAlarms(),
                point.getErrorCount(),
                formatNumber("%.3g", point.threshold()),
                point.settings()));
    return table;
  }

  private Table createCoverageTable() {
    Table table =
        new Table(
            "Reported minus true coverage, in points",
            "suite",
            "windows",
            "incomplete",
            "mean absolute",
            "beyond 2",
            "worst",
            "worst at");
    groupRuns(run -> run.suite().equals("coverage") ? run.name() : run.suite())
        .forEach(
            (suite, group) -> {
              List<Coverage> coverages = group.stream().map(RunResult::coverage).toList();
              int windowCount = coverages.stream().mapToInt(Coverage::windowCount).sum();
              RunResult worst =
                  group.stream()
                      .max(Comparator.comparingDouble(run -> Math.abs(run.coverage().worstError())))
                      .orElseThrow();
              table.addRow(
                  suite,
                  windowCount,
                  coverages.stream().mapToInt(Coverage::incompleteCount).sum(),
                  formatNumber(
                      "%.2f",
                      100
                          * coverages.stream().mapToDouble(Coverage::sumAbsoluteError).sum()
                          / windowCount),
                  coverages.stream().mapToInt(Coverage::beyondToleranceCount).sum(),
                  formatNumber("%+.1f", 100 * worst.coverage().worstError()),
                  "%s seed %d, %.0f s"
                      .formatted(worst.name(), worst.seed(), worst.coverage().worstTimeS()));
            });
    return table;
  }

  private Table createBehaviorTable() {
    Table table = new Table("Alarm life cycle and failing switches", "outcome", "count");
    Map<String, ToIntFunction<Behavior>> outcomes = new LinkedHashMap<>();
    outcomes.put("alarms closed while the fault lasted", Behavior::prematureCloses);
    outcomes.put("further alarms for one fault", Behavior::repeatedAlarms);
    outcomes.put("alarms open 2 minutes after the fault", Behavior::staleAlarms);
    outcomes.put("drained links that returned unrepaired", Behavior::unrepairedReturns);
    outcomes.put("of them without an alarm afterwards", Behavior::unrepairedReturnsMissed);
    outcomes.put("failing switches", Behavior::switchFailures);
    outcomes.put("of them reported as a switch", Behavior::switchFailuresFound);
    outcomes.put("alarms on their links", Behavior::switchAlarms);
    if (runs.stream().anyMatch(run -> !run.faults().isEmpty())) {
      outcomes.forEach(
          (name, count) ->
              table.addRow(name, runs.stream().map(RunResult::behavior).mapToInt(count).sum()));
    }
    return table;
  }

  private static String formatErrors(RunResult run) {
    List<String> lines = new ArrayList<>();
    for (Fault fault : run.faults()) {
      if (fault.isMissed() || fault.isAlarmMissing() || fault.isSlow()) {
        lines.add(
            "%s: %s, %d of %d flows hurt, named %s, alarm %s, oracle %s%s"
                .formatted(
                    fault.isMissed() ? "MISS" : fault.isAlarmMissing() ? "no alarm" : "slow",
                    formatFault(fault),
                    fault.hurtFlows(),
                    fault.flowCount(),
                    formatNumber("%.0f s", getSeconds(fault.getNamingS())),
                    formatNumber("%.0f s", getSeconds(fault.alarmS())),
                    fault.faultClass() == FaultClass.UNCLASSIFIED
                        ? "not run"
                        : formatNumber("%.0f s", getSeconds(fault.oracleS())),
                    fault.advisory() != null
                        ? ", advisory " + Json.MAPPER.writeValueAsString(fault.advisory())
                        : fault.isSuspected() ? ", a suspect" : ""));
      }
    }
    run.falseAlarms().forEach(alarm -> lines.add(formatFalseAlarm(alarm)));
    run.eventAdvisories().stream()
        .filter(RunResult.EventAdvisory::isConfirmed)
        .forEach(
            advisory ->
                lines.add("false confirmation: " + Json.MAPPER.writeValueAsString(advisory)));
    run.switchFailures().stream()
        .filter(failure -> !failure.hasSingleAdvisory())
        .forEach(
            failure -> lines.add("failing switch: " + Json.MAPPER.writeValueAsString(failure)));
    if (ErrorKind.LIFE_CYCLE.occursIn(run)) {
      lines.add("life cycle: " + Json.MAPPER.writeValueAsString(run.behavior()));
    }
    return lines.isEmpty()
        ? ""
        : "- `"
            + run.getId()
            + "`: `"
            + run.formatEvaluateCommand()
            + "`, `"
            + run.command()
            + "`\n"
            + lines.stream().map(line -> "  - " + line + "\n").collect(Collectors.joining());
  }

  static String formatFault(Fault fault) {
    return "%s %s on %s %s from %.0f s"
        .formatted(
            formatClass(fault.faultClass()),
            fault.kind(),
            fault.tier(),
            fault.link(),
            fault.startS());
  }

  static String formatFalseAlarm(RunResult.FalseAlarm alarm) {
    return "FALSE ALARM: %s %s at %.0f s, near %s"
        .formatted(alarm.tier(), alarm.link(), alarm.timeS(), alarm.nearbyEvents());
  }

  private Map<String, List<RunResult>> groupRuns(Function<RunResult, String> key) {
    return runs.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()));
  }

  static List<Fault> selectClass(List<Fault> faults, FaultClass faultClass) {
    return faults.stream().filter(fault -> fault.faultClass() == faultClass).toList();
  }

  /** A fault that is never named counts as infinitely late. */
  static double getSeconds(@Nullable Double seconds) {
    return seconds == null ? Double.POSITIVE_INFINITY : seconds;
  }

  static String formatQuantile(
      List<Fault> faults, Function<Fault, @Nullable Double> time, double quantile) {
    double[] seconds =
        faults.stream().mapToDouble(fault -> getSeconds(time.apply(fault))).sorted().toArray();
    return seconds.length == 0
        ? ""
        : formatNumber("%.1f", seconds[(int) Math.ceil(quantile * seconds.length) - 1]);
  }

  static String formatRecall(List<Fault> faults) {
    return Table.formatShare(faults, Fault::isNamed);
  }

  static String formatClass(FaultClass faultClass) {
    return faultClass.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static String formatSampling(RunResult.Setup setup) {
    double rate = setup.recordsPerHostSecond();
    return setup.sampling().equals("flow")
        ? "flow, "
            + (rate < 5 ? "under 5" : rate < 15 ? "5 to 15" : "15 or more")
            + " records/host/s"
        : setup.sampling();
  }
}
