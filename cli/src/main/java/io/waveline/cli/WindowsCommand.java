package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.views.StageSummary;
import io.waveline.server.views.WindowTimes;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "windows",
    description =
        "Prints how long the latest windows took from their watermark to their publication, and what they waited for.")
final class WindowsCommand implements Callable<Integer> {
  private static final int DEFAULT_LIMIT = 12;
  private static final int PRINTED_STAGE_COUNT = 3;

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;

  @Option(names = "--slowest", description = "Selects the slowest windows instead of the latest.")
  private boolean selectsSlowest;

  @Option(
      names = "--stages",
      description = "Prints one row for each stage, with its median over the selected windows.")
  private boolean printsStages;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The number of windows. Default: 12, or all in a period of --from or --to.")
  private @Nullable Integer limit;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Selects windows that start at or after this ISO time or Unix milliseconds.")
  private @Nullable String from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Selects windows that start before this time.")
  private @Nullable String to;

  @Override
  public Integer call() throws IOException {
    List<WindowTimes> windows = loadWindows();
    PrintWriter out = spec.commandLine().getOut();
    if (windows.isEmpty() && !output.isJson()) {
      out.println("No window has stage times.");
    } else if (printsStages) {
      output.printRows(
          out,
          StageSummary.summarizeWindows(windows),
          StageSummary.HEADER,
          StageSummary::formatCells);
    } else {
      output.printRows(
          out,
          windows,
          List.of("START", "DELAY", "LOCALIZER", "LONGEST_STAGES"),
          window ->
              List.of(
                  Instant.ofEpochMilli(window.startMs()),
                  formatSeconds(window.delayMs()),
                  window.localizerId(),
                  formatLongestStages(window)));
    }
    return 0;
  }

  private List<WindowTimes> loadWindows() throws IOException {
    int maxCount =
        limit != null ? limit : from == null && to == null ? DEFAULT_LIMIT : Integer.MAX_VALUE;
    if (maxCount < 1) {
      throw new InvalidInputException("--limit must be at least 1, got " + maxCount);
    }
    String path =
        "/api/v1/timings?slowest=%b&from_ms=%s&to_ms=%s"
            .formatted(
                selectsSlowest,
                from == null ? "" : TimeOptions.parseTimeMs("--from", from),
                to == null ? "" : TimeOptions.parseTimeMs("--to", to));
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      List<WindowTimes> windows = client.getJsonLines(path, WindowTimes.class);
      int count = Math.min(maxCount, windows.size());
      return selectsSlowest
          ? windows.subList(0, count)
          : windows.subList(windows.size() - count, windows.size());
    }
  }

  private static String formatLongestStages(WindowTimes window) {
    return window.stages().stream()
        .sorted(Comparator.comparingLong(WindowTimes.Stage::durationMs).reversed())
        .limit(PRINTED_STAGE_COUNT)
        .map(
            stage ->
                stage.name()
                    + " "
                    + formatSeconds(stage.durationMs())
                    + (stage.waitedFor() == null ? "" : " for " + stage.waitedFor()))
        .collect(Collectors.joining(", "));
  }

  private static String formatSeconds(long durationMs) {
    return "%.2f s".formatted(durationMs / 1e3);
  }
}
