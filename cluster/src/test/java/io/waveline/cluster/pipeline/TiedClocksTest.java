package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.peer.Channel;
import io.waveline.cluster.state.CommandResult;
import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.routes.RouteBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Route watermarks on node 0 while the correct clocks are no majority of the members. */
class TiedClocksTest {
  private PipelineCluster cluster;

  @ParameterizedTest
  @CsvSource({"2, 0, 1", "3, 0, 1", "3, 1, 1", "4, 0, 2", "4, 1, 1", "5, 2, 1", "7, 3, 2"})
  void firstWatermarkOfAClockThatIsAheadIsReduced(int nodeCount, int downCount, int aheadCount) {
    startCluster(nodeCount, downCount);
    IntStream.range(0, aheadCount).forEach(id -> cluster.getMachine(id).jumpWallClock(30_000));
    sendMessages(/* leadMs= */ 4_000);
    long nowMs = getTimeMs();

    assertThat(submitWatermark(nowMs + 30_000)).isBetween(nowMs - 100, nowMs + 100);
  }

  @Test
  @ExpectedFailure(bug = "tied-clocks", message = "committed watermark")
  void watermarkIsReducedAlthoughTheExportersAreAheadToo() {
    startCluster(3, 1);
    cluster.getMachine(0).jumpWallClock(30_000);
    sendMessages(/* leadMs= */ 30_000);
    long nowMs = getTimeMs();

    assertThat(submitWatermark(nowMs + 30_000))
        .as("committed watermark")
        .isBetween(nowMs - 100, nowMs + 100);
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 1", "3, 0, 1", "3, 1, 1", "4, 0, 2", "5, 2, 2"})
  void clocksBehindTheExportTimesDoNotReduceAWatermark(
      int nodeCount, int downCount, int behindCount) {
    startCluster(nodeCount, downCount);
    IntStream.rangeClosed(1, behindCount)
        .forEach(id -> cluster.getMachine(id).jumpWallClock(-8_000));
    sendMessages(/* leadMs= */ 0);
    long nowMs = getTimeMs();

    assertThat(submitWatermark(nowMs)).isEqualTo(nowMs);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1"})
  void peerThatMissesASampleStillLimitsTheWatermark(int nodeCount, int downCount) {
    startCluster(nodeCount, downCount);
    submitWatermark(getTimeMs());
    cluster.simulation.runFor(1_000);
    cluster.getMachine(0).jumpWallClock(30_000);
    cluster.getMachine(1).pause();
    cluster.getAnalyzer(0).getStateLog().getClocks().requestSamples();
    cluster.simulation.runFor(1_600);
    cluster.getMachine(1).resume();
    long nowMs = getTimeMs();

    assertThat(submitWatermark(nowMs + 30_000)).isBetween(nowMs - 100, nowMs + 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void exportTimesOfABacklogRefuteAClockThatIsBehind(int offsetMs) {
    assertUpdatesAreAcceptedAfterOutage(/* outageMs= */ 60_000, offsetMs, /* reportsTime= */ false);
  }

  @ParameterizedTest
  @ValueSource(ints = {45_000, 110_000})
  void exportTimeInAHeartbeatRefutesAClockThatIsBehind(int offsetMs) {
    assertUpdatesAreAcceptedAfterOutage(/* outageMs= */ 300_000, offsetMs, /* reportsTime= */ true);
  }

  @Test
  @ExpectedFailure(bug = "tied-clocks-backlog", message = "result of the route batch")
  void exportTimesOfALongBacklogRefuteAClockThatIsBehind() {
    assertUpdatesAreAcceptedAfterOutage(
        /* outageMs= */ 300_000, /* offsetMs= */ 110_000, /* reportsTime= */ false);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Long.BYTES})
  void truncatedClockResponseDoesNotBlockRouteBatches(int responseBytes) {
    startCluster(2, 0);
    cluster
        .getAnalyzer(1)
        .getMessenger()
        .setHandler(Channel.CLOCK, request -> request.respond(new byte[responseBytes]));

    for (int batchIndex = 0; batchIndex < 2; batchIndex++) {
      cluster.simulation.runFor(2_000);
      long nowMs = getTimeMs();
      assertThat(submitWatermark(nowMs)).isEqualTo(nowMs);
    }
  }

  /** With {@code reportsTime}, the sender's heartbeats have the present export time. */
  private void assertUpdatesAreAcceptedAfterOutage(
      long outageMs, long offsetMs, boolean reportsTime) {
    startCluster(3, 1);
    cluster.commitRoutes(getWindowStartMs(2));
    TestSender sender = cluster.startSender();
    if (reportsTime) {
      sender.sender.setExportTimeSource(this::getTimeMs);
    }
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);
    List.of(0, 1).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(outageMs);
    List.of(0, 1).forEach(cluster::startNode);
    cluster.getMachine(1).jumpWallClock(-offsetMs);
    sender.sendWindows(1, (int) (cluster.simulation.getNowMs() / Windows.LENGTH_MS));
    cluster.simulation.runFor(20_000);

    RouteBatch batch = RouteBatch.of(TestFabric.createRoutes(getTimeMs()), getTimeMs());

    assertThat(new ClusterWrites(cluster).submitRoutes(0, batch, /* isFutureDataset= */ false))
        .as("result of the route batch")
        .isEqualTo(CommandResult.ACCEPTED);
  }

  private void startCluster(int nodeCount, int downCount) {
    cluster = new PipelineCluster(nodeCount, 3, 64 << 20, PipelineCluster.RETENTION);
    IntStream.range(nodeCount - downCount, nodeCount).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(20_000);
  }

  private void sendMessages(long leadMs) {
    TestSender sender = cluster.startSender();
    long exportTimeMs = getTimeMs() + leadMs;
    for (int rack = 0; rack < TestFabric.RACK_COUNT; rack++) {
      sender.addMessage(TestFabric.createMessage(rack, 0, exportTimeMs, 4));
    }
    sender.sender.advanceWatermark(exportTimeMs);
    cluster.simulation.runFor(3_000);
  }

  /** Returns the committed watermark. */
  private long submitWatermark(long watermarkMs) {
    RouteBatch batch = RouteBatch.of(List.of(), watermarkMs);
    assertThat(new ClusterWrites(cluster).submitRoutes(0, batch, /* isFutureDataset= */ false))
        .isEqualTo(CommandResult.ACCEPTED);
    return cluster.getAnalyzer(0).getState().getRoutingWatermarkMs();
  }

  private long getTimeMs() {
    return getWindowStartMs(0) + cluster.simulation.getNowMs();
  }
}
