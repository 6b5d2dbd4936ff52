package io.waveline.cluster.simulation;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.Command;
import io.waveline.common.Windows;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Sets a model lag. Then, every third window, it ends a maintenance just before the window, and
 * restarts it at a random stage of that window's analysis. Sometimes the topology changes too.
 */
final class InputChanges {
  private static final long ROUND_MS = 3 * Windows.LENGTH_MS;

  /** From the start of a window until after its commit. */
  private static final long STAGES_MS = 2 * Windows.LENGTH_MS;

  /** The routes have not reached the window yet, so the end of a maintenance fences nothing. */
  private static final long END_LEAD_MS = 500;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final BooleanSupplier hasEnded;
  private int periodCount;

  InputChanges(SimulatedCluster cluster, BooleanSupplier hasEnded) {
    this.cluster = cluster;
    this.random = cluster.simulation.getRandom();
    this.hasEnded = hasEnded;
  }

  /** Returns false if the changes have started already. */
  boolean start() {
    if (periodCount > 0) {
      return false;
    }
    int modelLag = random.nextInt(1, 3);
    proposeCommand(
        "sets the model lag to " + modelLag,
        new Command.SetSettings(
            AnalysisSettings.withDefaults(null, null, null, null, modelLag), getChangeStartMs()));
    startMaintenance();
    scheduleRound(Windows.getStartMs(cluster.getTimeMs()) + ROUND_MS);
    return true;
  }

  private void scheduleRound(long windowStartMs) {
    scheduleAt(
        windowStartMs - END_LEAD_MS,
        () -> {
          proposeCommand(
              "ends " + getPeriodId(), new Command.EndMaintenance(getPeriodId(), windowStartMs));
          scheduleAt(windowStartMs + random.nextLong(STAGES_MS), this::startMaintenance);
          if (random.nextInt(3) == 0) {
            scheduleAt(windowStartMs + random.nextLong(STAGES_MS), this::changeTopology);
          }
          scheduleRound(windowStartMs + ROUND_MS);
        });
  }

  private void startMaintenance() {
    periodCount++;
    String link = LeafSpineFabric.getUplinkId(0, 0);
    long endMs = cluster.workload.endMs + ROUND_MS;
    proposeCommand(
        "starts " + getPeriodId(),
        new Command.StartMaintenance(
            new Maintenance(getPeriodId(), link, null, null, "repair", 0, endMs)));
  }

  private void changeTopology() {
    runOnReadyAnalyzer(
        "changes the topology",
        analyzer ->
            analyzer.setTopology(
                cluster.topologies.get(random.nextInt(cluster.topologies.size())),
                getChangeStartMs(),
                analyzer.getState().getRevision(),
                _ -> {}));
  }

  /** Includes the windows that are being analyzed, but none from before the run. */
  private long getChangeStartMs() {
    return cluster.getTimeMs() - STAGES_MS;
  }

  private String getPeriodId() {
    return "R" + periodCount;
  }

  private void proposeCommand(String description, Command command) {
    runOnReadyAnalyzer(description, analyzer -> analyzer.getStateLog().propose(command, _ -> {}));
  }

  private void runOnReadyAnalyzer(String description, Consumer<Analyzer> action) {
    AnalyzerHost host = cluster.analyzers.get(random.nextInt(cluster.analyzers.size()));
    if (host.isReady()) {
      cluster.trace("operator " + description + " on " + host);
      action.accept(host.getAnalyzer());
    }
  }

  private void scheduleAt(long timeMs, Runnable action) {
    cluster.simulation.schedule(
        timeMs - cluster.getTimeMs(),
        () -> {
          if (!hasEnded.getAsBoolean()) {
            action.run();
          }
        });
  }
}
