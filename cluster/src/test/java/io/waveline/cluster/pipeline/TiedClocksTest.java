package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.within;

import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.PeerClocks;
import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.consensus.peer.Channel;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.protocol.Frame.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Route watermarks on node 0 while the correct clocks are no majority of the members. */
@Tag("integration")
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

  @ParameterizedTest
  @CsvSource({"7, 3", "9, 4", "15, 7"})
  void minorityOfWrongClocksDecidesTheTimeOnNoNode(int nodeCount, int wrongCount) {
    cluster = new PipelineCluster(nodeCount, 3, 64 << 20, PipelineCluster.RETENTION);
    IntStream.range(0, wrongCount).forEach(id -> cluster.getMachine(id).jumpWallClock(120_000));
    List<PeerClocks> clocks =
        cluster.listRunningIds().stream()
            .map(id -> cluster.getAnalyzer(id).getStateLog().getClocks())
            .toList();

    clocks.forEach(PeerClocks::requestSamples);
    cluster.simulation.runFor(1_000);

    assertThat(clocks)
        .map(PeerClocks::estimateConfirmedTimeMs)
        .allSatisfy(timeMs -> assertThat(timeMs).isBetween(getTimeMs() - 100, getTimeMs() + 100));
  }

  @Test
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
  @CsvSource({"2, 0, 1, 8000", "3, 0, 1, 0", "3, 1, 1, 8000", "4, 0, 2, 8000", "5, 2, 2, 8000"})
  void clocksThatAreBehindReduceAWatermarkByAtMostTheirOffset(
      int nodeCount, int downCount, int behindCount, long expectedReductionMs) {
    startCluster(nodeCount, downCount);
    IntStream.rangeClosed(1, behindCount)
        .forEach(id -> cluster.getMachine(id).jumpWallClock(-8_000));
    sendMessages(/* leadMs= */ 0);
    long nowMs = getTimeMs();

    assertThat(submitWatermark(nowMs))
        .isCloseTo(nowMs - expectedReductionMs, within(100L))
        .isLessThanOrEqualTo(nowMs);
    assertThat(cluster.getAnalyzer(0).getStateLog().getClocks().findLargestOffsetMs())
        .isBetween(7_900L, 8_000L);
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
  @CsvSource({"60000, 0", "60000, 20000", "300000, 45000", "300000, 110000"})
  void backlogWaitsForAtMostTheOffsetOfTheEarlierClock(long outageMs, long offsetMs) {
    startCluster(3, 1);
    cluster.commitRoutes(getWindowStartMs(2));
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);
    List.of(0, 1).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(outageMs);
    List.of(0, 1).forEach(cluster::startNode);
    cluster.getMachine(1).jumpWallClock(-offsetMs);
    int windowCount = (int) (cluster.simulation.getNowMs() / Windows.LENGTH_MS);
    sender.sendWindows(1, windowCount);
    cluster.simulation.runFor(20_000);
    long batchMs = getTimeMs();
    RouteBatch batch = RouteBatch.of(TestFabric.createRoutes(batchMs), batchMs);

    while (submitBatch(batch) != CommandResult.ACCEPTED) {
      assertThat(getTimeMs() - batchMs).as("delay of the route batch").isLessThan(offsetMs);
      cluster.simulation.runFor(1_000);
    }

    cluster.waitUntil(sender::isResolved);
    assertThat(sender.getOutcomeCounts())
        .containsOnly(entry(Outcome.ACKED, windowCount * TestFabric.RACK_COUNT));
  }

  /** A feed collects its next batch while one waits, and a batch commits whole. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 60_000})
  void liveFeedWithRouteChangesLagsByAtMostTwiceTheOffset(long offsetMs) {
    startCluster(2, 0);
    cluster.getMachine(1).jumpWallClock(-offsetMs);
    TestSender feed = cluster.startSender();
    long startMs = getTimeMs();

    for (int second = 0; second < 300; second++) {
      feed.sender.addRoutes(
          RouteBatch.of(
              second % 5 == 0 ? TestFabric.createRoutes(getTimeMs()) : List.of(), getTimeMs()));
      cluster.simulation.runFor(1_000);

      long watermarkMs = cluster.getAnalyzer(0).getState().getRoutingWatermarkMs();
      assertThat(watermarkMs).isLessThanOrEqualTo(getTimeMs() - offsetMs + 5_100);
      assertThat(getTimeMs() - Math.max(startMs, watermarkMs)).isLessThanOrEqualTo(2 * offsetMs);
    }
  }

  /** The same inputs occur if node 0 and the feed are ahead, and the remainder is untrue. */
  @Test
  void reducedWatermarkIsCompletedOnlyByARepeatAfterTheOffset() {
    startCluster(3, 0);
    cluster.getMachine(1).jumpWallClock(-20_000);
    cluster.getMachine(2).jumpWallClock(-1_400_000);
    long lastWatermarkMs = getTimeMs();
    long reducedMs = submitWatermark(lastWatermarkMs);
    assertThat(reducedMs).isCloseTo(lastWatermarkMs - 20_000, within(100L));

    cluster.simulation.runFor(20_000);

    assertThat(cluster.getAnalyzer(0).getState().getRoutingWatermarkMs()).isEqualTo(reducedMs);
    assertThat(submitWatermark(lastWatermarkMs)).isEqualTo(lastWatermarkMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Long.BYTES - 1})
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

  @Test
  @ExpectedFailure(bug = "known-33", message = "watermark after all clocks have passed it")
  void completesAReducedWatermarkWithoutARepeat() {
    startCluster(2, 0);
    cluster.getMachine(1).jumpWallClock(-20_000);
    long lastWatermarkMs = getTimeMs();
    submitWatermark(lastWatermarkMs);

    cluster.simulation.runFor(60_000);

    assertThat(cluster.getAnalyzer(0).getState().getRoutingWatermarkMs())
        .as("watermark after all clocks have passed it")
        .isEqualTo(lastWatermarkMs);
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
    assertThat(submitBatch(RouteBatch.of(List.of(), watermarkMs)))
        .isEqualTo(CommandResult.ACCEPTED);
    return cluster.getAnalyzer(0).getState().getRoutingWatermarkMs();
  }

  private CommandResult submitBatch(RouteBatch batch) {
    return new ClusterWrites(cluster).submitRoutes(0, batch, /* isFutureDataset= */ false);
  }

  private long getTimeMs() {
    return getWindowStartMs(0) + cluster.simulation.getNowMs();
  }
}
