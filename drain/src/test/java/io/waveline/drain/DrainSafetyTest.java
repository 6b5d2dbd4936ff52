package io.waveline.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainSafetyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | r0-s0 |       | 0.3 | 0.3 | true  | r0 would keep 3 healthy links for its traffic, at about 40% load
          4 | r0-s0 |       | 0.1 | 0.7 | false | about 93% load
          4 | r0-s0 |       | 0.7 | 0.1 | false | about 93% load
          4 | r0-s0 |       | 1.2 | 0.1 | false | It is at 100% load
          4 | r0-s0 |       | 0.5 | 0.5 | true  | about 67% load
          4 | r0-s0 | r0-s1 | 0.5 | 0.5 | false | 2 healthy links for its traffic, at about 100% load
          3 | r0-s0 | r0-s1 | 0   | 0   | false | r0 would keep only one healthy link
          2 | r0-s0 |       | 0   | 0   | false | r0 would keep only one healthy link
          1 | r0-s0 |       | 0   | 0   | false | r0 would keep no healthy link
          4 | r0-s0 | r1-s0 | 0   | 0   | false | No other healthy path
          4 | h0    |       | 0   | 0   | false | only link of host h0
          """)
  void countsRemainingLinksAndTheirLoad(
      int spineCount,
      String link,
      String impairedLink,
      double latest,
      double baseline,
      boolean expectedSafe,
      String expectedReason) {
    RoutingView routing = createLeafSpine(spineCount);
    Topology topology = routing.getTopology();

    Advice advice =
        assessDrain(
            routing,
            topology.findLink(link),
            other -> topology.getLinkId(other).equals(impairedLink),
            new TestLoads(topology, _ -> latest, _ -> baseline, _ -> false, _ -> true));

    assertThat(advice.reason()).contains(expectedReason);
    assertThat(advice.isSafe()).isEqualTo(expectedSafe);
  }

  @Test
  void refusesWhileARestoredRouteIsUnknown() {
    Topology topology = buildLeafSpine(4).build();
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(new ShortestPathRoutes(topology).deriveUpdates(0), 1_000));
    history.markRestored();
    List.of("r0-s1", "r0-s2", "r0-s3")
        .forEach(id -> routes.setLinkState(topology.findLink(id), false));
    history.apply(RouteBatch.of(routes.deriveUpdates(9_000), 9_000));

    Advice advice =
        assessDrain(
            history.getView(topology, 0, 5_000),
            topology.findLink("r0-s0"),
            _ -> false,
            new TestLoads(topology, _ -> 0, _ -> 0, _ -> false, _ -> true));

    assertThat(advice.isSafe()).isFalse();
    assertThat(advice.reason()).contains("near it are unknown");
  }

  @Test
  void refusesWhileTheLoadIsUnknown() {
    RoutingView routing = createLeafSpine(4);

    Advice advice =
        assessDrain(
            routing,
            routing.getTopology().findLink("r0-s0"),
            _ -> false,
            new TestLoads(routing.getTopology(), _ -> 0, _ -> 0, _ -> false, _ -> false));

    assertThat(advice.reason()).startsWith("Its load is not known");
    assertThat(advice.isSafe()).isFalse();
  }

  @Test
  void movesDownwardTrafficToTheOtherDownlinksOfTheRack() {
    RoutingView routing = createLeafSpine(4);

    Advice advice =
        assessDrain(
            routing,
            routing.getTopology().findLink("r0-s0"),
            _ -> false,
            new TestLoads(
                routing.getTopology(),
                _ -> 0,
                directedLink -> 0.75 * (directedLink & 1),
                _ -> false,
                _ -> true));

    assertThat(advice.reason()).contains("about 100% load");
    assertThat(advice.isSafe()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"r0-s0,false", "r0-s1,false", "r1-s1,true"})
  void refusesWhileTheLinkOrAMemberOfItsGroupIsCongested(
      String congestedLink, boolean expectedSafe) {
    RoutingView routing = createLeafSpine(4);
    Topology topology = routing.getTopology();
    TestLoads loads =
        new TestLoads(
            topology,
            _ -> 0.1,
            _ -> 0.1,
            link -> link == topology.findLink(congestedLink),
            _ -> true);

    assertThat(assessDrain(routing, topology.findLink("r0-s0"), _ -> false, loads).isSafe())
        .isEqualTo(expectedSafe);
  }

  @Test
  void countsTheUplinksOfARackThatNoLongerRoutesOverTheLink() {
    Topology topology = buildLeafSpine(4).build();
    RoutingView routing =
        createRouting(
            topology, new RouteUpdate(1, "r0", Prefix.parse("10.0.1.1/32"), new int[] {1, 2, 3}));
    int link = topology.findLink("r0-s0");
    assertThat(routing.isRouted(2 * link)).isFalse();

    Advice advice =
        assessDrain(
            routing,
            link,
            _ -> false,
            new TestLoads(topology, _ -> 0.3, _ -> 0, _ -> false, _ -> true));

    assertThat(advice.reason()).startsWith("r0 would keep 3 healthy links");
    assertThat(advice.isSafe()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "0.6, true, about 40% load",
    "0.75, false, core1-0 further along its way could reach 85% load"
  })
  void addsTheMovedTrafficToTheTiersAbove(
      double upperUtilization, boolean expectedSafe, String expectedReason) {
    Topology topology = buildThreeTiers(1);

    Advice advice =
        assessDrain(
            createRouting(topology),
            topology.findLink("r0-s0"),
            _ -> false,
            createLoads(topology, upperUtilization));

    assertThat(advice.reason()).contains(expectedReason);
    assertThat(advice.isSafe()).isEqualTo(expectedSafe);
  }

  @ParameterizedTest
  @CsvSource({"0.0.0.0/0, false", "192.0.2.1/32, true"})
  void refusesALinkThatRoutesOnlyOutsideNetworks(String prefix, boolean expectedSafe) {
    Topology topology =
        buildLeafSpine(4)
            .addDevice(createSwitch("border"))
            .addLink(new Link("exit", "s0", 50, "border", 1, 100))
            .build();
    RoutingView routing =
        createRouting(
            topology,
            new RouteUpdate(1, "border", Prefix.parse("0.0.0.0/0"), new int[0]),
            new RouteUpdate(1, "s0", Prefix.parse("10.0.0.1/32"), new int[] {0}),
            new RouteUpdate(1, "s0", Prefix.parse("10.0.1.1/32"), new int[] {1}),
            new RouteUpdate(1, "s0", Prefix.parse(prefix), new int[] {50}));

    assertThat(new DrainSafety(routing, topology.findLink("exit"), _ -> false).assessRoutes())
        .map(Advice::isSafe)
        .contains(expectedSafe);
  }

  @ParameterizedTest
  @CsvSource({"r0-s0, 1, false", "r0-s0, 2, false", "r0-s0, 3, true", "r0-s3, 1, true"})
  void countsTheGroupOfARouteToOutsideNetworks(
      String linkId, int nextHopCount, boolean expectedSafe) {
    Topology topology = buildLeafSpine(4).build();
    RoutingView routing =
        createRouting(
            topology,
            new RouteUpdate(1, "r0", Prefix.parse("10.0.0.0/8"), new int[] {0, 1, 2, 3}),
            new RouteUpdate(
                1, "r0", Prefix.parse("0.0.0.0/0"), IntStream.range(0, nextHopCount).toArray()));

    assertThat(
            assessDrain(
                    routing,
                    topology.findLink(linkId),
                    _ -> false,
                    new TestLoads(topology, _ -> 0.1, _ -> 0, _ -> false, _ -> true))
                .isSafe())
        .isEqualTo(expectedSafe);
  }

  /** With two racks, all of the moved traffic goes to r1's other links, which are slower. */
  @Test
  void refusesADrainThatFillsTheLinksAtTheFarEnd() {
    TopologyBuilder builder = new TopologyBuilder();
    Topology uniform = buildLeafSpine(4).build();
    IntStream.range(0, uniform.getDeviceCount())
        .mapToObj(uniform::getDevice)
        .forEach(builder::addDevice);
    IntStream.range(0, uniform.getLinkCount())
        .filter(link -> !uniform.getLinkId(link).startsWith("r1-"))
        .mapToObj(uniform::getLink)
        .forEach(builder::addLink);
    for (int spine = 0; spine < 4; spine++) {
      builder.addLink(new Link("r1-s" + spine, "r1", spine, "s" + spine, 1, 40));
    }
    Topology topology = builder.build();
    TestLoads loads =
        new TestLoads(
            topology,
            directedLink -> 30 / topology.getSpeedGbps(directedLink >> 1),
            _ -> 0,
            _ -> false,
            _ -> true);

    assertThat(
            assessDrain(createRouting(topology), topology.findLink("r0-s0"), _ -> false, loads)
                .isSafe())
        .as("safe to drain although r1's links would be full")
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0.3, 0.6, true", "0.3, 0.75, false", "0.01, 0.75, true"})
  void addsOnlyTheMovedTrafficAtTheFarEnd(
      double nearUtilization, double farUtilization, boolean expectedSafe) {
    RoutingView routing = createLeafSpine(4);
    Topology topology = routing.getTopology();
    for (int direction : new int[] {0, 1}) {
      IntToDoubleFunction utilization =
          directedLink ->
              topology.getLinkId(directedLink >> 1).startsWith("r0")
                  ? nearUtilization * ((directedLink ^ direction) & 1)
                  : farUtilization * (~(directedLink ^ direction) & 1);

      assertThat(
              assessDrain(
                      routing,
                      topology.findLink("r0-s0"),
                      _ -> false,
                      new TestLoads(topology, utilization, _ -> 0, _ -> false, _ -> true))
                  .isSafe())
          .isEqualTo(expectedSafe);
    }
  }

  /** Each drain alone adds 10 Gbit/s to the uplink of s1. */
  @ParameterizedTest
  @CsvSource({"0.55, true", "0.65, false"})
  void addsTheTrafficOfAGrantedDrainThatIsNotYetExecuted(
      double upperUtilization, boolean expectedSafe) {
    Topology topology = buildThreeTiers(1);
    DrainAssessor assessor =
        createAssessor(
            createRouting(topology), _ -> false, createLoads(topology, upperUtilization));
    assertThat(assessor.assessDrain(topology.findLink("r0-s0")).isSafe()).isTrue();

    assessor = reserveLinks(assessor, topology, "r1-s0");

    Advice advice = assessor.assessDrain(topology.findLink("r0-s0"));
    assertThat(advice.isSafe()).as(advice.reason()).isEqualTo(expectedSafe);
  }

  @ParameterizedTest
  @CsvSource({"r0-s0, core1-0", "core1-0, r0-s0"})
  void refusesDrainsOfTwoTiersThatAreOnlySafeAlone(String grantedLink, String link) {
    Topology topology = buildThreeTiers(3);
    DrainAssessor assessor =
        createAssessor(createRouting(topology), _ -> false, createLoads(topology, 0.52));
    assertThat(assessor.assessDrain(topology.findLink(link)).isSafe()).isTrue();

    assessor = reserveLinks(assessor, topology, grantedLink);

    Advice advice = assessor.assessDrain(topology.findLink(link));
    assertThat(advice.reason()).contains("83% load", "The open drains are counted.");
    assertThat(advice.isSafe()).isFalse();
  }

  @Test
  void refusesTheLinksOfARackWhoseRoutesWereNeverStated() {
    Topology topology = buildLeafSpine(2).build();
    RoutingView routing =
        createRouting(
            topology,
            new RouteUpdate(1, "r0", Prefix.parse("0.0.0.0/0"), new int[0]),
            new RouteUpdate(1, "s0", Prefix.parse("10.0.1.1/32"), new int[] {1}));

    assertThat(new DrainSafety(routing, topology.findLink("r0-s0"), _ -> false).assessRoutes())
        .contains(new Advice(false, "No route of r0 is known, so the link may have traffic."));
  }

  /** One of the three uplinks of s1 gains 50% through the impairment of another, and then 5%. */
  @ParameterizedTest
  @CsvSource({"core1-1, false", "none, true"})
  void countsNoImpairedLinkAsCapacityInTheTierAbove(String impairedLink, boolean expectedSafe) {
    Topology topology = buildThreeTiers(3);

    Advice advice =
        assessDrain(
            createRouting(topology),
            topology.findLink("r0-s0"),
            link -> topology.getLinkId(link).equals(impairedLink),
            createLoads(topology, 0.52));

    assertThat(advice.isSafe()).as(advice.reason()).isEqualTo(expectedSafe);
  }

  @ParameterizedTest
  @CsvSource({"40, false", "100, true"})
  void checksTheLinksWithinATier(int speedGbps, boolean expectedSafe) {
    TopologyBuilder builder = buildLeafSpine(3);
    builder
        .addDevice(createSwitch("r2"))
        .addDevice(Device.ofHost("h2", "", IpAddress.parse("10.0.2.1")))
        .addLink(new Link("h2", "h2", 1, "r2", 100, 25));
    for (int spine = 0; spine < 3; spine++) {
      builder
          .addDevice(createSwitch("w" + spine))
          .addLink(new Link("r2-w" + spine, "r2", spine, "w" + spine, 0, 100))
          .addLink(new Link("wan" + spine, "s" + spine, 9, "w" + spine, 9, speedGbps));
    }
    Topology topology = builder.build();

    Advice advice =
        assessDrain(
            createRouting(topology),
            topology.findLink("r0-s0"),
            _ -> false,
            createSteadyLoads(topology, link -> 28 / topology.getSpeedGbps(link >> 1)));

    assertThat(advice.isSafe()).as(advice.reason()).isEqualTo(expectedSafe);
  }

  /** A proportional share of the moved traffic would leave the busy rack under the limit. */
  @ParameterizedTest
  @CsvSource({"0.75, false", "0.6, true"})
  void refusesIfTheMovedFlowsCanFillOneOfManyFarRacks(
      double busyUtilization, boolean expectedSafe) {
    TopologyBuilder builder = buildLeafSpine(3);
    for (int rack = 2; rack < 40; rack++) {
      builder
          .addDevice(createSwitch("r" + rack))
          .addDevice(Device.ofHost("h" + rack, "", IpAddress.parse("10.0." + rack + ".1")))
          .addLink(new Link("h" + rack, "h" + rack, 1, "r" + rack, 100, 25));
      for (int spine = 0; spine < 3; spine++) {
        builder.addLink(
            new Link("r" + rack + "-s" + spine, "r" + rack, spine, "s" + spine, rack, 100));
      }
    }
    Topology topology = builder.build();

    Advice advice =
        assessDrain(
            createRouting(topology),
            topology.findLink("r0-s0"),
            _ -> false,
            createSteadyLoads(
                topology,
                link -> topology.getLinkId(link >> 1).startsWith("r1-") ? busyUtilization : 0.52));

    assertThat(advice.isSafe()).as(advice.reason()).isEqualTo(expectedSafe);
  }

  @ParameterizedTest
  @CsvSource({"0.35, false", "0.25, true"})
  void movesTheTrafficOfGrantedBundlesOntoTheMembersOfOthers(
      double utilization, boolean expectedSafe) {
    TopologyBuilder builder = buildLeafSpine(0);
    for (int spine = 0; spine < 3; spine++) {
      builder.addDevice(createSwitch("s" + spine));
      for (int port = 0; port < 4; port++) {
        int rack = port / 2;
        builder.addLink(
            new Link(
                    "r%d-s%d-%d".formatted(rack, spine, port % 2),
                    "r" + rack,
                    2 * spine + port % 2,
                    "s" + spine,
                    port,
                    100)
                .withBundles(200 + spine, 200 + rack));
      }
    }
    Topology topology = builder.build();
    DrainAssessor assessor =
        createAssessor(
            createRouting(topology), _ -> false, createSteadyLoads(topology, _ -> utilization));
    assessor = reserveLinks(assessor, topology, "r0-s0-0", "r0-s0-1");

    Advice advice = assessor.assessDrain(topology.findLink("r0-s1-0"));

    assertThat(advice.isSafe()).as(advice.reason()).isEqualTo(expectedSafe);
  }

  private static TestLoads createSteadyLoads(Topology topology, IntToDoubleFunction utilization) {
    return new TestLoads(topology, utilization, utilization, _ -> false, _ -> true);
  }

  private static Advice assessDrain(
      RoutingView routing, int link, IntPredicate isImpaired, TestLoads loads) {
    return createAssessor(routing, isImpaired, loads).assessDrain(link);
  }

  @Test
  void refusesTheLastHealthyMemberBesideAGrantedAndAnImpairedOne() {
    Topology topology = buildBundlesOfThree();
    DrainAssessor assessor =
        createAssessor(
            createRouting(topology),
            link -> link == topology.findLink("r0-s0-0"),
            createSteadyLoads(topology, _ -> 0.05));

    assessor = reserveLinks(assessor, topology, "r0-s0-1");

    assertThat(assessor.assessDrain(topology.findLink("r0-s0-2")).reason())
        .contains("its impaired sibling r0-s0-0");
  }

  /** The first member is in maintenance, so it may be a blackhole unless its port is down. */
  @ParameterizedTest
  @CsvSource({"true, false, false", "false, false, false", "true, true, true", "false, true, true"})
  void refusesTheLastHealthyMemberBesideAnUnobservedOne(
      boolean isImpaired, boolean isPortDown, boolean isSafe) {
    Topology topology = buildBundlesOfThree();
    BitSet unobservedLinks = new BitSet();
    unobservedLinks.set(topology.findLink("r0-s0-0"));
    DrainAssessor assessor =
        new DrainAssessor(
            createRouting(topology),
            createSteadyLoads(topology, _ -> 0.05),
            new LinkStates(
                isImpaired ? unobservedLinks : new BitSet(),
                unobservedLinks,
                link -> isPortDown && unobservedLinks.get(link),
                _ -> LinkStates.Proof.CABLE),
            new OperationBudget(Long.MAX_VALUE));
    assertThat(assessor.assessDrain(topology.findLink("r0-s0-1")).isSafe()).isTrue();

    assessor = reserveLinks(assessor, topology, "r0-s0-1");

    assertThat(assessor.assessDrain(topology.findLink("r0-s0-2")).isSafe()).isEqualTo(isSafe);
  }

  /** Rack r1 is new, so its exporter may still hold the host's long flows over that rack. */
  @ParameterizedTest
  @CsvSource({"'', SAFE", "dual-r0, AWAITING_EXPORT", "dual-r1, AWAITING_EXPORT"})
  void awaitsTheExportOfEitherRackOfADualHomedHost(String awaitedLink, Advice.Result expected) {
    Topology topology =
        buildLeafSpine(4)
            .addDevice(Device.ofHost("dual", "", IpAddress.parse("10.0.9.1")))
            .addLink(new Link("dual-r0", "dual", 1, "r0", 101, 25))
            .addLink(new Link("dual-r1", "dual", 2, "r1", 101, 25))
            .build();
    TestLoads loads =
        new TestLoads(
            topology,
            _ -> 0.1,
            _ -> 0.1,
            _ -> false,
            _ -> true,
            link -> topology.getLinkId(link).equals(awaitedLink));

    Advice advice =
        assessDrain(createRouting(topology), topology.findLink("dual-r0"), _ -> false, loads);

    assertThat(advice.result()).as(advice.reason()).isEqualTo(expected);
  }

  private static Topology buildBundlesOfThree() {
    TopologyBuilder builder = buildLeafSpine(0);
    for (int spine = 0; spine < 3; spine++) {
      builder.addDevice(createSwitch("s" + spine));
      for (int port = 0; port < 6; port++) {
        int rack = port / 3;
        builder.addLink(
            new Link(
                    "r%d-s%d-%d".formatted(rack, spine, port % 3),
                    "r" + rack,
                    3 * spine + port % 3,
                    "s" + spine,
                    port,
                    100)
                .withBundles(200 + spine, 200 + rack));
      }
    }
    return builder.build();
  }

  private static DrainAssessor createAssessor(
      RoutingView routing, IntPredicate isImpaired, TestLoads loads) {
    BitSet impairedLinks = new BitSet();
    IntStream.range(0, routing.getTopology().getLinkCount())
        .filter(isImpaired)
        .forEach(impairedLinks::set);
    return new DrainAssessor(
        routing,
        loads,
        new LinkStates(impairedLinks, new BitSet(), _ -> false, _ -> LinkStates.Proof.CABLE),
        new OperationBudget(Long.MAX_VALUE));
  }

  private static DrainAssessor reserveLinks(
      DrainAssessor assessor, Topology topology, String... linkIds) {
    Reservations reservations = Reservations.createEmpty();
    for (String id : linkIds) {
      reservations = reservations.addDrainedLink(topology.findLink(id));
    }
    return assessor.withReservations(reservations);
  }

  private static Topology buildThreeTiers(int coreLinkCount) {
    TopologyBuilder builder =
        buildLeafSpine(4)
            .addDevice(createSwitch("core"))
            .addDevice(createSwitch("s4"))
            .addDevice(createSwitch("r2"))
            .addDevice(Device.ofHost("h2", "", IpAddress.parse("10.0.2.1")))
            .addLink(new Link("h2", "h2", 1, "r2", 100, 25))
            .addLink(new Link("r2-s4", "r2", 1, "s4", 1, 100));
    for (int spine = 0; spine <= 4; spine++) {
      for (int cable = 0; cable < coreLinkCount; cable++) {
        builder.addLink(
            new Link(
                "core" + spine + "-" + cable,
                "s" + spine,
                50 + cable,
                "core",
                10 * spine + cable,
                100));
      }
    }
    return builder.build();
  }

  private static TestLoads createLoads(Topology topology, double upperUtilization) {
    return new TestLoads(
        topology,
        directedLink ->
            topology.getLinkId(directedLink >> 1).startsWith("core") ? upperUtilization : 0.3,
        _ -> 0,
        _ -> false,
        _ -> true);
  }

  private static RoutingView createLeafSpine(int spineCount) {
    return createRouting(buildLeafSpine(spineCount).build());
  }

  private static TopologyBuilder buildLeafSpine(int spineCount) {
    TopologyBuilder builder = new TopologyBuilder();
    for (int spine = 0; spine < spineCount; spine++) {
      builder.addDevice(createSwitch("s" + spine));
    }
    for (int rack = 0; rack < 2; rack++) {
      builder
          .addDevice(createSwitch("r" + rack))
          .addDevice(Device.ofHost("h" + rack, "", IpAddress.parse("10.0." + rack + ".1")))
          .addLink(new Link("h" + rack, "h" + rack, 1, "r" + rack, 100, 25));
      for (int spine = 0; spine < spineCount; spine++) {
        builder.addLink(
            new Link("r" + rack + "-s" + spine, "r" + rack, spine, "s" + spine, rack, 100));
      }
    }
    return builder;
  }

  private static RoutingView createRouting(Topology topology, RouteUpdate... changes) {
    List<RouteUpdate> updates = new ArrayList<>(new ShortestPathRoutes(topology).deriveUpdates(0));
    for (RouteUpdate change : changes) {
      updates.removeIf(update -> update.deviceName().equals(change.deviceName()));
    }
    updates.addAll(List.of(changes));
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(updates, 2_000_000));
    return WindowContext.create(1_000_000, topology, topology, history, AnalysisSettings.DEFAULT)
        .routing();
  }

  private static Device createSwitch(String name) {
    return new Device(name, "switch", "", null, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0);
  }
}
