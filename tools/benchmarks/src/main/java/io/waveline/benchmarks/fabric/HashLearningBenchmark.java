package io.waveline.benchmarks.fabric;

import io.waveline.detector.hashing.HashLearner;
import io.waveline.detector.offline.FeedAnalysis;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.Tracer;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.traffic.Flow;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.verdict.HashReport;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Analyzes a scenario, and compares the traces of a sample of each window's flows, in both
 * directions and without reported interfaces, with their true paths. Arguments: SCENARIO SEED
 * [KEY=VALUE]...
 */
public final class HashLearningBenchmark {
  private static final int FLOWS_PER_WINDOW = 2000;

  private final Simulation simulation;
  private final Topology topology;
  private final RoutingHistory history = new RoutingHistory();
  private final List<Route> sample = new ArrayList<>();
  private final Random random = new Random(1);
  private int recordCount;

  private HashLearningBenchmark(Simulation simulation) {
    this.simulation = simulation;
    topology = simulation.createTopology();
    history.apply(RouteBatch.of(simulation.createRouteFeed(), simulation.getEndMs() + 86_400_000));
  }

  public static void main(String[] arguments) throws IOException {
    new HashLearningBenchmark(
            SimulatedAnalysis.loadSimulation(
                arguments[0], Long.parseLong(arguments[1]), Arrays.stream(arguments).skip(2)))
        .analyzeWindows();
  }

  private void analyzeWindows() throws IOException {
    System.out.println("# " + simulation.getScenario().fabric());
    System.out.println("time_s correct wrong inexact learned_switches checkpoint_bytes step_ms");
    try (FeedAnalysis analysis =
        SimulatedAnalysis.openAnalysis(
            simulation, topology, (flow, _, _, _, _) -> sampleFlow(flow))) {
      long startNs = System.nanoTime();
      for (FeedAnalysis.AnalyzedWindow window;
          (window = analysis.analyzeNextWindow()) != null;
          startNs = System.nanoTime()) {
        long elapsedMs = (System.nanoTime() - startNs) / 1_000_000;
        WindowLine line = window.verdict().window();
        HashReport report = window.verdict().details().diagnostics().hashes();
        System.out.printf(
            "%d %s %d %d %d%n",
            (line.endMs() - simulation.getStartMs()) / 1000,
            compareTraces(line.endMs(), analysis.getCheckpoint()),
            report == null ? 0 : report.learnedSwitchCount(),
            analysis.getCheckpoint().length,
            elapsedMs);
        window
            .events()
            .forEach(event -> System.out.println("# alarm " + event.type() + " " + event.link()));
      }
    }
  }

  private void sampleFlow(Flow flow) {
    int index = random.nextInt(++recordCount);
    if (sample.size() < FLOWS_PER_WINDOW) {
      sample.add(flow.orientRoute(new Route(), random.nextBoolean()));
    } else if (index < FLOWS_PER_WINDOW) {
      sample.set(index, flow.orientRoute(new Route(), random.nextBoolean()));
    }
  }

  /**
   * Returns the shares of the sample with a correct, a wrong and an inexact trace, and clears it.
   */
  private String compareTraces(long timeMs, byte[] checkpoint) {
    WindowContext context =
        WindowContext.create(timeMs, topology, topology, history, AnalysisSettings.DEFAULT);
    FlowBatch batch = new FlowBatch();
    sample.forEach(route -> batch.add(route.createKey(simulation.getNetwork()), timeMs, timeMs));
    new Tracer(
            context
                .routing()
                .withPredictor(
                    HashLearner.readFrom(Checkpoint.decode(checkpoint), context).collectModels()))
        .trace(batch);
    double exactCount = 0;
    double correctCount = 0;
    for (int flow = 0; flow < batch.size(); flow++) {
      if (batch.getDataPaths().getStatus(flow) == TraceStatus.EXACT) {
        simulation.getForwarding().traceRoute(sample.get(flow), 1000 * timeMs);
        exactCount++;
        correctCount += matchesRoute(batch.getDataPaths(), flow, sample.get(flow)) ? 1 : 0;
      }
    }
    sample.clear();
    recordCount = 0;
    return String.format(
        Locale.ROOT,
        "%.4f %.4f %.4f",
        correctCount / batch.size(),
        (exactCount - correctCount) / batch.size(),
        1 - exactCount / batch.size());
  }

  private boolean matchesRoute(PathColumns paths, int flow, Route route) {
    return paths.getHopCount(flow) == route.getLinkCount()
        && IntStream.range(0, route.getLinkCount())
            .allMatch(
                hop ->
                    topology
                        .getLinkId(paths.getHop(flow, hop) >> 1)
                        .equals(ClosNetwork.getLinkId(route.getLink(hop) >> 1)));
  }
}
