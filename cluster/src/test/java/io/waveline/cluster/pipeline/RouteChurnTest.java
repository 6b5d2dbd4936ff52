package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.window.AnalysisSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flapping uplink changes routes of every rack twice a second. */
@Tag("integration")
final class RouteChurnTest {
  private static final int EVENTS_PER_WINDOW = 10;

  /** The route limit of a 5 GiB heap, for each switch of the largest fabric. */
  private static final long MAX_BYTES_PER_ROUTE = (5L << 30) / 3 * 2 / 25_932;

  /** Each stands for one switch of a larger fabric. */
  private static final int ROUTE_COUNT = 4 * TestFabric.RACK_COUNT;

  private final PipelineCluster cluster =
      new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);
  private final ClusterWrites writes = new ClusterWrites(cluster);
  private final TestSender sender = cluster.startSender("sender", 0, 1);

  /** At 40 bytes for each change, an untrimmed history would exceed the limit. */
  @Test
  void halfAnHourOfChangesFitsInTheRouteLimitAndTheLookbackCanStillBeRaised() throws IOException {
    cluster.getMachine(0).jumpWallClock(86_400_000);
    cluster.commitRoutes(getWindowStartMs(2));

    publishWindows(0, 360);

    assertThat(TestBackups.loadRoutes(cluster).estimateHeapBytes() / ROUTE_COUNT)
        .isLessThan(MAX_BYTES_PER_ROUTE);

    writes.commit(
        new Command.SetSettings(
            AnalysisSettings.withDefaults(null, null, 3_600_000L, null, null),
            Command.NEXT_WINDOW));
    publishWindows(360, 362);
    cluster.getMachine(0).kill();
    cluster.startNode(0);
    publishWindows(362, 363);
    assertThat(List.of(cluster.verifyWindow(0, 359), cluster.verifyWindow(0, 361)))
        .extracting(Verification::status)
        .containsOnly(Verification.Status.MATCH);
  }

  /** With 33 batches, the route log is empty after their compaction. */
  @ParameterizedTest
  @ValueSource(ints = {20, 33})
  void oldChangesAreReleasedWithoutAFurtherBatch(int batchCount) throws IOException {
    cluster.getMachine(0).jumpWallClock(86_400_000);
    Random random = new Random(1);
    List<Prefix> prefixes =
        random
            .ints(16_000)
            .mapToObj(bits -> Prefix.containing(IpAddress.ofIpv4(bits), 32))
            .toList();
    for (int index = 0; index < batchCount; index++) {
      long timeMs = getWindowStartMs(index - 2_000);
      int[] nextHops = {1 + index % 2};
      List<RouteUpdate> updates =
          prefixes.stream()
              .map(prefix -> new RouteUpdate(timeMs, "spine", prefix, nextHops))
              .toList();
      writes.submitRoutes(0, RouteBatch.of(updates, timeMs), /* isFutureDataset= */ false);
    }
    cluster.simulation.runFor(5_000);
    writes.submitRoutes(
        0, RouteBatch.of(List.of(), getWindowStartMs(3)), /* isFutureDataset= */ false);

    sender.sendWindows(0, 2);
    cluster.waitUntil(sender::isResolved);
    cluster.simulation.runFor(5_000);

    assertThat(TestBackups.loadRoutes(cluster).countReplacedRoutes()).isZero();
  }

  private void publishWindows(int firstWindow, int endWindow) {
    for (int window = firstWindow; window < endWindow; window++) {
      for (int event = 1; event <= EVENTS_PER_WINDOW; event++) {
        long timeMs = getWindowStartMs(window + 2) + 500L * event;
        List<RouteUpdate> updates = new ArrayList<>();
        for (int route = 0; route < ROUTE_COUNT; route++) {
          Prefix prefix = Prefix.containing(TestFabric.getExporter(route % 4), 32);
          int[] nextHops = event % 2 == 0 ? new int[0] : new int[] {2};
          updates.add(new RouteUpdate(timeMs, "t" + route / 4, prefix, nextHops));
        }
        assertThat(
                writes.submitRoutes(
                    0, RouteBatch.of(updates, timeMs), /* isFutureDataset= */ false))
            .isEqualTo(CommandResult.ACCEPTED);
      }
      sender.sendWindows(window, window + 1);
    }
    cluster.waitUntil(sender::isResolved);
  }
}
