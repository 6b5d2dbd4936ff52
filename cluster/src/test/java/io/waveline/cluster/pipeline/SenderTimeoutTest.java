package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.localizer.SenderTracker;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.protocol.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class SenderTimeoutTest {
  @Test
  void grantsTheWholeGracePeriodAfterARestartOfAllNodes() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender live = cluster.startSender("live", 0, 32);
    TestSender delayed = cluster.startSender("delayed", 32, 64);
    delayed.sendWindows(0, 1);
    live.sendWindows(0, 1);
    cluster.waitUntil(delayed::isResolved);
    cluster.simulation.getMachine("delayed").pause();
    cluster.simulation.runFor(10_000);

    int restartedId = cluster.findPlainOwnerId();
    cluster.getMachine(restartedId).kill();
    cluster.startNode(restartedId);
    cluster.simulation.runFor(12_000);
    cluster.simulation.getMachine("delayed").resume();
    cluster.simulation.runFor(3_000);

    IntStream.range(0, 3).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(1_000);
    delayed.sendWindows(1, 3);
    live.sendWindows(1, 3);
    cluster.simulation.getMachine("delayed").pause();
    IntStream.range(0, 3).forEach(cluster::startNode);
    // The period starts with the first attempt, which need not include every node.
    cluster.waitUntil(
        () ->
            IntStream.range(0, 3).anyMatch(id -> cluster.getStatistics(id).ownedShardCount() > 0));
    cluster.simulation.runFor(SenderTracker.GRACE_PERIOD_MS - 1_500);
    cluster.simulation.getMachine("delayed").resume();
    cluster.waitUntil(delayed::isResolved);

    assertThat(delayed.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 3 * 32));
  }

  @Test
  void restartedLeaderResetsTheLoggedDelayOfASenderThatHasRecovered() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender live = cluster.startSender("live", 0, 32);
    TestSender delayed = cluster.startSender("delayed", 32, 64);
    delayed.sendWindows(0, 1);
    live.sendWindows(0, 1);
    cluster.waitUntil(delayed::isResolved);
    live.sendWindows(1, 2);
    cluster.simulation.runFor(7_000);
    restartNode(cluster, cluster.findPlainOwnerId());
    cluster.simulation.runFor(4_000);
    delayed.sendWindows(1, 2);
    cluster.waitUntil(delayed::isResolved);
    cluster.simulation.runFor(3_000);

    // The pause keeps the remaining process from winning the election.
    int remainingId = cluster.findPlainOwnerId();
    cluster.getMachine(remainingId).pause();
    List<Integer> restartedIds =
        cluster.listRunningIds().stream().filter(id -> id != remainingId).toList();
    restartedIds.forEach(id -> restartNode(cluster, id));
    live.sendWindows(2, 3);
    cluster.waitUntil(
        () ->
            restartedIds.stream()
                .anyMatch(id -> cluster.getAnalyzer(id).getControlLog().isLeader()));
    cluster.getMachine(remainingId).resume();
    cluster.simulation.runFor(9_000);
    delayed.sendWindows(2, 3);
    cluster.waitUntil(delayed::isResolved);

    assertThat(delayed.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 3 * 32));
  }

  @ParameterizedTest
  @CsvSource({"1500, true", "2000, true", "1500, false", "2000, false"})
  void expiresSenderDuringARollingRestart(long restartPeriodMs, boolean isDead) {
    PipelineCluster cluster = new PipelineCluster(7);
    TestSender live = startLiveAndStalledSenders(cluster);
    if (isDead) {
      cluster.simulation.getMachine("stalled").kill();
    }
    List<Integer> ownerIds =
        cluster.listRunningIds().stream()
            .filter(id -> id != cluster.getLeaderId() && id != cluster.getLocalizerId())
            .toList();

    for (int index = 0; index < 60_000 / restartPeriodMs && !live.isResolved(); index++) {
      restartNode(cluster, ownerIds.get(index % ownerIds.size()));
      cluster.simulation.runFor(restartPeriodMs);
    }

    assertThat(live.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 3 * 32));
  }

  @ParameterizedTest
  @CsvSource({"true, 3000", "false, 12000"})
  void publishesAfterAllSendersRestart(boolean knowsPreviousId, long limitMs) {
    PipelineCluster cluster = new PipelineCluster(3);
    List<TestSender> previous =
        List.of(cluster.startSender("relay0", 0, 32), cluster.startSender("relay1", 32, 64));
    previous.forEach(sender -> sender.sendWindows(0, 1));
    cluster.waitUntil(() -> previous.stream().allMatch(TestSender::isResolved));

    List<TestSender> restarted = new ArrayList<>();
    for (int index = 0; index < previous.size(); index++) {
      cluster.simulation.getMachine("relay" + index).kill();
      TestSender sender = cluster.startSender("relay" + index, 32 * index, 32 * (index + 1));
      if (knowsPreviousId) {
        sender.sender.replaceSender(previous.get(index).sender.getSenderId());
      }
      sender.sendWindows(1, 3);
      restarted.add(sender);
    }
    cluster.simulation.runFor(limitMs);

    assertThat(restarted)
        .allSatisfy(
            sender ->
                assertThat(sender.getOutcomeCounts())
                    .isEqualTo(Map.of(Frame.Outcome.ACKED, 2 * 32)));
  }

  @Test
  void expiresDeadSenderWhileEveryLeaderIsANewProcess() {
    PipelineCluster cluster = new PipelineCluster(7);
    TestSender live = startLiveAndStalledSenders(cluster);
    cluster.simulation.getMachine("stalled").kill();

    long deadlineMs = cluster.simulation.getNowMs() + 60_000;
    while (cluster.simulation.getNowMs() < deadlineMs && !live.isResolved()) {
      int localizerId = cluster.getLocalizerId();
      // The pause keeps the localizer from winning the election.
      cluster.getMachine(localizerId).pause();
      cluster.listRunningIds().stream()
          .filter(id -> id != localizerId)
          .forEach(id -> restartNode(cluster, id));
      cluster.waitUntil(
          () ->
              cluster.listRunningIds().stream()
                  .anyMatch(id -> cluster.getAnalyzer(id).getControlLog().isLeader()));
      cluster.getMachine(localizerId).resume();
      cluster.simulation.runFor(7_000);
    }

    assertThat(live.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 3 * 32));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void expiresDeadSenderWhileThreeNodesRestartBackToBack(int seed) {
    assertExpiryDuringBackToBackRestarts(seed, /* downtimeMs= */ 1_500);
  }

  @Test
  void expiresDeadSenderWhileThreeNodesRestartBackToBackInHalfASecond() {
    assertExpiryDuringBackToBackRestarts(1, /* downtimeMs= */ 500);
  }

  /** The Kafka connector is such a sender: its watermark follows its topic. */
  @Test
  void countsTheBacklogOfAConnectedSenderThatLagsByThirtySeconds() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender relay = cluster.startSender("relay", 0, 32);
    TestSender connector = startConnector(cluster, relay);

    for (int window = 1; window < 7; window++) {
      relay.sendWindows(window, window + 1);
      cluster.simulation.runFor(5_000);
    }
    connector.sendWindows(1, 7);
    cluster.waitUntil(connector::isResolved);

    assertThat(connector.getOutcomeCounts())
        .as("outcomes of the lagging sender")
        .isEqualTo(Map.of(Frame.Outcome.ACKED, 7 * 32));
  }

  @Test
  void countsAllRecordsOfASenderWithExtendedTimeoutsThatStaysThirtySecondsBehind() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender relay = cluster.startSender("relay", 0, 32);
    TestSender connector = startConnector(cluster, relay);

    for (int window = 1; window < 46; window++) {
      relay.sendWindows(window, window + 1);
      if (window > 6) {
        connector.sendWindows(window - 6, window - 5);
      }
      cluster.simulation.runFor(5_000);
    }

    assertThat(connector.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 40 * 32));
  }

  @Test
  void countsTheBacklogOfASenderWithExtendedTimeoutsThatRestartsAfterThirtySeconds() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender relay = cluster.startSender("relay", 0, 32);
    TestSender connector = startConnector(cluster, relay);
    cluster.simulation.getMachine("connector").kill();
    relay.sendWindows(1, 7);
    cluster.simulation.runFor(30_000);

    TestSender successor = cluster.startSender("connector", 32, 64);
    successor.sender.extendTimeouts();
    successor.sender.replaceSender(connector.sender.getSenderId());
    successor.sender.advanceWatermark(Frame.NO_TIME);
    cluster.simulation.runFor(12_000);
    successor.sendWindows(1, 7);
    cluster.waitUntil(successor::isResolved);

    assertThat(successor.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 6 * 32));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheExtendedTimeoutsOfAStoppedSenderAcrossAFailover(boolean areAllNodesRestarted) {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender relay = cluster.startSender("relay", 0, 32);
    TestSender connector = startConnector(cluster, relay);
    cluster.simulation.getMachine("connector").kill();
    for (int id : areAllNodesRestarted ? List.of(0, 1, 2) : List.of(cluster.getLocalizerId())) {
      cluster.getMachine(id).kill();
      cluster.startNode(id);
    }
    relay.sendWindows(1, 7);
    cluster.simulation.runFor(30_000);

    TestSender successor = cluster.startSender("connector", 32, 64);
    successor.sender.extendTimeouts();
    successor.sender.replaceSender(connector.sender.getSenderId());
    successor.sendWindows(1, 7);
    cluster.waitUntil(successor::isResolved);

    assertThat(successor.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 6 * 32));
    assertThat(cluster.getAnalyzer(0).getState().getSenders()).hasSize(2);
  }

  @Test
  void stopsWaitingForADeadSenderWithExtendedTimeoutsDespiteFrequentFailovers() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender relay = cluster.startSender("relay", 0, 32);
    startConnector(cluster, relay);
    cluster.simulation.getMachine("connector").kill();
    relay.sendWindows(1, 3);

    long deadlineMs = cluster.simulation.getNowMs() + 90_000;
    for (int id = 0;
        cluster.simulation.getNowMs() < deadlineMs && !relay.isResolved();
        id = (id + 1) % 3) {
      cluster.getMachine(id).kill();
      cluster.startNode(id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
      cluster.simulation.runFor(4_000);
    }

    assertThat(relay.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 3 * 32));
  }

  /** Until the lag ends, this has the inputs of the next test, in which it never does. */
  @Test
  @ExpectedFailure(bug = "known-9", message = "outcomes of the lagging topic")
  void countsTheBacklogOfASenderWithExtendedTimeoutsThatLagsByTwoMinutes() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender relay = cluster.startSender("relay", 0, 32);
    TestSender connector = startConnector(cluster, relay);

    relay.sendWindows(1, 3);
    cluster.simulation.runFor(120_000);
    connector.sendWindows(1, 3);
    cluster.waitUntil(connector::isResolved);

    assertThat(connector.getOutcomeCounts())
        .as("outcomes of the lagging topic")
        .isEqualTo(Map.of(Frame.Outcome.ACKED, 3 * 32));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void publishesWithinFiftySecondsWithoutASenderWithExtendedTimeouts(boolean isDead) {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender relay = cluster.startSender("relay", 0, 32);
    startConnector(cluster, relay);
    if (isDead) {
      cluster.simulation.getMachine("connector").kill();
    }

    relay.sendWindows(1, 3);
    cluster.simulation.runFor(50_000);

    assertThat(relay.getOutcomeCounts()).isEqualTo(Map.of(Frame.Outcome.ACKED, 3 * 32));
  }

  /** Returns a sender with extended timeouts, after it and {@code relay} have sent window 0. */
  private static TestSender startConnector(PipelineCluster cluster, TestSender relay) {
    TestSender connector = cluster.startSender("connector", 32, 64);
    connector.sender.extendTimeouts();
    connector.sendWindows(0, 1);
    relay.sendWindows(0, 1);
    cluster.waitUntil(connector::isResolved);
    return connector;
  }

  private static void assertExpiryDuringBackToBackRestarts(int seed, long downtimeMs) {
    PipelineCluster cluster = PipelineCluster.startWithSeed(seed, 3);
    TestSender live = startLiveAndStalledSenders(cluster);
    cluster.simulation.getMachine("stalled").kill();

    long deadlineMs = cluster.simulation.getNowMs() + 60_000;
    for (int id = 0;
        cluster.simulation.getNowMs() < deadlineMs && !live.isResolved();
        id = (id + 1) % 3) {
      cluster.getMachine(id).kill();
      cluster.simulation.runFor(downtimeMs);
      cluster.startNode(id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }

    assertThat(live.getOutcomeCounts())
        .as("outcomes after 60 s")
        .isEqualTo(Map.of(Frame.Outcome.ACKED, 3 * 32));
  }

  /** Returns a sender whose windows 1 and 2 wait for the sender on the machine "stalled". */
  private static TestSender startLiveAndStalledSenders(PipelineCluster cluster) {
    TestSender live = cluster.startSender("live", 0, 32);
    cluster.startSender("stalled", 32, 64).sendWindows(0, 1);
    live.sendWindows(0, 1);
    cluster.waitUntil(live::isResolved);
    live.sendWindows(1, 3);
    return live;
  }

  private static void restartNode(PipelineCluster cluster, int id) {
    cluster.getMachine(id).kill();
    cluster.startNode(id);
  }
}
