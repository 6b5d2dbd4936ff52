package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteCapacityTest {
  private static final int TABLE_SIZE = 10_000;

  private final Simulation simulation = new Simulation(1);
  private final RouteCapacity capacity =
      new RouteCapacity(simulation.getMachine("node").start().loop(), 4 << 20);
  private final RoutingHistory history = new RoutingHistory();
  private final ClusterState state = new ClusterState();
  private final List<CommandResult> results = new ArrayList<>();
  private boolean isRegionAhead;

  @Test
  void postponesARegionThatIsAheadAndAcceptsTheOneItWaitsFor() {
    commitBatch(createBatch("a", 500, 0));
    isRegionAhead = true;
    for (int timeMs = 2; timeMs < 100; timeMs++) {
      commitBatch(createBatch("a", 500, timeMs));
    }
    assertThat(results).endsWith(CommandResult.UNKNOWN).doesNotContain(CommandResult.REFUSED);

    isRegionAhead = false;
    commitBatch(createBatch("b", 2_000, 100));
    commitBatch(createBatch("a", 500, 100));

    assertThat(results).endsWith(CommandResult.ACCEPTED, CommandResult.ACCEPTED);
  }

  @Test
  void acceptsFewChangesOfTheSlowestRegionWhilePendingUpdatesFillTheLimit() {
    RouteCapacity.Sizes sizes = new RouteCapacity.Sizes(5 << 20, 2 << 20, 50_000);

    for (int timeMs = 0; timeMs < 3; timeMs++) {
      capacity.finishCheck(createCheck(createBatch("a", 100, timeMs)), sizes);
    }

    assertThat(results)
        .containsExactly(CommandResult.ACCEPTED, CommandResult.ACCEPTED, CommandResult.REFUSED);
  }

  @Test
  void refusesNewTablesButAcceptsRepeatsAndChanges() {
    commitBatch(createBatch("a", TABLE_SIZE, 0));
    commitBatch(createBatch("b", TABLE_SIZE, 0));
    assertThat(results).containsExactly(CommandResult.ACCEPTED, CommandResult.REFUSED);
    results.clear();

    for (int timeMs = 1; timeMs <= 20; timeMs++) {
      commitBatch(createBatch("a", TABLE_SIZE, 0));
      commitBatch(createBatch("a", 100, timeMs));
    }

    assertThat(results).hasSize(40).containsOnly(CommandResult.ACCEPTED);
  }

  @Test
  @ExpectedFailure(bug = "known-36", message = "tables of three fifths of the heap")
  void acceptsTablesThatNeedOverHalfOfTheHeap() {
    RouteCapacity.Check check = createCheck(createBatch("a", TABLE_SIZE, 0));
    RouteCapacity.Sizes sizes = RouteCapacity.measureSizes(history, 0, check);

    RouteCapacity.createForHeap(
            simulation.getMachine("small").start().loop(), sizes.growthBytes() * 5 / 3)
        .finishCheck(check, sizes);

    assertThat(results)
        .as("tables of three fifths of the heap")
        .containsExactly(CommandResult.ACCEPTED);
  }

  @Test
  void refusesSmallBatchesOnlyUntilTheirChangesAreDiscarded() {
    IntStream.range(0, 100).forEach(timeMs -> commitBatch(createDistinctRoutes(300, timeMs)));
    assertThat(results).startsWith(CommandResult.ACCEPTED).endsWith(CommandResult.REFUSED);

    history.discardBefore(100);
    commitBatch(createDistinctRoutes(300, 100));

    assertThat(results).endsWith(CommandResult.ACCEPTED);
  }

  @Test
  void measuresARedundantFeedsTablesAfterThoseThatAreBeingProposed() {
    RouteBatch first = createBatch("a", TABLE_SIZE, 0);
    submitBatch(first);
    submitBatch(createBatch("a", TABLE_SIZE, 0));
    assertThat(results).containsExactly(CommandResult.ACCEPTED);

    applyBatch(first);

    assertThat(results).containsExactly(CommandResult.ACCEPTED, CommandResult.ACCEPTED);
  }

  @Test
  void asksForARepeatIfTheHistoryIsNotMeasuredInTime() {
    submitBatch(createBatch("a", TABLE_SIZE, 0));
    submitBatch(createBatch("b", TABLE_SIZE, 0));

    simulation.runFor(31_000);

    assertThat(results).containsExactly(CommandResult.ACCEPTED, CommandResult.UNKNOWN);
  }

  @Test
  void admitsOneOfTwoLargeBatchesThatReachDifferentNodesAtOnce() {
    submitBatch(createBatch("a", TABLE_SIZE, 0));
    state.restoreSnapshot(state.encodeSnapshot());
    submitToOtherNode(createBatch("b", TABLE_SIZE, 0));

    assertThat(results)
        .as("batches that fit only one at a time")
        .containsExactly(CommandResult.ACCEPTED, CommandResult.REFUSED);
    assertThat(state.getRoutes().getEntryCount()).isEqualTo(1);
  }

  @Test
  void admitsLargeBatchesAtDifferentNodesIfTheyFitTogether() {
    submitBatch(createBatch("a", TABLE_SIZE / 2, 0));
    submitToOtherNode(createBatch("b", TABLE_SIZE / 2, 0));

    assertThat(results).containsExactly(CommandResult.ACCEPTED, CommandResult.ACCEPTED);
  }

  @Test
  void measuresTheLastBatchAsInForceBeforeAWindowHasUsedIt() {
    RouteBatch batch = createBatch("a", TABLE_SIZE, 0);
    history.addUpdates(batch);
    RoutingHistory used = new RoutingHistory();
    used.apply(batch);

    assertThat(RouteCapacity.measureSizes(history, 0, createCheck(batch)))
        .isEqualTo(new RouteCapacity.Sizes(used.estimateHeapBytes(), 0, 0));
  }

  /** That node has applied no entry. */
  private void submitToOtherNode(RouteBatch batch) {
    new RouteCapacity(simulation.getMachine("other").start().loop(), 4 << 20)
        .addCheck(createCheck(batch), /* isCurrent= */ true);
  }

  private void commitBatch(RouteBatch batch) {
    submitBatch(batch);
    if (results.getLast() == CommandResult.ACCEPTED) {
      applyBatch(batch);
    }
  }

  private void submitBatch(RouteBatch batch) {
    capacity.addCheck(createCheck(batch), /* isCurrent= */ true);
    runDueChecks();
  }

  private RouteCapacity.Check createCheck(RouteBatch batch) {
    return new RouteCapacity.Check(
        batch,
        new Command.AppendRoutes(
            batch.getWatermarkMs(), new RoutePayload.Inline(batch.encode()), List.of(), List.of()),
        isRegionAhead,
        command ->
            results.add(
                state.apply(CommandCodec.decode(command.encode()))
                    ? CommandResult.ACCEPTED
                    : CommandResult.REFUSED),
        outcome -> results.add(outcome.result()));
  }

  private void applyBatch(RouteBatch batch) {
    capacity.recordResult(batch);
    history.addUpdates(batch);
    history.advanceWatermark(isRegionAhead ? 0 : batch.getWatermarkMs());
    capacity.recordCurrentHistory(history.getMaxHeapBytes(), state.getLargeRouteBytes());
    runDueChecks();
  }

  private void runDueChecks() {
    while (capacity.isCheckDue()) {
      RouteCapacity.Check check = capacity.removeCheck();
      capacity.finishCheck(
          check, RouteCapacity.measureSizes(history, history.getWatermarkMs(), check));
    }
  }

  /** Each prefix has its own next hop, so no two changes become one. */
  private static RouteBatch createDistinctRoutes(int routeCount, int timeMs) {
    List<RouteUpdate> updates = new ArrayList<>();
    for (RouteUpdate route : createBatch("a", routeCount, timeMs).getUpdates()) {
      updates.add(
          new RouteUpdate(timeMs, "a", route.prefixes(), new int[] {timeMs + updates.size()}));
    }
    return RouteBatch.of(updates, timeMs);
  }

  private static RouteBatch createBatch(String deviceName, int routeCount, int timeMs) {
    return RouteBatch.of(
        IntStream.range(0, routeCount)
            .mapToObj(
                index ->
                    new RouteUpdate(
                        timeMs,
                        deviceName,
                        new Prefix(IpAddress.ofIpv4(index), 32),
                        new int[] {timeMs}))
            .toList(),
        timeMs);
  }
}
