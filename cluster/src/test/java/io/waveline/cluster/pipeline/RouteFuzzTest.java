package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Submits extreme routes, settings and topologies among restarts and restores. Whatever is
 * accepted, no node throws, every window is analyzed, and all nodes have the same routes.
 */
@Tag("integration")
class RouteFuzzTest {
  private static final int WINDOW_COUNT = 6;
  private static final int RACK_COUNT = 3;

  private final PipelineCluster cluster =
      new PipelineCluster(3, 3, 64 << 20, PipelineCluster.RETENTION);
  private final ClusterWrites writes = new ClusterWrites(cluster);
  private SplittableRandom random = new SplittableRandom(0);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("fuzz.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acceptedInputStopsNoNodeAndFailsNoWindow(int seed) throws IOException {
    random = new SplittableRandom(seed);
    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).jumpWallClock(86_400_000));
    TestSender sender = cluster.startSender("sender", 0, RACK_COUNT);
    for (int window = 0; window < WINDOW_COUNT; window++) {
      long startMs = getWindowStartMs(window);
      for (int count = 0; count < 8; count++) {
        applyRandomChange(startMs);
      }
      RouteBatch watermark = RouteBatch.of(List.of(), startMs + 65_000);
      for (int count = 0; count < 10; count++) {
        if (writes.submitRoutes(0, watermark, /* isFutureDataset= */ false)
            == CommandResult.ACCEPTED) {
          break;
        }
      }
      sender.sendWindows(window, window + 1);
      cluster.waitUntil(sender::isResolved);
      cluster.simulation.runFor(500);

      assertThat(cluster.getWindowLine(window).recordCount()).isEqualTo(4 * RACK_COUNT);
      assertEqualRoutes(getWindowStartMs(random.nextInt(window + 1)));
    }
  }

  private void assertEqualRoutes(long startMs) {
    List<Optional<WindowContext>> contexts = new ArrayList<>();
    for (int id = 0; id < 3; id++) {
      cluster.getAnalyzer(id).getRouting().queryContext(startMs, contexts::add);
    }
    cluster.waitUntil(() -> contexts.size() == 3);
    assertThat(
            contexts.stream()
                .map(context -> context.orElseThrow().routing().getDigest())
                .distinct())
        .hasSize(1);
  }

  private void applyRandomChange(long startMs) throws IOException {
    switch (random.nextInt(20)) {
      case 0, 1 ->
          writes.commit(
              new Command.SetSettings(
                  new AnalysisSettings(
                      selectValue(0, 1_000, 30_000),
                      selectValue(0, 30_000),
                      selectValue(10_000, 3_600_000),
                      60_000,
                      random.nextInt(3)),
                  Math.clamp(selectTimeMs(startMs), 0, 253_402_300_800_000L)));
      case 2, 3 ->
          writes.setTopology(
              TestFabric.buildTopology(selectValue(1, 2, TestFabric.RACK_COUNT)),
              Math.clamp(selectTimeMs(startMs), 0, 253_402_300_800_000L));
      case 4 -> {
        int id = random.nextInt(3);
        cluster.getMachine(id).kill();
        cluster.startNode(id);
        cluster.simulation.runFor(10_000);
      }
      case 5 -> {
        if (startMs > getWindowStartMs(0)) {
          restoreCluster();
        }
      }
      case 6 -> {
        // Enough blobs for a snapshot of the routing history.
        for (int count = 0; count < 33; count++) {
          int[] nextHops = random.ints(RouteUpdate.MAX_NEXT_HOPS).toArray();
          RouteUpdate update = new RouteUpdate(startMs, "t0", Prefix.parse("::/0"), nextHops);
          writes.submitRoutes(0, RouteBatch.of(List.of(update), 0), /* isFutureDataset= */ false);
        }
        cluster.simulation.runFor(1_500);
      }
      default -> {
        List<RouteUpdate> updates =
            Stream.generate(() -> createUpdate(startMs)).limit(selectValue(0, 1, 2, 20)).toList();
        writes.submitRoutes(
            random.nextInt(3), RouteBatch.of(updates, selectTimeMs(startMs)), random.nextBoolean());
      }
    }
  }

  private void restoreCluster() throws IOException {
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, archive);
    for (int id = 0; id < 3; id++) {
      TestBackups.restoreDisk(cluster, id, archive.toByteArray());
    }
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.simulation.runFor(15_000);
  }

  private RouteUpdate createUpdate(long startMs) {
    long timeMs = selectTimeMs(startMs);
    return new RouteUpdate(
        timeMs,
        selectValue("spine", "spine", "t0", "t0", "t1", "h0", "", "absent"),
        Prefix.parse(
            selectValue(
                "0.0.0.0/0",
                "0.0.0.0/0",
                "10.0.1.0/24",
                "10.0.0.1/32",
                "255.255.255.255/32",
                "::/0",
                "::/80",
                "ffff::/16")),
        selectValue(
            new int[0],
            new int[] {1},
            new int[] {2},
            new int[] {1, 2, 3},
            new int[] {-1, 0},
            new int[] {-1, 0, -2, -1},
            new int[] {-1, 0, -2, -1, 2},
            random.ints(RouteUpdate.MAX_NEXT_HOPS, 0, 4).toArray()),
        Math.min(timeMs, selectTimeMs(startMs)));
  }

  private long selectTimeMs(long startMs) {
    return random.nextInt(5) > 0
        ? startMs + 5_000 * random.nextLong(-2, 16) + random.nextInt(-1, 2)
        : selectValue(
            Long.MIN_VALUE,
            Long.MIN_VALUE + 2,
            -1L,
            0L,
            startMs + 864_000_000,
            253_402_300_799_999L,
            Long.MAX_VALUE - 1,
            Long.MAX_VALUE);
  }

  @SafeVarargs
  private <T> T selectValue(T... values) {
    return values[random.nextInt(values.length)];
  }
}
