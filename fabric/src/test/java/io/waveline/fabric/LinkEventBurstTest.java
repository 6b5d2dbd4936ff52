package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.derivation.DerivedRouteFeed;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.LinkEventReader;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ports of a spine go down 1 ms apart. */
final class LinkEventBurstTest {
  private static final int RACK_COUNT = 64;
  private static final int EVENT_COUNT = 16;
  private static final int LARGE_RACK_COUNT = 2_048;
  private static final int LARGE_EVENT_COUNT = 160;
  private static final long START_MS = 5_000;

  @Test
  void largeFabricSharesDerivationsAndSmallOneKeepsEveryTime() throws Exception {
    assertThat(countStatedTimes(deriveFeed(createTopology(25_000), EVENT_COUNT, 0))).isEqualTo(2);
    assertThat(countStatedTimes(deriveFeed(createTopology(100), EVENT_COUNT, 0)))
        .isEqualTo(EVENT_COUNT);
  }

  @Test
  void restartWithdrawsThePrefixesOfARunThatEndedWithinTheBurst() throws Exception {
    assertRestartRestoresTables(createTopology(25_000), EVENT_COUNT);
  }

  @Test
  void restartAfterALargeBurstWritesABoundedNumberOfLines() throws Exception {
    Topology topology = createTopology(25_000, LARGE_RACK_COUNT);

    assertThat(deriveFeed(topology, LARGE_EVENT_COUNT, 8_000).getUpdateCount()).isLessThan(250_000);
  }

  @Test
  @ExpectedFailure(bug = "split-large-burst", message = "tables after the restart")
  void restartWithdrawsThePrefixesOfARunThatEndedWithinALargeBurst() throws Exception {
    assertRestartRestoresTables(createTopology(25_000, LARGE_RACK_COUNT), LARGE_EVENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 151})
  void restartWithTheClustersRoutesWithdrawsThePrefixesOfALargeBurst(int earlierEventCount)
      throws Exception {
    Topology topology = createTopology(25_000, LARGE_RACK_COUNT);
    RoutingHistory history = new RoutingHistory();
    history.apply(deriveFeed(topology, earlierEventCount, 0));
    Prefix otherPrefix = Prefix.parse("192.0.2.0/24");
    history.apply(
        RouteBatch.of(List.of(new RouteUpdate(0, "s0", otherPrefix, new int[] {1})), 6_000));

    RouteBatch restarted = deriveFeed(topology, LARGE_EVENT_COUNT, 8_000, history);

    assertThat(restarted.getUpdateCount()).isLessThan(50_000);
    assertThat(restarted.getUpdates()).noneMatch(update -> update.prefix().equals(otherPrefix));
    history.apply(restarted);
    history.apply(RouteBatch.of(List.of(new RouteUpdate(1, "s0", otherPrefix, new int[0])), 0));
    assertDerivedTables(history, topology, LARGE_EVENT_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"16, 6000", "32, 6000", "32, 5006"})
  void restartWithdrawsStalePrefixesBeforeItsWatermark(int eventCount, long committedWatermarkMs)
      throws Exception {
    Topology topology = createTopology(25_000);
    RoutingHistory history = new RoutingHistory();
    history.apply(deriveFeed(topology, 7, 0));
    history.advanceWatermark(committedWatermarkMs);

    history.apply(deriveThroughWatermark(topology, eventCount, history));

    assertDerivedTables(history, topology, eventCount);
  }

  @Test
  @ExpectedFailure(bug = "split-large-burst", message = "tables after the restart")
  void restartWithoutAClusterWithdrawsStalePrefixesBeforeItsWatermark() throws Exception {
    Topology topology = createTopology(25_000);
    RoutingHistory history = new RoutingHistory();
    history.apply(deriveFeed(topology, 7, 0));

    history.apply(deriveThroughWatermark(topology, EVENT_COUNT, null));

    assertDerivedTables(history, topology, EVENT_COUNT);
  }

  @Test
  void redundantFeedWithdrawsThePrefixesOfOneThatEndedAmongEventsOfOneTime() throws Exception {
    assertRedundantFeedRestoresTables(createTopology(100));
  }

  @Test
  @ExpectedFailure(bug = "redundant-feed-burst", message = "tables after the restart")
  void redundantFeedWithdrawsThePrefixesOfOneThatEndedWithinASharedDerivation() throws Exception {
    assertRedundantFeedRestoresTables(createTopology(25_000));
  }

  private static void assertRedundantFeedRestoresTables(Topology topology) throws Exception {
    RoutingHistory history = new RoutingHistory();
    for (int eventCount : new int[] {7, EVENT_COUNT}) {
      String events = formatEvents(eventCount).replaceAll("\"time_ms\":\\d+", "\"time_ms\":5000");
      history.apply(parseLines(deriveLines(topology, events, 0, null)));
    }

    assertDerivedTables(history, topology, EVENT_COUNT);
  }

  @Test
  void completelyCommittedBurstDoesNotDelayTheWatermark() throws Exception {
    Topology topology = createTopology(25_000);
    RoutingHistory history = new RoutingHistory();
    RouteBatch previousRun = deriveFeed(topology, 32, 0);
    history.apply(previousRun);

    assertThat(deriveThroughWatermark(topology, 32, history).getUpdateCount())
        .isEqualTo(previousRun.getUpdateCount());
  }

  /** Returns the lines of a restarted feed up to its first watermark after the burst. */
  private static RouteBatch deriveThroughWatermark(
      Topology topology, int eventCount, RoutingHistory committed) throws Exception {
    String watermark = "{\"time_ms\":7000,\"watermark\":true}";
    String lines = deriveLines(topology, formatEvents(eventCount) + watermark, 8_000, committed);
    return parseLines(lines.substring(0, lines.indexOf(watermark)) + watermark);
  }

  private static void assertRestartRestoresTables(Topology topology, int eventCount)
      throws Exception {
    RoutingHistory history = new RoutingHistory();
    history.apply(deriveFeed(topology, 7, 0));

    history.apply(deriveFeed(topology, eventCount, 8_000));

    assertDerivedTables(history, topology, eventCount);
  }

  private static void assertDerivedTables(
      RoutingHistory history, Topology topology, int eventCount) {
    history.advanceWatermark(9_000);
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    for (int rack = 0; rack < eventCount; rack++) {
      routes.setLinkState(topology.findLink(rack + "-0"), false);
    }
    RoutingHistory expected = new RoutingHistory();
    expected.apply(RouteBatch.of(routes.deriveUpdates(0), 0));
    assertThat(history.getView(topology, 9_000, 9_000).getDigest())
        .as("tables after the restart")
        .isEqualTo(expected.getView(topology, 0, 0).getDigest());
  }

  private static long countStatedTimes(RouteBatch batch) {
    return batch.getUpdates().stream()
        .mapToLong(RouteUpdate::statedTimeMs)
        .filter(timeMs -> timeMs >= START_MS)
        .distinct()
        .count();
  }

  private static RouteBatch deriveFeed(Topology topology, int eventCount, long previousRunEndMs)
      throws Exception {
    return deriveFeed(topology, eventCount, previousRunEndMs, null);
  }

  private static RouteBatch deriveFeed(
      Topology topology, int eventCount, long previousRunEndMs, RoutingHistory committed)
      throws Exception {
    return parseLines(deriveLines(topology, formatEvents(eventCount), previousRunEndMs, committed));
  }

  private static String formatEvents(int eventCount) {
    return IntStream.range(0, eventCount)
        .mapToObj(
            rack ->
                "{\"time_ms\":%d,\"link\":\"%d-0\",\"state\":\"down\"}"
                    .formatted(START_MS + rack, rack))
        .collect(joining());
  }

  private static String deriveLines(
      Topology topology, String events, long previousRunEndMs, RoutingHistory committed)
      throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    DerivedRouteFeed feed = new DerivedRouteFeed(topology, new RouteFeedWriter(output), _ -> {});
    feed.setPreviousRunEndMs(previousRunEndMs);
    if (committed != null) {
      feed.setCommittedRoutes(() -> RoutingHistory.decode(committed.encode()));
    }
    feed.followEvents(
        new LinkEventReader("events", new ByteArrayInputStream(events.getBytes(UTF_8)), topology),
        InstantSource.fixed(Instant.ofEpochMilli(9_000)),
        1_000);
    return output.toString(UTF_8);
  }

  private static RouteBatch parseLines(String lines) throws Exception {
    return new RouteFeedReader("routes", new ByteArrayInputStream(lines.getBytes(UTF_8)), null)
        .readRequest(_ -> {});
  }

  static Topology createTopology(int switchCount) {
    return createTopology(switchCount, RACK_COUNT);
  }

  private static Topology createTopology(int switchCount, int rackCount) {
    return createBuilder(switchCount, rackCount).build();
  }

  /** The switches after the racks and two spines have no links. */
  static TopologyBuilder createBuilder(int switchCount, int rackCount) {
    TopologyBuilder builder = new TopologyBuilder();
    for (int index = 0; index < switchCount; index++) {
      builder.addDevice(
          new Device("s" + index, "switch", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0));
    }
    for (int rack = 0; rack < rackCount; rack++) {
      builder
          .addDevice(Device.ofHost("h" + rack, "", IpAddress.ofIpv4(0x0a00_0001 + (rack << 8))))
          .addLink(new Link("edge" + rack, "h" + rack, 1, "s" + rack, 9, 25));
      for (int spine = 0; spine < 2; spine++) {
        builder.addLink(
            new Link(rack + "-" + spine, "s" + rack, spine, "s" + (rackCount + spine), rack, 100));
      }
    }
    return builder;
  }
}
