package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.fabric.routes.RouteBatch;
import io.waveline.protocol.Frame.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  private final PipelineCluster cluster = new PipelineCluster(NODE_IDS.size());
  private final TestSender sender = cluster.startSender();
  private final ByteArrayOutputStream archive = new ByteArrayOutputStream();

  @BeforeEach
  void backUpTwoWindows() throws IOException {
    publishWindows(0, 2);
    TestBackups.writeArchive(cluster, archive);
  }

  @Test
  void continuesFromTheBackupWithASenderThatWasNotRestarted() throws IOException {
    cluster.getMachine(0).kill();
    publishWindows(2, 4);
    sender.ackedBatches.removeIf(
        batch -> batch.windowStartMs() >= PipelineCluster.getWindowStartMs(2));
    for (int id : NODE_IDS) {
      TestBackups.restoreDisk(cluster, id, archive.toByteArray());
    }
    NODE_IDS.forEach(cluster::startNode);

    publishWindows(4, 6);

    assertThat(sender.getOutcomeCounts())
        .isEqualTo(Map.of(Outcome.ACKED, 6 * TestFabric.RACK_COUNT));
    cluster.assertOfflineDigests(1, 6);
    assertThat(cluster.getMachine(1).getDisk().exists("restore")).isFalse();
  }

  @Test
  void keepsRoutesThatArriveBeforeTheBackupIsApplied() throws IOException {
    PipelineCluster single = new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);
    single.simulation.runFor(30_000);
    single.commitRoutes(PipelineCluster.getWindowStartMs(2));
    TestSender feed = single.startSender();
    feed.sendWindows(0, 1);
    single.waitUntil(feed::isResolved);
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    TestBackups.writeArchive(single, backup);
    long watermarkMs = PipelineCluster.getWindowStartMs(4);
    // The delay moves the feed's retries relative to the node's start.
    for (int delayMs = 0; delayMs < 500; delayMs += 25) {
      TestBackups.restoreDisk(single, 0, backup.toByteArray());
      feed.sender.addRoutes(RouteBatch.of(List.of(), watermarkMs));
      single.simulation.runFor(delayMs);

      single.startNode(0);
      single.simulation.runFor(10_000);

      assertThat(single.getAnalyzer(0).getState().getRoutingWatermarkMs()).isEqualTo(watermarkMs);
    }
  }

  @Test
  void refusesARestoredNodeInAClusterThatWasNotRestored() throws IOException {
    assertRefusesRestoreOfOneNode();
  }

  private void assertRefusesRestoreOfOneNode() throws IOException {
    TestBackups.restoreDisk(cluster, 0, archive.toByteArray());
    cluster.startNode(0);
    cluster.waitUntil(cluster.getAnalyzer(0).getRefusal()::isDone);
    assertThat(cluster.getAnalyzer(0).getRefusal().resultNow()).contains("runs without it");
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 100})
  void countsMessagesOfWindowsThatOnlyTheLostHistoryHadCommitted(int endWindow) throws IOException {
    sender.advanceWatermark(endWindow);
    cluster.waitUntil(
        () -> sender.sender.getCommittedMs() == PipelineCluster.getWindowStartMs(endWindow));
    for (int id : NODE_IDS) {
      TestBackups.restoreDisk(cluster, id, archive.toByteArray());
    }
    sender.sendWindows(endWindow - 2, endWindow);

    NODE_IDS.forEach(cluster::startNode);
    cluster.waitUntil(sender::isResolved);

    assertThat(sender.getOutcomeCounts())
        .isEqualTo(Map.of(Outcome.ACKED, 4 * TestFabric.RACK_COUNT));
    assertThat(cluster.getWindowLine(endWindow - 1).recordCount())
        .isEqualTo(4 * TestFabric.RACK_COUNT);
  }

  @Test
  void refusesASecondRestoreOnOneNode() throws IOException {
    for (int id : NODE_IDS) {
      TestBackups.restoreDisk(cluster, id, archive.toByteArray());
    }
    NODE_IDS.forEach(cluster::startNode);
    cluster.waitUntilAllOwnShards();
    archive.reset();
    TestBackups.writeArchive(cluster, archive);
    assertRefusesRestoreOfOneNode();
  }

  @Test
  void refusesATruncatedArchiveAndOtherFiles() {
    assertThatThrownBy(
            () ->
                TestBackups.restoreDisk(
                    cluster, 0, Arrays.copyOf(archive.toByteArray(), archive.size() / 2)))
        .hasMessageContaining("truncated or corrupt");
    assertThat(cluster.getMachine(0).getDisk().exists("restore")).isFalse();
    assertThatThrownBy(() -> TestBackups.restoreDisk(cluster, 0, new byte[100]))
        .hasMessageContaining("not written by");
  }

  private void publishWindows(int firstWindow, int endWindow) {
    sender.sendWindows(firstWindow, endWindow);
    cluster.waitUntil(sender::isResolved);
  }
}
