package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Route feeds, queries and changes of a window's inputs on a running pipeline. */
@Tag("integration")
class RouteRequestsTest {
  private final PipelineCluster cluster =
      new PipelineCluster(3, 3, 64 << 20, PipelineCluster.RETENTION);
  private final ClusterWrites writes = new ClusterWrites(cluster);
  private final Analyzer node = cluster.getAnalyzer(0);

  @BeforeEach
  void commitTables() {
    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).jumpWallClock(86_400_000));
    appendRoutes(TestFabric.createRoutes(getWindowStartMs(-100)), getWindowStartMs(-1));
  }

  @Test
  void queriesOfPublishedWindowsDoNotStopPublication() {
    TestSender sender = cluster.startSender();
    publishWindows(sender, 0, 8);
    for (int id : cluster.listRunningIds()) {
      for (int window = 0; window < 8; window++) {
        repeatQuery(cluster.getAnalyzer(id), window);
      }
    }

    publishWindows(sender, 8, 10);

    cluster.assertOfflineDigests(0, 10);
  }

  @Test
  void refusesANextHopThatIsNoLinkInAnyRetainedOrScheduledTopology() {
    RouteBatch batch =
        RouteBatch.of(
            List.of(
                new RouteUpdate(
                    getWindowStartMs(0), "spine", Prefix.parse("10.0.64.0/24"), new int[] {65})),
            getWindowStartMs(0));
    assertThat(submitRoutes(0, batch)).isEqualTo(CommandResult.REFUSED);
    assertThat(node.getState().getRoutingWatermarkMs()).isEqualTo(getWindowStartMs(-1));

    writes.setTopology(TestFabric.buildTopology(TestFabric.RACK_COUNT + 1), getWindowStartMs(9));

    assertThat(submitRoutes(0, batch)).isEqualTo(CommandResult.ACCEPTED);
  }

  @Test
  void streamSurvivesTheRouteToARackThatTheInventoryLacks() {
    long timeMs = getWindowStartMs(0);
    RouteUpdate route =
        new RouteUpdate(timeMs, "spine", Prefix.parse("10.0.64.0/24"), new int[] {65});

    cluster.startSender().sender.addRoutes(RouteBatch.of(List.of(route), timeMs));
    cluster.simulation.runFor(10_000);

    assertThat(node.getState().getRoutingWatermarkMs()).isEqualTo(timeMs);
  }

  @Test
  void streamSurvivesACableThatTheInventoryLacksButNotARouteWithoutALink() {
    TestSender feed = cluster.startSender();
    long timeMs = getWindowStartMs(0);
    Prefix prefix = Prefix.parse("0.0.0.0/0");

    feed.sender.addRoutes(
        RouteBatch.of(List.of(new RouteUpdate(timeMs, "t0", prefix, new int[] {2, 9})), timeMs));
    cluster.waitUntil(() -> node.getState().getRoutingWatermarkMs() == timeMs);
    feed.sender.addRoutes(
        RouteBatch.of(List.of(new RouteUpdate(timeMs, "t0", prefix, new int[] {9})), timeMs));

    assertThatThrownBy(() -> cluster.simulation.runFor(10_000))
        .hasStackTraceContaining("next hop 9 is not the ifindex of any link of 't0'");
  }

  @Test
  void fencedAttemptReleasesItsRequestsWhileRoutesAreMissing() {
    WeakReference<List<WindowContext>> reference = requestContext();

    writes.commit(
        new Command.SetSettings(AnalysisSettings.withDefaults(null, null, null, null, 2), 0));
    System.gc();

    assertThat(reference.get()).isNull();
  }

  @Test
  void workersDiscardRoutesThatWereRewound() {
    TestSender sender = cluster.startSender();
    publishWindows(sender, 0, 2);
    appendRoutes(List.of(), getWindowStartMs(500));
    for (int rack = 0; rack < TestFabric.RACK_COUNT; rack++) {
      sender.addMessage(rack, 2, 4);
    }
    sender.sender.advanceWatermark(getWindowStartMs(3) - 1);
    cluster.simulation.runFor(2_000);

    writes.commit(new Command.RewindRoutes(getWindowStartMs(2) + 1_500));
    appendRoutes(List.of(createWithdrawal(getWindowStartMs(2) + 1_600)), getWindowStartMs(4));
    sender.advanceWatermark(3);
    cluster.waitUntil(() -> node.getState().getNextWindowStartMs() == getWindowStartMs(3));

    assertThat(cluster.verifyWindow(0, 2).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void watermarkFromOneSteppedClockIsRewoundAndNotAdmittedAgain() {
    long nowMs = getWindowStartMs(0) + 86_400_000 + cluster.simulation.getNowMs();
    cluster.getMachine(2).jumpWallClock(300_000);
    commitUncheckedWatermark(2, nowMs + 300_000);
    cluster.simulation.runFor(1_000);

    for (int count = 0; count < 2; count++) {
      assertThat(submitRoutes(1, RouteBatch.of(List.of(), nowMs)))
          .isEqualTo(CommandResult.ACCEPTED);
      cluster.simulation.runFor(1_000);
    }

    assertThat(node.getState().getRoutingWatermarkMs()).isLessThan(nowMs + 5_000);
    assertThat(
            submitRoutes(
                2, RouteBatch.of(List.of(createWithdrawal(nowMs + 301_000)), nowMs + 301_000)))
        .isEqualTo(CommandResult.UNKNOWN);

    long presentMs = getWindowStartMs(0) + 86_400_000 + cluster.simulation.getNowMs();
    assertThat(submitRoutes(2, RouteBatch.of(List.of(), presentMs + 100_000)))
        .isEqualTo(CommandResult.UNKNOWN);
    assertThat(submitRoutes(2, RouteBatch.of(List.of(), presentMs + 300_000)))
        .isEqualTo(CommandResult.ACCEPTED);
    assertThat(cluster.getAnalyzer(2).getState().getRoutingWatermarkMs())
        .isBetween(presentMs, presentMs + 50);
  }

  @Test
  void watermarkFromOneOfTwoRunningClocksStaysInThePresent() {
    cluster.getMachine(2).kill();
    cluster.simulation.runFor(60_000);
    appendRoutes(List.of(), getWindowStartMs(0) + 86_400_000 + cluster.simulation.getNowMs());
    cluster.getMachine(0).jumpWallClock(30_000);
    cluster.simulation.runFor(2_000);
    long nowMs = getWindowStartMs(0) + 86_400_000 + cluster.simulation.getNowMs();

    submitRoutes(0, RouteBatch.of(List.of(), nowMs + 30_000));

    assertThat(node.getState().getRoutingWatermarkMs())
        .as("watermark of a feed that is ahead")
        .isLessThanOrEqualTo(nowMs + 5_000);
  }

  @Test
  void oneClockThatIsBehindNeitherRewindsNorAdvancesTheWatermark() {
    long nowMs = getWindowStartMs(0) + 86_400_000 + cluster.simulation.getNowMs();
    appendRoutes(List.of(), nowMs);
    cluster.getMachine(0).jumpWallClock(-300_000);
    cluster.simulation.runFor(1_000);

    appendRoutes(List.of(), nowMs - 300_000);
    assertThat(submitRoutes(0, RouteBatch.of(List.of(), nowMs + 300_000)))
        .isEqualTo(CommandResult.UNKNOWN);

    assertThat(node.getState().getRoutingWatermarkMs()).isEqualTo(nowMs);
  }

  @Test
  void repeatOfAnOldBatchDoesNotConfirmClocksThatAreBehind() {
    long nowMs = getWindowStartMs(0) + 86_400_000 + cluster.simulation.getNowMs();
    appendRoutes(List.of(), nowMs);
    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).jumpWallClock(-90_000));

    for (int count = 0; count < 3; count++) {
      cluster.simulation.runFor(1_000);
      appendRoutes(TestFabric.createRoutes(getWindowStartMs(-100)), getWindowStartMs(-1));
    }

    assertThat(node.getState().getRoutingWatermarkMs()).isEqualTo(nowMs);
  }

  @Test
  void futureWatermarkOfOneRegionIsRewound() {
    writes.setTopology(createTopology("east", "west"), Command.NEXT_WINDOW);
    long nowMs = getWindowStartMs(0) + 86_400_000 + cluster.simulation.getNowMs();
    cluster.getMachine(2).jumpWallClock(3_600_000);
    commitUncheckedWatermark(2, nowMs + 3_600_000, "west");
    cluster.getMachine(2).jumpWallClock(-3_600_000);

    appendRoutes(List.of(), nowMs, "east");
    appendRoutes(List.of(), nowMs + 1, "west");

    assertThat(node.getState().getRegionWatermarksMs().values())
        .as("watermark of the region")
        .allMatch(timeMs -> timeMs < nowMs + 60_000);
  }

  @Test
  void regionThatIsAheadOfAStalledOneKeepsItsWatermark() {
    writes.setTopology(createTopology("east", "west"), Command.NEXT_WINDOW);
    long nowMs = getWindowStartMs(0) + 86_400_000 + cluster.simulation.getNowMs();
    appendRoutes(List.of(), nowMs + 4_000, "west");
    cluster.getMachine(0).jumpWallClock(-300_000);

    appendRoutes(List.of(), nowMs - 300_000, "east");

    assertThat(node.getState().getRegionWatermarksMs()).containsEntry("west", nowMs + 4_000);
  }

  @Test
  void laggedModelIsNotUsedAcrossAScheduledTopology() {
    writes.commit(
        new Command.SetSettings(AnalysisSettings.withDefaults(null, null, null, null, 2), 0));
    writes.setTopology(TestFabric.buildTopology(TestFabric.RACK_COUNT + 1), getWindowStartMs(15));
    TestSender sender = cluster.startSender();
    publishWindows(sender, 0, 12);
    long attempt = node.getState().getAttempt();

    publishWindows(sender, 12, 18);

    assertThat(node.getState().getAttempt()).isEqualTo(attempt + 1);
    assertThat(cluster.listRunningIds())
        .allMatch(id -> cluster.getStatistics(id).ownedShardCount() > 0);
  }

  @Test
  void feedOfARegionOutlivesATopologyThatOmitsIt() {
    writes.setTopology(createTopology("east", "west"), Command.NEXT_WINDOW);
    appendRoutes(List.of(), getWindowStartMs(1), "west");
    writes.setTopology(createTopology("east"), Command.NEXT_WINDOW);
    appendRoutes(List.of(), getWindowStartMs(2), "east");

    appendRoutes(List.of(), getWindowStartMs(3), "west");

    writes.setTopology(createTopology("east", "west"), Command.NEXT_WINDOW);
    appendRoutes(List.of(), getWindowStartMs(4), "east");
    assertThat(node.getState().getRoutingWatermarkMs()).isEqualTo(getWindowStartMs(3));
  }

  @Test
  void windowsOfAScheduledTopologyWaitForItsNewRegion() {
    writes.setTopology(createTopology("east"), Command.NEXT_WINDOW);
    writes.setTopology(createTopology("east", "west"), getWindowStartMs(5));

    appendRoutes(List.of(), getWindowStartMs(4), "east");
    appendRoutes(List.of(), getWindowStartMs(9), "east");
    assertThat(node.getState().getRoutingWatermarkMs()).isEqualTo(getWindowStartMs(4));

    appendRoutes(List.of(), getWindowStartMs(5), "west");
    assertThat(node.getState().getRoutingWatermarkMs()).isEqualTo(getWindowStartMs(5));
  }

  /** Commits a future watermark on node {@code id} while all clocks agree with that node's. */
  private void commitUncheckedWatermark(int id, long watermarkMs, String... regions) {
    long nowMs = getWindowStartMs(0) + 86_400_000 + cluster.simulation.getNowMs();
    List<Integer> otherIds =
        cluster.listRunningIds().stream().filter(other -> other != id).toList();
    otherIds.forEach(other -> cluster.getMachine(other).jumpWallClock(watermarkMs - nowMs));
    assertThat(submitRoutes(id, RouteBatch.of(List.of(), watermarkMs), regions))
        .isEqualTo(CommandResult.ACCEPTED);
    cluster.simulation.runFor(1_000);
    assertThat(
            node.getState().getRoutingWatermarkMs() == watermarkMs
                || node.getState().getRegionWatermarksMs().containsValue(watermarkMs))
        .isTrue();
    otherIds.forEach(other -> cluster.getMachine(other).jumpWallClock(nowMs - watermarkMs));
    cluster.getAnalyzer(id).getStateLog().getClocks().requestSamples();
  }

  private static RouteUpdate createWithdrawal(long timeMs) {
    return new RouteUpdate(timeMs, "t0", Prefix.parse("0.0.0.0/0"), new int[0]);
  }

  private WeakReference<List<WindowContext>> requestContext() {
    List<WindowContext> contexts = new ArrayList<>();
    node.getRouting()
        .loadPartialContext(
            node.getState().getAttempt(), getWindowStartMs(0), Long.MAX_VALUE, contexts::add);
    return new WeakReference<>(contexts);
  }

  private void repeatQuery(Analyzer analyzer, int window) {
    analyzer
        .getRouting()
        .queryContext(
            getWindowStartMs(window),
            context -> {
              assertThat(context).isPresent();
              repeatQuery(analyzer, window);
            });
  }

  private void publishWindows(TestSender sender, int firstWindow, int endWindow) {
    appendRoutes(List.of(), getWindowStartMs(endWindow + 1));
    sender.sendWindows(firstWindow, endWindow);
    cluster.waitUntil(sender::isResolved);
  }

  private static Topology createTopology(String... regions) {
    TopologyBuilder builder = new TopologyBuilder();
    for (int index = 0; index < regions.length; index++) {
      String name = regions[index];
      builder
          .addDevice(new Device(name, "tor", name, null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0))
          .addDevice(Device.ofHost("h" + index, name, IpAddress.ofIpv4(0x0a00_0001 + index)))
          .addLink(new Link("edge" + index, "h" + index, 1, name, 1, 25));
    }
    return builder.build();
  }

  private void appendRoutes(List<RouteUpdate> updates, long watermarkMs, String... regions) {
    assertThat(submitRoutes(0, RouteBatch.of(updates, watermarkMs), regions))
        .isEqualTo(CommandResult.ACCEPTED);
  }

  private CommandResult submitRoutes(int id, RouteBatch batch, String... regions) {
    return writes.submitRoutes(id, batch, /* isFutureDataset= */ false, regions);
  }
}
