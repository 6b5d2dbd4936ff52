package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.TracedPath;
import io.waveline.fabric.tracing.Tracer;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.scenario.ScenarioLoader;
import io.waveline.simulator.scenario.SeededRandom;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator forwards by its own tables; the tracer sees only the inventory and the feed. */
class RoutingTest {
  private static final String FABRIC =
      """
      fabric:
        regions: {integer: [1, 3]}
        pods_per_region: {integer: [2, 3]}
        hosts_per_rack: 3
        planes: {integer: [2, 4]}
        spines_per_plane: {integer: [1, 3]}
        parallel_cables: {integer: [1, 2]}
        border_switches: {choice: [false, true]}
        ipv6: {choice: [false, true]}
        ecmp_hash: {choice: [murmur3, crc32]}
      routing: {changes_per_minute: 40}
      """;
  private static final long CONVERGENCE_MS = 1000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void feedDescribesTheTruePaths(long seed) {
    Simulation simulation =
        Simulations.create(
            seed,
            FABRIC
                + "events: [{type: drain, repeat: 8, start_s: {uniform: [0, 50]}, duration_s: 15, target: {tier: {choice: [rack, spine, border, inter_region]}}}]");

    assertThat(countMismatches(simulation)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void feedWithAPrefixForEachRackDescribesTheTruePaths(long seed) {
    Simulation simulation =
        Simulations.create(
            seed,
            FABRIC.replace(
                    "40}", "40, prefix_per_rack: true, switch_times: %b}".formatted(seed > 3))
                + """
                events:
                  - {type: drain, repeat: 8, start_s: {uniform: [0, 50]}, duration_s: 15, target: {tier: {choice: [rack, spine, border, inter_region]}}}
                  - {type: switch_drain, start_s: 20, duration_s: 10, target: {tier: {choice: [rack, spine]}}}
                """);
    ClosNetwork network = simulation.getNetwork();

    assertThat(countMismatches(simulation)).isZero();
    assertThat(
            new SimulatedRouteFeed(simulation)
                .readThrough(simulation.getStartMs() - 5_000)
                .countRoutes())
        .isEqualTo((network.getSwitches().size() - 1L) * network.rackCount);
  }

  @Test
  void feedMisleadsAfterWrongSeedOrMissedUpdate() {
    for (String type : List.of("wrong_seed", "missed_route_update")) {
      assertThat(
              countMismatches(
                  Simulations.create(
                      1, "events: [{type: " + type + ", start_s: 0, target: {tier: rack}}]")))
          .as(type)
          .isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rack", "spine", "border", "inter_region"})
  void drainedLinkCarriesNothingUntilItReturns(String tier) {
    Simulation simulation =
        Simulations.create(
            1,
            "fabric: {regions: 3, border_switches: true}\nevents: [{type: drain, start_s: 10, duration_s: 20, target: {tier: "
                + tier
                + "}}]");
    int link = simulation.getOtherEvents().getFirst().link();

    assertThat(countCrossings(simulation, link, 20)).isZero();
    assertThat(countCrossings(simulation, link, 5)).isPositive();
    assertThat(countCrossings(simulation, link, 35)).isPositive();
  }

  @Test
  void wavecrestHasTheStatedSizeAndPathCount() throws Exception {
    ClosNetwork network =
        new ClosNetwork(ScenarioLoader.load("wavecrest", 1, Map.of()).fabric(), 1);

    assertThat(network.hostCount).isBetween(196_000, 204_000);
    assertThat(network.getSwitches().size()).isBetween(25_480, 26_520);
    assertThat(network.getLinkCount()).isBetween(303_800, 316_200);
    assertThat(
            network.getSwitch(0).getUpPortCount()
                * network.getSwitch(network.rackCount).getUpPortCount())
        .isEqualTo(64);
  }

  private static int countMismatches(Simulation simulation) {
    Topology topology = simulation.createTopology();
    RoutingHistory history = new RoutingHistory();
    history.apply(
        new SimulatedRouteFeed(simulation).readThrough(simulation.getEndMs() + CONVERGENCE_MS));
    Tracer tracer =
        new Tracer(
            history.getView(
                topology,
                simulation.getStartMs() - CONVERGENCE_MS,
                simulation.getEndMs() + CONVERGENCE_MS));
    SeededRandom random = new SeededRandom(1);
    Route route = new Route();
    int exactCount = 0;
    int mismatchCount = 0;
    for (int trial = 0; trial < 1000; trial++) {
      long timeMs = random.nextLong(simulation.getStartMs(), simulation.getEndMs());
      TracedPath traced =
          tracer.traceFlow(
              traceRandomFlow(simulation, timeMs, random, route),
              timeMs - CONVERGENCE_MS,
              timeMs + CONVERGENCE_MS);
      assertThat(traced.status()).isIn(TraceStatus.EXACT, TraceStatus.AMBIGUOUS);
      if (traced.status() == TraceStatus.EXACT) {
        exactCount++;
        List<String> tracedIds =
            traced.hops().stream()
                .map(hop -> topology.getLinkId(hop.directedLinks()[0] / 2))
                .toList();
        List<String> trueIds =
            IntStream.range(0, route.getLinkCount())
                .mapToObj(hop -> ClosNetwork.getLinkId(route.getLink(hop) / 2))
                .toList();
        mismatchCount += tracedIds.equals(trueIds) ? 0 : 1;
      }
    }
    assertThat(exactCount).isGreaterThan(500);
    return mismatchCount;
  }

  private static int countCrossings(Simulation simulation, int link, int second) {
    SeededRandom random = new SeededRandom(1);
    Route route = new Route();
    int crossingCount = 0;
    for (int trial = 0; trial < 2000; trial++) {
      traceRandomFlow(simulation, simulation.getStartMs() + 1000L * second, random, route);
      crossingCount += route.contains(2 * link) || route.contains(2 * link + 1) ? 1 : 0;
    }
    return crossingCount;
  }

  private static FlowKey traceRandomFlow(
      Simulation simulation, long timeMs, SeededRandom random, Route route) {
    ClosNetwork network = simulation.getNetwork();
    int source = random.nextIndex(network.hostCount);
    int destination = (source + 1 + random.nextIndex(network.hostCount - 1)) % network.hostCount;
    route.setEndpoints(source, destination, random.nextIndex(65_536), 443);
    simulation.getForwarding().traceRoute(route, 1000 * timeMs);
    return route.createKey(network);
  }
}
