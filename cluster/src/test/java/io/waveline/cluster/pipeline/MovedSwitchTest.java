package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.Forwarding;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.protocol.sender.RouteFeedOptions;
import io.waveline.protocol.sender.Sender;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A topology moves the spine from the route feed {@code former} to that of its region. */
final class MovedSwitchTest {
  @Test
  void takeoverOfTheFormerFeedLeavesTheNewFeedsRoutes(@TempDir Path directory) throws IOException {
    TestFabric.assignRouteFeed("former", List.of("spine", "t0")).writeCsv(directory);
    Topology moved = TestFabric.assignRouteFeed("former", List.of("t0"));
    PipelineCluster cluster = new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);
    cluster.getMachine(0).jumpWallClock(86_400_000);
    ClusterWrites writes = new ClusterWrites(cluster);
    writes.setTopology(Topology.load(directory), Command.NEXT_WINDOW);
    cluster.commitRoutes(getWindowStartMs(2));
    TestSender exporter = cluster.startSender();
    exporter.sendWindows(0, 1);
    cluster.waitUntil(exporter::isResolved);
    writes.setTopology(moved, Command.NEXT_WINDOW);

    sendSnapshot(cluster, "", getWindowStartMs(4), 4);
    sendSnapshot(cluster, "former", getWindowStartMs(3), 5);

    long timeMs = getWindowStartMs(5);
    Forwarding forwarding =
        TestBackups.loadRoutes(cluster).getView(moved, timeMs, timeMs).getForwarding();
    assertThat(RouteFeedPropertyTest.findNextHops(forwarding, "spine", 2, timeMs))
        .contains(List.of(4));
  }

  private static void sendSnapshot(PipelineCluster cluster, String feed, long timeMs, int nextHop) {
    Sender sender = cluster.startSender("feed-" + feed, 0, 0).sender;
    sender.setRouteOptions(new RouteFeedOptions(List.of(feed), RouteFeedOptions.Timing.LIVE));
    sender.addRoutes(
        RouteBatch.of(
            List.of(
                RouteUpdate.createMark(RouteUpdate.Kind.SNAPSHOT, timeMs, "spine"),
                new RouteUpdate(timeMs, "spine", Prefix.parse("0.0.0.0/0"), new int[] {nextHop})),
            getWindowStartMs(5)));
    cluster.simulation.runFor(5_000);
  }
}
