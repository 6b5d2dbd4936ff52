package io.waveline.benchmarks;

import com.sun.management.ThreadMXBean;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowResult;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the localizer alone, on one thread, on the answers that {@link StepBenchmark} has recorded.
 * Each pass prints the mean cost of a window in the second half of the recording, and the last
 * digest. Compiler and collector threads are not counted.
 */
public final class LocalizerBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  record RecordedWindow(long startMs, List<byte[]> answers) {
    void writeTo(BinaryWriter writer) {
      writer.writeLong(startMs).writeList(answers, (answer, _) -> writer.writeBytes(answer));
    }

    static RecordedWindow readFrom(BinaryReader reader) {
      return new RecordedWindow(reader.readLong(), reader.readList(BinaryReader::readBytes));
    }
  }

  private LocalizerBenchmark() {}

  /** The arguments are the dataset's directory, the recording and the number of passes. */
  public static void main(String[] arguments) throws IOException {
    List<RecordedWindow> windows =
        new BinaryReader(Files.readAllBytes(Path.of(arguments[1])))
            .readList(RecordedWindow::readFrom);
    List<WindowContext> contexts = createContexts(Path.of(arguments[0]), windows);
    for (int pass = Integer.parseInt(arguments[2]); pass > 0; pass--) {
      runPass(windows, contexts);
    }
  }

  private static List<WindowContext> createContexts(Path dataset, List<RecordedWindow> windows)
      throws IOException {
    Topology topology = Topology.load(dataset);
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    RoutingHistory history = new RoutingHistory();
    List<WindowContext> contexts = new ArrayList<>();
    try (RouteFeedReader routes = RouteFeedReader.open(dataset.resolve("routes.jsonl"), topology)) {
      for (RecordedWindow window : windows) {
        history.apply(routes.readThrough(settings.getRoutingToMs(window.startMs)));
        contexts.add(WindowContext.create(window.startMs, topology, topology, history, settings));
      }
    }
    return contexts;
  }

  private static void runPass(List<RecordedWindow> windows, List<WindowContext> contexts) {
    int firstMeasuredIndex = windows.size() / 2;
    long startNs = 0;
    long startBytes = 0;
    byte[] checkpoint = {};
    String digest = "";
    for (int index = 0; index < windows.size(); index++) {
      if (index == firstMeasuredIndex) {
        startNs = THREADS.getCurrentThreadCpuTime();
        startBytes = THREADS.getCurrentThreadAllocatedBytes();
      }
      InProcessStep localizer = new InProcessStep(contexts.get(index), checkpoint);
      windows.get(index).answers.forEach(answer -> localizer.accept(List.of(answer)));
      WindowResult result = localizer.getResult();
      checkpoint = result.checkpoint();
      digest = result.verdict().window().digest();
    }
    int windowCount = windows.size() - firstMeasuredIndex;
    System.out.printf(
        "%d ms and %d MiB allocated a window; checkpoint %d KiB; digest %s%n",
        (THREADS.getCurrentThreadCpuTime() - startNs) / windowCount / 1_000_000,
        ((THREADS.getCurrentThreadAllocatedBytes() - startBytes) / windowCount) >> 20,
        checkpoint.length >> 10,
        digest);
  }
}
