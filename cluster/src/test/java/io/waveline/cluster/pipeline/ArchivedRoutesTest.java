package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.RoutePayload;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The routes that {@code routes export --from-ms} prints. */
@Tag("integration")
class ArchivedRoutesTest {
  private final PipelineCluster cluster =
      new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);

  @Test
  void exportsTheRoutesOfAWindowThatIsOverAnHourOld() throws IOException {
    int endWindow = 900;
    List<RouteUpdate> updates = new ArrayList<>(TestFabric.createRoutes(getWindowStartMs(-100)));
    for (int window = 20; window < endWindow; window += 20) {
      int[] nextHops = {1 + window % 7};
      updates.add(
          new RouteUpdate(
              getWindowStartMs(window), "spine", Prefix.parse("10.0.2.0/25"), nextHops));
    }
    RouteBatch routes = RouteBatch.of(updates, getWindowStartMs(endWindow + 1));
    new ClusterWrites(cluster)
        .commit(
            new Command.AppendRoutes(
                routes.getWatermarkMs(),
                new RoutePayload.Inline(routes.encode()),
                List.of(),
                List.of()));
    TestSender sender = cluster.startSender();
    publishWindows(sender, 1);

    for (int window = 50; window <= endWindow; window += 50) {
      long endMs = getWindowStartMs(window);
      sender.advanceWatermark(window);
      cluster.waitUntil(() -> sender.sender.getCommittedMs() == endMs);
    }
    // A live feed's watermarks fill the route log, which is then compacted.
    for (int index = 1; index <= 2_200; index++) {
      cluster.commitRoutes(getWindowStartMs(endWindow + 1) + index);
      cluster.simulation.runFor(50);
    }

    assertThat(TestBackups.loadRoutes(cluster).getRetainedFromMs())
        .isGreaterThan(getWindowStartMs(0));
    RoutingHistory expected = new RoutingHistory();
    expected.apply(routes);
    for (int[] windows : new int[][] {{0, endWindow}, {30, 70}, {100, 500}, {800, endWindow}}) {
      long fromMs = getWindowStartMs(windows[0]);
      long toMs = getWindowStartMs(windows[1]);
      assertThat(
              TestBackups.loadRoutes(cluster, fromMs, toMs)
                  .getView(TestFabric.TOPOLOGY, fromMs, toMs)
                  .getDigest())
          .as("routes of the windows %d to %d", windows[0], windows[1])
          .isEqualTo(expected.getView(TestFabric.TOPOLOGY, fromMs, toMs).getDigest());
    }
    long earlierMs = getWindowStartMs(-50);
    assertThat(
            TestBackups.loadRoutes(cluster, earlierMs, getWindowStartMs(5))
                .getView(TestFabric.TOPOLOGY, earlierMs, earlierMs)
                .hasUnknownRoute(TestFabric.TOPOLOGY.findDevice("spine")))
        .as("whether the routes before the archive are unknown")
        .isTrue();
  }

  private void publishWindows(TestSender sender, int windowCount) {
    sender.sendWindows(0, windowCount);
    cluster.waitUntil(sender::isResolved);
  }
}
