package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import io.waveline.detector.offline.DatasetAnalysis;
import io.waveline.detector.offline.FeedAnalysis.AnalyzedWindow;
import io.waveline.detector.offline.ResultFiles;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "analyze",
    description =
        "Analyzes a dataset in one process and writes windows.jsonl, alarms.jsonl and advisories.jsonl.")
final class AnalyzeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private AdmissionOptions admissionOptions;

  @Parameters(
      paramLabel = "DATASET",
      description =
          "Directory with devices.csv, links.csv, routes.jsonl, flows/ and optionally maintenance.jsonl.")
  private Path dataset;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the result files.")
  private Path outputDirectory;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Default: the number of cores, up to 4.")
  private int threadCount = DatasetAnalysis.DEFAULT_THREAD_COUNT;

  @Option(
      names = "--settings",
      paramLabel = "FILE",
      description = "YAML file with analysis settings.")
  private @Nullable Path settingsFile;

  @Option(
      names = "--verdicts",
      description = "Also write verdicts.jsonl, with explanations and exporter health.")
  private boolean writesVerdicts;

  @Override
  public Integer call() throws IOException {
    if (threadCount < 1 || threadCount > 1024) {
      throw new InvalidInputException("--threads must be between 1 and 1024, got " + threadCount);
    }
    AnalysisSettings settings =
        settingsFile == null
            ? AnalysisSettings.DEFAULT
            : Yaml.readFile(settingsFile, AnalysisSettings.class);
    boolean createsDirectory = Files.notExists(outputDirectory, LinkOption.NOFOLLOW_LINKS);
    long windowCount = 0;
    long incompleteCount = 0;
    long recordCount = 0;
    long raisedCount = 0;
    long advisoryCount = 0;
    try (DatasetAnalysis analysis =
            new DatasetAnalysis(
                dataset,
                settings,
                admissionOptions.getSettings(),
                threadCount,
                this::printWarning);
        ResultFiles results = new ResultFiles(outputDirectory, writesVerdicts);
        StatusLine status = new StatusLine(spec.commandLine().getErr())) {
      for (AnalyzedWindow window; (window = analysis.analyzeNextWindow()) != null; ) {
        results.append(window);
        windowCount++;
        incompleteCount +=
            window.verdict().window().status() == WindowLine.Status.INCOMPLETE ? 1 : 0;
        recordCount += window.verdict().window().recordCount();
        raisedCount += countRaised(window.events());
        advisoryCount += countRaised(window.advisoryEvents());
        status.update(
            "%,d windows, %,d records, %d alarms raised"
                .formatted(windowCount, recordCount, raisedCount));
      }
      results.commit();
      status.clear();
      analysis.formatWarnings().forEach(this::printWarning);
    } catch (InvalidInputException failure) {
      if (createsDirectory) {
        Files.deleteIfExists(outputDirectory);
      }
      throw failure;
    }
    spec.commandLine()
        .getOut()
        .printf(
            "%,d windows (%,d incomplete), %,d records, %d alarms raised, %d advisories; results in %s%n",
            windowCount, incompleteCount, recordCount, raisedCount, advisoryCount, outputDirectory);
    return 0;
  }

  private void printWarning(String warning) {
    spec.commandLine().getErr().println("warning: " + warning);
  }

  private static long countRaised(List<? extends FeedEvent> events) {
    return events.stream().filter(event -> event.type() == AlarmEvent.Type.RAISED).count();
  }
}
