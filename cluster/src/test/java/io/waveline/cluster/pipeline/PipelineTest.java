package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static io.waveline.protocol.Frame.Outcome.ACKED;
import static io.waveline.protocol.Frame.Outcome.EXPIRED;
import static io.waveline.protocol.Frame.Outcome.LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.verify.Verification.Status;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.cluster.state.History;
import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.storage.segment.Retention;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.WindowLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

@Tag("integration")
class PipelineTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7, 17})
  void publishesOfflineDigests(int nodeCount) {
    PipelineCluster cluster = new PipelineCluster(nodeCount);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 4);
    cluster.waitUntil(sender::isResolved);

    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 4 * RACK_COUNT));
    cluster.assertOfflineDigests(nodeCount - 1, 4);
    assertThat(cluster.verifyWindow(0, 2).status()).isEqualTo(Status.MATCH);
    assertThat(cluster.getLocalizerId() == cluster.getLeaderId()).isEqualTo(nodeCount == 1);
  }

  @Test
  void publishesGapLongerThanTheAcceptedRange() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    sender.sendWindows(50, 51);
    cluster.waitUntil(sender::isResolved);

    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 2 * RACK_COUNT));
    cluster.assertOfflineDigests(0, 51);
  }

  @Test
  void catchesUpWhenFirstSenderIsOneYearBehind() {
    int presentWindow = 365 * 17_280;
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender behind = cluster.startSender();
    behind.sendWindows(0, 1);
    cluster.waitUntil(behind::isResolved);
    TestSender present = cluster.startSender();

    for (int window = 1; window <= 8; window++) {
      behind.sendWindows(window, window + 1);
      present.sendWindows(presentWindow + window, presentWindow + window + 1);
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }

    assertThat(present.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 8 * RACK_COUNT));
    assertThat(behind.isResolved()).isTrue();
    List<History.EncodedLine> lines = new ArrayList<>();
    cluster
        .getAnalyzer(0)
        .getHistory()
        .loadWindowLines(
            PipelineCluster.getWindowStartMs(presentWindow - 2) - 1,
            5,
            loaded -> lines.addAll(loaded.orElseThrow()));
    cluster.waitUntil(() -> !lines.isEmpty());
    assertThat(lines)
        .extracting(line -> Json.MAPPER.readValue(line.json(), WindowLine.class))
        .isEqualTo(
            IntStream.range(presentWindow - 2, presentWindow + 3)
                .mapToObj(cluster::getWindowLine)
                .toList())
        .extracting(WindowLine::recordCount)
        .containsExactly(0L, 0L, 0L, 4L * RACK_COUNT, 4L * RACK_COUNT);
  }

  @Test
  void preparesNoStepFromCheckpointOfReplacedTopology() {
    PipelineCluster cluster = new PipelineCluster(3, 3, 64 << 20, PipelineCluster.RETENTION);
    long changedMs = PipelineCluster.getWindowStartMs(2);
    long followingMs = PipelineCluster.getWindowStartMs(3);
    cluster.commitRoutes(followingMs + 2_000);
    TestSender sender = cluster.startSender();
    Analyzer localizer = cluster.getAnalyzer(cluster.getLocalizerId());
    EncodedTopology larger = EncodedTopology.of(TestFabric.buildTopology(RACK_COUNT + 8));
    localizer.getRouting().cacheTopology(larger);
    localizer.getBlobs().replicate(List.of(larger.blob()), _ -> {}, _ -> {});
    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);
    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).setDiskLatencyMs(400, 400));

    sender.sendWindows(2, 4);
    cluster.waitUntil(() -> cluster.failingSteps.queriedWindows.contains(changedMs));
    // The next attempt waits until the leader has decoded the topology.
    cluster.getMachine(cluster.getLeaderId()).setComputeLatencyMs(2_000, 2_000);
    cluster
        .getAnalyzer(0)
        .getStateLog()
        .propose(new Command.SetTopology(larger.blobHash(), changedMs), _ -> {});
    cluster.commitRoutes(followingMs + 60_000);
    cluster.waitUntil(() -> localizer.getState().isWindowRouted(followingMs));
    cluster.simulation.runFor(100);

    assertThat(localizer.getState().isAttemptFenced()).isTrue();
    assertThat(localizer.getState().getNextWindowStartMs()).isEqualTo(changedMs);
    assertThat(cluster.failingSteps.preparedWindows).doesNotContain(followingMs);
    cluster.waitUntil(sender::isResolved);
    assertThat(cluster.verifyWindow(0, 3).status()).isEqualTo(Status.MATCH);
  }

  @Test
  void acknowledgesCountedMessagesAgainAndRefusesOthers() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender first = cluster.startSender("first", 0, 40);
    first.sendWindows(0, 2);
    cluster.waitUntil(first::isResolved);

    TestSender second = cluster.startSender();
    second.addMessage(0, 1, 9);
    second.sendWindows(-1, 2);
    cluster.waitUntil(second::isResolved);

    assertThat(second.getOutcomeCounts())
        .isEqualTo(Map.of(ACKED, 2 * 40, LATE, 1 + 3 * RACK_COUNT - 2 * 40));
    cluster.assertOfflineDigests(0, 2);
  }

  @Test
  void reportsExpiredInsteadOfLateAfterRetention() {
    PipelineCluster cluster = new PipelineCluster(3, 64 << 20, new Retention(20_000, 64 << 20, 0));
    TestSender first = cluster.startSender();
    for (int window = 0; window < 10; window++) {
      first.sendWindows(window, window + 1);
      cluster.waitUntil(first::isResolved);
    }
    cluster.simulation.runFor(5_000);

    TestSender second = cluster.startSender();
    second.sendWindows(0, 1);
    second.sendWindows(9, 10);
    cluster.waitUntil(second::isResolved);

    assertThat(second.getOutcomeCounts()).isEqualTo(Map.of(EXPIRED, RACK_COUNT, ACKED, RACK_COUNT));
    assertThat(cluster.verifyWindow(0, 0).status()).isEqualTo(Status.NOT_RETAINED);
    assertThat(cluster.verifyWindow(0, 9).status()).isEqualTo(Status.MATCH);
  }

  @Test
  void acceptsOldestWindowWhileLaterOnesFillTheMemory() {
    long maxBytes = 40_000;
    PipelineCluster cluster = new PipelineCluster(1, maxBytes, PipelineCluster.RETENTION);
    TestSender slow = cluster.startSender("slow", 0, 32);
    TestSender fast = cluster.startSender("fast", 32, 64);
    slow.advanceWatermark(0);
    cluster.simulation.runFor(1_000);
    fast.sendWindows(0, 20);
    cluster.simulation.runFor(3_000);
    assertThat(cluster.getStatistics(0).bufferedBytes()).isBetween(maxBytes / 4, maxBytes);

    slow.sendWindows(0, 20);
    cluster.waitUntil(() -> slow.isResolved() && fast.isResolved());

    assertThat(slow.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 20 * 32));
    assertThat(fast.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 20 * 32));
    cluster.assertOfflineDigests(0, 20);
  }

  @Test
  void refusesTheExcessOfWindowLargerThanTheMemory() {
    PipelineCluster cluster = new PipelineCluster(1, 4_000, PipelineCluster.RETENTION);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);

    assertThat(sender.getOutcomeCounts()).containsOnlyKeys(ACKED, LATE);
    assertThat(cluster.getStatistics(0).shedMessageCount())
        .isEqualTo((long) sender.getOutcomeCounts().get(LATE));
    cluster.assertOfflineDigests(0, 2);
  }

  @Test
  void storesSegmentsWhileAllCoresAreBusy() {
    PipelineCluster cluster = new PipelineCluster(1);
    TestSender sender = cluster.startSender();
    cluster.getMachine(0).setComputeLatencyMs(1e6, 1e6);
    for (int rack = 0; rack < RACK_COUNT; rack++) {
      sender.addMessage(rack, 0, 10_000);
    }
    sender.advanceWatermark(1);
    cluster.simulation.runFor(1_000);

    assertThat(cluster.getStatistics(0).storedSegmentBytes()).isGreaterThan(4 << 20);
  }

  @Test
  void movesShardsAwayFromBusyExporters() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    long firstAttempt = cluster.getStatistics(0).attempt();
    int window = 0;
    for (; cluster.getStatistics(0).attempt() == firstAttempt; window++) {
      assertThat(window).isLessThan(5);
      sendSkewedWindow(cluster, sender, window);
      cluster.simulation.runFor(8_000);
    }
    long[] before = listReceivedBytes(cluster);
    sendSkewedWindow(cluster, sender, window);
    long[] after = listReceivedBytes(cluster);

    long[] loads = {after[0] - before[0], after[1] - before[1], after[2] - before[2]};
    assertThat(Arrays.stream(loads).max().orElseThrow()).isLessThan(Arrays.stream(loads).sum() / 2);
    assertThat(sender.getOutcomeCounts()).containsOnlyKeys(ACKED);
  }

  private static void sendSkewedWindow(PipelineCluster cluster, TestSender sender, int window) {
    for (int device = 0; device < 16; device++) {
      String name = TestFabric.TOPOLOGY.getDeviceName(device);
      if (name.startsWith("t")) {
        sender.addMessage(Integer.parseInt(name.substring(1)), window, 25_000);
      }
    }
    sender.advanceWatermark(window + 1);
    cluster.waitUntil(sender::isResolved);
  }

  private static long[] listReceivedBytes(PipelineCluster cluster) {
    return cluster.listRunningIds().stream()
        .mapToLong(id -> cluster.getStatistics(id).receivedBytes())
        .toArray();
  }

  @Test
  void reportsExpiredAfterRetentionWhileAHolderIsDown() {
    PipelineCluster cluster = new PipelineCluster(3, 64 << 20, new Retention(20_000, 64 << 20, 0));
    TestSender first = cluster.startSender();
    for (int window = 0; window < 10; window++) {
      first.sendWindows(window, window + 1);
      cluster.waitUntil(first::isResolved);
    }
    cluster.getMachine(cluster.findPlainOwnerId()).kill();
    cluster.simulation.runFor(5_000);

    TestSender second = cluster.startSender();
    second.sendWindows(0, 1);
    cluster.waitUntil(second::isResolved);

    assertThat(second.getOutcomeCounts()).isEqualTo(Map.of(EXPIRED, RACK_COUNT));
  }

  @Test
  void shedsNothingOfAWindowThatFitsWhileLaterOnesHoldHalfOfTheMemory() {
    PipelineCluster cluster = new PipelineCluster(1, 40_000, PipelineCluster.RETENTION);
    TestSender slow = cluster.startSender();
    TestSender fast = cluster.startSender("fast", 32, 64);
    slow.advanceWatermark(0);
    cluster.simulation.runFor(1_000);
    fast.sendWindows(0, 20);
    cluster.simulation.runFor(3_000);

    for (int rack = 0; rack < RACK_COUNT; rack++) {
      slow.addMessage(rack, 0, 40);
    }
    slow.advanceWatermark(20);
    cluster.waitUntil(() -> slow.isResolved() && fast.isResolved());

    assertThat(slow.getOutcomeCounts()).isEqualTo(Map.of(ACKED, RACK_COUNT));
    assertThat(slow.ackedBatches.stream().mapToInt(batch -> batch.messages().length).sum())
        .isBetween(28_000, 36_000);
  }

  @Test
  void tellsSendersOfTheSwitchesOfAScheduledTopology() {
    PipelineCluster cluster = new PipelineCluster(1);
    TestSender sender = cluster.startSender();
    sender.sender.subscribeToExporters();
    sender.sendWindows(0, 1);
    cluster.waitUntil(
        () -> sender.isResolved() && sender.exporters.fromMsByExporter().size() == RACK_COUNT);
    long fromMs = PipelineCluster.getWindowStartMs(10);
    EncodedTopology larger = EncodedTopology.of(TestFabric.buildTopology(RACK_COUNT + 1));
    Analyzer node = cluster.getAnalyzer(0);

    node.getBlobs()
        .replicate(
            List.of(larger.blob()),
            lease ->
                node.getStateLog()
                    .propose(new Command.SetTopology(larger.blobHash(), fromMs), lease, _ -> {}),
            Assertions::fail);
    cluster.waitUntil(() -> sender.exporters.fromMsByExporter().size() > RACK_COUNT);

    assertThat(sender.exporters.fromMsByExporter().values()).containsOnlyOnce(fromMs);
  }

  @Test
  void tellsSendersTheRouteMarginOfScheduledSettings() {
    PipelineCluster cluster = new PipelineCluster(1);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);
    ObjectNode fields = Json.MAPPER.valueToTree(AnalysisSettings.DEFAULT);
    AnalysisSettings slower =
        Json.MAPPER.treeToValue(fields.put("convergence_bound_ms", 4_000), AnalysisSettings.class);

    cluster
        .getAnalyzer(0)
        .getStateLog()
        .propose(new Command.SetSettings(slower, PipelineCluster.getWindowStartMs(10)), _ -> {});
    cluster.simulation.runFor(1_000);

    assertThat(sender.sender.getRouteMarginMs()).isEqualTo(4_250);
  }
}
