package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static io.waveline.protocol.Frame.Outcome.ACKED;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("integration")
class SiteCutTest {
  private static final int NODE_COUNT = 9;
  private static final int WINDOW_COUNT = 24;

  /** Sites are counted from the leader's. With one zone, the cluster does not know its sites. */
  @ParameterizedTest
  @CsvSource({"3, 1, 2, 10000", "3, 0, 1, 10000", "1, 1, 2, 20000"})
  void losesNothingWhileLinkBetweenTwoSitesIsCut(
      int zoneCount, int firstSite, int secondSite, long maxDelayMs) {
    PipelineCluster cluster =
        new PipelineCluster(NODE_COUNT, zoneCount, 64 << 20, PipelineCluster.RETENTION);
    cluster.commitRoutes(getWindowStartMs(100));
    // Every sender needs every owner.
    List<TestSender> senders =
        IntStream.range(0, 3)
            .mapToObj(site -> cluster.startSender("relay" + site, 0, RACK_COUNT))
            .toList();
    int leaderId = cluster.getLeaderId();

    for (int window = 0; window < WINDOW_COUNT; window++) {
      if (window == 2) {
        cluster
            .simulation
            .getNetwork()
            .partition(
                listHosts((leaderId + firstSite) % 3), listHosts((leaderId + secondSite) % 3));
      }
      for (TestSender sender : senders) {
        sender.sendWindows(window, window + 1);
      }
      cluster.simulation.runFor(Windows.LENGTH_MS);
      assertThat(cluster.getAnalyzer(leaderId).getState().getNextWindowStartMs())
          .as("after window %d", window)
          .isGreaterThanOrEqualTo(getWindowStartMs(window + 2) - maxDelayMs);
    }

    cluster.waitUntil(() -> senders.stream().allMatch(TestSender::isResolved));
    assertThat(senders)
        .extracting(TestSender::getOutcomeCounts)
        .containsOnly(Map.of(ACKED, WINDOW_COUNT * RACK_COUNT));
    cluster.assertOfflineDigests(leaderId, WINDOW_COUNT);
  }

  /**
   * Nodes 0, 2, 3, 4 and 7 are a connected majority. A greedy cover of the cut pairs has five
   * nodes, which is more than half.
   */
  @Test
  void publishesWhileFourNodesAreCutFromDifferentPeers() {
    PipelineCluster cluster = PipelineCluster.startWithSeed(116, NODE_COUNT);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);
    new TreeMap<>(
            Map.of(
                1, List.of(2, 3, 4, 5, 6, 7, 8),
                5, List.of(2, 3, 6, 7, 8),
                6, List.of(3, 4),
                8, List.of(4, 7)))
        .forEach(
            (id, peerIds) ->
                cluster
                    .simulation
                    .getNetwork()
                    .partition(
                        List.of(PipelineCluster.getHost(id)),
                        peerIds.stream().map(PipelineCluster::getHost).toList()));

    assertDelayStaysWithin30Seconds(cluster, sender);

    cluster.waitUntil(sender::isResolved);
    cluster.assertOfflineDigests(0, WINDOW_COUNT);
  }

  /** Nodes 0, 1 and 3 are a connected majority, but node 4 becomes the localizer. */
  @Test
  @ExpectedFailure(bug = "blocked-localizer", message = "delay after window")
  void replacesALocalizerThatReachesNoLiveMajoritySoon() {
    PipelineCluster cluster = PipelineCluster.startWithSeed(15, 5);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 2);
    cluster.simulation.runFor(2 * Windows.LENGTH_MS);
    for (int[] ids : new int[][] {{1, 4}, {3, 4}, {0, 2}, {2, 3}}) {
      cluster
          .simulation
          .getNetwork()
          .block(
              List.of(PipelineCluster.getHost(ids[0])), List.of(PipelineCluster.getHost(ids[1])));
    }

    assertDelayStaysWithin30Seconds(cluster, sender);
  }

  /** Nodes 1 and 4 share a zone, and either may be the one that the leader pings. */
  @ParameterizedTest
  @CsvSource({"1, 4", "4, 1"})
  void detectsCutAlthoughARemovedMemberOfTheOtherSiteAnswers(int removedId, int remainingId) {
    PipelineCluster cluster = new PipelineCluster(5, 3, 64 << 20, PipelineCluster.RETENTION);
    cluster.commitRoutes(getWindowStartMs(100));
    TestSender sender = cluster.startSender("relay1", 0, RACK_COUNT);
    assertThat(cluster.getLeaderId()).isZero();
    for (int memberId : List.of(3, removedId)) {
      cluster.getAnalyzer(0).getControlLog().removeMember(memberId, () -> {}, _ -> {});
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }
    assertThat(cluster.getAnalyzer(0).getControlLog().getMembers()).hasSize(3);

    cluster
        .simulation
        .getNetwork()
        .partition(
            List.of(PipelineCluster.getHost(0)),
            List.of("relay1", PipelineCluster.getHost(remainingId)));
    cluster.simulation.runFor(2 * Windows.LENGTH_MS);
    sender.sendWindows(0, 1);
    cluster.simulation.runFor(Windows.LENGTH_MS);

    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(ACKED, RACK_COUNT));
  }

  /** Sends the windows from the third on in real time. */
  private static void assertDelayStaysWithin30Seconds(PipelineCluster cluster, TestSender sender) {
    for (int window = 2; window < WINDOW_COUNT; window++) {
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(Windows.LENGTH_MS);
      assertThat(cluster.getAnalyzer(0).getState().getNextWindowStartMs())
          .as("delay after window %d", window)
          .isGreaterThanOrEqualTo(getWindowStartMs(window + 1) - 30_000);
    }
  }

  static List<String> listHosts(int site) {
    return Stream.concat(
            Stream.of("relay" + site),
            IntStream.range(0, NODE_COUNT)
                .filter(id -> id % 3 == site)
                .mapToObj(PipelineCluster::getHost))
        .toList();
  }
}
