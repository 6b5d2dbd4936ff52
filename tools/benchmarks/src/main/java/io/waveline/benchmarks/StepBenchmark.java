package io.waveline.benchmarks;

import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowResult;
import io.waveline.detector.step.WindowWorker;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Prints, for each window of a dataset, the CPU time of each round of one worker and of the
 * localizer. The worker gets the messages in order of arrival, as on a node. Compiler and collector
 * threads are not counted.
 */
public final class StepBenchmark {
  private StepBenchmark() {}

  /** The argument is the dataset's directory. A window must be smaller than 2 GiB. */
  public static void main(String[] arguments) throws IOException {
    Path dataset = Path.of(arguments[0]);
    Topology topology = Topology.load(dataset);
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    RoutingHistory history = new RoutingHistory();
    TreeMap<Long, BinaryWriter> batches = new TreeMap<>();
    Consumer<String> warnings = System.err::println;
    byte[] checkpoint = {};
    try (RouteFeedReader routes = RouteFeedReader.open(dataset.resolve("routes.jsonl"), topology);
        CaptureFeed feed =
            new CaptureFeed(
                CaptureMerger.openDirectory(dataset.resolve("flows"), warnings),
                AdmissionSettings.DEFAULTS,
                message ->
                    message.writeTo(
                        batches.computeIfAbsent(
                            Windows.getStartMs(message.getExportTimeMs()),
                            _ -> new BinaryWriter())))) {
      while (feed.advance() || !batches.isEmpty()) {
        if (!batches.isEmpty() && feed.getWatermarkMs() >= batches.firstKey() + Windows.LENGTH_MS) {
          long startMs = batches.firstKey();
          history.apply(routes.readThrough(settings.getRoutingToMs(startMs)));
          checkpoint =
              runStep(
                  WindowContext.create(startMs, topology, topology, history, settings),
                  checkpoint,
                  batches.pollFirstEntry().getValue().toByteArray());
          System.gc();
        }
      }
    }
  }

  private static byte[] runStep(WindowContext context, byte[] checkpoint, byte[] batch) {
    long startNs = getCpuTimeNs();
    LongArrayList roundTimesNs = new LongArrayList();
    WindowWorker worker = new WindowWorker(context, List.of(batch));
    InProcessStep localizer = new InProcessStep(context, checkpoint);
    while (!localizer.isDone()) {
      byte[] query = localizer.getQuery();
      long roundStartNs = getCpuTimeNs();
      byte[] answer = worker.answer(query);
      roundTimesNs.add(getCpuTimeNs() - roundStartNs);
      localizer.accept(List.of(answer));
    }
    WindowResult result = localizer.getResult();
    long workerNs = roundTimesNs.longStream().sum();
    long recordCount = Math.max(1, result.verdict().window().recordCount());
    System.out.printf(
        "%d records: worker %d ns a record, by round %s; localizer %d ms%n",
        recordCount,
        workerNs / recordCount,
        roundTimesNs.longStream().mapToObj(timeNs -> timeNs / recordCount).toList(),
        (getCpuTimeNs() - startNs - workerNs) / 1_000_000);
    return result.checkpoint();
  }

  private static long getCpuTimeNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
