package io.waveline.benchmarks.fabric;

import io.waveline.detector.offline.FeedAnalysis;
import io.waveline.fabric.Topology;
import io.waveline.simulator.PlacedEvent;
import io.waveline.simulator.RecordObserver;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.scenario.Effect;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.DetectableLosses;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Prints, for each loss fault of a scenario, the detectable loss that was stated for its link
 * before it began, and when an alarm or an advisory named the link. Arguments: SCENARIO FIRST_SEED
 * SEED_COUNT [KEY=VALUE]...
 */
public final class DetectableLossBenchmark {
  private DetectableLossBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    System.out.println("seed tier loss_rate detectable_loss named_s");
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      runScenario(
          SimulatedAnalysis.loadSimulation(
              arguments[0],
              Long.parseLong(arguments[1]) + index,
              Arrays.stream(arguments).skip(3)));
    }
  }

  private static void runScenario(Simulation simulation) throws IOException {
    Topology topology = simulation.createTopology();
    List<PlacedEvent> faults = simulation.getFaults();
    int[] steps = new int[faults.size()];
    Map<Integer, Long> delaysMs = new HashMap<>();
    try (FeedAnalysis analysis =
        SimulatedAnalysis.openAnalysis(simulation, topology, RecordObserver.NONE)) {
      for (FeedAnalysis.AnalyzedWindow window; (window = analysis.analyzeNextWindow()) != null; ) {
        DetectableLosses losses = window.verdict().details().diagnostics().detectableLosses();
        List<String> namedLinks =
            Stream.concat(
                    window.events().stream().map(AlarmEvent::link),
                    window.advisoryEvents().stream().flatMap(event -> event.links().stream()))
                .toList();
        for (int fault = 0; fault < faults.size(); fault++) {
          String id = ClosNetwork.getLinkId(faults.get(fault).link());
          long delayMs = window.verdict().window().endMs() - faults.get(fault).getStartMs();
          if (delayMs <= 0 && losses != null && losses.steps() != null) {
            steps[fault] = losses.decodeSteps()[topology.findLink(id)];
          } else if (delayMs > 0 && namedLinks.contains(id)) {
            delaysMs.putIfAbsent(fault, delayMs);
          }
        }
      }
    }
    for (int fault = 0; fault < faults.size(); fault++) {
      System.out.printf(
          Locale.ROOT,
          "%d %s %.5f %s %s%n",
          simulation.getScenario().seed(),
          simulation.getNetwork().getTier(faults.get(fault).link()),
          ((Effect.Fault) faults.get(fault).event().effect()).lossRate(),
          DetectableLosses.findRate(steps[fault]),
          delaysMs.containsKey(fault) ? Long.toString(delaysMs.get(fault) / 1000) : "never");
    }
  }
}
