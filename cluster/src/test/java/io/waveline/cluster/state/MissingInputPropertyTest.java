package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.RandomFabric.Cable;
import io.waveline.cluster.state.RandomFabric.Loads;
import io.waveline.cluster.state.RandomFabric.Node;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.SamplingMode;
import io.waveline.flow.FlowRecord;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the same traffic with all inputs and with one removed. No window of the second run may grant
 * a cable that every window of the first refuses. After some removals the loads are estimated anew
 * from other samples. These may move an estimate across the limit of 80%, or end a refusal that was
 * itself an error, so there the drain is judged by the true loads.
 */
@Tag("integration")
@Execution(ExecutionMode.CONCURRENT)
final class MissingInputPropertyTest {
  private static final int FIRST_SEED = Integer.getInteger("drains.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("drains.seedCount", 6);
  private static final int WARM_UP_WINDOW_COUNT = 18;

  /** Outlasts the wait that follows a loss of the history. */
  private static final int COMPARED_WINDOW_COUNT = 20;

  private static final double MAX_TRUE_UTILIZATION = 0.85;

  /** Records cannot show the traffic that a blackhole has suppressed since before the history. */
  private static final double MAX_UNSUPPRESSED_UTILIZATION = 1;

  /** These leave no load to estimate anew. */
  private static final Set<Removal> EXACT_REMOVALS =
      EnumSet.of(Removal.NOTHING, Removal.EXPORT, Removal.EXPORTER, Removal.COUNTERS);

  /** Each seed tests one of this many groups of the removals. */
  private static final int GROUP_COUNT = 3;

  private enum Removal {
    NOTHING,
    /** The focus rack stops exporting. */
    EXPORT,
    /** It also loses its sampling mode, so that no window is incomplete. */
    EXPORTER,
    INTERFACES,
    COUNTERS,
    HISTORY,
    /** The hosts of the focus rack get addresses that the inventory lacks. */
    HOST_ADDRESSES,
    /** Two windows have an inventory without the uplinks of the focus rack, except its first. */
    CABLES,
    /** Its first uplink, which may be down or a blackhole, goes into maintenance. */
    MONITORING,
    ROUTES
  }

  private static final AtomicInteger GRANT_COUNT = new AtomicInteger();

  /** A fabric can be too full for any grant, but not all of them. */
  @AfterAll
  static void requireGrants() {
    assertThat(GRANT_COUNT).as("grants with all inputs").hasPositiveValue();
  }

  static IntStream listSeeds() {
    return IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void removingAnInputGainsNoGrant(int seed) {
    Map<String, String> expectedGrants = listGrants(seed, Removal.NOTHING);
    GRANT_COUNT.addAndGet(expectedGrants.size());

    SoftAssertions.assertSoftly(
        softly -> {
          Removal[] removals = Removal.values();
          for (int index = 1 + seed % GROUP_COUNT; index < removals.length; index += GROUP_COUNT) {
            Removal removal = removals[index];
            Map<String, String> gainedGrants = listGrants(seed, removal);
            gainedGrants.keySet().removeAll(expectedGrants.keySet());
            softly.assertThat(gainedGrants).as("seed %d without %s", seed, removal).isEmpty();
          }
        });
  }

  @Test
  void losingTheHistoryDuringABlackholeGainsNoGrant() {
    assertNoGainedGrant(84_019, Removal.HISTORY);
  }

  @Test
  void movingAHostToAnOutsideAddressGainsNoGrant() {
    assertNoGainedGrant(84_026, Removal.HOST_ADDRESSES);
  }

  @Test
  @ExpectedFailure(bug = "relearned-load", message = "grants without a healthy window")
  void startingDuringABlackholeGainsNoGrant() {
    Set<String> expectedCables = listGrants(84_019, Removal.NOTHING).keySet();
    GRANT_COUNT.addAndGet(expectedCables.size());

    assertThat(listGrants(84_019, Removal.NOTHING, /* healthyWindowCount= */ 0).keySet())
        .as("grants without a healthy window")
        .isSubsetOf(expectedCables);
  }

  private static void assertNoGainedGrant(int seed, Removal removal) {
    Set<String> expectedCables = listGrants(seed, Removal.NOTHING).keySet();
    GRANT_COUNT.addAndGet(expectedCables.size());

    assertThat(listGrants(seed, removal).keySet())
        .as("seed %d without %s", seed, removal)
        .isSubsetOf(expectedCables);
  }

  private static Map<String, String> listGrants(int seed, Removal removal) {
    return listGrants(seed, removal, WARM_UP_WINDOW_COUNT);
  }

  /** Returns the reason for each cable that some window after the removal would grant. */
  private static Map<String, String> listGrants(int seed, Removal removal, int healthyWindowCount) {
    Random random = new Random(new Random(seed).nextLong());
    RandomFabric fabric = new RandomFabric(random, random.nextDouble(0.45, 0.7));
    DrainRun run =
        new DrainRun(
            fabric,
            new Random(random.nextLong()),
            random.nextInt(3) == 0 ? SamplingMode.PACKET : SamplingMode.FLOW);
    Node focus = fabric.racks.get(random.nextInt(fabric.racks.size()));
    List<Cable> uplinks =
        focus.trunks.stream()
            .filter(trunk -> trunk.upper.tier > 1)
            .flatMap(trunk -> trunk.cables.stream())
            .toList();
    Cable faultyCable = uplinks.getFirst();
    if (seed % 4 == 1) {
      run.burstPeriods.put(focus, 2 + random.nextInt(11));
    } else if (seed % 4 == 2) {
      run.downCables.add(faultyCable);
    }
    run.updateRoutes();
    run.runWindows(healthyWindowCount);
    if (seed % 4 == 3) {
      run.blackhole = faultyCable;
      run.runWindows(10);
    }

    switch (removal) {
      case NOTHING -> {}
      case EXPORT -> run.silentRacks.add(focus);
      case EXPORTER -> {
        run.silentRacks.add(focus);
        fabric.removedExporters.add(focus);
        run.renameHosts("");
      }
      case INTERFACES ->
          run.editRecord =
              record -> {
                record.ingressIfindex = 0;
                record.egressIfindex = 0;
              };
      case COUNTERS ->
          run.editRecord =
              record -> {
                record.flags |= FlowRecord.MISSING_COUNTERS;
                record.octets = 0;
                record.packets = 0;
              };
      case HISTORY -> run.deleteHistory();
      case HOST_ADDRESSES ->
          focus.trunks.stream()
              .map(trunk -> trunk.lower)
              .filter(node -> node.tier == 0)
              .forEach(run.outsideHosts::add);
      case CABLES -> {
        List<Cable> allCables = List.copyOf(fabric.cables);
        fabric.cables.removeAll(uplinks.subList(1, uplinks.size()));
        run.renameHosts("");
        fabric.cables.clear();
        fabric.cables.addAll(allCables);
      }
      case MONITORING -> run.startMaintenance(faultyCable.id(), null);
      case ROUTES -> run.markRoutesUnknown(focus);
    }
    Map<String, String> reasonByCable = new TreeMap<>();
    for (int window = 0; window < COMPARED_WINDOW_COUNT; window++) {
      if (removal == Removal.CABLES && window == 2) {
        run.renameHosts("");
      }
      run.runWindows(1);
      if (window < 3 || window % 4 == 3) {
        reasonByCable.putAll(run.listSafeCables());
      }
    }
    if (!EXACT_REMOVALS.contains(removal) || healthyWindowCount == 0) {
      fabric.cables.stream()
          .filter(cable -> reasonByCable.containsKey(cable.id()))
          .filter(cable -> run.blackhole == null || cable.trunk() != run.blackhole.trunk())
          .filter(cable -> isTrulySafe(fabric, run, cable))
          .forEach(cable -> reasonByCable.remove(cable.id()));
    }
    return reasonByCable;
  }

  private static boolean isTrulySafe(RandomFabric fabric, DrainRun run, Cable cable) {
    double limit = run.blackhole == null ? MAX_TRUE_UTILIZATION : MAX_UNSUPPRESSED_UTILIZATION;
    Loads before = fabric.computeLoads(run.downCables);
    Set<Cable> drainedCables = new HashSet<>(run.downCables);
    drainedCables.add(cable);
    Loads after = fabric.computeLoads(drainedCables);
    return after.lostDemands().size() == before.lostDemands().size()
        && after.utilizations().entrySet().stream()
            .allMatch(
                load ->
                    load.getValue()
                        <= Math.max(
                            limit, before.utilizations().getOrDefault(load.getKey(), 0.0) + 1e-6));
  }
}
