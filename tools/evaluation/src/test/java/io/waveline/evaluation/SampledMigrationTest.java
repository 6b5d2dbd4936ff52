package io.waveline.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.step.CheckpointPartitioner;
import io.waveline.detector.step.WindowResult;
import io.waveline.detector.step.WindowWorker;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.simulator.SimulatedRouteFeed;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With packet samples, the detectable losses depend on figures that no release has stored. */
class SampledMigrationTest {
  private static final int FIRST_MIGRATED_WINDOW = 10;
  private static final String SCENARIO =
      """
      version: 1
      extends: sampled
      duration_s: 60
      fabric: {regions: 2, pods_per_region: 3, racks_per_pod: 3, hosts_per_rack: 6, planes: 2, spines_per_plane: 2}
      """;

  @Test
  void linksKeepTheirDetectableLosses(@TempDir Path directory) throws IOException {
    Path scenario = Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
    Simulation simulation =
        new Simulation(ScenarioLoader.load(scenario.toString(), 8811, Map.of()));
    Topology topology = simulation.createTopology();
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    SimulatedRouteFeed routes = new SimulatedRouteFeed(simulation);
    RoutingHistory history = new RoutingHistory();
    List<WindowResult> results = new ArrayList<>();

    for (Map.Entry<Long, BinaryWriter> window :
        SimulatedBatches.readBatches(simulation).entrySet()) {
      history.apply(routes.readThrough(settings.getRoutingToMs(window.getKey())));
      byte[] checkpoint = results.isEmpty() ? new byte[0] : results.getLast().checkpoint();
      results.add(
          new WindowAnalyzer(Parallelism.NONE, AlarmPolicy.DEFAULT)
              .analyzeWindow(
                  WindowContext.create(window.getKey(), topology, topology, history, settings),
                  results.size() == FIRST_MIGRATED_WINDOW
                      ? removePartitions(checkpoint, topology)
                      : checkpoint,
                  List.of(List.of(window.getValue().toByteArray())),
                  WindowWorker::addBatch));
    }

    assertThat(getMedianLoss(results.get(FIRST_MIGRATED_WINDOW)))
        .isNotNull()
        .isEqualTo(getMedianLoss(results.get(FIRST_MIGRATED_WINDOW - 1)));
  }

  private static Double getMedianLoss(WindowResult result) {
    return result.verdict().details().diagnostics().detectableLosses().median();
  }

  private static byte[] removePartitions(byte[] checkpoint, Topology topology) {
    Checkpoint whole =
        CheckpointPartitioner.joinPartitions(
            CheckpointPartitioner.splitCheckpoint(Checkpoint.decode(checkpoint), topology),
            topology);
    whole.removeSection(new Section("link_diagnostics", 1));
    return whole.encode();
  }
}
