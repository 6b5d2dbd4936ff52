package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.cluster.state.Command;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.protocol.sender.RouteFeedOptions;
import io.waveline.protocol.sender.Sender;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A live route feed reaches a restored cluster before the present inventory does. */
final class RestoredInventoryTest {
  private static final long TABLE_TIME_MS = getWindowStartMs(9);

  private final PipelineCluster cluster =
      new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);
  private final ClusterWrites writes = new ClusterWrites(cluster);

  @BeforeEach
  void restoreBackup() throws IOException {
    cluster.getMachine(0).jumpWallClock(86_400_000);
    RouteBatch tables =
        RouteBatch.of(TestFabric.createRoutes(getWindowStartMs(-100)), getWindowStartMs(2));
    writes.submitRoutes(0, tables, /* isFutureDataset= */ false);
    TestSender exporter = cluster.startSender();
    exporter.sendWindows(0, 1);
    cluster.waitUntil(exporter::isResolved);
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, backup);
    TestBackups.restoreDisk(cluster, 0, backup.toByteArray());
    cluster.startNode(0);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getState().isRestored());
  }

  @Test
  void routeOverACableThatTheBackupLacksIsKeptForTheNextInventory() throws IOException {
    assertTablesReplaceTheRestoredRoutes(
        new RouteFeedOptions(List.of(), RouteFeedOptions.Timing.LIVE, /* replacesTables= */ true));
  }

  @Test
  @ExpectedFailure(bug = "input-5", message = "routes after the restore")
  void plainTablesReplaceTheRestoredRoutesWithDefaultOptions() throws IOException {
    assertTablesReplaceTheRestoredRoutes(RouteFeedOptions.DEFAULT);
  }

  private void assertTablesReplaceTheRestoredRoutes(RouteFeedOptions options) throws IOException {
    List<RouteUpdate> routes = new ArrayList<>(TestFabric.createRoutes(TABLE_TIME_MS));
    routes.add(new RouteUpdate(TABLE_TIME_MS, "spine", Prefix.parse("10.0.0.0/8"), new int[] {65}));
    RouteBatch tables = RouteBatch.of(routes, TABLE_TIME_MS);

    Sender feed = cluster.startSender("feed", 0, 0).sender;
    feed.setRouteOptions(options);
    feed.addRoutes(tables);
    waitUntilTablesAreCommitted();

    Topology present = TestFabric.buildTopology(TestFabric.RACK_COUNT + 1);
    RoutingHistory expected = new RoutingHistory();
    expected.apply(tables);
    assertThat(
            TestBackups.loadRoutes(cluster)
                .getView(present, TABLE_TIME_MS, TABLE_TIME_MS)
                .getDigest())
        .as("routes after the restore")
        .isEqualTo(expected.getView(present, TABLE_TIME_MS, TABLE_TIME_MS).getDigest());
  }

  @Test
  void feedThatTheBackupLacksWaitsForTheNextInventory() {
    Sender feed = cluster.startSender("feed", 0, 0).sender;
    feed.setRouteOptions(new RouteFeedOptions(List.of("", "new"), RouteFeedOptions.Timing.LIVE));
    feed.addRoutes(RouteBatch.of(TestFabric.createRoutes(TABLE_TIME_MS), TABLE_TIME_MS));
    cluster.simulation.runFor(10_000);
    assertThat(cluster.getAnalyzer(0).getState().getRoutingWatermarkMs()).isLessThan(TABLE_TIME_MS);

    writes.setTopology(TestFabric.assignRouteFeed("new", List.of("spine")), Command.NEXT_WINDOW);

    waitUntilTablesAreCommitted();
  }

  @Test
  void refusesAWrongNextHopOnceTheInventoryHasBeenLoaded() throws IOException {
    writes.setTopology(TestFabric.TOPOLOGY, Command.NEXT_WINDOW);
    assertThat(TestBackups.loadRoutes(cluster).getWatermarkMs()).isEqualTo(getWindowStartMs(2));
    RouteUpdate route =
        new RouteUpdate(TABLE_TIME_MS, "spine", Prefix.parse("10.0.0.0/8"), new int[] {777});

    cluster
        .startSender("feed", 0, 0)
        .sender
        .addRoutes(RouteBatch.of(List.of(route), TABLE_TIME_MS));

    assertThatThrownBy(() -> cluster.simulation.runFor(10_000))
        .hasMessageContaining("next hop 777");
  }

  private void waitUntilTablesAreCommitted() {
    cluster.waitUntil(
        () -> cluster.getAnalyzer(0).getState().getRoutingWatermarkMs() == TABLE_TIME_MS);
  }
}
