package io.waveline.fabric;

import static io.waveline.fabric.LiveDerivationTest.applyNewRun;
import static io.waveline.fabric.LiveDerivationTest.assertDownLinks;
import static io.waveline.fabric.LiveDerivationTest.deriveTakeover;
import static io.waveline.fabric.LiveDerivationTest.formatEvent;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ports of a spine go down 1 ms apart. */
final class LinkEventBurstTest {
  private static final int RACK_COUNT = 64;
  private static final int EVENT_COUNT = 16;
  private static final long START_MS = 5_000;
  private static final long END_MS = 90_000;

  @Test
  void largeFabricSharesDerivationsAndSmallOneKeepsEveryTime() throws Exception {
    assertThat(countStatedTimes(createTopology(25_000), formatEvents(EVENT_COUNT, 1))).isEqualTo(2);
    assertThat(countStatedTimes(createTopology(100), formatEvents(EVENT_COUNT, 1)))
        .isEqualTo(EVENT_COUNT);
  }

  @Test
  void restartDerivesOnlyTheLatestOfManyPastEvents() throws Exception {
    Topology topology = createTopology(25_000);
    String events = formatEvents(RACK_COUNT, 1_000);
    RoutingHistory history = new RoutingHistory();
    applyNewRun(history, topology, "", START_MS - 1);

    applyNewRun(history, topology, events, END_MS);

    assertThat(countStatedTimes(topology, events)).isEqualTo(21);
    assertThat(history.getView(topology, 0, END_MS).getUnknownUntilMs(0)).isEqualTo(48_000);
    assertDownLinks(history, topology, 48_000, listLinks(44));
    assertDownLinks(history, topology, END_MS, listLinks(RACK_COUNT));
  }

  /** The successor is a restarted feed, or a standby whose events all have one time. */
  @ParameterizedTest
  @CsvSource({"64, 7, 16, 1", "64, 7, 16, 0", "2048, 7, 160, 1", "2048, 151, 160, 1"})
  void successorWithdrawsThePrefixesOfARunThatEndedWithinTheBurst(
      int rackCount, int earlierEventCount, int eventCount, long intervalMs) throws Exception {
    Topology topology = createTopology(25_000, rackCount);
    RoutingHistory history = new RoutingHistory();
    applyNewRun(history, topology, formatEvents(earlierEventCount, intervalMs), 6_000);

    RouteBatch takeover =
        deriveTakeover(topology, formatEvents(eventCount, intervalMs), 9_000, 6_000);
    history.apply(takeover);

    assertThat(takeover.countRoutes()).isLessThan(50_000);
    assertDownLinks(history, topology, 6_001, listLinks(eventCount));
  }

  private static long countStatedTimes(Topology topology, String events) throws Exception {
    return deriveTakeover(topology, events, END_MS, Long.MIN_VALUE).getUpdates().stream()
        .mapToLong(RouteUpdate::statedTimeMs)
        .filter(timeMs -> timeMs >= START_MS)
        .distinct()
        .count();
  }

  private static List<String> listLinks(int eventCount) {
    return IntStream.range(0, eventCount).mapToObj(rack -> rack + "-0").toList();
  }

  private static String formatEvents(int eventCount, long intervalMs) {
    return IntStream.range(0, eventCount)
        .mapToObj(rack -> formatEvent(START_MS + rack * intervalMs, rack + "-0", false))
        .collect(joining());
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
