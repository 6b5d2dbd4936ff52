package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.IpAddress;
import io.waveline.fabric.derivation.DerivedRouteFeed;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.DestinationClasses;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.Forwarding;
import io.waveline.fabric.forwarding.PathSet;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.LinkEventReader;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.RouteFeedWriter;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.TracedPath;
import io.waveline.fabric.tracing.Tracer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RouteDerivationTest {
  private static final String DOWN_EVENT =
      "{\"time_ms\":5000,\"link\":\"t1-s2\",\"state\":\"down\"}\n";

  private final Topology leafSpine = new LeafSpine(EcmpHash.OPAQUE).topology;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final List<String> warnings = new ArrayList<>();
  private final DerivedRouteFeed feed =
      new DerivedRouteFeed(leafSpine, new RouteFeedWriter(output), warnings::add);

  @Test
  void datedTablesReplaceThePreviousFeedOfARunningHistory() throws IOException {
    String previous =
        """
        {"time_ms":0,"device":"t1","prefix":"10.0.0.0/8","next_hops":[7]}
        {"time_ms":0,"device":"t1","prefix":"%s/32","next_hops":[7]}
        {"time_ms":0,"device":"retired","prefix":"0.0.0.0/0","next_hops":[7]}
        """
            .formatted(leafSpine.getDevice(leafSpine.findDevice("h2")).address());
    RoutingHistory history = new RoutingHistory();
    history.apply(openFeed(previous).readThrough(8_000));

    feed.setStartMs(9_000);
    feed.withdrawRoutes(openFeed(previous));
    feed.convertEvents(
        new LinkEventReader(
            "events", new ByteArrayInputStream(DOWN_EVENT.getBytes(UTF_8)), leafSpine));
    history.apply(openFeed(output.toString(UTF_8)).readThrough(9_000));

    BitSet downLinks = new BitSet();
    downLinks.set(leafSpine.findLink("t1-s2"));
    assertShortestPaths(history.getView(leafSpine, 9_000, 9_000), downLinks);
    assertSameTablesAsFreshStart(history.getView(leafSpine, 9_000, 9_000), downLinks);
    assertThat(openFeed(output.toString(UTF_8)).readThrough(9_000).getUpdates())
        .filteredOn(update -> update.deviceName().equals("retired"))
        .containsExactly(new RouteUpdate(9_000, "retired", Prefix.parse("0.0.0.0/0"), new int[0]));
    assertThat(
            new RouteFeedReader("routes", new ByteArrayInputStream(output.toByteArray()), leafSpine)
                .readThrough(9_000)
                .getDeviceNames())
        .doesNotContain("retired");
    assertThat(warnings).isEmpty();
  }

  private static RouteFeedReader openFeed(String lines) {
    return new RouteFeedReader("routes", new ByteArrayInputStream(lines.getBytes(UTF_8)), null);
  }

  @Test
  void everySwitchUsesAllShortestPathsAfterAnySequenceOfEvents() {
    for (int seed = 0; seed < 80; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.OPAQUE);
      Topology topology = fabric.topology;
      ShortestPathRoutes routes = new ShortestPathRoutes(topology);
      RoutingHistory history = new RoutingHistory();
      BitSet downLinks = new BitSet();
      for (long timeMs = 0; timeMs < 12; timeMs++) {
        history.apply(RouteBatch.of(routes.deriveUpdates(timeMs), timeMs));
        assertShortestPaths(history.getView(topology, timeMs, timeMs), downLinks);
        assertSameTablesAsFreshStart(history.getView(topology, timeMs, timeMs), downLinks);
        for (int count = fabric.random.nextInt(4); count > 0; count--) {
          int link = fabric.random.nextInt(topology.getHostCount(), topology.getLinkCount());
          downLinks.flip(link);
          routes.setLinkState(link, !downLinks.get(link));
        }
      }
    }
  }

  @Test
  void knownRoutesHoldForEveryStateOfTheDoubtfulLinks() {
    IntStream.range(0, 80).parallel().forEach(RouteDerivationTest::assertKnownRoutesHold);
  }

  private static void assertKnownRoutesHold(int seed) {
    RandomFabric fabric = new RandomFabric(seed, EcmpHash.OPAQUE);
    Topology topology = fabric.topology;
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    RoutingHistory history = new RoutingHistory();
    BitSet downLinks = new BitSet();
    int[] doubtfulLinks = {};
    for (long timeMs = 0; timeMs < 12; timeMs++) {
      int link = fabric.random.nextInt(topology.getHostCount(), topology.getLinkCount());
      downLinks.flip(link);
      routes.setLinkState(link, !downLinks.get(link));
      if (fabric.random.nextBoolean()) {
        doubtfulLinks =
            fabric
                .random
                .ints(fabric.random.nextInt(4), topology.getHostCount(), topology.getLinkCount())
                .toArray();
        BitSet links = new BitSet();
        Arrays.stream(doubtfulLinks).forEach(links::set);
        routes.setDoubtfulLinks(links);
      }
      history.apply(RouteBatch.of(routes.deriveUpdates(timeMs), timeMs));
      RoutingView view = history.getView(topology, timeMs, timeMs);
      if (doubtfulLinks.length == 0) {
        assertSameTablesAsFreshStart(view, downLinks);
      }
      for (int states = 0; states < 1 << doubtfulLinks.length; states++) {
        BitSet trueDownLinks = (BitSet) downLinks.clone();
        for (int index = 0; index < doubtfulLinks.length; index++) {
          trueDownLinks.set(doubtfulLinks[index], (states >> index & 1) != 0);
        }
        assertKnownPathsAreTrue(view, trueDownLinks);
      }
    }
  }

  @Test
  void doubtfulUplinkLeavesTheRoutesOfOtherSpinesKnown() {
    ShortestPathRoutes routes = new ShortestPathRoutes(leafSpine);
    BitSet links = new BitSet();
    links.set(leafSpine.findLink("t1-s2"));

    routes.setDoubtfulLinks(links);

    assertThat(routes.deriveUpdates(0))
        .filteredOn(update -> new NextHops(update.nextHops()).isUnknown())
        .extracting(RouteUpdate::deviceName)
        .containsOnly("t1", "t2", "s2");
  }

  /** With host routes, no flow toward h2 takes t2 while their link is down. With MLAG, some do. */
  @Test
  void statesNoKnownRouteOverTheSwitchOfAHostLinkThatIsDown() {
    LeafSpine fabric = new LeafSpine(EcmpHash.OPAQUE);
    fabric.devices.add(new Device("t3", "tor", "", null, EcmpHash.OPAQUE, 3, SamplingMode.NONE, 0));
    fabric.links.add(new Link("t3-s1", "t3", 11, "s1", 3, 100));
    fabric.links.add(new Link("t3-s2", "t3", 12, "s2", 3, 100));
    fabric.links.add(new Link("h2-t3", "h2", 2, "t3", 1, 25));
    Topology topology = RandomFabric.buildTopology(fabric.devices, fabric.links);
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);

    routes.setLinkState(topology.findLink("h2-t2"), false);

    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(routes.deriveUpdates(0), 0));
    PathSet paths =
        PathSet.findPaths(
            history.getView(topology, 0, 0),
            topology.findDevice("h1"),
            IpAddress.parse("10.0.2.1"),
            0);
    if (!paths.obstacleBySwitch().containsValue(PathSet.Obstacle.UNKNOWN_ROUTE)) {
      assertThat(
              paths
                  .shareByLink()
                  .keySet()
                  .intStream()
                  .mapToObj(link -> topology.getLinkId(link >> 1)))
          .as("links of the known paths")
          .doesNotContain("t2-s1", "t2-s2");
    }
  }

  @Test
  void pathsToAHostAreUnknownWhileItsSecondLinkIsDownOrDoubtful() {
    for (int seed = 0; seed < 40; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.OPAQUE);
      int switchCount = fabric.topology.getSwitchCount();
      String otherSwitch = "s" + fabric.random.nextInt(1, switchCount);
      List<Link> links = new ArrayList<>(fabric.links);
      links.add(new Link("second", "h0-1", 2, otherSwitch, 1000, 25));
      Topology topology = RandomFabric.buildTopology(fabric.devices, links);
      ShortestPathRoutes routes = new ShortestPathRoutes(topology);
      RoutingHistory history = new RoutingHistory();
      history.apply(RouteBatch.of(routes.deriveUpdates(0), 0));
      BitSet doubtfulLinks = new BitSet();
      doubtfulLinks.set(topology.findLink("second"), seed % 2 == 0);

      routes.setLinkState(topology.findLink("second"), seed % 2 == 0);
      routes.setDoubtfulLinks(doubtfulLinks);
      history.apply(RouteBatch.of(routes.deriveUpdates(1), 1));
      routes.setLinkState(topology.findLink("second"), true);
      routes.setDoubtfulLinks(new BitSet());
      history.apply(RouteBatch.of(routes.deriveUpdates(2), 2));

      RoutingView view = history.getView(topology, 1, 1);
      assertKnownPathsAreTrue(view, new BitSet());
      for (int source = switchCount; source < topology.getDeviceCount(); source++) {
        boolean isLocal =
            topology.isAttached(topology.findDevice("h0-1"), topology.getAttachedSwitch(source));
        IpAddress address = topology.getHostAddress(topology.findDevice("h0-1"));
        assertThat(PathSet.findPaths(view, source, address, 1).obstacleBySwitch().values())
            .matches(obstacles -> obstacles.contains(PathSet.Obstacle.UNKNOWN_ROUTE) != isLocal);
      }
      assertSameTablesAsFreshStart(history.getView(topology, 2, 2), new BitSet());
    }
  }

  /** A host that the true state cuts off has no true path, so any route to it is allowed. */
  private static void assertKnownPathsAreTrue(RoutingView view, BitSet downLinks) {
    Topology topology = view.getTopology();
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    downLinks.stream().forEach(link -> routes.setLinkState(link, false));
    RoutingHistory truth = new RoutingHistory();
    truth.apply(RouteBatch.of(routes.deriveUpdates(0), 0));
    Tracer trueTracer = new Tracer(truth.getView(topology, 0, 0));
    Tracer tracer = new Tracer(view);
    for (int source = topology.getSwitchCount(); source < topology.getDeviceCount(); source++) {
      for (int target = topology.getSwitchCount(); target < topology.getDeviceCount(); target++) {
        FlowKey key =
            new FlowKey(
                requireNonNull(topology.getDevice(source).address()),
                requireNonNull(topology.getDevice(target).address()),
                1,
                2,
                6);
        TracedPath path = tracer.traceFlow(key, view.getToMs(), view.getToMs());
        TracedPath truePath = trueTracer.traceFlow(key, 0, 0);
        if (path.status() != TraceStatus.AMBIGUOUS
            && truePath.status() != TraceStatus.UNTRACEABLE) {
          assertThat(listHops(path)).isEqualTo(listHops(truePath));
        }
      }
    }
  }

  private static List<String> listHops(TracedPath path) {
    return path.hops().stream().map(hop -> Arrays.toString(hop.directedLinks())).toList();
  }

  @Test
  void writesFullTablesChangesAndWatermarks() throws IOException {
    feed.convertEvents(openEvents(DOWN_EVENT + "{\"time_ms\":6000,\"watermark\":true}"));
    assertThat(output.toString(UTF_8).lines())
        .startsWith(
            "{\"time_ms\":0,\"device\":\"t1\",\"prefix\":\"10.0.0.0/22\",\"next_hops\":[11,12]}")
        .contains(
            "{\"time_ms\":5000,\"device\":\"t1\",\"prefix\":\"10.0.0.0/22\",\"next_hops\":[11]}")
        .endsWith("{\"time_ms\":6000,\"watermark\":true}");
  }

  @Test
  void derivesOnceForLateEventsThatTakeEffectTogether() throws IOException {
    feed.convertEvents(openEvents("{\"time_ms\":6000,\"watermark\":true}"));
    feed.convertEvents(
        openEvents(DOWN_EVENT + DOWN_EVENT.replace("5000", "5001").replace("s2", "s1")));

    assertThat(
            openFeed(output.toString(UTF_8)).readThrough(7_000).getUpdates().stream()
                .filter(update -> update.timeMs() > 6_000)
                .map(update -> update.statedTimeMs())
                .distinct())
        .as("derivations")
        .hasSize(1);
  }

  @Test
  void eventOutOfOrderCountsUnlessItsLinkHasANewerOne() throws IOException {
    feed.convertEvents(
        openEvents(
            DOWN_EVENT
                + DOWN_EVENT.replace("5000", "4999").replace("t1", "t2")
                + DOWN_EVENT.replace("5000", "4998").replace("down", "up")));

    RoutingHistory history = new RoutingHistory();
    history.apply(openFeed(output.toString(UTF_8)).readThrough(6_000));
    BitSet downLinks = new BitSet();
    downLinks.set(leafSpine.findLink("t1-s2"));
    downLinks.set(leafSpine.findLink("t2-s2"));
    assertSameTablesAsFreshStart(history.getView(leafSpine, 5_002, 5_002), downLinks);
  }

  @Test
  void eventsOutOfOrderDoNotPostponeLaterOnes() throws IOException {
    feed.convertEvents(
        openEvents(
            (DOWN_EVENT + DOWN_EVENT.replace("5000", "4999")).repeat(1_000)
                + DOWN_EVENT.replace("5000", "5002").replace("t1", "t2")));

    assertThat(openFeed(output.toString(UTF_8)).readThrough(9_000).getUpdates())
        .extracting(RouteUpdate::timeMs)
        .containsOnly(0L, 4_999L, 5_002L);
  }

  @Test
  void refusesUnknownLinkAndState() {
    assertThatThrownBy(() -> feed.convertEvents(openEvents(DOWN_EVENT.replace("s2", "s3"))))
        .hasMessage("events:1: unknown link 't1-s3'");
    assertThatThrownBy(() -> feed.convertEvents(openEvents(DOWN_EVENT.replace("down", "off"))))
        .hasMessage("events:1: state is \"off\"; expected up or down");
  }

  private LinkEventReader openEvents(String text) {
    return new LinkEventReader("events", new ByteArrayInputStream(text.getBytes(UTF_8)), leafSpine);
  }

  private static void assertSameTablesAsFreshStart(RoutingView view, BitSet downLinks) {
    ShortestPathRoutes routes = new ShortestPathRoutes(view.getTopology());
    downLinks.stream().forEach(link -> routes.setLinkState(link, false));
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(routes.deriveUpdates(0), 0));
    assertThat(view.getDigest()).isEqualTo(history.getView(view.getTopology(), 0, 0).getDigest());
  }

  private static void assertShortestPaths(RoutingView view, BitSet downLinks) {
    Topology topology = view.getTopology();
    Forwarding forwarding = view.getForwarding();
    int[] upLinks =
        IntStream.range(2 * topology.getHostCount(), topology.getDirectedLinkCount())
            .filter(link -> !downLinks.get(link / 2))
            .boxed()
            .sorted(
                (a, b) ->
                    Integer.compareUnsigned(
                        topology.getSourceIfindex(a), topology.getSourceIfindex(b)))
            .mapToInt(Integer::intValue)
            .toArray();
    for (int target = 0; target < forwarding.classes().size(); target++) {
      int[] distances =
          RandomFabric.computeDistances(
              topology, upLinks, findSwitch(topology, forwarding.classes(), target));
      for (int device : IntStream.range(0, topology.getSwitchCount()).toArray()) {
        int[] expected =
            Arrays.stream(upLinks)
                .filter(link -> topology.getSourceDevice(link) == device)
                .filter(link -> distances[topology.getTargetDevice(link)] < distances[device])
                .toArray();
        if (expected.length > 0) {
          assertThat(forwarding.tables()[device].getTimeline(target).getLatestGroup())
              .isEqualTo(expected);
        }
      }
    }
  }

  private static int findSwitch(Topology topology, DestinationClasses classes, int hostClass) {
    return IntStream.range(0, topology.getSwitchCount())
        .filter(device -> classes.isAttached(hostClass, device))
        .findFirst()
        .orElseThrow();
  }
}
