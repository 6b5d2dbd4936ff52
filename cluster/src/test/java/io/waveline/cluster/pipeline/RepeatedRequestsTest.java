package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.TestFabric.TOPOLOGY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.CommandResult;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A repeat of an unnumbered route request may make a route unknown, but never wrong. */
final class RepeatedRequestsTest {
  private static final long START_MS = PipelineCluster.getWindowStartMs(-10);

  @ParameterizedTest
  @CsvSource({"3 4 3,", "3 4 3 4,", "3 3, 3", "3 4 4, 4", "3 4 5, 5", "3 4 3 5, 5"})
  void requestsWithEqualTimeAndWatermark(String nextHops, Integer expectedNextHop)
      throws IOException {
    PipelineCluster cluster = new PipelineCluster(1, 1, 64 << 20, PipelineCluster.RETENTION);
    ClusterWrites writes = new ClusterWrites(cluster);

    for (String nextHop : nextHops.split(" ", -1)) {
      RouteBatch request = parseRequest(formatRoute(START_MS, 2, nextHop), START_MS);
      assertThat(writes.submitRoutes(0, request, false)).isEqualTo(CommandResult.ACCEPTED);
    }
    writes.submitRoutes(0, parseRequest("", START_MS + 1_000), false);

    assertThat(findNextHops(TestBackups.loadRoutes(cluster), 2, START_MS + 1_000))
        .isEqualTo(Optional.ofNullable(expectedNextHop).map(List::of));
  }

  /** Each second has some requests with one time, of which a few are equal by chance. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatsOfRandomRequestsGiveNoWrongRoute(int seed) throws IOException {
    Random random = new Random(seed);
    RoutingHistory expected = new RoutingHistory();
    RoutingHistory actual = new RoutingHistory();
    List<byte[]> requests = new ArrayList<>();
    long endMs = START_MS + 60_000;
    for (long timeMs = START_MS; timeMs <= endMs; timeMs += 1_000) {
      for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
        RouteBatch request = parseRequest(createLines(random, timeMs), timeMs);
        expected.apply(request);
        requests.add(request.encodeUnnumbered());
        actual.apply(RouteBatch.decode(requests.getLast()));
        int repeatIndex = Math.max(0, requests.size() - random.nextInt(1, 8));
        actual.apply(RouteBatch.decode(requests.get(repeatIndex)));
        actual = RoutingHistory.decode(actual.encode());
      }
    }

    int knownCount = 0;
    for (long timeMs = START_MS + 500; timeMs < endMs; timeMs += 1_000) {
      for (int rack : List.of(2, 3)) {
        Optional<List<Integer>> nextHops = findNextHops(actual, rack, timeMs);
        if (nextHops.isPresent()) {
          knownCount++;
          assertThat(nextHops).isEqualTo(findNextHops(expected, rack, timeMs));
        }
      }
    }
    assertThat(knownCount).as("known routes of 120").isGreaterThan(40);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 10);
  }

  private static String createLines(Random random, long timeMs) {
    String route =
        formatRoute(timeMs, random.nextInt(2, 4), List.of("", "3", "4").get(random.nextInt(3)));
    return switch (random.nextInt(12)) {
      case 0 -> formatLine(timeMs, "\"unknown\":true");
      case 1, 2, 3, 4 ->
          formatLine(timeMs, "\"snapshot\":\"begin\"")
              + route
              + formatLine(timeMs, "\"snapshot\":\"end\"");
      case 5 -> route + createLines(random, timeMs);
      default -> route;
    };
  }

  private static String formatRoute(long timeMs, int rack, String nextHops) {
    return formatLine(
        timeMs, "\"prefix\":\"10.0.%d.0/24\",\"next_hops\":[%s]".formatted(rack, nextHops));
  }

  private static String formatLine(long timeMs, String fields) {
    return RouteFeedModel.formatLine(timeMs, "\"device\":\"spine\"," + fields);
  }

  private static RouteBatch parseRequest(String lines, long watermarkMs) throws IOException {
    String body = lines + RouteFeedModel.formatLine(watermarkMs, "\"watermark\":true");
    try (RouteFeedReader reader =
        new RouteFeedReader("request", new ByteArrayInputStream(body.getBytes(UTF_8)), null)) {
      return reader.readRequest(_ -> {});
    }
  }

  private static Optional<List<Integer>> findNextHops(
      RoutingHistory history, int rack, long timeMs) {
    return RouteFeedPropertyTest.findNextHops(
        history.getView(TOPOLOGY, timeMs, timeMs).getForwarding(), "spine", rack, timeMs);
  }
}
