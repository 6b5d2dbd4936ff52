package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.drain.state.Drain.State;
import io.waveline.drain.state.DrainProgress;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowMaintenance;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Removing an input never advances a drain. Each seed runs one history of six granted cables twice:
 * with all inputs, and with random ones removed in each period.
 */
@Tag("integration")
@Execution(ExecutionMode.CONCURRENT)
final class DrainInputsPropertyTest {
  private static final List<String> LINKS =
      List.of("h1-0", "h7-1", "h14-0", "t0-s0-1", "t1-s1-0", "t2-s0-0");
  private static final int WARM_UP_WINDOW_COUNT = 10;
  private static final int PERIOD_WINDOW_COUNT = 6;
  private static final int SHUTDOWN_PERIOD = 1;
  private static final int RETURN_PERIOD = 3;
  private static final int PERIOD_COUNT = 5;

  /** What happens to the link of the same index, rotated by the seed. */
  private enum History {
    STAYS_IN_SERVICE,
    BECOMES_A_BLACKHOLE,
    STAYS_DOWN,
    RETURNS
  }

  private enum Removal {
    EXPORTER,
    MEMBER_FIELDS,
    RECORDS_OF_THE_CABLES,
    PORT_STATUS
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void noDrainIsAheadOfItsLinkOrOfTheRunWithAllInputs(int seed) {
    List<List<State>> complete = runHistory(seed, /* removesInputs= */ false);
    List<List<State>> reduced = runHistory(seed, /* removesInputs= */ true);

    for (int index = 0; index < LINKS.size(); index++) {
      for (int window = 0; window < complete.size(); window++) {
        State state = complete.get(window).get(index);
        String subject = "%s in window %d".formatted(LINKS.get(index), window);
        assertThat(state)
            .as(subject)
            .isLessThanOrEqualTo(getTrueState(seed, index, window / PERIOD_WINDOW_COUNT));
        assertThat(reduced.get(window).get(index))
            .as(subject + " with fewer inputs")
            .isLessThanOrEqualTo(state);
      }
      assertThat(complete.getLast().get(index))
          .as(LINKS.get(index))
          .isEqualTo(getTrueState(seed, index, PERIOD_COUNT));
    }
  }

  private static History getHistory(int seed, int index) {
    return History.values()[(seed + index) % History.values().length];
  }

  private static State getTrueState(int seed, int index, int period) {
    return switch (getHistory(seed, index)) {
      case STAYS_IN_SERVICE, BECOMES_A_BLACKHOLE -> State.GRANTED;
      case STAYS_DOWN -> period < SHUTDOWN_PERIOD ? State.GRANTED : State.DRAINED;
      case RETURNS ->
          period < SHUTDOWN_PERIOD
              ? State.GRANTED
              : period < RETURN_PERIOD ? State.DRAINED : State.RETURNED;
    };
  }

  /** Returns the state of each drain after each window. */
  private static List<List<State>> runHistory(int seed, boolean removesInputs) {
    RedundantFabric fabric = new RedundantFabric(1 + seed % 2);
    fabric.workerCount = 2;
    fabric.sendsPortStatus = true;
    fabric.runWindows(WARM_UP_WINDOW_COUNT, RedundantFabric.HEALTHY);
    List<DrainProgress> drains = LINKS.stream().map(link -> grantDrain(fabric, link)).toList();
    List<List<State>> states = new ArrayList<>();
    fabric.streamedWindows.stepListener =
        step -> {
          step.getDrains()
              .observeDrains(
                  drains.stream().map(DrainProgress::toQuery).toList(), WindowMaintenance.NONE)
              .observations()
              .forEach(
                  observation ->
                      drains.get(LINKS.indexOf(observation.id())).advanceWindow(observation, 0));
          states.add(drains.stream().map(DrainProgress::getState).toList());
        };
    SplittableRandom random = new SplittableRandom(seed);
    for (int period = 0; period < PERIOD_COUNT; period++) {
      Consumer<RedundantFabric.Flow> traffic = RedundantFabric.HEALTHY;
      fabric.downLinks.clear();
      for (int index = 0; index < LINKS.size(); index++) {
        String link = LINKS.get(index);
        if (getTrueState(seed, index, period) == State.DRAINED) {
          fabric.downLinks.add(link);
        } else if (getHistory(seed, index) == History.BECOMES_A_BLACKHOLE
            && period >= SHUTDOWN_PERIOD) {
          traffic = traffic.andThen(flow -> flow.isExported &= !flow.crossesLink(link));
        }
      }
      List<Removal> removals =
          List.of(Removal.values()).stream()
              .filter(_ -> removesInputs && random.nextInt(5) < 2)
              .toList();
      int silentLeaf = removals.contains(Removal.EXPORTER) ? random.nextInt(3) : -1;
      fabric.isDelivered = leaf -> leaf != silentLeaf;
      fabric.reportsMembers = !removals.contains(Removal.MEMBER_FIELDS);
      fabric.sendsPortStatus = !removals.contains(Removal.PORT_STATUS);
      if (removals.contains(Removal.RECORDS_OF_THE_CABLES)) {
        traffic =
            traffic.andThen(flow -> flow.isExported &= LINKS.stream().noneMatch(flow::crossesLink));
      }
      fabric.runWindows(PERIOD_WINDOW_COUNT, traffic);
    }
    return states;
  }

  private static DrainProgress grantDrain(RedundantFabric fabric, String link) {
    Topology topology = fabric.createTopology();
    DrainProgress drain =
        new DrainProgress(
            new DrainRequest(link, DrainTarget.of(topology, topology.findLink(link)), "test", 0));
    drain.grantDrain("test", fabric.getWindowStartMs());
    return drain;
  }
}
