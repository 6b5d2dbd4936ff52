package io.waveline.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowWorker;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainProgress;
import io.waveline.drain.state.DrainQuery;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.simulator.SimulatedRouteFeed;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a large pod, the localizer has the loads of a rack only if something selects it. */
class DrainRequestRowsTest {
  private static final String SCENARIO =
      """
      version: 1
      duration_s: 100
      fabric: {regions: 1, pods_per_region: 2, racks_per_pod: 96, hosts_per_rack: 2, planes: 4, spines_per_plane: 4}
      export: {records_per_host_second: 6}
      routing: {changes_per_minute: 0}
      events:
        - {type: loss, start_s: 60, direction: both, loss_rate: 0.1, target: {tier: rack}}
      """;

  @Test
  void requestGetsItsLoadsAndChangesNoVerdict(@TempDir Path directory) throws IOException {
    Path scenario = Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
    Simulation simulation = new Simulation(ScenarioLoader.load(scenario.toString(), 1, Map.of()));
    Map<Long, BinaryWriter> batches = SimulatedBatches.readBatches(simulation);
    Topology topology = simulation.createTopology();
    List<DrainQuery> queries =
        IntStream.range(0, 32)
            .mapToObj(index -> DrainTarget.of(topology, topology.getHostLinkCount() + 24 * index))
            .map(target -> new DrainProgress(new DrainRequest(target.link(), target, "test", 0)))
            .map(DrainProgress::toQuery)
            .toList();
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    SimulatedRouteFeed routes = new SimulatedRouteFeed(simulation);
    RoutingHistory history = new RoutingHistory();
    InProcessStep plain = null;
    InProcessStep requested = null;

    for (long startMs = simulation.getStartMs();
        startMs < simulation.getEndMs();
        startMs += Windows.LENGTH_MS) {
      history.apply(routes.readThrough(settings.getRoutingToMs(startMs)));
      WindowContext context = WindowContext.create(startMs, topology, topology, history, settings);
      byte[] checkpoint = plain == null ? new byte[0] : plain.getResult().checkpoint();
      plain = runStep(context, checkpoint, batches.get(startMs), List.of());
      requested = runStep(context, checkpoint, batches.get(startMs), queries);
      assertThat(requested.getResult().verdict().window().digest())
          .isEqualTo(plain.getResult().verdict().window().digest());
    }

    assertThat(plain.getResult().verdict().details().links())
        .anyMatch(link -> link.drainReason() != null);
    // A rack of two hosts is sometimes silent, which makes its load unknown for that window.
    assertThat(countKnownLoads(requested, queries)).isGreaterThanOrEqualTo(29);
    assertThat(countKnownLoads(plain, queries)).isLessThan(24);
  }

  private static InProcessStep runStep(
      WindowContext context, byte[] checkpoint, BinaryWriter batch, List<DrainQuery> queries) {
    InProcessStep step = new InProcessStep(context, checkpoint);
    step.getDrains().expectDrains(queries, WindowMaintenance.NONE);
    WindowWorker worker = new WindowWorker(context, List.of(batch.toByteArray()));
    while (!step.isDone()) {
      step.accept(List.of(worker.answer(step.getQuery())));
    }
    return step;
  }

  private static long countKnownLoads(InProcessStep step, List<DrainQuery> queries) {
    return step.getDrains().observeDrains(queries, WindowMaintenance.NONE).observations().stream()
        .map(DrainObservation::safety)
        .filter(safety -> safety != null && safety.isLoadKnown())
        .count();
  }
}
