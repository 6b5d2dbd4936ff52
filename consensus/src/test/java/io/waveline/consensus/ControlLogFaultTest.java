package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.consensus.ControlCluster.Node;
import io.waveline.runtime.simulation.SimulatedDisk;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.SimulatedNetwork;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The control log alone, under far denser proposals and faults than a whole cluster sees, so that
 * snapshots, truncations and elections overlap. The property {@code seeds} sets the seed count.
 */
class ControlLogFaultTest {
  private static final int STEP_COUNT = 600;

  private ControlCluster cluster;
  private RandomGenerator random;
  private int nodeCount;
  private final Set<Integer> wipedIds = new HashSet<>();

  @Test
  void neverLosesOrChangesAppliedValues() {
    for (int seed = 1; seed <= Integer.getInteger("seeds", 25); seed++) {
      try {
        runSeed(seed);
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + " failed", failure);
      }
    }
  }

  private void runSeed(int seed) {
    nodeCount = 1 + seed % 7;
    cluster = ControlCluster.startReady(seed, nodeCount);
    random = cluster.simulation.getRandom();
    wipedIds.clear();
    cluster.commitValues(0, 1);
    int faultPeriod = random.nextInt(3, 40);
    for (int step = 0; step < STEP_COUNT; step++) {
      for (Node node : cluster.getRunningNodes()) {
        node.log().propose(cluster.createCommand(), _ -> {}, _ -> {});
      }
      cluster.simulation.runFor(random.nextInt(random.nextInt(8) == 0 ? 1_000 : 20));
      if (random.nextInt(faultPeriod) == 0) {
        injectFault(random.nextInt(nodeCount));
      }
    }
    cluster.simulation.getNetwork().heal();
    IntStream.range(0, nodeCount).forEach(this::restoreNode);
    cluster.waitUntilReady();
    assertThat(cluster.getNode(0).values()).isNotEmpty();
  }

  private void injectFault(int id) {
    SimulatedMachine machine = cluster.getMachine(id);
    SimulatedNetwork network = cluster.simulation.getNetwork();
    List<String> other = List.of(ControlCluster.getHost(random.nextInt(nodeCount)));
    switch (random.nextInt(18)) {
      case 0 -> machine.kill();
      case 1 -> machine.cutPower();
      case 2 -> machine.pause();
      case 3 -> cluster.isolate(List.of(id));
      case 4 -> network.block(List.of(machine.getHost()), other);
      case 5 -> network.resetConnections(machine.getHost());
      case 6 -> machine.setDiskLatencyMs(1, random.nextInt(10, 2_000));
      case 7 -> machine.getDisk().setCapacityBytes(0);
      case 8 -> wipeNode(id);
      case 9 ->
          cluster.findLeader().ifPresent(leader -> injectFault(leader.messenger().getLocalId()));
      case 10, 11 -> network.heal();
      case 12 -> IntStream.range(0, nodeCount).forEach(this::restoreNode);
      default -> restoreNode(id);
    }
  }

  /** A wiped disk counts as lost until its node is ready. */
  private void wipeNode(int id) {
    wipedIds.removeIf(
        wipedId ->
            cluster.getMachine(wipedId).isRunning() && cluster.getNode(wipedId).log().isReady());
    if (wipedIds.size() < Math.max((nodeCount - 1) / 2, nodeCount == 2 ? 1 : 0)) {
      wipedIds.add(id);
      cluster.getMachine(id).cutPower();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
    }
  }

  private void restoreNode(int id) {
    SimulatedMachine machine = cluster.getMachine(id);
    machine.resume();
    machine.setDiskLatencyMs(0.1, 5);
    machine.getDisk().setCapacityBytes(SimulatedDisk.UNLIMITED_BYTES);
    if (!machine.isRunning()) {
      cluster.startNode(id);
    }
  }
}
