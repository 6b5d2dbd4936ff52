package io.waveline.cli;

import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.detector.offline.DatasetAnalysis;
import io.waveline.detector.offline.FeedAnalysis.AnalyzedWindow;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.relay.RelayStatus;
import io.waveline.runtime.Permission;
import io.waveline.server.http.ClusterStatus;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "doctor",
    description =
        "Tells why a dataset or a running cluster would get poor results. Exits with 1 if it finds a problem.")
final class DoctorCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_SUBJECTS = 10;

  /** How far back to look for a complete window. */
  private static final long LOOKBACK_MS = 120 * Windows.LENGTH_MS;

  private static final int EXAMINED_WINDOW_COUNT = 12;

  @Spec private CommandSpec spec;
  @Mixin private OutputOptions output;

  @Mixin private ClusterOptions cluster;

  @Parameters(
      arity = "0..1",
      paramLabel = "DATASET",
      description = "A dataset directory to examine instead of a cluster.")
  private @Nullable Path dataset;

  @Option(
      names = "--relay",
      paramLabel = "DIR",
      description = "Also checks the relay with this data directory.")
  private @Nullable Path relayDirectory;

  private final Diagnosis diagnosis = new Diagnosis();
  private @Nullable Monitoring monitoring;

  @Override
  public Integer call() throws IOException {
    if (dataset != null) {
      examineDataset(dataset);
    } else if (cluster.isSpecified()) {
      examineCluster();
    } else if (relayDirectory == null) {
      throw new ParameterException(spec.commandLine(), "Specify a DATASET, --cluster or --relay");
    }
    if (relayDirectory != null) {
      Path statusFile = relayDirectory.resolve("status.json");
      diagnosis.checkRelay(
          Json.MAPPER.readValue(Files.readAllBytes(statusFile), RelayStatus.class),
          System.currentTimeMillis() - Files.getLastModifiedTime(statusFile).toMillis());
    }
    if (monitoring != null) {
      diagnosis.checkMonitoring(monitoring);
    }
    printProblems(spec.commandLine().getOut());
    return diagnosis.isHealthy() ? 0 : 1;
  }

  private void examineCluster() throws IOException {
    try (ClusterClient client = cluster.openClientWithoutRetries(Permission.READ)) {
      ClusterStatus status = client.getJson("/api/v1/cluster", ClusterStatus.class);
      diagnosis.checkCluster(status);
      monitoring = status.monitoring();
      if (status.lastWindow() == null) {
        return;
      }
      long lastStartMs = status.lastWindow().startMs();
      diagnosis.checkExporters(client.getJson("/api/v1/windows/" + lastStartMs, Verdict.class));
      List<WindowLine> windows =
          client
              .getJsonLines(
                  "/api/v1/windows?from_ms=" + Math.max(0, lastStartMs - LOOKBACK_MS),
                  WindowLine.class)
              .reversed()
              .stream()
              .filter(window -> window.status() == WindowLine.Status.COMPLETE)
              .limit(EXAMINED_WINDOW_COUNT)
              .toList();
      List<Diagnostics> recentDiagnostics = new ArrayList<>();
      for (WindowLine window : windows) {
        recentDiagnostics.add(
            client
                .getJson("/api/v1/windows/" + window.startMs(), Verdict.class)
                .details()
                .diagnostics());
      }
      diagnosis.checkRecords(recentDiagnostics);
    }
  }

  private void examineDataset(Path directory) throws IOException {

    List<String> warnings = Collections.synchronizedList(new ArrayList<>());
    try (DatasetAnalysis analysis =
            new DatasetAnalysis(
                directory,
                AnalysisSettings.DEFAULT,
                AdmissionSettings.DEFAULTS,
                DatasetAnalysis.DEFAULT_THREAD_COUNT,
                warnings::add);
        StatusLine status = new StatusLine(spec.commandLine().getErr())) {
      Verdict latest = null;
      Deque<Diagnostics> recentDiagnostics = new ArrayDeque<>();
      Verdict examined = null;
      for (AnalyzedWindow window; (window = analysis.analyzeNextWindow()) != null; ) {
        // A capture ends inside its last window, so the one before it is examined.
        examined = latest == null ? window.verdict() : latest;
        if (examined.window().status() == WindowLine.Status.COMPLETE) {
          recentDiagnostics.addFirst(examined.details().diagnostics());
        }
        if (recentDiagnostics.size() > EXAMINED_WINDOW_COUNT) {
          recentDiagnostics.removeLast();
        }
        latest = window.verdict();
        status.update("analyzed up to " + Instant.ofEpochMilli(latest.window().endMs()));
      }
      warnings.addAll(analysis.formatWarnings());
      diagnosis.checkAdmission(warnings);
      if (examined == null) {
        diagnosis.addProblem(
            "records",
            "the captures hold no flow record that counts",
            "Check them with 'waveline decode'.");
      } else {
        diagnosis.checkExporters(examined);
        monitoring = Monitoring.ofVerdict(examined, 0);
      }
      diagnosis.checkRecords(List.copyOf(recentDiagnostics));
    }
  }

  private void printProblems(PrintWriter out) {
    if (monitoring != null && !output.isJson()) {
      out.println("Monitoring: " + monitoring.formatSummary() + ".");
      Double loss = monitoring.medianDetectableLoss();
      if (loss != null) {
        out.printf(
            "Detectable loss: %s%% would be named within 120 s on half of the links.%n",
            BigDecimal.valueOf(loss).movePointRight(2).stripTrailingZeros().toPlainString());
      }
    }
    if (diagnosis.isHealthy() && !output.isJson()) {
      out.println("No problems found.");
    }
    for (Diagnosis.Problem problem : diagnosis.getProblems()) {
      if (output.isJson()) {
        out.println(Json.MAPPER.writeValueAsString(problem));
        continue;
      }
      out.printf(
          "%s%s: %s%n", problem.check(), problem.isNote() ? " (note)" : "", problem.summary());
      problem.subjects().stream()
          .limit(MAX_PRINTED_SUBJECTS)
          .forEach(subject -> out.println("    " + OutputOptions.formatCell(subject)));
      if (problem.subjects().size() > MAX_PRINTED_SUBJECTS) {
        out.printf("    ... --json lists %d%n", problem.subjects().size());
      }
      out.println("  " + problem.remedy());
    }
  }
}
