package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static io.waveline.protocol.Frame.Outcome.ACKED;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.runtime.simulation.SimulatedNetwork;
import io.waveline.runtime.simulation.Simulation;
import io.waveline.storage.segment.CopyPolicy;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites of three analyzers and one sender, after an outage of all analyzers. */
@Tag("integration")
class SaturatedSiteLinksTest {
  private static final int NODE_COUNT = 9;
  private static final int OUTAGE_START_WINDOW = 4;
  private static final int OUTAGE_END_WINDOW = OUTAGE_START_WINDOW + 20;
  private static final int END_WINDOW = OUTAGE_END_WINDOW + 24;
  private static final int RECORDS_PER_MESSAGE = 40;

  /** Copies of a message add bytes, but no analysis time. These saturate the links for 60 s. */
  private static final int HIGH_COPY_COUNT = 60;

  /** These saturate the links for 15 s, in which pings seldom show the congestion. */
  private static final int LOW_COPY_COUNT = 15;

  /** About 2.5 times what {@link #HIGH_COPY_COUNT} needs without a backlog. */
  private static final long LINK_BYTES_PER_SECOND = 400_000;

  /** With copies across zones, these take two thirds of the links without a backlog. */
  private static final int MEDIUM_COPY_COUNT = 25;

  private boolean copiesAcrossZones;
  private boolean usesReducers;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void publishesAndAcknowledgesABacklogIfTheLinksCanCarryTheCopies(double dropProbability) {
    copiesAcrossZones = CopyPolicy.DEFAULT.acrossZones();

    Deployment deployment =
        startBacklog(1, dropProbability, MEDIUM_COPY_COUNT, /* isLive= */ false);

    assertThat(countUnpublishedWindows(deployment.cluster(), END_WINDOW - 12))
        .as("unpublished windows a minute after the outage")
        .isLessThanOrEqualTo(2);
    // The links need 80 s for the copies of all windows since the outage.
    assertThat(
            deployment
                .cluster()
                .simulation
                .runUntil(
                    () -> deployment.senders().stream().allMatch(TestSender::isResolved), 120_000))
        .as("outcomes of all messages")
        .isTrue();
    assertThat(deployment.senders())
        .allSatisfy(sender -> assertThat(sender.getOutcomeCounts()).containsOnlyKeys(ACKED));
  }

  /**
   * The other tests publish this load with {@code copies_across_zones: false}. With its copies, it
   * needs 1.6 times the links' rate.
   */
  @Test
  @ExpectedFailure(bug = "copies-fill-site-links", message = "unpublished windows")
  void publishesABacklogWithTheDefaultCopyPolicy() {
    copiesAcrossZones = CopyPolicy.DEFAULT.acrossZones();

    for (double dropProbability : new double[] {0.3, 0.1}) {
      assertBacklogIsPublished(runOutage(1, dropProbability, HIGH_COPY_COUNT, /* isLive= */ false));
    }
  }

  @Test
  void publishesABacklogOverLinksThatDropATenthOfThePackets() {
    assertBacklogIsPublished(runOutage(1, 0.1, HIGH_COPY_COUNT, /* isLive= */ false));
  }

  @Test
  void publishesABacklogWithReducersOverLinksThatDropATenthOfThePackets() {
    usesReducers = true;

    assertBacklogIsPublished(runOutage(1, 0.1, HIGH_COPY_COUNT, /* isLive= */ false));
  }

  @Test
  void publishesABacklogWithReducersOverLinksThatDropThreeTenthsOfThePackets() {
    usesReducers = true;

    for (int seed = 1; seed <= 4; seed++) {
      assertBacklogIsPublished(runOutage(seed, 0.3, HIGH_COPY_COUNT, /* isLive= */ false));
    }
  }

  @Test
  void publishesABacklogAndKeepsAllOwnersOverLinksThatDropThreeTenthsOfThePackets() {
    Result result = runOutage(1, 0.3, LOW_COPY_COUNT, /* isLive= */ false);

    assertBacklogIsPublished(result);
    assertThat(result.minOwnerCount()).isEqualTo(NODE_COUNT);
  }

  /** known-32 delays some seeds. Which ones changes with the size of any message. */
  @Test
  void publishesMostLargeBacklogsOverLinksThatDropThreeTenthsOfThePackets() {
    List<Result> results =
        IntStream.rangeClosed(1, 4)
            .mapToObj(seed -> runOutage(seed, 0.3, HIGH_COPY_COUNT, /* isLive= */ false))
            .toList();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.outcomes()).containsOnly(ACKED))
        .allSatisfy(result -> assertThat(result.minOwnerCount()).isEqualTo(NODE_COUNT))
        .allSatisfy(result -> assertThat(result.unpublishedWindowCount()).isLessThanOrEqualTo(16))
        .filteredOn(result -> result.unpublishedWindowCount() <= 2)
        .hasSizeGreaterThanOrEqualTo(3);
  }

  /** Which of these seeds known-32 delays changes with any message, so they are one test. */
  @Test
  @ExpectedFailure(bug = "known-32", message = "unpublished windows")
  void publishesEveryLargeBacklogOverLinksThatDropThreeTenthsOfThePackets() {
    for (int seed = 1; seed <= 32; seed++) {
      Result result = runOutage(seed, 0.3, HIGH_COPY_COUNT, /* isLive= */ false);

      assertBacklogIsPublished(result);
      assertThat(result.minOwnerCount()).isEqualTo(NODE_COUNT);
    }
  }

  @Test
  @ExpectedFailure(bug = "known-32", message = "unpublished windows after the outage")
  void publishesABacklogOverLinksThatDropTwoFifthsOfThePackets() {
    for (int seed = 1; seed <= 8; seed++) {
      assertThat(
              runOutage(seed, 0.4, HIGH_COPY_COUNT, /* isLive= */ false).unpublishedWindowCount())
          .as("unpublished windows after the outage, seed %d", seed)
          .isLessThanOrEqualTo(2);
    }
  }

  @Test
  void publishesWithin80SecondsForLiveSendersOverLinksThatDropThreeTenthsOfThePackets() {
    Result result = runOutage(1, 0.3, HIGH_COPY_COUNT, /* isLive= */ true);

    assertThat(result.unpublishedWindowCount()).isLessThanOrEqualTo(16);
    assertThat(result.outcomes()).isSubsetOf(ACKED, Outcome.SKIPPED);
  }

  @Test
  void excludesAStalledMemberThatAnswersPingsWhileTheLinksAreCongested() {
    Deployment deployment = startBacklog(1, 0.3, HIGH_COPY_COUNT, /* isLive= */ false);
    PipelineCluster cluster = deployment.cluster();
    int ownerId = cluster.findPlainOwnerId();
    assertThat(cluster.getStatistics(ownerId).ownedShardCount()).isPositive();

    cluster.failingSteps.stallWorkersOn(cluster.getMachine(ownerId));
    // This load keeps the links saturated.
    sendLiveWindows(
        cluster, deployment.senders(), 2 * HIGH_COPY_COUNT, END_WINDOW - 12, END_WINDOW + 3);

    assertThat(cluster.getStatistics(ownerId).ownedShardCount()).isZero();
  }

  @Test
  void movesTheShardsOfAFailedNodeOnTimeWhileTheLinksAreCongested() {
    PipelineCluster cluster = startBacklog(1, 0.3, HIGH_COPY_COUNT, /* isLive= */ false).cluster();
    int shardCount = countOwnedShards(cluster);
    int ownerId = cluster.findPlainOwnerId();
    assertThat(cluster.getStatistics(ownerId).ownedShardCount())
        .as("shards of node %d before its failure", ownerId)
        .isPositive();

    cluster.getMachine(ownerId).cutPower();
    cluster.simulation.runFor(8_000);

    assertThat(countOwnedShards(cluster))
        .as("shards of running nodes")
        .isGreaterThanOrEqualTo(shardCount);
  }

  private static int countOwnedShards(PipelineCluster cluster) {
    return cluster.listRunningIds().stream()
        .mapToInt(id -> cluster.getStatistics(id).ownedShardCount())
        .sum();
  }

  private record Deployment(PipelineCluster cluster, List<TestSender> senders) {}

  /** {@code minOwnerCount} covers the last minute. */
  private record Result(Set<Outcome> outcomes, long unpublishedWindowCount, long minOwnerCount) {}

  private static void assertBacklogIsPublished(Result result) {
    assertThat(result.outcomes()).containsOnly(ACKED);
    assertThat(result.unpublishedWindowCount())
        .as("unpublished windows after the outage")
        .isLessThanOrEqualTo(2);
  }

  /** Runs until a minute after the outage. */
  private Deployment startBacklog(
      long seed, double dropProbability, int copyCount, boolean isLive) {
    PipelineCluster cluster =
        new PipelineCluster(
            new Simulation(seed),
            NODE_COUNT,
            3,
            256 << 20,
            PipelineCluster.RETENTION,
            copiesAcrossZones,
            usesReducers);
    cluster.commitRoutes(getWindowStartMs(10_000_000));
    SimulatedNetwork network = cluster.simulation.getNetwork();
    network.setSites(IntStream.range(0, 3).mapToObj(SiteCutTest::listHosts).toList(), 35);
    network.limitSiteLinks(LINK_BYTES_PER_SECOND, dropProbability);
    List<TestSender> senders =
        IntStream.range(0, 3)
            .mapToObj(site -> cluster.startSender("relay" + site, 0, RACK_COUNT))
            .toList();
    long startMs = cluster.simulation.getNowMs();
    if (isLive) {
      senders.forEach(
          sender ->
              sender.sender.setLiveWatermarkSource(
                  () -> getWindowStartMs(1) + cluster.simulation.getNowMs() - startMs));
    }
    sendLiveWindows(cluster, senders, copyCount, 0, OUTAGE_START_WINDOW);
    assertThat(countUnpublishedWindows(cluster, OUTAGE_START_WINDOW))
        .as("unpublished windows before the outage")
        .isLessThanOrEqualTo(2);

    IntStream.range(0, NODE_COUNT).forEach(id -> cluster.getMachine(id).kill());
    sendLiveWindows(cluster, senders, copyCount, OUTAGE_START_WINDOW, OUTAGE_END_WINDOW);
    IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
    sendLiveWindows(cluster, senders, copyCount, OUTAGE_END_WINDOW, END_WINDOW - 12);
    return new Deployment(cluster, senders);
  }

  private Result runOutage(long seed, double dropProbability, int copyCount, boolean isLive) {
    Deployment deployment = startBacklog(seed, dropProbability, copyCount, isLive);
    PipelineCluster cluster = deployment.cluster();
    List<TestSender> senders = deployment.senders();
    long minOwnerCount = NODE_COUNT;
    for (int window = END_WINDOW - 12; window < END_WINDOW; window++) {
      sendLiveWindows(cluster, senders, copyCount, window, window + 1);
      minOwnerCount =
          Math.min(
              minOwnerCount,
              IntStream.range(0, NODE_COUNT)
                  .filter(id -> cluster.getStatistics(id).ownedShardCount() > 0)
                  .count());
    }
    return new Result(
        senders.stream()
            .flatMap(sender -> sender.getOutcomeCounts().keySet().stream())
            .collect(Collectors.toSet()),
        countUnpublishedWindows(cluster, END_WINDOW),
        minOwnerCount);
  }

  private static void sendLiveWindows(
      PipelineCluster cluster,
      List<TestSender> senders,
      int copyCount,
      int firstWindow,
      int endWindow) {
    for (int window = firstWindow; window < endWindow; window++) {
      for (int rack = 0; rack < RACK_COUNT; rack++) {
        FlowMessage message =
            TestFabric.createMessage(
                rack,
                (long) window * RECORDS_PER_MESSAGE,
                getWindowStartMs(window + 1) - 1_000,
                RECORDS_PER_MESSAGE);
        for (int copy = 0; copy < copyCount; copy++) {
          senders.forEach(sender -> sender.addMessage(message));
        }
      }
      for (TestSender sender : senders) {
        sender.advanceWatermark(window + 1);
      }
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }
  }

  private static long countUnpublishedWindows(PipelineCluster cluster, int endWindow) {
    long nextWindowMs =
        IntStream.range(0, NODE_COUNT)
            .mapToLong(id -> cluster.getAnalyzer(id).getState().getNextWindowStartMs())
            .reduce(getWindowStartMs(0), Math::max);
    return (getWindowStartMs(endWindow) - nextWindowMs) / Windows.LENGTH_MS;
  }
}
