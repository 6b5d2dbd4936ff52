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
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Assesses many links of one region of the full fabric, with one host in each rack. */
class LargeIncidentTest {
  private static final int POD_COUNT = 65;
  private static final int RACKS_PER_POD = 128;
  private static final int PLANE_COUNT = 4;
  private static final int SPINES_PER_PLANE = 16;
  private static final long MAX_OPERATION_COUNT = 50_000_000;
  private static final RoutingView ROUTING = createRouting();
  private static final Topology TOPOLOGY = ROUTING.getTopology();

  private final BitSet impairedLinks = new BitSet();
  private final OperationBudget budget = new OperationBudget(MAX_OPERATION_COUNT);

  @Test
  void assesses500AlarmsWithinTheBudget() {
    int[] alarms = addAlarms(500);

    List<Advice> advice = assessLinks(createAssessor(budget, 0.1), alarms);

    assertThat(advice).allMatch(Advice::isConclusive);
    assertThat(advice).filteredOn(Advice::isSafe).hasSizeGreaterThan(450);
  }

  @Test
  void assessesTheListedLinksWhileAWholePlaneIsImpaired() {
    int[] alarms = IntStream.of(addAlarms(500)).limit(40).toArray();
    IntStream.range(0, POD_COUNT).forEach(pod -> impairSwitch("agg" + pod + "-0"));

    assertThat(assessLinks(createAssessor(budget, 0.1), alarms)).allMatch(Advice::isConclusive);
  }

  /** The other planes have 0.3 × 4/3, and the drained link's 0.4 is divided among two uplinks. */
  @Test
  void movesTheTrafficOfAllRacksOfAnImpairedSwitchToTheTierAbove() {
    impairSwitch("agg3-0");
    DrainAssessor assessor = createAssessor(budget, 0.3);

    assertThat(assessor.assessDrain(TOPOLOGY.findLink("rack3-7-1")).reason())
        .contains("2 healthy links for its traffic, at about 60% load");
    assertThat(assessor.assessDrain(TOPOLOGY.findLink("agg3-1-5")).reason())
        .contains("15 healthy links for its traffic, at about 43% load");
  }

  @Test
  void callsNoLinkSafeOnceTheBudgetIsSpent() {
    int[] alarms = addAlarms(200);
    List<Advice> expected = assessLinks(createAssessor(budget, 0.1), alarms);
    OperationBudget smallBudget = new OperationBudget(budget.getSpentCount() * 3 / 4);

    List<Advice> advice = assessLinks(createAssessor(smallBudget, 0.1), alarms);

    int assessedCount = (int) advice.stream().takeWhile(Advice::isConclusive).count();
    assertThat(assessedCount).isBetween(1, alarms.length - 1);
    assertThat(advice.subList(0, assessedCount)).isEqualTo(expected.subList(0, assessedCount));
    assertThat(advice.subList(assessedCount, alarms.length))
        .allMatch(deferred -> deferred.result() == Advice.Result.DEFERRED && !deferred.isSafe());
    assertThat(smallBudget.getSpentCount()).isEqualTo(budget.getSpentCount() * 3 / 4);
  }

  @Test
  void givesTheSameAdviceInAnyOrder() {
    int[] alarms = addAlarms(200);
    int[] reversed = IntStream.range(0, 200).map(index -> alarms[199 - index]).toArray();

    assertThat(assessLinks(createAssessor(budget, 0.5), reversed).reversed())
        .isEqualTo(
            assessLinks(createAssessor(new OperationBudget(MAX_OPERATION_COUNT), 0.5), alarms));
  }

  /** Every second alarm is on a rack's uplink, and the others are on links to the spines. */
  private int[] addAlarms(int count) {
    Random random = new Random(1);
    int[] links =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(
                index ->
                    index % 2 == 0
                        ? "rack%d-%d-%d"
                            .formatted(
                                random.nextInt(POD_COUNT),
                                random.nextInt(RACKS_PER_POD),
                                random.nextInt(PLANE_COUNT))
                        : "agg%d-%d-%d"
                            .formatted(
                                random.nextInt(POD_COUNT),
                                random.nextInt(PLANE_COUNT),
                                random.nextInt(SPINES_PER_PLANE)))
            .distinct()
            .limit(count)
            .mapToInt(TOPOLOGY::findLink)
            .toArray();
    IntStream.of(links).forEach(impairedLinks::set);
    return links;
  }

  private void impairSwitch(String name) {
    TOPOLOGY.listLinks(TOPOLOGY.findDevice(name)).forEach(impairedLinks::set);
  }

  private static List<Advice> assessLinks(DrainAssessor assessor, int[] links) {
    return IntStream.of(links).mapToObj(assessor::assessDrain).toList();
  }

  private DrainAssessor createAssessor(OperationBudget operations, double utilization) {
    IntToDoubleFunction getUtilization = _ -> utilization;
    return new DrainAssessor(
        ROUTING,
        new TestLoads(TOPOLOGY, getUtilization, getUtilization, _ -> false, _ -> true),
        new LinkStates(impairedLinks, new BitSet(), _ -> false, _ -> LinkStates.Proof.CABLE),
        operations);
  }

  /** Both tiers have the same capacity. */
  private static RoutingView createRouting() {
    TopologyBuilder builder = new TopologyBuilder();
    List<RouteUpdate> routes = new ArrayList<>();
    for (int spine = 0; spine < PLANE_COUNT * SPINES_PER_PLANE; spine++) {
      builder.addDevice(createSwitch("spine" + spine));
    }
    for (int pod = 0; pod < POD_COUNT; pod++) {
      for (int plane = 0; plane < PLANE_COUNT; plane++) {
        String agg = "agg" + pod + "-" + plane;
        builder.addDevice(createSwitch(agg));
        routes.add(createRoute(agg, "0.0.0.0/0", IntStream.range(200, 200 + SPINES_PER_PLANE)));
        for (int index = 0; index < SPINES_PER_PLANE; index++) {
          String spine = "spine" + (plane * SPINES_PER_PLANE + index);
          builder.addLink(new Link(agg + "-" + index, agg, 200 + index, spine, pod, 320));
          routes.add(createRoute(spine, "10.%d.0.0/16".formatted(pod), IntStream.of(pod)));
        }
      }
      for (int index = 0; index < RACKS_PER_POD; index++) {
        String rack = "rack" + pod + "-" + index;
        String subnet = "10.%d.%d.".formatted(pod, index);
        builder
            .addDevice(createSwitch(rack))
            .addDevice(Device.ofHost("h" + rack, "", IpAddress.parse(subnet + 1)))
            .addLink(new Link("h" + rack, "h" + rack, 1, rack, 100, 100));
        routes.add(createRoute(rack, "0.0.0.0/0", IntStream.range(0, PLANE_COUNT)));
        for (int plane = 0; plane < PLANE_COUNT; plane++) {
          String agg = "agg" + pod + "-" + plane;
          builder.addLink(new Link(rack + "-" + plane, rack, plane, agg, index, 40));
          routes.add(createRoute(agg, subnet + "0/24", IntStream.of(index)));
        }
      }
    }
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(routes, 1_000));
    return history.getView(builder.build(), 500, 1_000);
  }

  private static RouteUpdate createRoute(String device, String prefix, IntStream nextHops) {
    return new RouteUpdate(0, device, Prefix.parse(prefix), nextHops.toArray());
  }

  private static Device createSwitch(String name) {
    return new Device(name, "switch", "", null, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0);
  }
}
