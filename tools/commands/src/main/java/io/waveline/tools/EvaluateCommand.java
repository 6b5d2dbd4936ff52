package io.waveline.tools;

import io.waveline.cli.ProgressDisplay;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.policy.Criterion;
import io.waveline.evaluation.AblatedPolicy;
import io.waveline.evaluation.ErrorKind;
import io.waveline.evaluation.Evaluation;
import io.waveline.evaluation.PolicyReplay;
import io.waveline.evaluation.RunResult;
import io.waveline.evaluation.RunSpec;
import io.waveline.evaluation.report.Changes;
import io.waveline.evaluation.report.Report;
import io.waveline.window.AnalysisSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "evaluate",
    description =
        "Measures detection on simulated fabrics, against an oracle and published methods.")
final class EvaluateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "CASES",
      defaultValue = "faults",
      description =
          "Suites (faults, known-queues, life-cycle, exporters, redundancy, events, operations, stratified, held-out, held-out-2, coverage, large, full-size, full-size-events), their cases, or scenario files; CASE:SEED is one run. Default: faults.")
  private List<String> selectors;

  @Option(names = "--output", paramLabel = "DIR", description = "Default: ${DEFAULT-VALUE}.")
  private Path outputDirectory = Path.of("evaluation-results");

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "Runs of each case. Default: ${DEFAULT-VALUE}.")
  private int seedCount = 1;

  @Option(
      names = "--first-seed",
      paramLabel = "N",
      description = "Calibrate below 1000000 and report from there on. Default: ${DEFAULT-VALUE}.")
  private long firstSeedIndex = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--threads-per-run",
      paramLabel = "N",
      description = "For large fabrics; above 1, there is no oracle and no baseline. Default: 1.")
  private int threadsPerRun = 1;

  @Option(
      names = "--settings",
      paramLabel = "FILE",
      description = "YAML file with analysis settings.")
  private @Nullable Path settingsFile;

  @Option(
      names = "--baselines",
      description = "Also runs the published methods, which takes longer.")
  private boolean hasBaselines;

  @Option(
      names = "--no-oracle",
      description = "Skips the oracle, so that faults are not classified as clear or marginal.")
  private boolean skipsOracle;

  @Option(
      names = "--check",
      description =
          "Exits with status 1 if a run has an error that its scenario lists in forbidden_errors; by default, a false alarm.")
  private boolean isCheck;

  @Option(
      names = "--expected-failure",
      paramLabel = "CASE:SEED=KIND[+KIND]",
      description = "With --check, this run must have those forbidden errors, and no other.")
  private Map<String, String> expectedFailures = new LinkedHashMap<>();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a scenario key in every case.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--merge",
      description =
          "Runs nothing: CASES are output directories of earlier evaluations, reported together.")
  private boolean isMerge;

  @Option(
      names = "--record",
      description =
          "Holds alarms back and stores the evidence for them, for --replay. Reports the alarms of a first replay.")
  private boolean recordsEvidence;

  @Option(
      names = "--replay",
      description =
          "Like --merge, for evaluations with --record: applies this build's alarm policy to their evidence.")
  private boolean isReplay;

  @Option(
      names = "--against",
      paramLabel = "DIR",
      description =
          "The output of an earlier evaluation: reuses its oracle's results, and prints what changed.")
  private @Nullable Path earlierDirectory;

  @Option(
      names = "--failed",
      paramLabel = "KIND",
      split = ",",
      description =
          "In place of --seeds, repeats the runs that had such an error in --against: miss, no_alarm, unconfirmed, no_core_alarm, slow, false_alarm, false_confirmation, switch_advisory, life_cycle, coverage.")
  private List<ErrorKind> errorKinds = new ArrayList<>();

  @Option(
      names = "--drop-test",
      paramLabel = "TEST",
      split = ",",
      description =
          "Raises alarms without these tests: contrast, blindness, no_queue, persistence.")
  private List<Criterion> droppedCriteria = new ArrayList<>();

  @Option(
      names = "--no-causes",
      description =
          "Lets every anomaly win the attribution, so that all kinds of event are unknown to the detector.")
  private boolean skipsCauses;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean usesStoredRuns = isMerge || isReplay;
    if ((skipsCauses && usesStoredRuns) || (isMerge && !droppedCriteria.isEmpty())) {
      throw new InvalidInputException(
          "--no-causes needs new runs, and --drop-test needs new runs or --replay");
    }
    if (isCheck && (usesStoredRuns || recordsEvidence)) {
      throw new InvalidInputException(
          "--check cannot be combined with --merge, --record or --replay");
    }
    if (recordsEvidence && usesStoredRuns) {
      throw new InvalidInputException("--record cannot be combined with --merge or --replay");
    }
    if (!errorKinds.isEmpty() && earlierDirectory == null) {
      throw new InvalidInputException("--failed needs --against");
    }
    List<RunResult> earlierRuns =
        earlierDirectory == null ? List.of() : Evaluation.readResults(earlierDirectory);
    List<RunSpec> specs = usesStoredRuns ? List.of() : selectRuns(earlierRuns);
    for (String id : expectedFailures.keySet()) {
      if (!isCheck || specs.stream().noneMatch(run -> run.getId().equals(id))) {
        throw new InvalidInputException("--expected-failure " + id + " needs --check and that run");
      }
    }
    List<RunResult> runs = usesStoredRuns ? readStoredRuns() : runCases(specs, earlierRuns);
    Report report = new Report(runs);
    report.writeFiles(outputDirectory);
    spec.commandLine()
        .getOut()
        .append(report.formatText())
        .append(earlierDirectory == null ? "" : "\n" + new Changes(earlierRuns, runs).formatText())
        .flush();
    return isCheck ? checkRuns(specs, runs) : 0;
  }

  private AnalysisSettings readSettings() throws IOException {
    return settingsFile == null
        ? AnalysisSettings.DEFAULT
        : Yaml.readFile(settingsFile, AnalysisSettings.class);
  }

  private AlarmPolicy createPolicy() {
    return new AblatedPolicy(droppedCriteria, !skipsCauses);
  }

  private List<RunResult> readStoredRuns() throws IOException {
    List<Path> directories = selectors.stream().map(Path::of).toList();
    return isReplay
        ? new PolicyReplay(createPolicy(), readSettings()).replayDirectories(directories)
        : Evaluation.mergeResults(directories);
  }

  private int checkRuns(List<RunSpec> specs, List<RunResult> runs) {
    int status = 0;
    for (int index = 0; index < runs.size(); index++) {
      List<ErrorKind> errors = specs.get(index).findForbiddenErrors(runs.get(index));
      String id = runs.get(index).getId();
      List<String> expected =
          Stream.ofNullable(expectedFailures.get(id))
              .flatMap(kinds -> Stream.of(kinds.toUpperCase(Locale.ROOT).split("\\+", -1)))
              .sorted()
              .toList();
      if (!errors.stream().map(ErrorKind::name).sorted().toList().equals(expected)) {
        spec.commandLine()
            .getErr()
            .println(id + " has forbidden errors " + errors + ", expected " + expected);
        status = 1;
      }
    }
    return status;
  }

  private List<RunSpec> selectRuns(List<RunResult> earlierRuns) throws IOException {
    return errorKinds.isEmpty()
        ? RunSpec.resolve(selectors, firstSeedIndex, seedCount)
        : RunSpec.selectFailed(selectors, earlierRuns, errorKinds);
  }

  private List<RunResult> runCases(List<RunSpec> specs, List<RunResult> earlierRuns)
      throws IOException, InterruptedException {

    Evaluation.Options options =
        new Evaluation.Options(
            threadCount,
            threadsPerRun,
            !skipsOracle,
            hasBaselines,
            recordsEvidence,
            overrides,
            readSettings(),
            createPolicy());
    try (ProgressDisplay progress = new ProgressDisplay("evaluate")) {
      return new Evaluation(options, outputDirectory).runCases(specs, earlierRuns, progress);
    }
  }
}
