package io.waveline.cluster.simulation;

import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.cluster.state.DrainBudget;
import io.waveline.drain.state.Drain;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Requests several drains at once through random analyzers, and checks the grants that they show.
 */
final class DrainOperator {
  /** These racks could spare more uplinks than the default budget allows. */
  private static final int RACK_COUNT = 6;

  private static final Topology TOPOLOGY = new LeafSpineFabric(RACK_COUNT).createTopology(0);
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final SimulatedCluster cluster;
  private final Map<String, Drain> grantById = new TreeMap<>();
  private int requestCount;
  private int windowCountAtFirstRequest = Integer.MAX_VALUE;

  DrainOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns whether a drain was requested before the window at {@code index} was published. */
  boolean canAffectWindow(int index) {
    return index >= windowCountAtFirstRequest;
  }

  /** Safety limits the drains of one rack's uplinks, and the budget those of one spine's links. */
  boolean requestDrains() {
    windowCountAtFirstRequest =
        Math.min(windowCountAtFirstRequest, cluster.publications.windows.size());
    RandomGenerator random = cluster.simulation.getRandom();
    int rack = random.nextInt(RACK_COUNT);
    int spine = random.nextInt(LeafSpineFabric.SPINE_COUNT);
    Stream<String> links =
        random.nextBoolean()
            ? IntStream.range(0, LeafSpineFabric.SPINE_COUNT)
                .mapToObj(other -> LeafSpineFabric.getUplinkId(rack, other))
            : IntStream.range(0, RACK_COUNT)
                .mapToObj(other -> LeafSpineFabric.getUplinkId(other, spine));
    for (String link : links.toList()) {
      DrainTarget target = DrainTarget.of(TOPOLOGY, TOPOLOGY.findLink(link));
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
    checkDrains(drains);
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
                        checkDrains(analyzer.getState().getDrains().listDrains(0));
                      }
                    });
          }
          if (attempt < MAX_ATTEMPT_COUNT) {
            scheduleAttempt(request, attempt + 1);
          }
        });
  }

  private void checkDrains(List<Drain> drains) {
    List<Drain> grants = drains.stream().filter(drain -> drain.grantedMs() != null).toList();
    for (Drain grant : grants) {
      if (grantById.putIfAbsent(grant.id(), grant) == null) {
        cluster.trace("a drain of " + grant.link() + " was granted");
      }
    }
    // A run is shorter than the budget's hour.
    Invariant.DRAINS_STAY_WITHIN_BUDGET.require(
        grantById.size() <= DrainBudget.DEFAULT.grantsPerHour(),
        "%s were granted",
        grantById.keySet());
    List<String> links =
        grants.stream().filter(grant -> grant.state().isOpen()).map(Drain::link).toList();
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
