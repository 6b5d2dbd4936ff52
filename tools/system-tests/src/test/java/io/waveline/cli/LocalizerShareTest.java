package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.waveline.benchmarks.step.BatchWorkers;
import io.waveline.benchmarks.step.MeteredStep;
import io.waveline.benchmarks.step.MeteredStep.Role;
import io.waveline.benchmarks.step.SimulatedWindows;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.shard.CounterPool;
import io.waveline.window.Parallelism;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The share of a window's work after the workers' answers that one analyzer must do if the
 * partitions are spread over all, on 32 equal pods in four regions. It is counted in allocated
 * bytes, which no other process can change. See journal/decisions/capacity-tests.md.
 */
@Tag("integration")
class LocalizerShareTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int REGION_COUNT = 4;
  private static final int POD_COUNT = 32;

  /** The analysis scores flows only once it has learned their baselines. */
  private static final int LEARNING_WINDOW_COUNT = 7;

  private static final MeteredStep MEASURED_STEPS =
      new MeteredStep(THREADS::getCurrentThreadAllocatedBytes);

  @BeforeAll
  static void measureSteps(@TempDir Path directory) throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            version: 1
            extends: wavecrest
            duration_s: 45
            events: []
            fabric: {regions: %d, pods_per_region: %d, racks_per_pod: 4}
            """
                .formatted(REGION_COUNT, POD_COUNT / REGION_COUNT));
    SimulatedWindows windows = new SimulatedWindows(scenario.toString(), 1);
    PartitionLayout layout = PartitionLayout.of(windows.getTopology(), 1);
    long firstMeasuredMs = windows.createContexts().get(LEARNING_WINDOW_COUNT).startMs();
    CounterPool pool = new CounterPool();
    byte[][] checkpoint = {{}};
    windows.forEachWindow(
        1,
        (context, batches) -> {
          MeteredStep step =
              context.startMs() < firstMeasuredMs ? new MeteredStep(() -> 0) : MEASURED_STEPS;
          BatchWorkers workers = new BatchWorkers(context, batches, 1, pool, Parallelism.NONE);
          checkpoint[0] =
              step.runStep(context, layout, checkpoint[0], workers::answerQuery).checkpoint();
        });
  }

  /** The localizer takes 2.2 s, and the other phases leave it 0.7 s of the 2 s. */
  @Test
  @ExpectedFailure(bug = "known-55", message = "share of the localizer's work")
  void thirtyTwoAnalyzersDivideTheLocalizersWork() {
    assertLocalizerWorkIsDivided(32, 0.7 / 2.2);
  }

  /** At 60M records/s a window takes up to 10 s, so the localizer's 7 s must become 2 s. */
  @Test
  @ExpectedFailure(bug = "known-57", message = "share of the localizer's work")
  void twentyFourAnalyzersDivideTheLocalizersWork() {
    assertLocalizerWorkIsDivided(24, 2.0 / 7);
  }

  private static void assertLocalizerWorkIsDivided(int analyzerCount, double maxShare) {
    double linkShare = (double) Math.ceilDiv(POD_COUNT, analyzerCount) / POD_COUNT;
    double serialBytes =
        sumBytes(Role.LOCALIZER, Role.TRANSPORT)
            + sumBytes(Role.EXPORTER_PARTITIONS, Role.PARTITION_STORAGE) / REGION_COUNT
            + sumBytes(Role.LINK_PARTITIONS) * linkShare;

    assertThat(serialBytes / sumBytes(Role.values()))
        .as("share of the localizer's work that remains with %d analyzers", analyzerCount)
        .isLessThan(maxShare);
  }

  private static double sumBytes(Role... roles) {
    return (double) Arrays.stream(roles).mapToLong(MEASURED_STEPS::sumCosts).sum();
  }
}
