package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.Summaries;
import io.waveline.detector.step.WindowWorker;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The work of a window that one analyzer does alone, on 512 hosts of the full fabric. It is counted
 * in allocated bytes, which no other process can change. See journal/decisions/capacity-tests.md.
 */
@Tag("integration")
class LocalizerShareTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The analysis scores flows only once it has learned their baselines. */
  private static final int LEARNING_WINDOW_COUNT = 7;

  @TempDir private Path directory;

  /** The localizer takes 2.2 s, and the other phases leave it 0.7 s of the 2 s. */
  @Test
  @ExpectedFailure(bug = "known-55", message = "share of the localizer's work")
  void thirtyTwoAnalyzersDivideTheLocalizersWork() throws IOException {
    assertLocalizerWorkIsDivided(32, 0.7 / 2.2);
  }

  /** At 60M records/s a window takes up to 10 s, so the localizer's 7 s must become 2 s. */
  @Test
  @ExpectedFailure(bug = "known-57", message = "share of the localizer's work")
  void twentyFourAnalyzersDivideTheLocalizersWork() throws IOException {
    assertLocalizerWorkIsDivided(24, 2.0 / 7);
  }

  private void assertLocalizerWorkIsDivided(int analyzerCount, double maxShare) throws IOException {
    Path dataset = simulateDataset();
    long undividedBytes = measureLocalizerBytes(dataset, 1);

    long localizerBytes = measureLocalizerBytes(dataset, analyzerCount);

    assertThat((double) localizerBytes / undividedBytes)
        .as("share of the localizer's work that remains with %d analyzers", analyzerCount)
        .isLessThan(maxShare);
  }

  private Path simulateDataset() throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            version: 1
            extends: wavecrest
            duration_s: 45
            events: []
            fabric: {regions: 1, pods_per_region: 2, racks_per_pod: 32}
            """);
    Path dataset = directory.resolve("dataset");
    runCommand(0, "simulate", scenario, "--seed", 1, "--output", dataset);
    return dataset;
  }

  /** Runs the steps on this thread, and counts those after the learning. */
  private static long measureLocalizerBytes(Path dataset, int workerCount) throws IOException {
    Topology topology = Topology.load(dataset);
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    RoutingHistory history = new RoutingHistory();
    CounterPool pool = new CounterPool();
    byte[] checkpoint = {};
    long totalBytes = 0;
    long workerBytes = 0;
    int windowCount = 0;
    try (RouteFeedReader routes = RouteFeedReader.open(dataset.resolve("routes.jsonl"), topology)) {
      for (var window : readBatches(dataset, workerCount).entrySet()) {
        history.apply(routes.readThrough(settings.getRoutingToMs(window.getKey())));
        WindowContext context =
            WindowContext.create(window.getKey(), topology, topology, history, settings);
        if (windowCount++ == LEARNING_WINDOW_COUNT) {
          totalBytes = 0;
          workerBytes = 0;
        }
        totalBytes -= THREADS.getCurrentThreadAllocatedBytes();
        InProcessStep localizer = new InProcessStep(context, checkpoint);
        byte[] model = localizer.getModel();
        workerBytes -= THREADS.getCurrentThreadAllocatedBytes();
        List<WindowWorker> workers = new ArrayList<>();
        for (BinaryWriter batch : window.getValue()) {
          workers.add(new WindowWorker(context, pool));
          workers.getLast().setModel(model);
          workers.getLast().addBatch(batch.getBuffer(), 0, batch.size());
        }
        workerBytes += THREADS.getCurrentThreadAllocatedBytes();
        while (!localizer.isDone()) {
          byte[] query = localizer.getQuery();
          workerBytes -= THREADS.getCurrentThreadAllocatedBytes();
          List<byte[]> answers = workers.stream().map(worker -> worker.answer(query)).toList();
          // The tree of analyzers merges the answers on their way.
          byte[] merged = answers.size() == 1 ? answers.getFirst() : Summaries.merge(answers);
          workerBytes += THREADS.getCurrentThreadAllocatedBytes();
          localizer.accept(List.of(merged));
        }
        checkpoint = localizer.getResult().checkpoint();
        totalBytes += THREADS.getCurrentThreadAllocatedBytes();
      }
    }
    return totalBytes - workerBytes;
  }

  /** Returns each window's messages, with one batch of whole exporters for each worker. */
  private static NavigableMap<Long, List<BinaryWriter>> readBatches(Path dataset, int workerCount)
      throws IOException {
    NavigableMap<Long, List<BinaryWriter>> batches = new TreeMap<>();
    try (CaptureFeed feed =
        new CaptureFeed(
            CaptureMerger.openDirectory(dataset.resolve("flows"), _ -> {}),
            AdmissionSettings.DEFAULTS,
            message ->
                message.writeTo(
                    batches
                        .computeIfAbsent(
                            Windows.getStartMs(message.getExportTimeMs()),
                            _ -> Stream.generate(BinaryWriter::new).limit(workerCount).toList())
                        .get(Math.floorMod(message.getExporter().low(), workerCount))))) {
      while (feed.advance()) {
        // The sink collects the messages.
      }
    }
    return batches;
  }
}
