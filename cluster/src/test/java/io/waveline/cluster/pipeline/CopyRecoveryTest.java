package io.waveline.cluster.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.common.IpAddress;
import io.waveline.consensus.ControlCluster;
import io.waveline.consensus.ControlLog;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.runtime.Disk;
import io.waveline.storage.segment.Retention;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class CopyRecoveryTest {
  private static final int WINDOW_COUNT = 30;

  @Test
  void keepsHistoryWhenTheOnlyMemberIsReplaced() {
    PipelineCluster cluster = new PipelineCluster(1);
    publishWindows(cluster);
    cluster.simulation.getNetwork().setLatencyMs(100, 100);
    cluster.addMember();
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getControlLog().isVoter(1));
    removeAndStop(cluster, 1, 0);
    assertWindowsVerify(cluster, 1);
  }

  @Test
  void keepsSegmentsWhenEachDiskIsLostAsSoonAsThePreviousNodeIsReady() {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    cluster.simulation.getNetwork().setLatencyMs(100, 100);
    for (int id : List.of(0, 1, 2)) {
      long storedBytes = cluster.getStatistics(id).storedSegmentBytes();
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
      assertThat(cluster.getStatistics(id).storedSegmentBytes())
          .isGreaterThanOrEqualTo(storedBytes);
    }
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void recoversCopiesThatWereHeldInPlaceOfOtherMembers() {
    PipelineCluster cluster = new PipelineCluster(5, 1, 64 << 20, PipelineCluster.RETENTION);
    cluster.commitRoutes(PipelineCluster.getWindowStartMs(WINDOW_COUNT + 1));
    List.of(0, 4).forEach(id -> cluster.getMachine(id).getDisk().setFailingPrefix("segments"));
    publishWindows(cluster);
    for (int id : List.of(1, 2, 3)) {
      replaceDisk(cluster, id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void fetchesThroughTheLeaderWhileBothOtherHoldersAreUnreachable() {
    PipelineCluster cluster = new PipelineCluster(5);
    publishWindows(cluster);
    assertThat(cluster.getLeaderId()).isZero();
    cluster
        .simulation
        .getNetwork()
        .partition(
            List.of(ControlCluster.getHost(1)),
            List.of(ControlCluster.getHost(2), ControlCluster.getHost(3)));

    long storedBytes = cluster.getStatistics(1).storedSegmentBytes();

    replaceDisk(cluster, 1);

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(1)::isReady, 40_000)).isTrue();
    assertThat(cluster.getStatistics(1).storedSegmentBytes()).isGreaterThanOrEqualTo(storedBytes);
    List.of(2, 3).forEach(id -> cluster.getMachine(id).cutPower());
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void recoversDiskWhileTheLinkToAnotherFollowerIsCut() {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    assertThat(cluster.getAnalyzer(0).getControlLog().isLeader()).isTrue();
    long storedBytes = cluster.getStatistics(1).storedSegmentBytes();
    cluster.getMachine(1).kill();
    cluster.getMachine(1).getDisk().wipe();
    cluster
        .simulation
        .getNetwork()
        .partition(List.of(ControlCluster.getHost(1)), List.of(ControlCluster.getHost(2)));

    cluster.startNode(1);

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(1)::isReady, 40_000)).isTrue();
    assertThat(cluster.getStatistics(1).storedSegmentBytes()).isGreaterThanOrEqualTo(storedBytes);
  }

  @Test
  void refillsDisksThatAreEmptiedWhileTheirNodesRun() {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    for (int id : List.of(0, 1, 2)) {
      cluster.getMachine(id).getDisk().wipe();
      assertThat(cluster.simulation.runUntil(() -> !cluster.getAnalyzer(id).isReady(), 4_000))
          .isTrue();
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void keepsErasureCodedSegmentsWhenSixMembersShrinkToTwo() {
    PipelineCluster cluster = new PipelineCluster(6);
    publishErasureCodedWindows(cluster);
    List.of(5, 4, 3, 2)
        .forEach(
            id -> {
              removeAndStop(cluster, 0, id);
              cluster.simulation.runFor(5_000);
            });
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void refusesToRemoveOneOfTheLastFourFragmentHolders() {
    PipelineCluster cluster = new PipelineCluster(6);
    publishErasureCodedWindows(cluster);
    List.of(4, 5).forEach(id -> cluster.getMachine(id).cutPower());
    cluster.simulation.runFor(10_000);

    assertThat(removeMember(cluster, 0, 3).getFirst()).contains("unreachable members {4, 5}");
    List.of(5, 4, 3).forEach(id -> removeAndStop(cluster, 0, id));

    assertWindowsVerify(cluster, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToRemoveALiveHolderWhileNewDisksAwaitAnAbsentOne(boolean removesAbsentHolder) {
    PipelineCluster cluster = startClusterWithTwoAwaitingDisks();

    assertThat(removeMember(cluster, 0, 3).getFirst()).contains("unreachable members {6}");

    if (removesAbsentHolder) {
      removeAndStop(cluster, 0, 6);
      removeAndStop(cluster, 0, 3);
    } else {
      cluster.startNode(6);
      List.of(4, 5).forEach(id -> cluster.waitUntil(cluster.getAnalyzer(id)::isReady));
      removeAndStop(cluster, 0, 3);
      assertWindowsVerify(cluster, 0);
    }
  }

  /** No disk is new, so no node repeats its pass unless the leader requests it. */
  @Test
  void refusesToRemoveALiveHolderUntilOneOfThreeAbsentHoldersReturns() {
    PipelineCluster cluster = new PipelineCluster(8);
    publishErasureCodedWindows(cluster);
    List.of(5, 6, 7).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(10_000);

    assertThat(removeMember(cluster, 0, 4).getFirst()).contains("unreachable members {5, 6, 7}");

    cluster.startNode(5);
    cluster.waitUntil(cluster.getAnalyzer(5)::isReady);
    removeAndStop(cluster, 0, 4);
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void refusesToRemoveALearnerThatIsOneOfTheLastFourFragmentHolders() {
    PipelineCluster cluster = new PipelineCluster(5);
    publishErasureCodedWindows(cluster);
    cluster.addMember();
    cluster.getAnalyzer(5).getControlLog().addCopyStore(onFinished -> onFinished.accept(false));
    cluster.simulation.runFor(20_000);
    TestSender sender = cluster.startSender();
    sender.sendWindows(WINDOW_COUNT, WINDOW_COUNT + 2);
    cluster.waitUntil(sender::isResolved);
    List.of(3, 4).forEach(id -> cluster.getMachine(id).cutPower());
    cluster.simulation.runFor(10_000);
    assertThat(cluster.getAnalyzer(0).getControlLog().isVoter(5)).isFalse();

    assertThat(removeMember(cluster, 0, 5).getFirst()).contains("unreachable members {3, 4}");

    List.of(4, 5).forEach(id -> removeAndStop(cluster, 0, id));
    assertThat(cluster.verifyWindow(0, WINDOW_COUNT + 1).status())
        .isEqualTo(Verification.Status.MATCH);
  }

  /** With five members the holders make whole copies, and each has one of the fragments itself. */
  @Test
  void refusesToRemoveOneOfThreeReachableFragmentHoldersAmongFiveMembers() {
    PipelineCluster cluster = new PipelineCluster(6);
    publishErasureCodedWindows(cluster);
    List.of(3, 4, 5).forEach(id -> cluster.getMachine(id).kill());
    corruptSegments(cluster, 4);
    cluster.startNode(4);
    cluster.simulation.runFor(10_000);
    removeAndStop(cluster, 0, 5);

    // Member 4 has no fragment, and its own result does not count for its removal.
    assertThat(removeMember(cluster, 0, 4).getFirst()).contains("unreachable members {3}");
    assertThat(removeMember(cluster, 0, 2).getFirst()).contains("unreachable members {3}");

    cluster.startNode(3);
    cluster.waitUntil(cluster.getAnalyzer(3)::isReady);
    removeAndStop(cluster, 0, 2);
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void doesNotTakeTheOldestWindowOfAnAddedMemberForItsRetentionLimit() {
    PipelineCluster cluster = new PipelineCluster(6);
    publishErasureCodedWindows(cluster);
    cluster.getMachine(5).kill();
    cluster.simulation.runFor(10_000);
    for (int id : List.of(3, 4)) {
      Map<String, byte[]> files = cluster.getMachine(id).getDisk().copyFiles();
      files.keySet().stream()
          .filter(path -> path.startsWith("segments/"))
          .forEach(cluster.getMachine(id).getDisk()::delete);
    }
    cluster.simulation.runFor(10_000);
    cluster.addMember();
    cluster.waitUntil(cluster.getAnalyzer(6)::isReady);
    cluster.simulation.runFor(10_000);
    TestSender sender = cluster.startSender();
    sender.sendWindows(WINDOW_COUNT, WINDOW_COUNT + 2);
    cluster.waitUntil(sender::isResolved);

    assertThat(removeMember(cluster, 0, 2).getFirst()).contains("unreachable members {5}");

    assertNodesStayUnready(cluster, List.of(3, 4));
  }

  @Test
  void copiesSegmentsBeforeARemovalWhenTheSameMembersFailAgain() {
    PipelineCluster cluster = new PipelineCluster(7);
    List<Integer> failingIds = List.of(4, 5);
    failingIds.forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(1_000);
    removeAndStop(cluster, 0, 6);
    failingIds.forEach(cluster::startNode);
    cluster.simulation.runFor(20_000);
    publishWindows(cluster);
    failingIds.forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(1_000);

    removeAndStop(cluster, 0, 3);

    assertWindowsVerify(cluster, 0);
  }

  @Test
  void copiesSegmentsBeforeTheirLastLiveHolderIsRemoved() {
    PipelineCluster cluster = new PipelineCluster(6);
    publishWindows(cluster);
    List.of(4, 5).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(1_000);

    removeAndStop(cluster, 0, 3);

    assertWindowsVerify(cluster, 0);
  }

  @Test
  void repairsDifferentFragmentsOnMembersWhoseIdsDifferByAThousand() {
    PipelineCluster cluster = new PipelineCluster(5);
    cluster.addMember(1_001);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getControlLog().isVoter(1_001));
    publishErasureCodedWindows(cluster);

    for (List<Integer> ids : List.of(List.of(1, 1_001), List.of(2, 3))) {
      cluster.simulation.getNetwork().setLatencyMs(50, 50);
      ids.forEach(id -> replaceDisk(cluster, id));
      ids.forEach(id -> cluster.waitUntil(cluster.getAnalyzer(id)::isReady));
    }

    assertWindowsVerify(cluster, 0);
  }

  @Test
  void fetchesFragmentsBeforeItHasLoadedTheTopology() {
    PipelineCluster cluster = new PipelineCluster(6);
    publishErasureCodedWindows(cluster);
    TopologyBuilder builder = new TopologyBuilder();
    builder
        .addDevice(new Device("t", "tor", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0))
        .addDevice(Device.ofHost("h", "", IpAddress.ofIpv4(0x0a00_0001)))
        .addLink(new Link("edge", "h", 1, "t", 1, 25));
    new ClusterWrites(cluster)
        .setTopology(builder.build(), PipelineCluster.getWindowStartMs(WINDOW_COUNT));
    // A snapshot replaces the entries of the attempts that had the configured topology.
    for (int entry = 0; entry < 450; entry++) {
      cluster.commitRoutes(0);
      cluster.simulation.runFor(50);
    }
    // The running nodes have decoded the topology, and the restarted ones cannot load it.
    String path = "blobs/" + cluster.getAnalyzer(0).getState().getTopologyHash(Long.MAX_VALUE);
    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).getDisk().delete(path));

    for (int id = 1; id <= 3; id++) {
      replaceDisk(cluster, id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }

    assertWindowsVerify(cluster, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newDiskIsUnreadyUntilAbsentFragmentHoldersReturnOrAreRemoved(boolean removesHolders) {
    PipelineCluster cluster = new PipelineCluster(7);
    publishErasureCodedWindows(cluster);
    List<Integer> absentIds = List.of(5, 6);
    absentIds.forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(10_000);

    replaceDisk(cluster, 4);

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(4)::isReady, 40_000)).isFalse();
    TestSender sender = cluster.startSender();
    sender.sendWindows(WINDOW_COUNT, WINDOW_COUNT + 1);
    cluster.waitUntil(sender::isResolved);
    absentIds.forEach(removesHolders ? id -> removeAndStop(cluster, 0, id) : cluster::startNode);
    cluster.waitUntil(cluster.getAnalyzer(4)::isReady);
    if (!removesHolders) {
      List.of(2, 3).forEach(id -> cluster.getMachine(id).kill());
      assertWindowsVerify(cluster, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newDiskWaitsForTheOtherAbsentHolderAfterOneIsRemoved(boolean restartsNode) {
    PipelineCluster cluster = new PipelineCluster(7);
    publishErasureCodedWindows(cluster);
    List.of(5, 6).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(10_000);
    replaceDisk(cluster, 4);
    cluster.simulation.runFor(40_000);

    removeAndStop(cluster, 0, 5);
    if (restartsNode) {
      cluster.getMachine(4).kill();
      cluster.startNode(4);
    }

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(4)::isReady, 40_000)).isFalse();
    cluster.startNode(6);
    cluster.waitUntil(cluster.getAnalyzer(4)::isReady);
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void newDiskWaitsForTheAbsentHolderIfAnotherWasRemovedBeforeItsStart() {
    PipelineCluster cluster = new PipelineCluster(7);
    publishErasureCodedWindows(cluster);
    List.of(4, 5, 6).forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(10_000);
    removeAndStop(cluster, 0, 5);

    replaceDisk(cluster, 4);

    assertNodesStayUnready(cluster, List.of(4));
    cluster.startNode(6);
    cluster.waitUntil(cluster.getAnalyzer(4)::isReady);
    replaceDisk(cluster, 3);
    cluster.waitUntil(cluster.getAnalyzer(3)::isReady);
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void newDiskDoesNotWaitForSegmentsThatRetentionHasPartlyDeleted() {
    PipelineCluster cluster =
        new PipelineCluster(7, 64 << 20, new Retention(3_600_000, 56 << 10, 0));
    publishErasureCodedWindows(cluster);
    TestSender sender = cluster.startSender();
    for (int window = WINDOW_COUNT; window < 2 * WINDOW_COUNT; window++) {
      sender.sendWindows(window, window + 1);
      cluster.waitUntil(sender::isResolved);
    }
    assertThat(cluster.verifyWindow(0, WINDOW_COUNT).status())
        .isEqualTo(Verification.Status.NOT_RETAINED);
    cluster.getMachine(6).kill();
    cluster.simulation.runFor(10_000);

    for (int id : List.of(3, 4, 5)) {
      replaceDisk(cluster, id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }

    assertThat(cluster.verifyWindow(0, 2 * WINDOW_COUNT - 1).status())
        .isEqualTo(Verification.Status.MATCH);
  }

  /** With two failing disks, an origin leaves four fragments behind and stores whole copies. */
  @Test
  void newDiskDoesNotWaitForFragmentsThatWholeCopiesHaveReplaced() {
    PipelineCluster cluster = new PipelineCluster(6);
    List.of(4, 5).forEach(id -> cluster.getMachine(id).getDisk().setFailingPrefix("segments"));
    publishErasureCodedWindows(cluster);
    cluster.getMachine(5).kill();
    cluster.simulation.runFor(10_000);

    replaceDisk(cluster, 3);

    cluster.waitUntil(cluster.getAnalyzer(3)::isReady);
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void keepsTheMessagesOfAPartlyStoredSegmentThatNewDisksDidNotWaitFor() {
    PipelineCluster cluster = new PipelineCluster(7);
    TestSender sender = killOwnerOfPartlyStoredSegment(cluster);
    cluster.simulation.getMachine("sender1").pause();
    cluster.simulation.runFor(10_000);
    replaceDisk(cluster, 5);
    cluster.waitUntil(cluster.getAnalyzer(5)::isReady);
    replaceDisk(cluster, 0);
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);

    cluster.simulation.getMachine("sender1").resume();
    cluster.waitUntil(sender::isResolved);

    assertThat(cluster.getAnalyzer(5).isReady()).as("readiness after the commit").isTrue();
    cluster.assertOfflineDigests(5, WINDOW_COUNT + 2);
    assertThat(cluster.verifyWindow(5, WINDOW_COUNT + 1).status())
        .isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void newDiskDoesNotWaitForAPartlyStoredSegmentIfCopiesFinishedAfterTheCommit() {
    PipelineCluster cluster = new PipelineCluster(7);
    TestSender sender = killOwnerOfPartlyStoredSegment(cluster);
    List.of(1, 2).forEach(id -> cluster.getMachine(id).setDiskLatencyMs(1_000, 1_000));
    cluster.waitUntil(sender::isResolved);
    List.of(1, 2).forEach(id -> cluster.getMachine(id).setDiskLatencyMs(1, 1));
    cluster.simulation.runFor(10_000);

    replaceDisk(cluster, 5);

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(5)::isReady, 60_000))
        .as("readiness of the new disk")
        .isTrue();
    removeAndStop(cluster, 0, 4);
    assertThat(cluster.verifyWindow(0, WINDOW_COUNT + 1).status())
        .isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void newDiskDoesNotWaitForAListedSegmentWhoseMessagesWereRepeated() {
    PipelineCluster cluster = new PipelineCluster(7);
    TestSender sender = commitWindowBeforeItsCopies(cluster);
    cluster.getMachine(6).kill();
    List.of(3, 4).forEach(id -> cluster.getMachine(id).cutPower());
    for (int id : List.of(3, 4)) {
      cluster.getMachine(id).setDiskLatencyMs(1, 1);
      cluster.startNode(id);
    }
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.runFor(10_000);

    replaceDisk(cluster, 3);

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(3)::isReady, 60_000)).isTrue();
    assertThat(cluster.verifyWindow(0, WINDOW_COUNT).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void newDisksWaitForASegmentThatWasAcknowledgedAfterTheCommit() {
    PipelineCluster cluster = new PipelineCluster(7);
    enableErasureCoding(cluster);
    List.of(1, 2).forEach(id -> cluster.getMachine(id).setDiskLatencyMs(1_000, 1_000));
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);
    List.of(1, 2).forEach(id -> cluster.getMachine(id).setDiskLatencyMs(1, 1));
    cluster.getMachine(6).kill();

    List.of(4, 5).forEach(id -> replaceDisk(cluster, id));

    assertNodesStayUnready(cluster, List.of(4, 5));
    cluster.startNode(6);
    List.of(4, 5).forEach(id -> cluster.waitUntil(cluster.getAnalyzer(id)::isReady));
    assertThat(cluster.verifyWindow(0, 0).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void newDiskDoesNotWaitForASegmentThatItsFailedOwnerHadPartlyStored() {
    PipelineCluster cluster = new PipelineCluster(7);
    TestSender sender = killOwnerOfPartlyStoredSegment(cluster);
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.runFor(10_000);

    replaceDisk(cluster, 5);

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(5)::isReady, 40_000)).isTrue();
    removeAndStop(cluster, 0, 4);
    assertWindowsVerify(cluster, 0);
    assertThat(cluster.verifyWindow(0, WINDOW_COUNT + 1).status())
        .isEqualTo(Verification.Status.MATCH);
  }

  /** A new window gives the new disks segments, which must not be taken for their retention. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoNewDisksAreUnreadyUntilTheAbsentHolderReturnsOrIsRemoved(boolean removesHolder) {
    PipelineCluster cluster = new PipelineCluster(7);
    publishErasureCodedWindows(cluster);
    cluster.getMachine(6).kill();
    cluster.simulation.runFor(10_000);
    List<Integer> replacedIds = List.of(4, 5);

    replacedIds.forEach(id -> replaceDisk(cluster, id));

    assertNodesStayUnready(cluster, replacedIds);
    TestSender sender = cluster.startSender();
    sender.sendWindows(WINDOW_COUNT, WINDOW_COUNT + 1);
    cluster.waitUntil(sender::isResolved);
    cluster.getMachine(4).kill();
    cluster.startNode(4);
    assertNodesStayUnready(cluster, replacedIds);
    if (removesHolder) {
      removeAndStop(cluster, 0, 6);
    } else {
      cluster.startNode(6);
    }
    replacedIds.forEach(id -> cluster.waitUntil(cluster.getAnalyzer(id)::isReady));
    if (!removesHolder) {
      List.of(2, 3).forEach(id -> cluster.getMachine(id).kill());
      assertWindowsVerify(cluster, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newDiskWaitsForTheAbsentHolderIfAnotherDiskFailsDuringItsCatchUp(boolean corruptsDisk) {
    PipelineCluster cluster = new PipelineCluster(7);
    publishErasureCodedWindows(cluster);
    cluster.getMachine(6).kill();
    cluster.simulation.runFor(10_000);
    cluster.simulation.getNetwork().setLatencyMs(100, 100);
    replaceDisk(cluster, 4);
    cluster.waitUntil(() -> cluster.getStatistics(4).storedSegmentBytes() > 0);

    if (corruptsDisk) {
      corruptSegments(cluster, 5);
    } else {
      cluster.getMachine(5).getDisk().wipe();
    }

    assertNodesStayUnready(cluster, List.of(4));
    cluster.startNode(6);
    List.of(4, 5).forEach(id -> cluster.waitUntil(cluster.getAnalyzer(id)::isReady));
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void newDiskBecomesReadyWhileOneFragmentHolderIsAbsent() {
    PipelineCluster cluster = new PipelineCluster(7);
    publishErasureCodedWindows(cluster);
    cluster.getMachine(6).kill();

    for (int id : List.of(3, 4, 5)) {
      replaceDisk(cluster, id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }

    assertWindowsVerify(cluster, 0);
  }

  /** The ids 39 and 250 start their searches for an unused index at the same one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesAFragmentThatEqualsThatOfAnAbsentHolder(boolean restartsHolder) {
    PipelineCluster cluster = new PipelineCluster(5);
    cluster.addMember(250);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getControlLog().isVoter(250));
    publishErasureCodedWindows(cluster);
    replaceDisk(cluster, 250);
    cluster.waitUntil(cluster.getAnalyzer(250)::isReady);
    cluster
        .simulation
        .getNetwork()
        .partition(
            List.of(PipelineCluster.getHost(250)),
            Stream.of(0, 1, 2, 3, 4, 39).map(PipelineCluster::getHost).toList());
    cluster.simulation.runFor(10_000);
    cluster.addMember(39);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getControlLog().isVoter(39));
    removeAndStop(cluster, 0, 4);

    cluster.simulation.getNetwork().heal();
    if (restartsHolder) {
      cluster.getMachine(250).kill();
      cluster.startNode(250);
    }
    cluster.simulation.runFor(restartsHolder ? 8_000 : 45_000);
    List.of(2, 3).forEach(id -> cluster.getMachine(id).kill());

    assertWindowsVerify(cluster, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesCorruptSegmentsAfterAStart(boolean isLogIntact) {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);

    for (int id : List.of(0, 1, 2)) {
      cluster.getMachine(id).kill();
      corruptSegments(cluster, id);
      if (!isLogIntact) {
        cluster.getMachine(id).getDisk().delete("control/log");
      }
      cluster.startNode(id);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
      cluster.simulation.runFor(isLogIntact ? 3_000 : 0);
    }

    assertWindowsVerify(cluster, 0);
  }

  @ParameterizedTest
  @EnumSource
  void damagedDisksAreUnreadyUntilTheAbsentHolderReturns(Damage damage) {
    PipelineCluster cluster = new PipelineCluster(7);
    publishErasureCodedWindows(cluster);
    cluster.getMachine(6).kill();
    cluster.simulation.runFor(10_000);
    List<Integer> damagedIds = List.of(4, 5);

    damagedIds.forEach(id -> restartWithDamage(cluster, id, damage));

    assertNodesStayUnready(cluster, damagedIds);
    cluster.getMachine(4).cutPower();
    cluster.startNode(4);
    assertNodesStayUnready(cluster, damagedIds);
    cluster.startNode(6);
    damagedIds.forEach(id -> cluster.waitUntil(cluster.getAnalyzer(id)::isReady));
    List.of(2, 3).forEach(id -> cluster.getMachine(id).kill());
    assertWindowsVerify(cluster, 0);
  }

  @ParameterizedTest
  @EnumSource
  void keepsSegmentsWhenEachDiskIsDamagedAsSoonAsThePreviousNodeIsReady(Damage damage) {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    cluster.simulation.getNetwork().setLatencyMs(100, 100);

    for (int id : List.of(0, 1, 2)) {
      restartWithDamage(cluster, id, damage);
      cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    }

    assertWindowsVerify(cluster, 0);
  }

  @ParameterizedTest
  @EnumSource
  void reportsNoLossAfterARepairAndAPowerLossOfAllNodes(Damage damage) {
    PipelineCluster cluster = new PipelineCluster(7);
    publishErasureCodedWindows(cluster);
    restartWithDamage(cluster, 1, damage);
    cluster.waitUntil(cluster.getAnalyzer(1)::isReady);
    cluster.simulation.runFor(3_000);
    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).cutPower());

    List<Integer> ids = List.of(0, 1, 2, 3);
    ids.forEach(cluster::startNode);

    assertThat(
            cluster.simulation.runUntil(
                () ->
                    ids.stream()
                        .anyMatch(id -> cluster.getAnalyzer(id).getControlLog().areCopiesMissing()),
                20_000))
        .isFalse();
    assertThat(ids).allMatch(id -> cluster.getAnalyzer(id).isReady());
  }

  @Test
  void hasNoCorruptSegmentOnceItIsReadyAfterAVerification() {
    PipelineCluster cluster =
        new PipelineCluster(3, 64 << 20, new Retention(3_600_000, 56 << 10, 0));
    publishWindows(cluster);
    cluster.getMachine(1).kill();
    Map<String, byte[]> files = cluster.getMachine(1).getDisk().copyFiles();
    byte[] lastFile =
        files.get(
            files.keySet().stream()
                .filter(path -> path.matches("segments/.*\\.seg"))
                .toList()
                .getLast());
    lastFile[50] ^= 1;
    cluster.getMachine(1).getDisk().restore(files);
    cluster.getMachine(1).setDiskLatencyMs(300, 300);

    cluster.startNode(1);

    cluster.waitUntil(cluster.getAnalyzer(1)::isReady);
    verifyDisk(cluster, 1);

    assertThat(cluster.getStatistics(1).repairedSegmentCount()).isPositive();
    assertThat(cluster.simulation.runUntil(() -> !cluster.getAnalyzer(1).isReady(), 20_000))
        .as("ready with corrupt content")
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"segments", "blobs"})
  void keepsDataWhenADiskIsReplacedAfterTheCorruptOthersWereVerified(String damagedFiles) {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    cluster.simulation.runFor(5_000);
    for (int id : List.of(1, 2)) {
      if (damagedFiles.equals("segments")) {
        corruptSegments(cluster, id);
      } else {
        Map<String, byte[]> files = cluster.getMachine(id).getDisk().copyFiles();
        files.entrySet().stream()
            .filter(file -> file.getKey().startsWith("blobs/"))
            .forEach(file -> file.getValue()[1] ^= 1);
        cluster.getMachine(id).getDisk().restore(files);
      }
    }

    List.of(1, 2).forEach(id -> verifyDisk(cluster, id));
    replaceDisk(cluster, 0);

    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);
    assertWindowsVerify(cluster, 0);
  }

  @Test
  void replacesSegmentsThatBecomeCorruptWhileTheirNodeRuns() {
    PipelineCluster cluster = new PipelineCluster(2);
    publishWindows(cluster);

    for (int id : List.of(0, 1)) {
      corruptSegments(cluster, id);
      cluster.simulation.runFor(70_000);
    }

    assertWindowsVerify(cluster, 0);
  }

  @Test
  void isUnreadyUntilANodeWithTheLastCheckpointReturns() throws Exception {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    cluster.simulation.runFor(1_000);
    String path = "blobs/" + cluster.getAnalyzer(0).getState().getLastWindow().checkpointHash();
    List.of(0, 1, 2).forEach(id -> cluster.getMachine(id).kill());

    for (int id : List.of(0, 1)) {
      cluster.getMachine(id).getDisk().corrupt(path);
      cluster.startNode(id);
    }
    cluster.simulation.runFor(15_000);

    assertThat(cluster.getAnalyzer(0).findUnreadyReason().orElse("ready")).contains(path);
    cluster.startNode(2);
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);
  }

  enum Damage {
    TRUNCATED_FILES,
    ZEROED_FILES,
    ZEROED_ENTRIES,
    CORRUPT_CONTENT,
    DELETED_FILES,
    DELETED_DIRECTORY
  }

  private static void restartWithDamage(PipelineCluster cluster, int id, Damage damage) {
    cluster.getMachine(id).kill();
    Map<String, byte[]> files = cluster.getMachine(id).getDisk().copyFiles();
    for (String path : List.copyOf(files.keySet())) {
      if (path.startsWith("segments/")
          && (path.endsWith(".seg") || damage == Damage.DELETED_DIRECTORY)) {
        byte[] bytes = files.get(path);
        switch (damage) {
          case TRUNCATED_FILES -> files.put(path, Arrays.copyOf(bytes, bytes.length / 2));
          case ZEROED_FILES -> Arrays.fill(bytes, (byte) 0);
          case ZEROED_ENTRIES -> Arrays.fill(bytes, 1, bytes.length, (byte) 0);
          case DELETED_FILES, DELETED_DIRECTORY -> files.remove(path);
          case CORRUPT_CONTENT -> {}
        }
      }
    }
    cluster.getMachine(id).getDisk().restore(files);
    if (damage == Damage.CORRUPT_CONTENT) {
      corruptSegments(cluster, id);
    }
    cluster.startNode(id);
  }

  /** Flips a bit in the content of each segment, and leaves the headers intact. */
  private static void corruptSegments(PipelineCluster cluster, int id) {
    int headerBytes = 49;
    int lengthOffset = 37;
    Map<String, byte[]> files = cluster.getMachine(id).getDisk().copyFiles();
    files.forEach(
        (path, bytes) -> {
          ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
          for (int offset = 1;
              path.endsWith(".seg") && offset + headerBytes < bytes.length;
              offset += headerBytes + buffer.getInt(offset + lengthOffset)) {
            bytes[offset + headerBytes] ^= 1;
          }
        });
    cluster.getMachine(id).getDisk().restore(files);
  }

  /** Member 6 stores three fragments on others, and the next owner stores the messages again. */
  private static TestSender killOwnerOfPartlyStoredSegment(PipelineCluster cluster) {
    publishErasureCodedWindows(cluster);
    TestSender sender = cluster.startSender();
    sender.sendWindows(WINDOW_COUNT, WINDOW_COUNT + 1);
    cluster.waitUntil(sender::isResolved);
    cluster
        .simulation
        .getNetwork()
        .partition(
            List.of(PipelineCluster.getHost(6)),
            Stream.of(3, 4, 5).map(PipelineCluster::getHost).toList());
    sender.sendWindows(WINDOW_COUNT + 1, WINDOW_COUNT + 2);
    cluster.simulation.runFor(200);
    cluster.getMachine(6).kill();
    return sender;
  }

  /** Member 6 is down, and the new disks of 4 and 5 cannot decode the segments without it. */
  private static PipelineCluster startClusterWithTwoAwaitingDisks() {
    PipelineCluster cluster = new PipelineCluster(7);
    publishErasureCodedWindows(cluster);
    cluster.getMachine(6).kill();
    cluster.simulation.runFor(10_000);
    List<Integer> replacedIds = List.of(4, 5);
    replacedIds.forEach(id -> replaceDisk(cluster, id));
    assertNodesStayUnready(cluster, replacedIds);
    return cluster;
  }

  /** Members 3 and 4 have not synced their fragments of window {@link #WINDOW_COUNT}. */
  private static TestSender commitWindowBeforeItsCopies(PipelineCluster cluster) {
    enableErasureCoding(cluster);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, WINDOW_COUNT);
    cluster.waitUntil(sender::isResolved);
    List.of(3, 4).forEach(id -> cluster.getMachine(id).setDiskLatencyMs(2_500, 2_500));
    sender.sendWindows(WINDOW_COUNT, WINDOW_COUNT + 1);
    cluster.waitUntil(
        () ->
            cluster.getAnalyzer(0).getState().getNextWindowStartMs()
                > PipelineCluster.getWindowStartMs(WINDOW_COUNT));
    assertThat(sender.isResolved()).isFalse();
    return sender;
  }

  @Test
  void verifiedClusterSurvivesADiskReplacementDespiteACorruptControlLog() throws IOException {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    cluster.getMachine(0).getDisk().corrupt("control/log");
    verifyDisk(cluster, 0);
    verifyDisk(cluster, 1);

    replaceDisk(cluster, 2);
    cluster.getMachine(0).kill();
    cluster.startNode(0);

    cluster.waitUntil(() -> cluster.getAnalyzer(2).isReady());
    cluster.assertOfflineDigests(2, WINDOW_COUNT);
  }

  @Test
  void verificationRepairsTheSegmentsBehindADamagedHeader() throws IOException {
    PipelineCluster cluster = new PipelineCluster(2);
    publishWindows(cluster);
    damageSegmentFiles(cluster, 0, "header");
    verifyDisk(cluster, 0);
    assertThat(cluster.getAnalyzer(0).getControlLog().findUnrepairedDamage()).isEmpty();

    removeAndStop(cluster, 0, 1);
    cluster.getMachine(0).kill();
    cluster.startNode(0);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).isReady());

    assertThat(cluster.verifyWindow(0, 1).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void soleAnalyzerRewritesTheSegmentsBehindADamagedHeader() throws IOException {
    PipelineCluster cluster = new PipelineCluster(1);
    publishWindows(cluster);
    damageSegmentFiles(cluster, 0, "header");
    verifyDisk(cluster, 0);
    assertThat(cluster.getAnalyzer(0).getControlLog().findUnrepairedDamage()).isEmpty();

    cluster.getMachine(0).cutPower();
    cluster.startNode(0);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).isReady());

    assertThat(cluster.verifyWindow(0, 1).status()).isEqualTo(Verification.Status.MATCH);
  }

  @ParameterizedTest
  @ValueSource(strings = {"header", "content", "truncation"})
  void verificationFailsWhileAnAbsentMemberHasTheOnlyGoodCopy(String damage) throws IOException {
    PipelineCluster cluster = new PipelineCluster(3);
    cluster.getMachine(1).kill();
    cluster.simulation.runFor(10_000);
    publishWindows(cluster);
    cluster.getMachine(2).kill();
    damageSegmentFiles(cluster, 0, damage);
    cluster.getMachine(0).kill();
    List.of(0, 1).forEach(cluster::startNode);
    cluster.simulation.runFor(60_000);

    verifyDisk(cluster, 0);
    assertThat(cluster.getAnalyzer(0).getControlLog().findUnrepairedDamage())
        .hasValueSatisfying(message -> assertThat(message).contains("absent members [2]"));

    cluster.startNode(2);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getControlLog().isProbablyAlive(2));
    verifyDisk(cluster, 0);
    assertThat(cluster.getAnalyzer(0).getControlLog().findUnrepairedDamage()).isEmpty();
    replaceDisk(cluster, 2);
    cluster.waitUntil(() -> cluster.getAnalyzer(2).isReady());
    assertThat(cluster.verifyWindow(0, 1).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void verificationFailsForABlobWithoutAGoodCopy() throws IOException {
    PipelineCluster cluster = new PipelineCluster(1);
    publishWindows(cluster);
    String path =
        "blobs/"
            + cluster
                .getAnalyzer(0)
                .getState()
                .getRecentWindow(PipelineCluster.getWindowStartMs(0))
                .verdictHash();
    cluster.getMachine(0).getDisk().corrupt(path);

    verifyDisk(cluster, 0);

    assertThat(cluster.getAnalyzer(0).getControlLog().findUnrepairedDamage())
        .hasValueSatisfying(message -> assertThat(message).startsWith(path));
  }

  @Test
  void keepsSegmentsWhenADiskIsReplacedWhileTheOtherNodesAreReady() {
    PipelineCluster cluster = new PipelineCluster(3);
    publishWindows(cluster);
    List.of(1, 2).forEach(id -> corruptSegments(cluster, id));
    cluster.simulation.runFor(5_000);
    List.of(1, 2).forEach(id -> cluster.waitUntil(cluster.getAnalyzer(id)::isReady));

    replaceDisk(cluster, 0);
    cluster.simulation.runFor(60_000);

    assertThat(cluster.verifyWindow(1, 0).status())
        .as("verification after the disk replacement")
        .isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void passesNoReadinessProbeBeforeItHasReadItsCorruptSegments() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    // Each process appends to a new file.
    for (int window = 0; window < 12; window++) {
      sender.sendWindows(window, window + 1);
      cluster.waitUntil(sender::isResolved);
      cluster.getMachine(1).kill();
      cluster.startNode(1);
      cluster.waitUntilAllOwnShards();
    }
    cluster.getMachine(1).kill();
    Map<String, byte[]> files = cluster.getMachine(1).getDisk().copyFiles();
    byte[] lastFile =
        files.get(
            files.keySet().stream()
                .filter(path -> path.startsWith("segments/") && path.endsWith(".seg"))
                .max(Comparator.naturalOrder())
                .orElseThrow());
    lastFile[60] ^= 1;
    cluster.getMachine(1).getDisk().restore(files);
    cluster.getMachine(1).setDiskLatencyMs(200, 200);
    cluster.startNode(1);
    Analyzer analyzer = cluster.getAnalyzer(1);

    cluster.waitUntil(analyzer::isReady);
    assertThat(analyzer.getPipeline().getStatistics().repairedSegmentCount()).isZero();
    cluster.waitUntil(() -> analyzer.findUnverifiedReason().isEmpty());

    assertThat(analyzer.getPipeline().getStatistics().repairedSegmentCount()).isPositive();
  }

  /** No message of that segment was acknowledged, and its sender is paused. */
  @Test
  void newDiskBecomesReadyWhileAnAbsentMemberHasAPartlyStoredSegment() {
    PipelineCluster cluster = new PipelineCluster(7);
    killOwnerOfPartlyStoredSegment(cluster);
    cluster.simulation.getMachine("sender1").pause();
    cluster.simulation.runFor(10_000);

    replaceDisk(cluster, 5);

    assertThat(cluster.simulation.runUntil(cluster.getAnalyzer(5)::isReady, 40_000))
        .as("readiness of the new disk")
        .isTrue();
  }

  private static void damageSegmentFiles(PipelineCluster cluster, int id, String damage)
      throws IOException {
    Disk disk = cluster.getMachine(id).getDisk();
    for (String name : disk.list("segments")) {
      try (Disk.File file = disk.open("segments/" + name)) {
        if (name.endsWith(".seg") && damage.equals("truncation")) {
          file.truncate(100);
        } else if (name.endsWith(".seg")) {
          int position = damage.equals("header") ? 20 : 100;
          file.write(position, new byte[] {(byte) (file.read(position, 1)[0] ^ 1)}, 0, 1);
        }
        file.sync();
      }
    }
  }

  private static void publishErasureCodedWindows(PipelineCluster cluster) {
    enableErasureCoding(cluster);
    publishWindows(cluster);
  }

  private static void enableErasureCoding(PipelineCluster cluster) {
    cluster.erasureCoding = true;
    // Otherwise one absent member of these small zones makes the owners store whole copies.
    cluster.copiesAcrossZones = false;
    for (int id : cluster.listRunningIds()) {
      cluster.getMachine(id).kill();
      cluster.startNode(id);
    }
    // The periodic repair has then just run, so it does not replace the fragments that a test
    // loses.
    cluster.simulation.runFor(31_000);
  }

  private static void assertNodesStayUnready(PipelineCluster cluster, List<Integer> ids) {
    assertThat(
            cluster.simulation.runUntil(
                () -> ids.stream().map(cluster::getAnalyzer).anyMatch(Analyzer::isReady), 40_000))
        .as("one of the nodes %s became ready", ids)
        .isFalse();
  }

  private static void verifyDisk(PipelineCluster cluster, int id) {
    AtomicBoolean isFinished = new AtomicBoolean();
    cluster.getAnalyzer(id).getControlLog().verifyCopies(() -> isFinished.set(true));
    assertThat(
            cluster.simulation.runUntil(
                () -> isFinished.get() && cluster.getAnalyzer(id).isReady(), 120_000))
        .isTrue();
  }

  private static void replaceDisk(PipelineCluster cluster, int id) {
    cluster.getMachine(id).kill();
    cluster.getMachine(id).getDisk().wipe();
    cluster.startNode(id);
  }

  private static void publishWindows(PipelineCluster cluster) {
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, WINDOW_COUNT);
    cluster.waitUntil(sender::isResolved);
  }

  private static void removeAndStop(PipelineCluster cluster, int proposerId, int removedId) {
    assertThat(removeMember(cluster, proposerId, removedId)).containsExactly("removed");
    cluster.getMachine(removedId).cutPower();
  }

  private static List<String> removeMember(PipelineCluster cluster, int proposerId, int removedId) {
    ControlLog<?> log = cluster.getAnalyzer(proposerId).getControlLog();
    List<String> outcomes = new ArrayList<>();
    log.removeMember(
        removedId, () -> outcomes.add("removed"), failure -> outcomes.add(failure.reason()));
    cluster.waitUntil(() -> !outcomes.isEmpty());
    return outcomes;
  }

  private static void assertWindowsVerify(PipelineCluster cluster, int id) {
    cluster.simulation.runFor(10_000);
    for (int window = 0; window < WINDOW_COUNT; window++) {
      assertThat(cluster.verifyWindow(id, window).status())
          .as("window %d", window)
          .isEqualTo(Verification.Status.MATCH);
    }
  }
}
