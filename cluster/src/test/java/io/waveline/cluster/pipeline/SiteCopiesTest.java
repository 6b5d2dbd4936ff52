package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.storage.segment.SegmentKind;
import io.waveline.storage.segment.StoredSegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Member i is in site i mod 3. */
@Tag("integration")
class SiteCopiesTest {
  @Test
  void storesEachIndexInASecondSiteAlthoughItsOwnSiteAnswersFirst() {
    PipelineCluster cluster = PipelineCluster.startWithCopiesInOneZone(9);
    TestSender sender = cluster.startSender();
    publishWindow(cluster, sender, 0);
    cluster
        .simulation
        .getNetwork()
        .setSites(IntStream.range(0, 3).mapToObj(SiteCutTest::listHosts).toList(), 700);

    assertThat(publishWindow(cluster, sender, 1).parts())
        .isNotEmpty()
        .allMatch(part -> countSites(part.index()) > 1);
  }

  @ParameterizedTest
  @CsvSource({"9, DATA", "21, CODED_DATA"})
  void keepsMessagesInTheirSiteAndAnswersRepeatsAfterItsLoss(int nodeCount, SegmentKind kind) {
    PipelineCluster cluster = PipelineCluster.startWithCopiesInOneZone(nodeCount);
    assertThat(publishWindow(cluster, cluster.startSender(), 0).parts())
        .flatMap(WindowManifest.Part::segments)
        .isNotEmpty()
        .allMatch(segment -> segment.id().kind() == kind && countSites(segment) == 1);

    IntStream.range(0, nodeCount)
        .filter(id -> id % 3 == 1)
        .forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(15_000);
    TestSender repeater = cluster.startSender();
    repeater.sendWindows(0, 1);
    cluster.waitUntil(repeater::isResolved);

    assertThat(repeater.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
  }

  @Test
  void verifiesAWindowThatWasCopiedAcrossSitesAfterEachDiskIsReplaced() {
    PipelineCluster cluster = new PipelineCluster(9);
    restartNodes(cluster, true);
    assertThat(publishWindow(cluster, cluster.startSender(), 0).parts())
        .flatMap(WindowManifest.Part::segments)
        .allMatch(segment -> countSites(segment) == 3);
    restartNodes(cluster, false);
    replaceDisks(cluster, 2);

    assertThat(cluster.verifyWindow(0, 0).status()).isEqualTo(Verification.Status.MATCH);
  }

  @ParameterizedTest
  @CsvSource({"9, false", "9, true", "21, false", "21, true"})
  void keepsMessagesWhenAllDisksAreReplacedInPairsOfOneSite(int nodeCount, boolean acrossZones) {
    PipelineCluster cluster =
        acrossZones
            ? new PipelineCluster(nodeCount)
            : PipelineCluster.startWithCopiesInOneZone(nodeCount);
    publishWindow(cluster, cluster.startSender(), 0);
    replaceDisks(cluster, 2);

    assertThat(cluster.verifyWindow(0, 0).status()).isEqualTo(Verification.Status.MATCH);
  }

  @ParameterizedTest
  @CsvSource({"9, DATA", "21, CODED_DATA"})
  void verifiesAWindowAfterAllDisksOfOneSiteAreLost(int nodeCount, SegmentKind kind) {
    PipelineCluster cluster = new PipelineCluster(nodeCount);
    assertThat(publishWindow(cluster, cluster.startSender(), 0).parts())
        .flatMap(WindowManifest.Part::segments)
        .allMatch(segment -> segment.id().kind() == kind);

    assertWindowSurvivesSiteLosses(cluster, 0, 1, 2, 0);
  }

  /** The remaining members would have the fragments as 3 + 2 + 1 or 3 + 3. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void survivesTheLossOfASiteIfAnotherLackedMembersForItsFragments(int absentCount) {
    PipelineCluster cluster = new PipelineCluster(9);
    cluster.erasureCoding = true;
    restartNodes(cluster, true);
    List<Integer> absentIds = List.of(2, 5, 8).subList(0, absentCount);
    absentIds.forEach(id -> cluster.getMachine(id).kill());
    cluster.simulation.runFor(15_000);
    publishWindow(cluster, cluster.startSender(), 0);
    absentIds.forEach(cluster::startNode);

    assertWindowSurvivesSiteLosses(cluster, 0, 1);
  }

  @Test
  void acknowledgesNothingWhileOnlyOneSiteCanStoreTheMessages() {
    PipelineCluster cluster = new PipelineCluster(9);
    List<Integer> failingIds = List.of(1, 2, 4, 5, 7, 8);
    failingIds.forEach(id -> cluster.getMachine(id).getDisk().setFailingPrefix("segments"));
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    cluster.simulation.runFor(20_000);
    assertThat(sender.getOutcomeCounts()).isEmpty();

    failingIds.forEach(id -> cluster.getMachine(id).getDisk().setFailingPrefix(null));
    cluster.waitUntil(sender::isResolved);

    assertWindowSurvivesSiteLosses(cluster, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 21})
  void spreadsTheMessagesThatWereKeptInOneSite(int nodeCount) {
    PipelineCluster cluster = PipelineCluster.startWithCopiesInOneZone(nodeCount);
    publishWindow(cluster, cluster.startSender(), 0);
    restartNodes(cluster, true);

    assertWindowSurvivesSiteLosses(cluster, 0, 1, 2, 0);
  }

  /** Replaces all disks of each of {@code sites} in turn. */
  private static void assertWindowSurvivesSiteLosses(
      PipelineCluster cluster, int window, int... sites) {
    for (int site : sites) {
      List<Integer> ids = cluster.listRunningIds().stream().filter(id -> id % 3 == site).toList();
      replaceDisks(cluster, ids);
    }
    cluster.simulation.runFor(10_000);
    assertThat(cluster.verifyWindow(0, window).status())
        .as("verification after the loss of a site")
        .isEqualTo(Verification.Status.MATCH);
  }

  private static void restartNodes(PipelineCluster cluster, boolean copiesAcrossZones) {
    cluster.copiesAcrossZones = copiesAcrossZones;
    for (int id : cluster.listRunningIds()) {
      cluster.getMachine(id).kill();
      cluster.startNode(id);
    }
    cluster.simulation.runFor(30_000);
  }

  private static void replaceDisks(PipelineCluster cluster, int groupSize) {
    for (List<Integer> ids :
        cluster.listRunningIds().stream()
            .sorted(Comparator.comparingInt(id -> id % 3))
            .gather(Gatherers.windowFixed(groupSize))
            .toList()) {
      replaceDisks(cluster, ids);
    }
    cluster.simulation.runFor(10_000);
  }

  private static void replaceDisks(PipelineCluster cluster, List<Integer> ids) {
    for (int id : ids) {
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
    }
    cluster.waitUntil(() -> ids.stream().map(cluster::getAnalyzer).allMatch(Analyzer::isReady));
  }

  private static long countSites(StoredSegment segment) {
    return segment.holderIds().stream().map(id -> id % 3).distinct().count();
  }

  private static WindowManifest publishWindow(
      PipelineCluster cluster, TestSender sender, int window) {
    sender.sendWindows(window, window + 1);
    Analyzer leader = cluster.getAnalyzer(cluster.getLeaderId());
    cluster.waitUntil(
        () ->
            sender.isResolved()
                && leader.getState().getNextWindowStartMs() > getWindowStartMs(window));
    List<WindowManifest> manifests = new ArrayList<>();
    leader
        .getBlobs()
        .fetch(
            leader.getState().getRecentWindow(getWindowStartMs(window)).manifestHash(),
            encoded -> manifests.add(WindowManifest.decode(encoded)),
            _ -> {});
    cluster.waitUntil(() -> !manifests.isEmpty());
    return manifests.getFirst();
  }
}
