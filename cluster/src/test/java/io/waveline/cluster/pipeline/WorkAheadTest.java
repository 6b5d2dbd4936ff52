package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.Frame.Outcome;
import org.junit.jupiter.api.Test;

/** Work that starts before a window is frozen changes no digest. */
class WorkAheadTest {
  private final PipelineCluster cluster =
      new PipelineCluster(5, 3, 64 << 20, PipelineCluster.RETENTION);

  @Test
  void firstWindowIsCountedBeforeItsWatermark() {
    cluster.commitRoutes(getWindowStartMs(100));
    TestSender sender = cluster.startSender();
    addMessages(sender, 0, RACK_COUNT, 0);
    sender.advanceWatermark(0);
    cluster.simulation.runFor(3_000);

    assertThat(cluster.failingSteps.queriedWindows).containsExactly(getWindowStartMs(0));

    sender.advanceWatermark(1);
    cluster.waitUntil(sender::isResolved);
    cluster.assertOfflineDigests(0, 1);
  }

  @Test
  void earlierWindowReplacesAFirstWindowThatIsBeingCounted() {
    cluster.commitRoutes(getWindowStartMs(100));
    TestSender first = cluster.startSender("first", 0, RACK_COUNT / 2);
    addMessages(first, 0, RACK_COUNT / 2, 2);
    first.advanceWatermark(2);
    cluster.simulation.runFor(3_000);
    assertThat(cluster.failingSteps.queriedWindows).containsExactly(getWindowStartMs(2));

    TestSender second = cluster.startSender("second", RACK_COUNT / 2, RACK_COUNT);
    second.sendWindows(0, 4);
    cluster.simulation.runFor(3_000);
    first.sendWindows(3, 4);
    cluster.waitUntil(() -> first.isResolved() && second.isResolved());

    assertThat(first.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
    assertThat(second.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
    cluster.assertOfflineDigests(0, 4);
  }

  @Test
  void ownerThatMissesThePartialCountsSendsAllWithTheQuery() {
    cluster.commitRoutes(getWindowStartMs(3) - 1);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);
    cluster.failingSteps.setWorkerCostMs(10);
    cluster.failingSteps.slowWorkersOn(cluster.getMachine(cluster.findPlainOwnerId()), 300);

    addMessages(sender, 0, RACK_COUNT, 2);
    sender.advanceWatermark(2);
    cluster.simulation.runFor(500);
    // Owners are asked for partial counts once the routes of this window, but no more, are there.
    cluster.commitRoutes(getWindowStartMs(4) - 1);
    cluster.simulation.runFor(500);
    sender.advanceWatermark(3);
    cluster.waitUntil(sender::isResolved);

    assertThat(cluster.getWindowLine(2).recordCount()).isEqualTo(4L * RACK_COUNT);
    cluster.assertOfflineDigests(0, 3);
  }

  private static void addMessages(TestSender sender, int firstRack, int endRack, int window) {
    for (int rack = firstRack; rack < endRack; rack++) {
      sender.addMessage(rack, window, 4);
    }
  }
}
