package io.waveline.detector.offline;

import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.Summaries;
import io.waveline.detector.step.WindowResult;
import io.waveline.detector.step.WindowWorker;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.List;
import java.util.function.BiConsumer;

/** Runs all rounds of a window's step in this process. */
public final class WindowAnalyzer {
  private static final int MERGE_FAN_IN = 4;

  private final Parallelism parallelism;
  private final AlarmPolicy policy;
  private final CounterPool pool = new CounterPool();

  public WindowAnalyzer(Parallelism parallelism) {
    this(parallelism, AlarmPolicy.DEFAULT);
  }

  public WindowAnalyzer(Parallelism parallelism, AlarmPolicy policy) {
    this.parallelism = parallelism;
    this.policy = policy;
  }

  /**
   * Runs the step on the calling thread. {@code previousCheckpoint} is empty for the first window.
   */
  public static WindowResult analyze(
      WindowContext context, byte[] previousCheckpoint, List<byte[]> messageBatches) {
    return analyze(context, previousCheckpoint, messageBatches, ClosingHeaders.NONE);
  }

  /** Like the above, for a window whose later messages are known. */
  public static WindowResult analyze(
      WindowContext context,
      byte[] previousCheckpoint,
      List<byte[]> messageBatches,
      ClosingHeaders headers) {
    return new WindowAnalyzer(Parallelism.NONE)
        .analyzeWindow(
            context, previousCheckpoint, List.of(messageBatches), headers, WindowWorker::addBatch);
  }

  /** Like the next method, without closing headers. */
  public <B> WindowResult analyzeWindow(
      WindowContext context,
      byte[] previousCheckpoint,
      List<List<B>> batchesByWorker,
      BiConsumer<WindowWorker, B> addBatch) {
    return analyzeWindow(
        context, previousCheckpoint, batchesByWorker, ClosingHeaders.NONE, addBatch);
  }

  /** Runs one worker for each element of {@code batchesByWorker}, which {@code addBatch} feeds. */
  public <B> WindowResult analyzeWindow(
      WindowContext context,
      byte[] previousCheckpoint,
      List<List<B>> batchesByWorker,
      ClosingHeaders headers,
      BiConsumer<WindowWorker, B> addBatch) {
    InProcessStep localizer =
        new InProcessStep(context, previousCheckpoint, parallelism, policy)
            .setClosingHeaders(headers);
    List<WindowWorker> workers =
        parallelism.mapElements(
            batchesByWorker,
            batches -> {
              WindowWorker worker = new WindowWorker(context, pool);
              batches.forEach(batch -> addBatch.accept(worker, batch));
              // The model comes last, so that all messages are ordered by exporter together.
              worker.setModel(localizer.getModel());
              return worker;
            });
    while (!localizer.isDone()) {
      localizer.accept(
          mergeAnswers(
              parallelism.mapElements(workers, worker -> worker.answer(localizer.getQuery()))));
    }
    return localizer.getResult();
  }

  /** Merges {@code answers} into at most {@link #MERGE_FAN_IN}. */
  private List<byte[]> mergeAnswers(List<byte[]> answers) {
    return answers.size() <= MERGE_FAN_IN
        ? answers
        : mergeAnswers(
            parallelism.mapRanges(
                answers.size(),
                MERGE_FAN_IN,
                (start, end) -> Summaries.merge(answers.subList(start, end))));
  }
}
