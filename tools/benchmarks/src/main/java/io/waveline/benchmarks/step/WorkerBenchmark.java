package io.waveline.benchmarks.step;

import com.sun.management.ThreadMXBean;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowWorker;
import io.waveline.flow.FlowMessage;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/**
 * Repeats one worker on its share of a window from {@link WindowRecorder}. Each pass prints the CPU
 * time and the allocation for a record, and the hashes of the answers. Compiler and collector
 * threads are not counted.
 *
 * <p>The queries come from one whole step, and are cached in the recording's file name plus {@code
 * .queries}. Delete that file after a change to the queries or to the trace sample.
 */
public final class WorkerBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int STEP_THREAD_COUNT = 4;
  private static final int SHARD_COUNT = 48;
  private static final int TASK_BYTES = 2 << 20;

  /** {@code position} is the share of the exporter's bytes that precede the message. */
  private record Arrival(FlowMessage message, int shard, double position) {}

  private final CounterPool pool = new CounterPool();
  private final WindowContext context;

  /** The model, followed by the query of each round. */
  private final List<byte[]> queries;

  /** As in the tasks of a node: by export second, by shard, and then in order of arrival. */
  private final List<byte[]> batches = new ArrayList<>();

  private final long recordCount;

  private WorkerBenchmark(Path file, int workerCount) throws IOException {
    RecordedWindow window = RecordedWindow.readFile(file);
    context = window.createContext();
    Path queryFile = Path.of(file + ".queries");
    if (Files.notExists(queryFile)) {
      BinaryWriter writer = new BinaryWriter();
      writer.writeList(runStep(window), (query, _) -> writer.writeBytes(query));
      Files.write(queryFile, writer.toByteArray());
    }
    queries = new BinaryReader(Files.readAllBytes(queryFile)).readList(BinaryReader::readBytes);
    List<Arrival> arrivals = selectMessages(window.batchesBySwitch(), workerCount);
    recordCount = arrivals.stream().mapToLong(arrival -> arrival.message.getRecordCount()).sum();
    arrivals.sort(
        Comparator.comparingLong((Arrival arrival) -> arrival.message.getExportTimeMs() / 1000)
            .thenComparingInt(Arrival::shard)
            .thenComparingDouble(Arrival::position));
    BinaryWriter batch = new BinaryWriter();
    for (Arrival arrival : arrivals) {
      if (batch.size() >= TASK_BYTES) {
        batches.add(batch.toByteArray());
        batch.clear();
      }
      arrival.message.writeTo(batch);
    }
    batches.add(batch.toByteArray());
  }

  /** The arguments are the recording, the number of workers that share it, and that of passes. */
  public static void main(String[] arguments) throws IOException {
    WorkerBenchmark benchmark =
        new WorkerBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    for (int pass = Integer.parseInt(arguments[2]); pass > 0; pass--) {
      benchmark.runPass();
    }
  }

  /** Returns the messages of consecutive switches that have a worker's share of the bytes. */
  private static List<Arrival> selectMessages(List<byte[]> batchesBySwitch, int workerCount) {
    long remainingBytes =
        batchesBySwitch.stream().mapToLong(batch -> batch.length).sum() / workerCount;
    List<Arrival> arrivals = new ArrayList<>();
    for (int index = 0; remainingBytes > 0; index++) {
      byte[] batch = batchesBySwitch.get(index);
      int shard = index * SHARD_COUNT / batchesBySwitch.size();
      for (int offset = 0;
          offset < batch.length;
          offset += arrivals.getLast().message.getLength()) {
        arrivals.add(
            new Arrival(
                new FlowMessage().wrap(batch, offset), shard, (double) offset / batch.length));
      }
      remainingBytes -= batch.length;
    }
    return arrivals;
  }

  private List<byte[]> runStep(RecordedWindow window) {
    Parallelism parallelism = new Parallelism(ForkJoinPool.commonPool(), STEP_THREAD_COUNT);
    InProcessStep step = new InProcessStep(context, window.checkpoint(), parallelism);
    BatchWorkers workers =
        new BatchWorkers(
            context,
            window.batchesBySwitch().stream()
                .map(batch -> new BinaryWriter(batch.length).writeRaw(batch))
                .toList(),
            STEP_THREAD_COUNT,
            new CounterPool(),
            parallelism);
    List<byte[]> stepQueries = new ArrayList<>(List.of(step.getModel()));
    while (!step.isDone()) {
      stepQueries.add(step.getQuery());
      step.accept(List.of(workers.answerQuery(step.getQuery())));
    }
    System.out.println("digest " + step.getResult().verdict().window().digest());
    return stepQueries;
  }

  private void runPass() {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long[] timesNs = new long[queries.size() + 1];
    timesNs[0] = THREADS.getCurrentThreadCpuTime();
    WindowWorker worker = new WindowWorker(context, pool);
    worker.setModel(queries.getFirst());
    batches.forEach(worker::addBatch);
    timesNs[1] = THREADS.getCurrentThreadCpuTime();
    List<byte[]> answers = new ArrayList<>();
    for (int index = 1; index < queries.size(); index++) {
      answers.add(worker.answer(queries.get(index)));
      timesNs[index + 1] = THREADS.getCurrentThreadCpuTime();
    }
    System.out.printf(
        "%d ns a record, by scan and round %s; %d bytes allocated; %d records; answers %s%n",
        (timesNs[queries.size()] - timesNs[0]) / recordCount,
        IntStream.range(0, queries.size())
            .mapToObj(index -> (timesNs[index + 1] - timesNs[index]) / recordCount)
            .toList(),
        (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / recordCount,
        recordCount,
        answers.stream()
            .map(answer -> "%d KiB %08x".formatted(answer.length >> 10, Arrays.hashCode(answer)))
            .toList());
  }
}
