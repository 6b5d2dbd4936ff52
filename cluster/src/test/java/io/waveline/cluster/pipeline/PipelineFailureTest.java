package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getHost;
import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static io.waveline.protocol.Frame.Outcome.ACKED;
import static io.waveline.protocol.Frame.Outcome.LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.localizer.SenderTracker;
import io.waveline.cluster.pipeline.verify.Verification.Status;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class PipelineFailureTest {
  private static final int CLUSTER_SIZE = 5;

  static Stream<Named<Consumer<PipelineCluster>>> listFaults() {
    return Stream.of(
        Named.of("owner killed", cluster -> cluster.getMachine(cluster.findPlainOwnerId()).kill()),
        Named.of(
            "localizer paused", cluster -> cluster.getMachine(cluster.getLocalizerId()).pause()),
        Named.of(
            "leader and localizer lose power",
            cluster ->
                List.of(cluster.getLeaderId(), cluster.getLocalizerId())
                    .forEach(id -> cluster.getMachine(id).cutPower())),
        Named.of(
            "all restart",
            cluster -> {
              IntStream.range(0, CLUSTER_SIZE).forEach(id -> cluster.getMachine(id).cutPower());
              IntStream.range(0, CLUSTER_SIZE).forEach(cluster::startNode);
            }),
        Named.of(
            "tree link cut one way",
            cluster ->
                blockHosts(
                    cluster,
                    getHost(cluster.findPlainOwnerId()),
                    getHost(cluster.getLocalizerId()))),
        Named.of(
            "localizer reaches only the leader",
            cluster ->
                cluster.listRunningIds().stream()
                    .filter(id -> id != cluster.getLeaderId() && id != cluster.getLocalizerId())
                    .forEach(
                        id -> blockHosts(cluster, getHost(cluster.getLocalizerId()), getHost(id)))),
        Named.of(
            "sender cut from an owner",
            cluster -> blockHosts(cluster, "sender", getHost(cluster.findPlainOwnerId()))),
        Named.of(
            "sender cut from the localizer",
            cluster -> blockHosts(cluster, "sender", getHost(cluster.getLocalizerId()))),
        Named.of(
            "connections reset",
            cluster ->
                cluster
                    .simulation
                    .getNetwork()
                    .resetConnections(getHost(cluster.getLocalizerId()))),
        Named.of(
            "owner's disk full",
            cluster ->
                cluster.getMachine(cluster.findPlainOwnerId()).getDisk().setCapacityBytes(0)),
        Named.of(
            "localizer's disk full",
            cluster -> cluster.getMachine(cluster.getLocalizerId()).getDisk().setCapacityBytes(0)),
        Named.of(
            "owner's disk hangs",
            cluster -> cluster.getMachine(cluster.findPlainOwnerId()).setDiskLatencyMs(1e6, 1e6)),
        Named.of(
            "localizer's disk hangs",
            cluster -> cluster.getMachine(cluster.getLocalizerId()).setDiskLatencyMs(1e6, 1e6)),
        Named.of(
            "owner's cores hang",
            cluster ->
                cluster.getMachine(cluster.findPlainOwnerId()).setComputeLatencyMs(1e6, 1e6)),
        Named.of(
            "localizer's cores hang",
            cluster -> cluster.getMachine(cluster.getLocalizerId()).setComputeLatencyMs(1e6, 1e6)));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void countsEveryMessageOnceDespite(Consumer<PipelineCluster> fault) {
    PipelineCluster cluster = new PipelineCluster(CLUSTER_SIZE);
    TestSender sender = cluster.startSender("sender", 0, RACK_COUNT);
    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);
    sender.sendWindows(2, 4);
    cluster.simulation.runFor(5);
    int observerId =
        cluster.listRunningIds().stream()
            .filter(id -> id != cluster.getLeaderId() && id != cluster.getLocalizerId())
            .toList()
            .getLast();

    fault.accept(cluster);
    sender.sendWindows(4, 6);
    cluster.waitUntil(sender::isResolved);

    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 6 * RACK_COUNT));
    cluster.assertOfflineDigests(observerId, 6);
    assertThat(cluster.verifyWindow(observerId, 3).status()).isEqualTo(Status.MATCH);
  }

  @Test
  void carriesOnWithoutAnyCopyOfSegmentAndNeverCallsItsMessagesLate() {
    PipelineCluster cluster = new PipelineCluster(7);
    TestSender first = cluster.startSender();
    first.sendWindows(0, 2);
    cluster.waitUntil(first::isResolved);
    IntStream.range(0, 3).forEach(id -> cluster.getMachine(id).kill());

    TestSender second = cluster.startSender();
    first.sendWindows(2, 4);
    second.sendWindows(0, 4);
    cluster.waitUntil(first::isResolved);
    cluster.simulation.runFor(10_000);
    assertThat(second.isResolved()).isFalse();
    assertThat(cluster.verifyWindow(6, 1).status()).isEqualTo(Status.UNAVAILABLE);

    cluster.startNode(0);
    cluster.waitUntil(second::isResolved);
    assertThat(second.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 4 * RACK_COUNT));
    cluster.assertOfflineDigests(0, 4);
  }

  @Test
  void acknowledgesOnlyTimelyBatchesWithoutAnyCopyOfTheirIndex() {
    PipelineCluster cluster = new PipelineCluster(7);
    TestSender sender = cluster.startSender("relay", 0, RACK_COUNT);
    TestSender slower = cluster.startSender("slower", 0, 0);
    slower.advanceWatermark(1);
    sender.sendWindows(0, 2);
    cluster.simulation.runFor(5_000);
    IntStream.range(0, 7).forEach(id -> blockHosts(cluster, PipelineCluster.getHost(id), "relay"));
    slower.advanceWatermark(2);
    cluster.simulation.runFor(1_000);
    IntStream.range(0, 3).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.getNetwork().heal();
    cluster.waitUntil(sender::isResolved);
    cluster.assertOfflineDigests(6, 2);

    IntStream.range(0, RACK_COUNT).forEach(rack -> sender.addMessage(rack, 1, 5));
    sender.advanceWatermark(2);
    cluster.simulation.runFor(10_000);
    assertThat(sender.isResolved()).isFalse();
    cluster.startNode(0);
    cluster.waitUntil(sender::isResolved);
    assertThat(sender.getOutcomeCounts())
        .isEqualTo(Map.of(ACKED, 2 * RACK_COUNT, LATE, RACK_COUNT));
  }

  @Test
  void replacesDedicatedLocalizerWhoseCoresHang() {
    PipelineCluster cluster = new PipelineCluster(16);
    TestSender sender = cluster.startSender();
    assertThat(cluster.getStatistics(cluster.getLocalizerId()).ownedShardCount()).isZero();
    cluster.getMachine(cluster.getLocalizerId()).setComputeLatencyMs(1e6, 1e6);
    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);

    cluster.assertOfflineDigests(cluster.getLeaderId(), 2);
  }

  @Test
  void takesRolesFromSlowNodesBeforeAnyWindowWaitsForThem() {
    PipelineCluster cluster = new PipelineCluster(CLUSTER_SIZE);
    List<Integer> slowIds = List.of(cluster.getLocalizerId(), cluster.findPlainOwnerId());
    slowIds.forEach(id -> cluster.getMachine(id).setComputeLatencyMs(1_000, 2_000));
    cluster.simulation.runFor(5_000);

    assertThat(cluster.getLocalizerId()).isNotIn(slowIds);
    assertThat(slowIds).allMatch(id -> cluster.getStatistics(id).ownedShardCount() == 0);
  }

  @Test
  void storesNothingAgainWhenShardsMoveAndVerifiesWithoutTheirMessages() {
    PipelineCluster cluster = new PipelineCluster(3);
    int returningId = cluster.findPlainOwnerId();
    cluster.getMachine(returningId).kill();
    cluster.simulation.runFor(2_000);
    TestSender dying = cluster.startSender("dying", 0, 0);
    for (int index = 0; index < 2 * RACK_COUNT; index++) {
      dying.addMessage(index % RACK_COUNT, 0, 6_000 + index);
    }
    cluster.simulation.runFor(2_000);
    cluster.simulation.getMachine("dying").kill();
    long storedBytes = cluster.getStatistics(cluster.getLeaderId()).storedSegmentBytes();

    cluster.startNode(returningId);
    cluster.waitUntilAllOwnShards();
    cluster.simulation.runFor(2_000);
    assertThat(cluster.getStatistics(cluster.getLeaderId()).storedSegmentBytes())
        .isGreaterThan(3 << 20)
        .isEqualTo(storedBytes);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);

    assertThat(cluster.verifyWindow(returningId, 0).status()).isEqualTo(Status.MATCH);
  }

  @Test
  void keepsBatchesOfShardsThatDidNotMove() {
    PipelineCluster cluster = new PipelineCluster(CLUSTER_SIZE);
    TestSender waiting = cluster.startSender("waiting", 0, 0);
    waiting.advanceWatermark(0);
    cluster.simulation.runFor(1_000);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 2);
    cluster.simulation.runFor(1_000);
    long receivedBytes = sumReceivedBytes(cluster);

    cluster.getMachine(cluster.findPlainOwnerId()).kill();
    waiting.advanceWatermark(2);
    cluster.waitUntil(sender::isResolved);

    assertThat(sumReceivedBytes(cluster)).isEqualTo(receivedBytes);
    cluster.assertOfflineDigests(cluster.getLeaderId(), 2);
  }

  @Test
  void replacesCopiesOnAbsentHolderBeforeAcknowledging() {
    PipelineCluster cluster = new PipelineCluster(CLUSTER_SIZE);
    TestSender sender = cluster.startSender();
    // Large enough for a segment that is stored before the freeze.
    IntStream.range(0, 12).forEach(index -> sender.addMessage(0, 0, 30_000 + index));
    cluster.simulation.runFor(1_000);
    int ownerId =
        cluster.listRunningIds().stream()
            .filter(id -> cluster.getStatistics(id).bufferedBytes() > 0)
            .findFirst()
            .orElseThrow();
    int holderId =
        listSegmentHolderIds(cluster).stream()
            .filter(id -> id != ownerId)
            .findFirst()
            .orElseThrow();

    cluster.getMachine(holderId).kill();
    sender.advanceWatermark(1);
    cluster.waitUntil(sender::isResolved);

    assertThat(listSegmentHolderIds(cluster)).hasSizeGreaterThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesBeforeCopiesButAcknowledgesAfterThem(boolean ownerFails) {
    PipelineCluster cluster = new PipelineCluster(CLUSTER_SIZE);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.runFor(1_000);
    cluster
        .listRunningIds()
        .forEach(id -> cluster.getMachine(id).getDisk().setFailingPrefix("segments/"));

    sender.sendWindows(1, 2);
    cluster.simulation.runFor(1_000);
    assertThat(cluster.getWindowLine(1).recordCount()).isEqualTo(4 * RACK_COUNT);
    if (ownerFails) {
      cluster.getMachine(cluster.findPlainOwnerId()).kill();
    }
    cluster.simulation.runFor(15_000);
    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(ACKED, RACK_COUNT));

    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).getDisk().setFailingPrefix(null));
    cluster.waitUntil(sender::isResolved);
    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 2 * RACK_COUNT));
    assertThat(cluster.verifyWindow(cluster.getLeaderId(), 1).status()).isEqualTo(Status.MATCH);
  }

  @Test
  void repairsCodedSegmentsUntilAllDisksWereReplacedInPairs() {
    PipelineCluster cluster = new PipelineCluster(6);
    cluster.erasureCoding = true;
    IntStream.range(0, 6).forEach(id -> cluster.getMachine(id).kill());
    IntStream.range(0, 6).forEach(cluster::startNode);
    cluster.waitUntilAllOwnShards();
    TestSender sender = cluster.startSender();
    IntStream.range(0, RACK_COUNT).forEach(rack -> sender.addMessage(rack, 0, 1_000));
    sender.advanceWatermark(1);
    cluster.waitUntil(sender::isResolved);
    assertThat(
            IntStream.range(0, 6)
                .mapToLong(id -> cluster.getStatistics(id).storedSegmentBytes())
                .sum())
        .isLessThan(sumReceivedBytes(cluster) * 16 / 10);

    for (List<Integer> ids : List.of(List.of(0, 1), List.of(2, 3), List.of(4, 5))) {
      for (int id : ids) {
        cluster.getMachine(id).kill();
        cluster.getMachine(id).getDisk().wipe();
        cluster.startNode(id);
      }
      cluster.simulation.runFor(45_000);
    }

    assertThat(cluster.verifyWindow(0, 0).status()).isEqualTo(Status.MATCH);
  }

  @Test
  void repairsSegmentsUntilEveryDiskWasReplaced() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);

    for (int id = 0; id < 3; id++) {
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
      cluster.simulation.runFor(45_000);
      assertThat(cluster.getStatistics(id).repairedSegmentCount()).isPositive();
    }

    assertThat(cluster.verifyWindow(0, 1).status()).isEqualTo(Status.MATCH);
  }

  @Test
  void stopsWaitingForSilentSenderAndWaitsAgainAfterItsReturn() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender live = cluster.startSender("live", 0, 32);
    TestSender cut = cluster.startSender("cut", 32, 64);
    cut.advanceWatermark(0);
    cluster.simulation.runFor(1_000);
    cluster.simulation.getNetwork().isolate(List.of("cut"));
    cut.sendWindows(0, 2);
    live.sendWindows(0, 2);
    cluster.simulation.runFor(SenderTracker.GRACE_PERIOD_MS - 1_000);
    assertThat(live.getOutcomeCounts()).isEmpty();
    cluster.waitUntil(live::isResolved);

    cluster.simulation.getNetwork().heal();
    cluster.waitUntil(cut::isResolved);
    live.sendWindows(2, 3);
    cluster.simulation.runFor(5_000);
    cut.sendWindows(2, 3);
    cluster.waitUntil(cut::isResolved);

    assertThat(cut.getOutcomeCounts()).isEqualTo(Map.of(LATE, 2 * 32, ACKED, 32));
    cluster.assertOfflineDigests(0, 3);
  }

  @Test
  void remembersStalledSenderAfterLosingLeaderAndLocalizer() {
    PipelineCluster cluster = new PipelineCluster(CLUSTER_SIZE);
    TestSender live = cluster.startSender("live", 0, 32);
    cluster.startSender("stalled", 32, 64).advanceWatermark(0);
    cluster.simulation.runFor(1_000);
    live.sendWindows(0, 2);
    cluster.simulation.runFor(SenderTracker.STALL_TIMEOUT_MS - 2_000);
    assertThat(live.getOutcomeCounts()).isEmpty();

    List.of(cluster.getLeaderId(), cluster.getLocalizerId())
        .forEach(id -> cluster.getMachine(id).cutPower());
    cluster.simulation.runFor(15_000);

    assertThat(live.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 2 * 32));
  }

  @Test
  void publishesBacklogOfAllSendersAfterLosingTheMajority() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender early = cluster.startSender("early", 0, 32);
    TestSender delayed = cluster.startSender("delayed", 32, 64);
    delayed.advanceWatermark(0);
    cluster.simulation.runFor(1_000);
    int survivorId = cluster.getLocalizerId();
    List<Integer> failedIds =
        cluster.listRunningIds().stream().filter(id -> id != survivorId).toList();
    failedIds.forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.getMachine("delayed").pause();
    early.sendWindows(0, 12);
    cluster.simulation.runFor(60_000);
    assertThat(cluster.getAnalyzer(survivorId).getState().getLastWindow()).isNull();

    cluster.simulation.getMachine("delayed").resume();
    delayed.sendWindows(0, 12);
    failedIds.forEach(cluster::startNode);
    cluster.waitUntil(() -> early.isResolved() && delayed.isResolved());

    assertThat(delayed.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 12 * 32));
    cluster.assertOfflineDigests(survivorId, 12);
  }

  private static List<Integer> listSegmentHolderIds(PipelineCluster cluster) {
    return cluster.listRunningIds().stream()
        .filter(id -> cluster.getStatistics(id).storedSegmentBytes() > 7 << 19)
        .toList();
  }

  private static long sumReceivedBytes(PipelineCluster cluster) {
    return cluster.listRunningIds().stream()
        .mapToLong(id -> cluster.getStatistics(id).receivedBytes())
        .sum();
  }

  private static void blockHosts(PipelineCluster cluster, String source, String target) {
    cluster.simulation.getNetwork().block(List.of(source), List.of(target));
  }
}
