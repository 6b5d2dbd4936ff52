package io.waveline.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowWorker;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.simulator.SimulatedRouteFeed;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.StageWork;
import io.waveline.window.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No input may exceed the work budget of a stage, or make a window's data grow without a bound. */
@Tag("integration")
class ExpensiveInputsTest {
  private static final int MUTATION_COUNT = 3;
  private static final int MAX_QUERY_BYTES = 1 << 20;
  private static final int MAX_VERDICT_BYTES = 4 << 20;
  private static final Parallelism THREADS = new Parallelism(ForkJoinPool.commonPool(), 4);

  @TempDir private Path directory;

  /** By stage: the most operations of any window so far. */
  private final Map<Stage, Long> maxCounts = new EnumMap<>(Stage.class);

  private final Set<Stage> deferringStages = EnumSet.noneOf(Stage.class);

  /** A line of a scenario's {@code section} that makes windows expensive. */
  private enum Feature {
    MANY_FAULTS("events", "- {type: loss, repeat: 120, start_s: 35, loss_rate: 0.1}"),
    BLACKHOLES("events", "- {type: blackhole, repeat: 20, start_s: 30, direction: both}"),
    FAILING_SWITCHES(
        "events", "- {type: switch_failure, repeat: 4, start_s: 35, target: {tier: spine}}"),
    DRAINED_TIER("events", "- {type: drain, repeat: 80, start_s: 30, target: {tier: spine}}"),
    HOT_RACK("traffic", "host_skew: 2.5"),
    OPAQUE_HASHES("fabric", "opaque_fraction: 1"),
    WIDE_BUNDLES(
        "fabric",
        "cabling: {rack_switches: 2, rack_bundle: 2, core_bundle: 8, reports_members: false}"),
    /** Without interfaces, the links behind an opaque hash are tied. */
    TIES("export", "interfaces: false"),
    EVERY_HOP("export", "every_hop: true"),
    SAMPLED_HEADERS(
        "export",
        "protocol: sflow5\n  sampling_mode: packet\n  sampling_interval: 2048\n  both_directions: true");

    final String section;
    final String line;

    Feature(String section, String line) {
      this.section = section;
      this.line = line;
    }
  }

  private record AnalyzedWindow(Verdict verdict, int queryBytes, int checkpointBytes) {}

  /** Hill climbing: a mutation is kept if it raises the highest count of any stage. */
  @Test
  void noInputExceedsTheBudgetOfAStage() throws IOException {
    SplittableRandom random = new SplittableRandom(61);
    Set<Feature> features =
        EnumSet.complementOf(EnumSet.of(Feature.SAMPLED_HEADERS, Feature.EVERY_HOP));
    checkInput(
        EnumSet.of(
            Feature.SAMPLED_HEADERS, Feature.MANY_FAULTS, Feature.BLACKHOLES, Feature.EVERY_HOP),
        random.nextInt(1_000_000));
    checkInput(EnumSet.of(Feature.EVERY_HOP, Feature.MANY_FAULTS), random.nextInt(1_000_000));
    checkInput(features, random.nextInt(1_000_000));
    for (int mutation = 0; mutation < MUTATION_COUNT; mutation++) {
      Set<Feature> mutated = EnumSet.copyOf(features);
      Feature feature = Feature.values()[random.nextInt(Feature.values().length)];
      if (!mutated.remove(feature)) {
        mutated.add(feature);
      }
      if (checkInput(mutated, random.nextInt(1_000_000))) {
        features = mutated;
      }
    }

    assertThat(maxCounts.keySet())
        .containsAll(EnumSet.complementOf(EnumSet.of(Stage.DRAIN_ADVICE)));
    assertThat(deferringStages).contains(Stage.ALTERNATIVES);
  }

  /** Faults begin and end at a constant rate, so all sizes must level off. */
  @Test
  void queriesVerdictsAndCheckpointsStopGrowing() throws IOException {
    String scenario =
        """
        version: 1
        duration_s: 540
        fabric: {racks_per_pod: 3, hosts_per_rack: 6, planes: 2, opaque_fraction: 0.5}
        export: {records_per_host_second: 6, every_hop: true}
        events:
          - {type: {choice: [loss, blackhole, latency, incast, slow_service, drain]}, repeat: 50, start_s: 35, every_s: 10, duration_s: 40}
        """;
    List<AnalyzedWindow> windows = analyzeScenario(scenario, 1, Integer.MAX_VALUE);
    int thirdCount = windows.size() / 3;
    List<ToIntFunction<AnalyzedWindow>> sizes =
        List.of(
            AnalyzedWindow::queryBytes,
            AnalyzedWindow::checkpointBytes,
            window -> window.verdict.encode().length);

    for (ToIntFunction<AnalyzedWindow> size : sizes) {
      int earlierBytes = windows.stream().limit(2L * thirdCount).mapToInt(size).max().orElseThrow();
      // Growth at a constant rate would add a half.
      assertThat(windows.stream().skip(2L * thirdCount).mapToInt(size).max().orElseThrow())
          .isLessThan(earlierBytes + earlierBytes / 4);
    }
  }

  /** Asserts the bounds in every window, and returns whether any stage reached a new maximum. */
  private boolean checkInput(Set<Feature> features, long seed) throws IOException {
    String scenario =
        """
        version: 1
        duration_s: 50
        fabric:
          pods_per_region: 3
          racks_per_pod: 6
          hosts_per_rack: 4
          spines_per_plane: 4
          host_gbps: 10
        %s
        traffic:
          utilization: 0.1
        %s
        export:
          records_per_host_second: 20
        %s
        events:
          - {type: rack_incast, start_s: 35}
        %s
        """
            .formatted(
                formatSection(features, "fabric"),
                formatSection(features, "traffic"),
                formatSection(features, "export"),
                formatSection(features, "events"));
    boolean hasNewMaximum = false;
    for (AnalyzedWindow window : analyzeScenario(scenario, seed, /* firstRepeatedWindow= */ 9)) {
      assertThat(window.queryBytes).as("%s", features).isLessThan(MAX_QUERY_BYTES);
      assertThat(window.verdict.encode()).as("%s", features).hasSizeLessThan(MAX_VERDICT_BYTES);
      for (StageWork work : window.verdict.details().work()) {
        Stage stage = Stage.valueOf(work.stage().toUpperCase(Locale.ROOT));
        assertThat(work.operationCount())
            .as("%s with %s and seed %d", stage, features, seed)
            .isBetween(0L, stage.maxOperationCount);
        hasNewMaximum |= work.operationCount() > maxCounts.getOrDefault(stage, 0L);
        maxCounts.merge(stage, work.operationCount(), Math::max);
        if (work.deferredCount() > 0) {
          deferringStages.add(stage);
        }
      }
    }
    return hasNewMaximum;
  }

  private static String formatSection(Set<Feature> features, String section) {
    return features.stream()
        .filter(feature -> feature.section.equals(section))
        .map(feature -> "  " + feature.line)
        .collect(Collectors.joining("\n"));
  }

  /** From {@code firstRepeatedWindow} on, one thread must compute the same digest as four. */
  private List<AnalyzedWindow> analyzeScenario(String scenario, long seed, int firstRepeatedWindow)
      throws IOException {
    Path file = Files.writeString(directory.resolve("scenario.yaml"), scenario);
    Simulation simulation = new Simulation(ScenarioLoader.load(file.toString(), seed, Map.of()));
    Topology topology = simulation.createTopology();
    Map<Long, BinaryWriter> batches = SimulatedBatches.readBatches(simulation);
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    SimulatedRouteFeed routes = new SimulatedRouteFeed(simulation);
    RoutingHistory history = new RoutingHistory();
    List<AnalyzedWindow> windows = new ArrayList<>();
    byte[] checkpoint = {};
    for (long startMs = simulation.getStartMs();
        startMs < simulation.getEndMs();
        startMs += Windows.LENGTH_MS) {
      history.apply(routes.readThrough(settings.getRoutingToMs(startMs)));
      WindowContext context = WindowContext.create(startMs, topology, topology, history, settings);
      WindowWorker worker = new WindowWorker(context, List.of(batches.get(startMs).toByteArray()));
      InProcessStep step = new InProcessStep(context, checkpoint, THREADS);
      List<byte[]> answers = new ArrayList<>();
      int queryBytes = 0;
      while (!step.isDone()) {
        queryBytes = Math.max(queryBytes, step.getQuery().length);
        answers.add(worker.answer(step.getQuery()));
        step.accept(List.of(answers.getLast()));
      }
      Verdict verdict = step.getResult().verdict();
      if (windows.size() >= firstRepeatedWindow) {
        InProcessStep serial = new InProcessStep(context, checkpoint, Parallelism.NONE);
        answers.forEach(answer -> serial.accept(List.of(answer)));
        assertThat(serial.getResult().verdict().window()).isEqualTo(verdict.window());
      }
      checkpoint = step.getResult().checkpoint();
      windows.add(new AnalyzedWindow(verdict, queryBytes, checkpoint.length));
    }
    return windows;
  }
}
