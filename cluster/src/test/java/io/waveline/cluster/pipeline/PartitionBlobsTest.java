package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.checkpoint.CheckpointMessages;
import io.waveline.cluster.checkpoint.Checkpoints.PartitionBlob;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.state.CheckpointLog;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.common.ContentHash;
import io.waveline.consensus.ControlLog;
import io.waveline.consensus.Lease;
import io.waveline.fabric.Topology;
import io.waveline.runtime.simulation.SimulatedDisk;
import io.waveline.window.AnalysisSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three analyzers replicate the blobs of the partitions, and nine disperse them. */
@Tag("integration")
class PartitionBlobsTest {
  /** The position of the format version in {@code control/log}. */
  private static final int LOG_VERSION_OFFSET = 8;

  private PipelineCluster cluster;
  private TestSender sender;

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void outlastTheirLeasesAndTheReplacementOfEveryDisk(int nodeCount) {
    startCluster(nodeCount);
    publishWindows(0, 2);
    assertThat(listPartitionBlobs()).isNotEmpty();
    expireLeases();

    for (int id : cluster.listRunningIds()) {
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }
    restartNodes(cluster.listRunningIds().subList(nodeCount / 2, nodeCount));
    publishWindows(2, 3);

    cluster.assertOfflineDigests(nodeCount - 1, 3);
  }

  @Test
  void areDecodedFromTheOwnZoneAndNotStoredAgain() {
    startCluster(9);
    publishWindows(0, 2);
    cluster
        .simulation
        .getNetwork()
        .setSites(
            IntStream.range(0, 3)
                .mapToObj(
                    zone ->
                        IntStream.of(zone, zone + 3, zone + 6)
                            .mapToObj(PipelineCluster::getHost)
                            .toList())
                .toList(),
            100);
    assertThat(listPartitionBlobs()).hasSizeGreaterThan(1);

    for (ContentHash hash : listPartitionBlobs()) {
      long startMs = cluster.simulation.getNowMs();
      assertThat(TestBackups.findBlob(cluster, cluster.getAnalyzer(4), hash)).isPresent();
      assertThat(cluster.simulation.getNowMs() - startMs).isLessThan(200);
      cluster.simulation.runFor(500);
      assertThat(getDisk(4).exists("blobs/" + hash)).isFalse();
    }
  }

  @Test
  void moveToTheMembersThatReplaceAllFormerOnes() {
    startCluster(3);
    publishWindows(0, 2);
    for (int id = 3; id < 6; id++) {
      int addedId = id;
      cluster.addMember(addedId);
      cluster.waitUntil(() -> cluster.getAnalyzer(0).getControlLog().isVoter(addedId));
    }
    for (int id = 0; id < 3; id++) {
      List<Boolean> results = new ArrayList<>();
      while (!results.contains(true)) {
        assertThat(results).hasSizeLessThan(10);
        int resultCount = results.size();
        cluster.simulation.runFor(5_000);
        cluster
            .getAnalyzer(5)
            .getControlLog()
            .removeMember(id, () -> results.add(true), _ -> results.add(false));
        cluster.waitUntil(() -> results.size() > resultCount);
      }
      cluster.getMachine(id).cutPower();
    }

    restartNodes(List.of(3, 4, 5));
    publishWindows(2, 3);

    cluster.assertOfflineDigests(5, 3);
  }

  @Test
  void ofOldWindowsAndAbandonedAttemptsAreDeleted() throws IOException {
    startCluster(3);
    publishWindows(0, 1);
    // The attempt ends between the first blob of the next window and its commit.
    List<Integer> ids = cluster.listRunningIds();
    List<String> namesBefore = getDisk(0).list("blobs");
    sender.sendWindows(1, 2);
    assertThat(cluster.simulation.runUntil(() -> countFiles(0) > namesBefore.size(), 10_000))
        .isTrue();
    assertThat(getState().getNextWindowStartMs()).isEqualTo(PipelineCluster.getWindowStartMs(1));
    ids.forEach(id -> cluster.getMachine(id).kill());
    // With this message, the next attempt writes other blobs.
    sender.addMessage(TestFabric.createMessage(0, 1_000, PipelineCluster.getWindowStartMs(1), 7));
    ids.forEach(cluster::startNode);
    List<ContentHash> retained = new ArrayList<>();
    for (int window = 2; window < 7; window++) {
      publishWindows(window, window + 1);
      if (window >= 4) {
        retained.addAll(getState().listLastCheckpointBlobs());
      }
    }

    expireLeases();
    expireLeases();

    retained.add(getState().getTopologyHash(Long.MAX_VALUE));
    IntStream.range(0, 7)
        .mapToObj(window -> getState().getRecentWindow(PipelineCluster.getWindowStartMs(window)))
        .forEach(window -> retained.addAll(List.of(window.verdictHash(), window.manifestHash())));
    for (int id : ids) {
      assertThat(getDisk(id).list("blobs")).map(ContentHash::parse).hasSameElementsAs(retained);
    }
  }

  @Test
  void areNotReplacedByTheFileOfAnEarlierWindow() {
    startCluster(3);
    publishWindows(0, 2);
    String stalePath = "blobs/" + listPartitionBlobs().getFirst();
    publishWindows(2, 3);
    String path = "blobs/" + listPartitionBlobs().getFirst();
    List.of(0, 1, 2).forEach(id -> cluster.getMachine(id).kill());
    for (int id : List.of(0, 1)) {
      Map<String, byte[]> files = getDisk(id).copyFiles();
      files.put(path, files.get(stalePath));
      getDisk(id).restore(files);
      cluster.startNode(id);
    }

    sender.sendWindows(3, 4);
    cluster.simulation.runFor(60_000);
    assertThat(getState().getNextWindowStartMs()).isEqualTo(PipelineCluster.getWindowStartMs(3));
    assertThat(cluster.getAnalyzer(0).findUnreadyReason().orElseThrow()).contains(path);

    cluster.startNode(2);
    cluster.waitUntil(sender::isResolved);
    cluster.assertOfflineDigests(0, 4);
  }

  @ParameterizedTest
  @CsvSource({"9, 3", "3, 9", "9, 1"})
  void areRestoredOnAnotherNumberOfAnalyzers(int formerCount, int nodeCount) throws IOException {
    startCluster(formerCount);
    publishWindows(0, 3);
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, archive);
    publishWindows(3, 5);
    String expectedDigest = cluster.getWindowLine(4).digest();

    startCluster(nodeCount);
    List<Integer> ids = cluster.listRunningIds();
    for (int id : ids) {
      TestBackups.restoreDisk(cluster, id, archive.toByteArray());
    }
    ids.forEach(cluster::startNode);
    sender.sender.close();
    sender = cluster.startSender();
    publishWindows(3, 5);

    assertThat(cluster.getWindowLine(4).digest()).isEqualTo(expectedDigest);
    assertWindowsVerify(0, 3, 5);
  }

  /** {@code verify} converts the joined input in one process, and needs a copy of every blob. */
  @Test
  void areConvertedWhenTheTopologyGainsAndLosesPartitions() {
    startCluster(9);
    publishWindows(0, 2);
    int partCount = countParts();

    setTopology(TestFabric.buildTopology(TestFabric.RACK_COUNT, rack -> "region" + rack / 8), 3);
    publishWindows(2, 5);
    assertThat(countParts()).isGreaterThan(partCount + 8);
    setTopology(TestFabric.TOPOLOGY, 5);
    publishWindows(5, 7);

    assertThat(countParts()).isEqualTo(partCount);
    assertWindowsVerify(4, 0, 7);
  }

  @Test
  void areJoinedUntilEveryMemberRetainsThem() throws IOException {
    startCluster(3);
    List<Integer> ids = cluster.listRunningIds();
    for (int id : ids) {
      cluster.getMachine(id).kill();
      getDisk(id).wipe();
    }
    ids.forEach(id -> cluster.startNode(id, CheckpointLog.MIN_LOG_VERSION - 1));
    cluster.getAnalyzer(0).getControlLog().requestFounding(ControlLog.NO_TIMEOUT);
    cluster.waitUntilAllOwnShards();
    cluster.commitRoutes(PipelineCluster.getWindowStartMs(10_000_000));
    sender.sender.close();
    sender = cluster.startSender();
    publishWindows(0, 1);
    List.of(0, 1).forEach(this::upgradeNode);
    publishWindows(1, 3);
    assertThat(listPartitionBlobs()).isEmpty();
    assertThat(getDisk(0).readAll("control/log")[LOG_VERSION_OFFSET]).isEqualTo((byte) 5);

    upgradeNode(2);
    publishWindows(3, 6);

    assertThat(listPartitionBlobs()).isNotEmpty();
    assertThat(getDisk(0).readAll("control/log")[LOG_VERSION_OFFSET]).isEqualTo((byte) 6);
    cluster.assertOfflineDigests(2, 6);
    assertWindowsVerify(2, 1, 6);
  }

  @Test
  void ofAnIdleWindowAreThoseOfTheWindowBefore() {
    startCluster(9);
    publishWindows(0, 2);
    for (int window = 2; window < 15; window++) {
      publishEmptyWindow(window);
    }
    List<ContentHash> hashes = getState().listLastCheckpointBlobs();
    for (int window = 15; window < 19; window++) {
      publishEmptyWindow(window);
    }
    assertThat(getState().listLastCheckpointBlobs()).isEqualTo(hashes);
    expireLeases();

    restartNodes(List.of(0, 1, 2, 3, 4, 5, 6));
    publishWindows(19, 21);

    cluster.assertOfflineDigests(0, 21);
  }

  /** A change of the members ends all leases, also those of blobs that await their commit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 80, 120, 160, 200, 240, 280})
  void areStoredAgainAtOnceAfterAChangeOfTheMembers(int delayMs) {
    startCluster(4);
    publishWindows(0, 1);
    cluster.getMachine(3).kill();
    publishWindows(1, 2);
    cluster.simulation.runFor(10_000);
    cluster.simulation.getNetwork().setLatencyMs(20, 20);

    sender.sendWindows(2, 8);
    cluster.simulation.runFor(300 + delayMs);
    cluster.getAnalyzer(0).getControlLog().removeMember(3, () -> {}, _ -> {});

    assertThat(cluster.simulation.runUntil(sender::isResolved, 10_000)).isTrue();
    assertThat(cluster.getAnalyzer(0).getControlLog().getMembers()).hasSize(3);
    cluster.assertOfflineDigests(0, 8);
  }

  private void startCluster(int nodeCount) {
    cluster = new PipelineCluster(nodeCount);
    sender = cluster.startSender();
  }

  private void publishWindows(int firstWindow, int endWindow) {
    sender.sendWindows(firstWindow, endWindow);
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.runFor(1_000);
  }

  private void publishEmptyWindow(int window) {
    sender.advanceWatermark(window + 1);
    cluster.waitUntil(
        () -> getState().getNextWindowStartMs() > PipelineCluster.getWindowStartMs(window));
  }

  /** Log time advances only with entries. */
  private void expireLeases() {
    ControlLog<?> log = cluster.getAnalyzer(0).getControlLog();
    long endMs = log.getLogTimeMs() + Lease.DURATION_MS + 10_000;
    while (log.getLogTimeMs() < endMs) {
      cluster
          .getAnalyzer(0)
          .getStateLog()
          .propose(new Command.SetDeliveryCursor("receiver", 1), _ -> {});
      cluster.simulation.runFor(1_000);
    }
  }

  /** Cuts the power of all nodes, and starts {@code ids} again. */
  private void restartNodes(List<Integer> ids) {
    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).cutPower());
    ids.forEach(cluster::startNode);
  }

  private void setTopology(Topology topology, int firstWindow) {
    long revision = getState().getRevision();
    cluster
        .getAnalyzer(0)
        .setTopology(
            EncodedTopology.of(topology),
            PipelineCluster.getWindowStartMs(firstWindow),
            revision,
            _ -> {});
    cluster.waitUntil(() -> getState().getRevision() > revision);
  }

  private int countParts() {
    return getState().getCheckpoints().getLastManifest().getBlobsList().stream()
        .mapToInt(PartitionBlob::getPartsCount)
        .sum();
  }

  private void upgradeNode(int id) {
    cluster.getMachine(id).kill();
    cluster.startNode(id, AnalysisSettings.ANALYSIS_VERSION);
    cluster.simulation.runFor(10_000);
  }

  private void assertWindowsVerify(int id, int firstWindow, int endWindow) {
    assertThat(IntStream.range(firstWindow, endWindow))
        .map(window -> cluster.verifyWindow(id, window).status())
        .containsOnly(Verification.Status.MATCH);
  }

  private ClusterState getState() {
    return cluster.getAnalyzer(cluster.listRunningIds().getFirst()).getState();
  }

  private SimulatedDisk getDisk(int id) {
    return cluster.getMachine(id).getDisk();
  }

  private long countFiles(int id) {
    return getDisk(id).copyFiles().keySet().stream()
        .filter(path -> path.startsWith("blobs/"))
        .count();
  }

  private List<ContentHash> listPartitionBlobs() {
    return CheckpointMessages.listBlobHashes(getState().getCheckpoints().getLastManifest());
  }
}
