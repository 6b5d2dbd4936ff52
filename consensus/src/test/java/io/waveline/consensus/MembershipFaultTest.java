package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.waveline.consensus.ControlCluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Overlapping additions and removals on 1 to 7 members, among power losses and partitions. A node
 * loses power as soon as its removal is confirmed, and may boot again with its disk. The property
 * {@code seeds} sets the seed count.
 */
class MembershipFaultTest {
  private static final int STEP_COUNT = 500;
  private static final int MAX_MEMBER_COUNT = 7;

  /** The nodes whose removal has not been confirmed. */
  private final List<Integer> activeIds = new ArrayList<>();

  private ControlCluster cluster;
  private RandomGenerator random;
  private int nextId;

  @Test
  void keepsValuesAndRecoversAfterRandomChanges() {
    IntStream.rangeClosed(1, Integer.getInteger("seeds", 40))
        .forEach(
            seed ->
                assertThatCode(() -> runSeed(seed)).as("seed %d", seed).doesNotThrowAnyException());
  }

  private void runSeed(int seed) {
    nextId = 1 + seed % 5;
    cluster = ControlCluster.startReady(seed, nextId);
    random = cluster.simulation.getRandom();
    activeIds.clear();
    IntStream.range(0, nextId).forEach(activeIds::add);
    for (int step = 0; step < STEP_COUNT; step++) {
      cluster
          .getRunningNodes()
          .forEach(node -> node.log().propose(cluster.createCommand(), _ -> {}, _ -> {}));
      cluster.simulation.runFor(random.nextInt(random.nextInt(4) == 0 ? 2_000 : 20));
      if (random.nextInt(4) == 0) {
        runProcedure(selectActiveId());
      }
    }
    restoreNodes();
    cluster.simulation.runFor(20_000);
    cluster.waitUntil(() -> cluster.findLeader().filter(this::areAllMembersReady).isPresent());
    cluster.commitValues(cluster.getLeaderId(), 1);
  }

  private boolean areAllMembersReady(Node leader) {
    return leader.log().getMembers().stream()
        .map(Member::id)
        .allMatch(id -> leader.log().isVoter(id) && cluster.getNode(id).log().isReady());
  }

  private void runProcedure(int id) {
    ControlLog<Integer> log = cluster.getMachine(id).isRunning() ? cluster.getNode(id).log() : null;
    boolean acceptsRequests = log != null && log.isReady();
    switch (random.nextInt(16)) {
      case 0 -> cluster.getMachine(id).cutPower();
      case 1 -> cluster.isolate(List.of(id));
      case 2 -> {
        activeIds.forEach(activeId -> cluster.getMachine(activeId).cutPower());
        restoreNodes();
      }
      case 3 -> startIfStopped(random.nextInt(nextId));
      case 4, 5, 6 -> {
        if (acceptsRequests && log.getMembers().size() < MAX_MEMBER_COUNT) {
          activeIds.add(nextId);
          startIfStopped(nextId);
          log.addMember(ControlCluster.createMember(nextId++), () -> {}, _ -> {});
        }
      }
      case 7, 8, 9, 10 -> {
        if (acceptsRequests) {
          int removedId = selectActiveId();
          log.removeMember(
              removedId,
              () -> cluster.simulation.schedule(0, () -> retireNode(removedId)),
              _ -> {});
        }
      }
      default -> restoreNodes();
    }
  }

  private int selectActiveId() {
    return activeIds.get(random.nextInt(activeIds.size()));
  }

  private void retireNode(int id) {
    activeIds.remove(Integer.valueOf(id));
    cluster.getMachine(id).cutPower();
  }

  private void restoreNodes() {
    cluster.simulation.getNetwork().heal();
    activeIds.forEach(this::startIfStopped);
  }

  private void startIfStopped(int id) {
    if (!cluster.getMachine(id).isRunning()) {
      cluster.startNode(id, activeIds);
    }
  }
}
