package io.waveline.benchmarks.step;

import io.waveline.common.BinaryWriter;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.Summaries;
import io.waveline.detector.step.WindowWorker;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.List;
import java.util.stream.IntStream;

/** The workers of one window, each with the batches of consecutive switches. */
public final class BatchWorkers {
  private final Parallelism parallelism;
  private final List<WindowWorker> workers;

  public BatchWorkers(
      WindowContext context,
      List<BinaryWriter> batches,
      int workerCount,
      CounterPool pool,
      Parallelism parallelism) {
    this.parallelism = parallelism;
    workers =
        parallelism.mapElements(
            IntStream.range(0, workerCount).boxed().toList(),
            index -> {
              WindowWorker worker = new WindowWorker(context, pool);
              batches
                  .subList(
                      batches.size() * index / workerCount,
                      batches.size() * (index + 1) / workerCount)
                  .forEach(batch -> worker.addBatch(batch.getBuffer(), 0, batch.size()));
              return worker;
            });
  }

  /** Returns the merged answers to {@code query}. */
  public byte[] answerQuery(byte[] query) {
    return Summaries.merge(listAnswers(query));
  }

  /** Returns each worker's answer to {@code query}. */
  public List<byte[]> listAnswers(byte[] query) {
    return parallelism.mapElements(workers, worker -> worker.answer(query));
  }
}
