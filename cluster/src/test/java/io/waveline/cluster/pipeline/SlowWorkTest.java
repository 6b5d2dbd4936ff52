package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.ClusterState;
import io.waveline.common.Windows;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is replaced if it is slow, and not if its work is. All times are simulated. */
class SlowWorkTest {
  /** Exceeds the duration below which a speed probe is ignored. */
  private static final double COMPUTE_LATENCY_MS = 25;

  private static final int SLOW_WINDOW = 5;

  private PipelineCluster cluster;
  private TestSender sender;
  private ClusterState state;
  private long startTimeMs;
  private int sentWindowCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 16})
  void windowThatTakesAMinuteOnEveryLocalizerIsComputedOnce(int nodeCount) {
    startCluster(nodeCount);
    long firstAttempt = state.getAttempt();
    cluster.failingSteps.setLocalizerCostsMs(
        startMs -> startMs == getWindowStartMs(SLOW_WINDOW) ? 60_000 : 0);

    long durationMs = runUntil(() -> isCommitted(SLOW_WINDOW));

    assertThat(state.getAttempt() - firstAttempt).as("takeovers, in %d ms", durationMs).isZero();
    assertThat(durationMs).isLessThan(80_000);
    cluster.assertOfflineDigests(cluster.getLeaderId(), SLOW_WINDOW + 1);
  }

  @Test
  void localizerThatIsAlwaysSlowerThanRealTimeKeepsItsRole() {
    startCluster(7);
    long firstAttempt = state.getAttempt();
    cluster.failingSteps.setLocalizerCostsMs(_ -> 9_000);

    long durationMs = runUntil(() -> isCommitted(25));

    assertThat(state.getAttempt() - firstAttempt).as("takeovers, in %d ms", durationMs).isZero();
  }

  /** The owner's probes are as fast as the others', so its time is that of its records. */
  @ParameterizedTest
  @ValueSource(ints = {3, 16})
  void ownerWithAMinuteOfWorkKeepsItsShards(int nodeCount) {
    startCluster(nodeCount);
    long firstAttempt = state.getAttempt();
    cluster.failingSteps.slowWorkersOn(cluster.getMachine(findOwnerWithRecords()), 60_000);
    cluster.failingSteps.setWorkerCostMs(1);
    sendDueWindows();
    cluster.simulation.runFor(1_000);
    cluster.failingSteps.setWorkerCostMs(0);

    long durationMs = runUntil(() -> isCommitted(3));

    assertThat(state.getAttempt() - firstAttempt).as("takeovers, in %d ms", durationMs).isZero();
    assertThat(durationMs).isGreaterThan(55_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 16})
  void blockedLocalizerIsReplaced(int nodeCount) {
    startCluster(nodeCount);
    int blockedId = cluster.getLocalizerId();
    cluster.failingSteps.stallLocalizerOn(cluster.getMachine(blockedId));

    long durationMs = runUntil(() -> isReplaced(blockedId));

    // The window after the prepared one waits from 5 s on.
    assertThat(durationMs).isLessThanOrEqualTo(29_500);
  }

  /** A plain timeout of 20 s, with a check of the preparation's time, takes at least this long. */
  @ParameterizedTest
  @CsvSource({
    "2, 5, 1500, 40000, false",
    "3, 5, 1500, 40000, false",
    "16, 5, 1500, 32500, false",
    "7, 3, 4000, 43500, false",
    "2, 5, 1500, 40000, true",
    "3, 5, 1500, 40000, true",
    "16, 5, 1500, 32500, true"
  })
  void throttledLocalizerIsReplaced(
      int nodeCount, int slowdown, long costMs, long limitMs, boolean usesReducers) {
    startCluster(nodeCount, costMs, usesReducers);
    int slowId = cluster.getLocalizerId();
    runUntil(() -> isCommitted(6));
    throttleMachine(slowId, slowdown);

    assertThat(runUntil(() -> isReplaced(slowId))).isLessThanOrEqualTo(limitMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void pausedLocalizerIsReplaced(int nodeCount) {
    startCluster(nodeCount);
    cluster.getMachine(cluster.getLocalizerId()).pause();

    assertThat(runUntil(() -> isAcknowledged(SLOW_WINDOW))).isLessThanOrEqualTo(20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void localizerWithAStalledDiskIsReplaced(int nodeCount) {
    startCluster(nodeCount);
    cluster.getMachine(cluster.getLocalizerId()).setDiskLatencyMs(200_000, 200_001);

    assertThat(runUntil(() -> isAcknowledged(SLOW_WINDOW))).isLessThanOrEqualTo(40_000);
  }

  /** No other node can take the role, so a new attempt must repeat the step. */
  @Test
  void blockedStepOfTheOnlyAnalyzerIsRepeated() {
    startCluster(1);
    cluster.failingSteps.stallLocalizerOn(cluster.getMachine(0));
    sendDueWindows();
    cluster.simulation.runFor(2_000);
    cluster.failingSteps.repairLocalizerOn(cluster.getMachine(0));

    assertThat(runUntil(() -> isCommitted(SLOW_WINDOW))).isLessThanOrEqualTo(40_000);
  }

  @Test
  void throttledOwnerIsExcluded() {
    startCluster(7);
    int slowId = findOwnerWithRecords();
    cluster.failingSteps.setWorkerCostMs(4_500);
    throttleMachine(slowId, 5);

    assertThat(runUntil(() -> cluster.getStatistics(slowId).ownedShardCount() == 0))
        .isLessThanOrEqualTo(30_000);
  }

  private void startCluster(int nodeCount) {
    startCluster(nodeCount, /* localizerCostMs= */ 0, /* usesReducers= */ true);
  }

  /** Returns just before window 3 is due. */
  private void startCluster(int nodeCount, long localizerCostMs, boolean usesReducers) {
    cluster =
        usesReducers
            ? new PipelineCluster(nodeCount)
            : PipelineCluster.startWithoutReducers(nodeCount);
    cluster.failingSteps.setLocalizerCostsMs(_ -> localizerCostMs);
    for (int id : cluster.listRunningIds()) {
      cluster.getMachine(id).setComputeThreadCount(4);
      throttleMachine(id, 1);
    }
    sender = cluster.startSender();
    state = cluster.getAnalyzer(cluster.getLeaderId()).getState();
    startTimeMs = cluster.simulation.getNowMs();
    runUntil(() -> cluster.simulation.getNowMs() >= startTimeMs + 3 * Windows.LENGTH_MS);
    assertThat(isCommitted(1)).isTrue();
  }

  private void throttleMachine(int id, int slowdown) {
    double latencyMs = COMPUTE_LATENCY_MS * slowdown;
    cluster.getMachine(id).setComputeLatencyMs(latencyMs, 1.1 * latencyMs);
    cluster.failingSteps.slowWorkersOn(cluster.getMachine(id), slowdown);
  }

  private int findOwnerWithRecords() {
    return cluster.listRunningIds().stream()
        .filter(id -> id != cluster.getLeaderId() && id != cluster.getLocalizerId())
        .filter(id -> cluster.getStatistics(id).ackedMessageCount() > 0)
        .findFirst()
        .orElseThrow();
  }

  private boolean isCommitted(int window) {
    return state.getNextWindowStartMs() > getWindowStartMs(window);
  }

  private boolean isAcknowledged(int window) {
    return sender.sender.getCommittedMs() > getWindowStartMs(window);
  }

  private boolean isReplaced(int localizerId) {
    return cluster.getLocalizerId() >= 0 && cluster.getLocalizerId() != localizerId;
  }

  /** Sends windows in real time until {@code condition} holds, and returns the elapsed time. */
  private long runUntil(BooleanSupplier condition) {
    long fromMs = cluster.simulation.getNowMs();
    while (!condition.getAsBoolean()) {
      assertThat(cluster.simulation.getNowMs() - fromMs).isLessThan(600_000);
      sendDueWindows();
      cluster.simulation.runFor(100);
    }
    return cluster.simulation.getNowMs() - fromMs;
  }

  private void sendDueWindows() {
    while (cluster.simulation.getNowMs() >= startTimeMs + sentWindowCount * Windows.LENGTH_MS) {
      sender.sendWindows(sentWindowCount, ++sentWindowCount);
    }
  }
}
