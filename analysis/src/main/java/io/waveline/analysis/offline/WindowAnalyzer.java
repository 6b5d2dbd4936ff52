package io.waveline.analysis.offline;

import io.waveline.analysis.WindowContext;
import io.waveline.analysis.step.Localizer;
import io.waveline.analysis.step.Summaries;
import io.waveline.analysis.step.WindowResult;
import io.waveline.analysis.step.WindowWorker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Runs all rounds of one window's step in this process. */
public final class WindowAnalyzer {
  private static final int MERGE_FAN_IN = 4;

  private WindowAnalyzer() {}

  /**
   * Runs the step on the calling thread. {@code previousCheckpoint} is empty for the first window.
   */
  public static WindowResult analyze(
      WindowContext context, byte[] previousCheckpoint, List<byte[]> messageBatches) {
    return analyze(context, previousCheckpoint, List.of(messageBatches), Runnable::run);
  }

  /** Runs one worker on {@code executor} for each element of {@code batchesByWorker}. */
  public static WindowResult analyze(
      WindowContext context,
      byte[] previousCheckpoint,
      List<List<byte[]>> batchesByWorker,
      Executor executor) {
    List<WindowWorker> workers =
        batchesByWorker.stream().map(batches -> new WindowWorker(context, batches)).toList();
    Localizer localizer = new Localizer(context, previousCheckpoint);
    while (!localizer.isDone()) {
      localizer.accept(gatherAnswers(workers, localizer.getQuery(), executor).join());
    }
    return localizer.getResult();
  }

  private static CompletableFuture<byte[]> mergeAnswers(
      List<WindowWorker> workers, byte[] query, Executor executor) {
    return workers.size() == 1
        ? CompletableFuture.supplyAsync(() -> workers.getFirst().answer(query), executor)
        : gatherAnswers(workers, query, executor).thenApplyAsync(Summaries::merge, executor);
  }

  /** Returns the merged answers of at most {@link #MERGE_FAN_IN} ranges of {@code workers}. */
  private static CompletableFuture<List<byte[]>> gatherAnswers(
      List<WindowWorker> workers, byte[] query, Executor executor) {
    int partCount = Math.min(MERGE_FAN_IN, workers.size());
    List<CompletableFuture<byte[]>> parts =
        IntStream.range(0, partCount)
            .mapToObj(
                part ->
                    mergeAnswers(
                        workers.subList(
                            part * workers.size() / partCount,
                            (part + 1) * workers.size() / partCount),
                        query,
                        executor))
            .toList();
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
  }
}
