package io.waveline.cluster.simulation;

import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.DrainBudget;
import io.waveline.fabric.Topology;
import io.waveline.window.drain.Drain;
import io.waveline.window.drain.DrainRequest;
import io.waveline.window.drain.DrainTarget;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Requests drains of all uplinks of a rack through random analyzers, and checks the grants that any
 * analyzer has shown. No link is drained and no grant expires within a run, so all are concurrent.
 */
final class DrainOperator {
  /** These racks could spare more uplinks than the default budget allows. */
  private static final int RACK_COUNT = 3;

  private static final Topology TOPOLOGY = new LeafSpineFabric(RACK_COUNT).createTopology(0);
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final SimulatedCluster cluster;
  private final Map<String, Drain> grantById = new TreeMap<>();
  private int requestCount;

  DrainOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  boolean requestDrains() {
    RandomGenerator random = cluster.simulation.getRandom();
    int rack = random.nextInt(RACK_COUNT);
    for (int spine = 0; spine < LeafSpineFabric.SPINE_COUNT; spine++) {
      DrainTarget target =
          DrainTarget.of(TOPOLOGY, TOPOLOGY.findLink(LeafSpineFabric.getUplinkId(rack, spine)));
      scheduleAttempt(
          new DrainRequest("D" + ++requestCount, target, "test", cluster.getTimeMs()), 0);
    }
    return true;
  }

  /** Requires that the cluster has converged. */
  void checkGrants() {
    List<Drain> drains =
        cluster.analyzers.getFirst().getAnalyzer().getState().getDrains().listDrains(0);
    for (Drain grant : grantById.values()) {
      Invariant.DRAIN_GRANT_IS_DURABLE.require(
          drains.stream()
              .anyMatch(
                  drain ->
                      drain.id().equals(grant.id())
                          && Objects.equals(drain.grantedMs(), grant.grantedMs())),
          "%s was shown, but the cluster has %s",
          grant,
          drains);
    }
    drains.forEach(this::recordDrain);
  }

  /** A client repeats its request until it has a decision. */
  private void scheduleAttempt(DrainRequest request, int attempt) {
    RandomGenerator random = cluster.simulation.getRandom();
    cluster.simulation.schedule(
        random.nextLong(4_000),
        () -> {
          AnalyzerHost host = cluster.analyzers.get(random.nextInt(cluster.analyzers.size()));
          if (host.isReady()) {
            var analyzer = host.getAnalyzer();
            analyzer
                .getStateLog()
                .propose(
                    new Command.RequestDrain(request),
                    result -> {
                      if (result == CommandResult.ACCEPTED) {
                        recordDrain(
                            analyzer.getState().getDrains().findDrain(request.id()).orElseThrow());
                      }
                    });
          }
          if (attempt < MAX_ATTEMPT_COUNT) {
            scheduleAttempt(request, attempt + 1);
          }
        });
  }

  private void recordDrain(Drain drain) {
    if (drain.grantedMs() == null || grantById.putIfAbsent(drain.id(), drain) != null) {
      return;
    }
    cluster.trace("a drain of " + drain.link() + " was granted");
    List<String> links = grantById.values().stream().map(Drain::link).toList();
    Invariant.DRAINS_STAY_WITHIN_BUDGET.require(
        links.size() <= DrainBudget.DEFAULT.grantsPerHour(), "%s were granted", links);
    for (int first = 0; first < RACK_COUNT; first++) {
      for (int second = 0; second < RACK_COUNT; second++) {
        Invariant.DRAINS_ARE_SAFE_TOGETHER.require(
            countSharedSpines(links, first, second) >= (first == second ? 2 : 1)
                && links.stream().distinct().count() == links.size(),
            "%s were granted",
            links);
      }
    }
  }

  private static long countSharedSpines(List<String> drainedLinks, int firstRack, int secondRack) {
    return IntStream.range(0, LeafSpineFabric.SPINE_COUNT)
        .filter(spine -> !drainedLinks.contains(LeafSpineFabric.getUplinkId(firstRack, spine)))
        .filter(spine -> !drainedLinks.contains(LeafSpineFabric.getUplinkId(secondRack, spine)))
        .count();
  }
}
