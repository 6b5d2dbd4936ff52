package io.waveline.benchmarks.step;

import io.waveline.benchmarks.step.MeteredStep.Role;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.step.WindowResult;
import io.waveline.window.WindowContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Replays what {@link SummaryRecorder} has recorded, on one thread. Each pass prints the mean CPU
 * time of a window by phase and role, and the last digest. Compiler and collector threads are not
 * counted.
 */
public final class LocalizerBenchmark {
  private LocalizerBenchmark() {}

  /** The arguments are the recording and the number of passes. */
  public static void main(String[] arguments) throws IOException {
    Recording recording = Recording.readFile(Path.of(arguments[0]));
    List<WindowContext> contexts =
        new SimulatedWindows(recording.scenario(), recording.seed()).createContexts();
    for (int pass = Integer.parseInt(arguments[1]); pass > 0; pass--) {
      runPass(
          recording,
          contexts.subList(contexts.size() - recording.answersByWindow().size(), contexts.size()));
    }
  }

  private static void runPass(Recording recording, List<WindowContext> contexts) {
    MeteredStep step =
        new MeteredStep(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    PartitionLayout layout = PartitionLayout.of(contexts.getFirst().topology());
    int windowCount = contexts.size();
    byte[] checkpoint = recording.checkpoint();
    String digest = "";
    for (int index = 0; index < windowCount; index++) {
      Iterator<byte[]> answers = recording.answersByWindow().get(index).iterator();
      WindowResult result =
          step.runStep(contexts.get(index), layout, checkpoint, _ -> answers.next());
      checkpoint = result.checkpoint();
      digest = result.verdict().window().digest();
    }
    System.out.println("CPU ms a window of " + Arrays.toString(Role.values()));
    step.getCostsByPhase()
        .forEach(
            (phase, costs) -> printRow(phase, role -> costs.getOrDefault(role, 0L) / windowCount));
    printRow("total", role -> step.sumCosts(role) / windowCount);
    System.out.printf(
        "KiB to and from the localizer %s%n%d link partitions; checkpoint %d KiB; digest %s%n",
        step.getMessageBytes().entrySet().stream()
            .map(entry -> entry.getKey() + " " + ((entry.getValue() / windowCount) >> 10))
            .toList(),
        layout.getLinkPartitionCount(),
        checkpoint.length >> 10,
        digest);
  }

  private static void printRow(String phase, ToLongFunction<Role> getTimeNs) {
    System.out.printf(
        "%-9s%s%n",
        phase,
        Arrays.stream(Role.values())
            .map(role -> "%8d".formatted(getTimeNs.applyAsLong(role) / 1_000_000))
            .collect(Collectors.joining()));
  }
}
