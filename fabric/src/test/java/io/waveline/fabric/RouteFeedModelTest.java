package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Compares every way of reading a route feed with a model: of the lines that have taken effect, the
 * one with the latest stated time is in force.
 */
final class RouteFeedModelTest {
  private static final int SEED_COUNT = 100;
  private static final long STEP_MS = 500;
  private static final long END_MS = 40_000;
  private static final List<String> PREFIXES = List.of("0.0.0.0/0", "10.0.2.0/24");
  private static final int[][] NEXT_HOPS = {{}, {11}, {12}, {11, 12}};

  private final Topology topology = new LeafSpine(EcmpHash.MURMUR3).topology;

  /** An update, or a watermark if {@code prefix} is empty. */
  private record Line(long timeMs, String prefix, int nextHopsIndex) {
    static Line ofWatermark(long timeMs) {
      return new Line(timeMs, "", 0);
    }

    boolean isWatermark() {
      return prefix.isEmpty();
    }

    String formatJson() {
      return isWatermark()
          ? "{\"time_ms\":%d,\"watermark\":true}".formatted(timeMs)
          : "{\"time_ms\":%d,\"device\":\"t1\",\"prefix\":\"%s\",\"next_hops\":%s}"
              .formatted(timeMs, prefix, Arrays.toString(NEXT_HOPS[nextHopsIndex]));
    }
  }

  @Test
  void analyzeAgreesWithTheModel() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<Line> lines = generateFeed(new Random(seed));
      RouteFeedReader reader = openFeed(lines);
      RoutingHistory history = new RoutingHistory();
      for (long timeMs = 0; timeMs <= END_MS; timeMs += 5_000) {
        history.apply(reader.readThrough(timeMs));
      }
      assertMatchesModel(history, lines, seed);
    }
  }

  @Test
  void streamAgreesWithTheModelHoweverItsBatchesAreJoined() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Line> lines = generateFeed(random);
      RouteFeedReader reader = openFeed(lines);
      RoutingHistory history = new RoutingHistory();
      List<RouteBatch> queue = new ArrayList<>();
      for (RouteBatch batch; (batch = reader.readBatch()) != null; ) {
        queue.add(batch);
        if (random.nextBoolean() || batch.getWatermarkMs() == END_MS) {
          history = commitBatch(history, RouteBatch.concatenate(queue));
          queue.clear();
        }
      }
      assertMatchesModel(history, lines, seed);
    }
  }

  @Test
  void redundantAndRestartedRequestsAgreeWithTheModel() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<Line> lines = generateFeed(random);
      RoutingHistory history = new RoutingHistory();
      int[] positions = new int[3];
      while (history.getWatermarkMs() < END_MS) {
        int feed = random.nextInt(positions.length);
        int start = random.nextInt(10) == 0 ? 0 : positions[feed];
        int end = Math.min(lines.size(), start + 1 + random.nextInt(12));
        while (!lines.get(end - 1).isWatermark()) {
          end++;
        }
        positions[feed] = end;
        history = commitBatch(history, openFeed(lines.subList(start, end)).readRequest(_ -> {}));
      }
      assertMatchesModel(history, lines, seed);
    }
  }

  @Test
  void repeatedRequestsChangeNothingWhenTimesAreWholeSeconds() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      List<List<Line>> requests = new ArrayList<>();
      for (long timeMs = STEP_MS; timeMs <= END_MS; timeMs += STEP_MS) {
        List<Line> request = new ArrayList<>();
        for (int count = random.nextInt(3); count > 0; count--) {
          request.add(
              new Line(
                  timeMs / 2_000 * 2_000, PREFIXES.getFirst(), random.nextInt(NEXT_HOPS.length)));
        }
        request.add(Line.ofWatermark(timeMs));
        requests.add(request);
      }
      RoutingHistory history = new RoutingHistory();
      for (int index = 0; index < requests.size(); index++) {
        for (int sentIndex : List.of(index, Math.max(0, index - random.nextInt(4)))) {
          history = commitBatch(history, openFeed(requests.get(sentIndex)).readRequest(_ -> {}));
        }
      }
      assertMatchesModel(history, requests.stream().flatMap(List::stream).toList(), seed);
    }
  }

  /** Each update arrives up to twice, from 3 s before its time to 4 s after it. */
  private static List<Line> generateFeed(Random random) {
    List<Map.Entry<Long, Line>> arrivals = new ArrayList<>();
    for (long timeMs = 0; timeMs < END_MS - 5_000; timeMs += STEP_MS) {
      Line update =
          new Line(
              timeMs,
              PREFIXES.get(random.nextInt(PREFIXES.size())),
              random.nextInt(NEXT_HOPS.length));
      for (int count = random.nextInt(3); count > 0; count--) {
        arrivals.add(Map.entry(timeMs + random.nextInt(-3_000, 4_000), update));
      }
      if (random.nextBoolean()) {
        arrivals.add(Map.entry(timeMs, Line.ofWatermark(timeMs)));
      }
    }
    arrivals.add(Map.entry(END_MS, Line.ofWatermark(END_MS)));
    return arrivals.stream().sorted(Map.Entry.comparingByKey()).map(Map.Entry::getValue).toList();
  }

  private static RoutingHistory commitBatch(RoutingHistory history, RouteBatch batch) {
    history.apply(RouteBatch.decode(batch.encode()));
    return RoutingHistory.decode(history.encode());
  }

  private void assertMatchesModel(RoutingHistory history, List<Line> lines, int seed) {
    for (long stepMs = 0; stepMs < END_MS; stepMs += STEP_MS) {
      for (long timeMs = stepMs; timeMs <= stepMs + 1; timeMs++) {
        assertRoutes(history, timeMs, listRoutesInForce(lines, timeMs), seed);
      }
    }
  }

  private static List<RouteUpdate> listRoutesInForce(List<Line> lines, long timeMs) {
    Map<String, Line> latestByPrefix = new HashMap<>();
    lines.stream()
        .takeWhile(line -> !line.isWatermark() || line.timeMs() < timeMs)
        .filter(line -> !line.isWatermark() && line.timeMs() <= timeMs)
        .forEach(
            line ->
                latestByPrefix.merge(
                    line.prefix(), line, (a, b) -> a.timeMs() > b.timeMs() ? a : b));
    return latestByPrefix.values().stream()
        .map(
            line ->
                new RouteUpdate(
                    0, "t1", Prefix.parse(line.prefix()), NEXT_HOPS[line.nextHopsIndex()]))
        .toList();
  }

  private void assertRoutes(
      RoutingHistory history, long timeMs, List<RouteUpdate> expectedRoutes, int seed) {
    RoutingHistory expected = new RoutingHistory();
    expected.apply(RouteBatch.of(expectedRoutes, 0));
    assertThat(history.getView(topology, timeMs, timeMs).getDigest())
        .as("seed %d, routes at %d ms", seed, timeMs)
        .isEqualTo(expected.getView(topology, 0, 0).getDigest());
  }

  private static RouteFeedReader openFeed(List<Line> lines) {
    return openText(String.join("\n", lines.stream().map(Line::formatJson).toList()));
  }

  private static RouteFeedReader openText(String text) {
    return new RouteFeedReader("routes", new ByteArrayInputStream(text.getBytes(UTF_8)), null);
  }
}
