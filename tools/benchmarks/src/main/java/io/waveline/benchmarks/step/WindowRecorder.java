package io.waveline.benchmarks.step;

import io.waveline.common.BinaryWriter;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ForkJoinPool;

/** Analyzes a scenario in memory up to one window, and records it for {@link WorkerBenchmark}. */
public final class WindowRecorder {
  private static final int THREAD_COUNT = 4;

  private final Parallelism parallelism = new Parallelism(ForkJoinPool.commonPool(), THREAD_COUNT);
  private final CounterPool pool = new CounterPool();
  private byte[] checkpoint = {};
  private List<byte[]> lastBatches = List.of();

  private WindowRecorder() {}

  /** The arguments are the scenario, the seed, the index of the window and the output file. */
  public static void main(String[] arguments) throws IOException {
    long seed = Long.parseLong(arguments[1]);
    int windowIndex = Integer.parseInt(arguments[2]);
    SimulatedWindows windows = new SimulatedWindows(arguments[0], seed);
    List<WindowContext> contexts = windows.createContexts().subList(0, windowIndex + 1);
    WindowRecorder recorder = new WindowRecorder();
    windows.forEachWindow(
        contexts,
        THREAD_COUNT,
        (context, batches) -> {
          if (context.startMs() < contexts.getLast().startMs()) {
            recorder.runStep(context, batches);
          } else {
            recorder.lastBatches = batches.stream().map(BinaryWriter::toByteArray).toList();
          }
        });
    new RecordedWindow(arguments[0], seed, windowIndex, recorder.checkpoint, recorder.lastBatches)
        .writeFile(Path.of(arguments[3]));
  }

  private void runStep(WindowContext context, List<BinaryWriter> batches) {
    InProcessStep step = new InProcessStep(context, checkpoint, parallelism);
    BatchWorkers workers = new BatchWorkers(context, batches, THREAD_COUNT, pool, parallelism);
    while (!step.isDone()) {
      step.accept(List.of(workers.answerQuery(step.getQuery())));
    }
    checkpoint = step.getResult().checkpoint();
    WindowLine line = step.getResult().verdict().window();
    System.out.printf("%d records; digest %s%n", line.recordCount(), line.digest());
  }
}
