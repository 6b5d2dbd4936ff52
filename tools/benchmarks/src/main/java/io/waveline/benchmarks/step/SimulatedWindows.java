package io.waveline.benchmarks.step;

import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.offline.FeedAnalysis;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.MessageFeed;
import io.waveline.simulator.ParallelSource;
import io.waveline.simulator.Partition;
import io.waveline.simulator.RecordObserver;
import io.waveline.simulator.SimulatedRouteFeed;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The windows of a scenario, generated in memory. */
public final class SimulatedWindows {
  private final Simulation simulation;
  private final Topology topology;

  public SimulatedWindows(String scenario, long seed) throws IOException {
    simulation = new Simulation(ScenarioLoader.load(scenario, seed, Map.of()));
    topology = simulation.createTopology();
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns the context of each whole window. */
  public List<WindowContext> createContexts() throws IOException {
    return createContexts(_ -> topology);
  }

  /** {@code getTopology} returns the inventory of the window with an index. */
  public List<WindowContext> createContexts(IntFunction<Topology> getTopology) throws IOException {
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    SimulatedRouteFeed routes = new SimulatedRouteFeed(simulation);
    RoutingHistory history = new RoutingHistory();
    List<WindowContext> contexts = new ArrayList<>();
    for (long startMs = simulation.getStartMs();
        startMs + Windows.LENGTH_MS <= simulation.getEndMs();
        startMs += Windows.LENGTH_MS) {
      history.apply(routes.readThrough(settings.getRoutingToMs(startMs)));
      Topology current = getTopology.apply(contexts.size());
      Topology previous = contexts.isEmpty() ? current : contexts.getLast().topology();
      contexts.add(WindowContext.create(startMs, current, previous, history, settings));
    }
    return contexts;
  }

  /**
   * Passes each window's context to {@code consumer}, with one batch of messages for each switch.
   *
   * @param threadCount the number of threads that generate records
   */
  public void forEachWindow(int threadCount, BiConsumer<WindowContext, List<BinaryWriter>> consumer)
      throws IOException {
    forEachWindow(createContexts(), threadCount, consumer);
  }

  /** Like the above, for {@code contexts}, which are the first of {@link #createContexts}. */
  void forEachWindow(
      List<WindowContext> contexts,
      int threadCount,
      BiConsumer<WindowContext, List<BinaryWriter>> consumer)
      throws IOException {
    Map<Long, List<BinaryWriter>> batchesByStart = new HashMap<>();
    List<DatagramSource> sources =
        IntStream.range(0, threadCount)
            .<DatagramSource>mapToObj(
                index ->
                    simulation.openSource(
                        new Partition(index, threadCount),
                        simulation.getStartMs(),
                        simulation.getEndMs(),
                        RecordObserver.NONE))
            .toList();
    try (MessageFeed feed =
        FeedAnalysis.createFeed(
            new ParallelSource(sources),
            AdmissionSettings.DEFAULTS,
            message -> addMessage(message, batchesByStart),
            threadCount)) {
      for (WindowContext context : contexts) {
        while (feed.getWatermarkMs() < context.getEndMs() && feed.advance()) {
          // The sink collects the messages.
        }
        consumer.accept(context, batchesByStart.getOrDefault(context.startMs(), List.of()));
        batchesByStart.remove(context.startMs());
      }
    }
  }

  private void addMessage(FlowMessage message, Map<Long, List<BinaryWriter>> batchesByStart) {
    message.writeTo(
        batchesByStart
            .computeIfAbsent(
                Windows.getStartMs(message.getExportTimeMs()),
                _ -> Stream.generate(BinaryWriter::new).limit(topology.getSwitchCount()).toList())
            .get(topology.findSwitch(message.getExporterHigh(), message.getExporterLow())));
  }
}
