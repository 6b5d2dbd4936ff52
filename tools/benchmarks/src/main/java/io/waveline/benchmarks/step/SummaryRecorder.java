package io.waveline.benchmarks.step;

import io.waveline.common.BinaryWriter;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;

/**
 * Analyzes a scenario in memory, prints the sizes of each window's messages, and records the last
 * windows for {@link LocalizerBenchmark}.
 */
public final class SummaryRecorder {
  private static final int THREAD_COUNT = 4;
  private static final int RECORDED_WINDOW_COUNT = 6;

  private final Parallelism parallelism = new Parallelism(ForkJoinPool.commonPool(), THREAD_COUNT);
  private final CounterPool pool = new CounterPool();
  private final List<List<byte[]>> answersByWindow = new ArrayList<>();
  private byte[] checkpoint = {};
  private byte[] firstCheckpoint = {};
  private int remainingWindowCount;

  private SummaryRecorder(int windowCount) {
    remainingWindowCount = windowCount;
  }

  /** The arguments are the scenario, the seed and the output file. */
  public static void main(String[] arguments) throws IOException {
    long seed = Long.parseLong(arguments[1]);
    SimulatedWindows windows = new SimulatedWindows(arguments[0], seed);
    SummaryRecorder recorder = new SummaryRecorder(windows.createContexts().size());
    windows.forEachWindow(THREAD_COUNT, recorder::runStep);
    new Recording(arguments[0], seed, recorder.firstCheckpoint, recorder.answersByWindow)
        .writeFile(Path.of(arguments[2]));
  }

  private void runStep(WindowContext context, List<BinaryWriter> batches) {
    InProcessStep step = new InProcessStep(context, checkpoint, parallelism);
    BatchWorkers workers = new BatchWorkers(context, batches, THREAD_COUNT, pool, parallelism);
    List<byte[]> answers = new ArrayList<>();
    List<String> sizes = new ArrayList<>();
    while (!step.isDone()) {
      answers.add(workers.answerQuery(step.getQuery()));
      sizes.add("%d/%d".formatted(step.getQuery().length >> 10, answers.getLast().length >> 10));
      step.accept(List.of(answers.getLast()));
    }
    checkpoint = step.getResult().checkpoint();
    if (--remainingWindowCount < RECORDED_WINDOW_COUNT) {
      answersByWindow.add(answers);
    } else {
      firstCheckpoint = checkpoint;
    }
    WindowLine line = step.getResult().verdict().window();
    System.out.printf(
        "%d records, %d alarm changes; queries/answers %s KiB; checkpoint %d KiB; digest %s%n",
        line.recordCount(),
        step.getResult().verdict().alarmChanges().size(),
        sizes,
        checkpoint.length >> 10,
        line.digest());
  }
}
