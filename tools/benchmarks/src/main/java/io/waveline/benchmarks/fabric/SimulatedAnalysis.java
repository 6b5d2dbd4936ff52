package io.waveline.benchmarks.fabric;

import io.waveline.detector.offline.FeedAnalysis;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.fabric.Topology;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.simulator.Partition;
import io.waveline.simulator.RecordObserver;
import io.waveline.simulator.SimulatedRouteFeed;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.AnalysisSettings;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Connects a simulation to the analysis, on one thread and with the default settings. */
final class SimulatedAnalysis {
  private SimulatedAnalysis() {}

  /** Each of {@code overrides} has the form KEY=VALUE. */
  static Simulation loadSimulation(String scenario, long seed, Stream<String> overrides)
      throws IOException {
    return new Simulation(
        ScenarioLoader.load(
            scenario,
            seed,
            overrides
                .map(override -> override.split("=", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]))));
  }

  static FeedAnalysis openAnalysis(
      Simulation simulation, Topology topology, RecordObserver observer) throws IOException {
    return new FeedAnalysis(
        topology,
        new SimulatedRouteFeed(simulation)::readThrough,
        simulation.openSource(
            Partition.ALL, simulation.getStartMs(), simulation.getEndMs(), observer),
        AnalysisSettings.DEFAULT,
        AdmissionSettings.DEFAULTS,
        AlarmPolicy.DEFAULT,
        1);
  }
}
