package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.StateLog;
import io.waveline.common.Windows;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes of maintenance while messages and routes arrive in real time. */
@Tag("integration")
class MaintenanceChangesTest {
  private static final long STEP_MS = 500;

  /** Longer than the route margin, so that partial counts are taken before a window freezes. */
  private static final long SENDER_DELAY_MS = 3_500;

  private static final String LINK = TestFabric.TOPOLOGY.getLink(0).id();

  private PipelineCluster cluster;
  private TestSender sender;
  private int periodCount;
  private long sequence;

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "5, 1", "5, 2"})
  void restartAtEveryStageOfAWindowCountsItsFlowsOnce(int nodeCount, int modelLag) {
    startCluster(nodeCount);
    proposeCommand(
        new Command.SetSettings(
            AnalysisSettings.withDefaults(null, null, null, null, modelLag), Command.NEXT_WINDOW));
    String id = startMaintenance();
    runUntil(getWindowStartMs(8));
    int window = 10;
    for (long offsetMs = 500; offsetMs < 10_000; offsetMs += 1_000, window += 3) {
      runUntil(getWindowStartMs(window) - 500);
      proposeCommand(new Command.EndMaintenance(id, getWindowStartMs(window)));
      runUntil(getWindowStartMs(window) + offsetMs);
      id = startMaintenance();
    }
    runUntil(getWindowStartMs(window + 3));

    for (int index = 8; index < window; index++) {
      assertThat(cluster.getWindowLine(index).recordCount()).isPositive();
      assertThat(cluster.verifyWindow(0, index).status())
          .as("window %d", index)
          .isEqualTo(Verification.Status.MATCH);
    }
  }

  @Test
  void continuousRequestsOnAllNodesDelayWindowsByABoundedTime() {
    startCluster(3);
    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).setComputeLatencyMs(30, 60));
    runUntil(getWindowStartMs(8));
    List<Long> waitsMs = new ArrayList<>();
    cluster.listRunningIds().forEach(id -> repeatRequest(id, waitsMs));

    for (int window = 9; window < 25; window++) {
      runUntil(getWindowStartMs(window));
      assertThat(getWindowStartMs(window) - getState().getNextWindowStartMs())
          .as("lag at window %d", window)
          .isLessThanOrEqualTo(25_000);
    }
    assertThat(waitsMs).hasSizeGreaterThan(300).allMatch(waitMs -> waitMs < 10_000);
  }

  @Test
  void requestsPassWhilePublicationStallsForAnotherReason() {
    startCluster(3);
    runUntil(getWindowStartMs(8));
    cluster.commitRoutes(getWindowStartMs(1_000));
    List<Long> waitsMs = new ArrayList<>();
    repeatRequest(0, waitsMs);

    cluster.simulation.runFor(70_000);

    assertThat(waitsMs).hasSizeGreaterThan(100).allMatch(waitMs -> waitMs <= 20_000);
  }

  private void startCluster(int nodeCount) {
    cluster = new PipelineCluster(nodeCount, 3, 64 << 20, PipelineCluster.RETENTION);
    cluster.commitRoutes(getWindowStartMs(2));
    sender = cluster.startSender();
  }

  private void runUntil(long endMs) {
    while (getTimeMs() < endMs) {
      long timeMs = getTimeMs();
      for (int rack = 0; rack < TestFabric.RACK_COUNT; rack += 8) {
        sender.addMessage(TestFabric.createMessage(rack, sequence, timeMs, 4));
      }
      sequence += 4;
      sender.sender.advanceWatermark(timeMs - SENDER_DELAY_MS);
      cluster.commitRoutes(timeMs);
      cluster.simulation.runFor(Math.min(STEP_MS, endMs - timeMs));
    }
  }

  private void repeatRequest(int nodeId, List<Long> waitsMs) {
    StateLog log = cluster.getAnalyzer(nodeId).getStateLog();
    long requestMs = getTimeMs();
    log.getFenceLimiter()
        .runWhenAdmitted(
            () -> {
              waitsMs.add(getTimeMs() - requestMs);
              log.propose(
                  new Command.StartMaintenance(createPeriod()),
                  _ -> cluster.simulation.schedule(100, () -> repeatRequest(nodeId, waitsMs)));
            });
  }

  private String startMaintenance() {
    Maintenance period = createPeriod();
    proposeCommand(new Command.StartMaintenance(period));
    return period.id();
  }

  private Maintenance createPeriod() {
    long endMs = getTimeMs() + 100 * Windows.LENGTH_MS;
    return new Maintenance("M" + periodCount++, LINK, null, null, "repair", 0, endMs);
  }

  private void proposeCommand(Command command) {
    cluster.getAnalyzer(0).getStateLog().propose(command, _ -> {});
  }

  private ClusterState getState() {
    return cluster.getAnalyzer(0).getState();
  }

  private long getTimeMs() {
    return getWindowStartMs(0) + cluster.simulation.getNowMs();
  }
}
