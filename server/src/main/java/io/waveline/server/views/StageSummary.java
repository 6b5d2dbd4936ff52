package io.waveline.server.views;

import io.waveline.server.views.WindowTimes.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One stage over several windows: a row of the table of where the time goes. The figures without
 * "max" are medians over the {@code windowCount} windows that have the stage.
 *
 * @param reducerWorkMs the work of the reducer with the most, without the transfers
 * @param mostWaitedFor what the stage waited for in the largest part of its total time
 */
public record StageSummary(
    String name,
    int windowCount,
    @Nullable Long halfDoneMs,
    @Nullable Long ninetyPercentDoneMs,
    long durationMs,
    long maxDurationMs,
    @Nullable Long reducerWorkMs,
    @Nullable Long byteCount,
    @Nullable String mostWaitedFor) {
  public static final List<String> HEADER =
      List.of(
          "STAGE",
          "WINDOWS",
          "HALF_MS",
          "90%_MS",
          "MEDIAN_MS",
          "MAX_MS",
          "WORK_MS",
          "MB",
          "WAITED_FOR");

  /** Returns the stages in their order, and last the whole delay; nothing without a window. */
  public static List<StageSummary> summarizeWindows(List<WindowTimes> windows) {
    List<StageSummary> summaries = new ArrayList<>();
    for (String name : listStageNames(windows)) {
      summaries.add(
          summarizeStages(
              windows.stream()
                  .flatMap(window -> window.stages().stream())
                  .filter(stage -> stage.name().equals(name))
                  .toList()));
    }
    if (!windows.isEmpty()) {
      summaries.add(
          summarizeStages(
              windows.stream()
                  .map(window -> new Stage("total", window.delayMs(), null, null, null, null, null))
                  .toList()));
    }
    return summaries;
  }

  /** Returns the values for the columns of {@link #HEADER}. */
  public List<String> formatCells() {
    return List.of(
        name,
        String.valueOf(windowCount),
        Objects.toString(halfDoneMs, ""),
        Objects.toString(ninetyPercentDoneMs, ""),
        String.valueOf(durationMs),
        String.valueOf(maxDurationMs),
        Objects.toString(reducerWorkMs, ""),
        byteCount == null ? "" : "%.1f".formatted(byteCount / 1e6),
        Objects.toString(mostWaitedFor, ""));
  }

  /** A stage that only some windows have follows its predecessor in the first of them. */
  private static List<String> listStageNames(List<WindowTimes> windows) {
    List<String> names = new ArrayList<>();
    for (WindowTimes window : windows) {
      int nextIndex = 0;
      for (Stage stage : window.stages()) {
        if (!names.contains(stage.name())) {
          names.add(nextIndex, stage.name());
        }
        nextIndex = names.indexOf(stage.name()) + 1;
      }
    }
    return names;
  }

  private static StageSummary summarizeStages(List<Stage> stages) {
    Map<String, Long> waitsMs =
        stages.stream()
            .filter(stage -> stage.waitedFor() != null)
            .collect(
                Collectors.toMap(Stage::waitedFor, Stage::durationMs, Long::sum, TreeMap::new));
    return new StageSummary(
        stages.getFirst().name(),
        stages.size(),
        findMedian(stages, Stage::halfDoneMs),
        findMedian(stages, Stage::ninetyPercentDoneMs),
        Objects.requireNonNull(findMedian(stages, Stage::durationMs)),
        stages.stream().mapToLong(Stage::durationMs).max().orElseThrow(),
        findMedian(stages, StageSummary::findLongestWorkMs),
        findMedian(stages, Stage::byteCount),
        waitsMs.keySet().stream().max(Comparator.comparing(waitsMs::get)).orElse(null));
  }

  private static @Nullable Long findLongestWorkMs(Stage stage) {
    List<WindowTimes.Reducer> reducers = stage.reducers();
    return reducers == null
        ? null
        : reducers.stream().map(WindowTimes.Reducer::workMs).max(Long::compare).orElse(null);
  }

  private static @Nullable Long findMedian(
      List<Stage> stages, Function<Stage, @Nullable Long> figure) {
    List<Long> sorted = stages.stream().map(figure).filter(Objects::nonNull).sorted().toList();
    return sorted.isEmpty() ? null : sorted.get(sorted.size() / 2);
  }
}
