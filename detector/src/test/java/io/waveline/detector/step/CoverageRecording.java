package io.waveline.detector.step;

import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.flow.FlowMessage;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The delivered messages and the emitted records of consecutive windows. */
final class CoverageRecording {
  private static final int WINDOW_MS = 5_000;

  /** One analyzed window. */
  record Result(int index, double coverage, double trueCoverage, int horizonMs) {
    boolean isWronglyComplete() {
      return coverage >= 0.95 && trueCoverage < 0.93;
    }

    boolean isWronglyIncomplete() {
      return coverage < 0.95 && trueCoverage > 0.97;
    }

    @Override
    public String toString() {
      return "%d: %s, true %.3f".formatted(index, coverage, trueCoverage);
    }
  }

  private final List<List<byte[]>> messagesByWindow;
  private final long[] emittedCounts;
  private List<Result> results = List.of();

  CoverageRecording(int windowCount) {
    messagesByWindow = Stream.<List<byte[]>>generate(ArrayList::new).limit(windowCount).toList();
    emittedCounts = new long[windowCount];
  }

  void addEmittedRecords(int offsetMs, int recordCount) {
    emittedCounts[offsetMs / WINDOW_MS] += recordCount;
  }

  List<byte[]> getMessages(int window) {
    return messagesByWindow.get(window);
  }

  /** Analyzes all windows as {@code analyze} does, and returns those from {@code firstIndex} on. */
  List<Result> analyzeWindows(IntFunction<WindowContext> createContext, int firstIndex) {
    List<Result> all = new ArrayList<>();
    byte[] checkpoint = {};
    for (int window = 0; window < emittedCounts.length; window++) {
      WindowContext context = createContext.apply(window);
      int horizonMs =
          Math.min(
              InProcessStep.readHorizonMs(checkpoint),
              WINDOW_MS * (emittedCounts.length - 1 - window));
      ClosingHeaders.Collector headers = new ClosingHeaders.Collector(context.startMs(), horizonMs);
      messagesByWindow.subList(window + 1, window + 1 + horizonMs / WINDOW_MS).stream()
          .flatMap(List::stream)
          .forEach(message -> FlowMessage.forEach(message, headers::addMessage));
      WindowResult result =
          WindowAnalyzer.analyze(context, checkpoint, getMessages(window), headers.build());
      checkpoint = result.checkpoint();
      WindowLine line = result.verdict().window();
      all.add(
          new Result(
              window,
              line.coverage(),
              (double) line.recordCount() / emittedCounts[window],
              horizonMs));
    }
    results = all.subList(firstIndex, all.size());
    return results;
  }

  /** Returns the result of {@link #analyzeWindows}. */
  List<Result> getResults() {
    return results;
  }
}
