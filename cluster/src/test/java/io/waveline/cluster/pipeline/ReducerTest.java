package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.timing.Timing;
import io.waveline.common.Windows;
import io.waveline.detector.partition.Stage;
import io.waveline.runtime.simulation.SimulatedMachine;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class ReducerTest {
  private static final int WINDOW_COUNT = 3;
  private static final int IDLE_WINDOW = 15;
  private static final long REQUEST_TIMEOUT_MS = 300_000;

  private PipelineCluster cluster;
  private TestSender sender;
  private ClusterState state;
  private long firstAttempt;
  private int reducerId;

  /** The first window repeats its count, and so has a filter round too. */
  @ParameterizedTest
  @EnumSource(names = {"PREPARE", "COUNT", "COVERAGE", "FILTER", "EVIDENCE"})
  void reducerThatLosesPowerInARoundChangesNoDigest(Stage stage) {
    startCluster(5);
    AtomicBoolean hasFailed =
        runOnceInRound(stage, machine -> cluster.simulation.schedule(0, machine::cutPower));

    publishWindows(0, WINDOW_COUNT);

    assertThat(hasFailed).isTrue();
    assertThat(listReducerIds()).doesNotContain(reducerId);
    cluster.assertOfflineDigests(cluster.getLeaderId(), WINDOW_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"PREPARE", "COUNT", "COVERAGE", "EVIDENCE"})
  void blockedReducerIsExcluded(Stage stage) {
    startCluster(5);
    publishWindows(0, 1);
    runOnceInRound(stage, machine -> machine.blockComputationMs(200_000));

    long durationMs = publishWindows(1, WINDOW_COUNT + 1);

    assertThat(durationMs).isBetween(12_000L, 25_000L);
    assertThat(state.getAttempt()).isEqualTo(firstAttempt + 1);
    assertThat(listReducerIds()).doesNotContain(reducerId);
    cluster.assertOfflineDigests(cluster.getLeaderId(), WINDOW_COUNT + 1);
  }

  @Test
  void reducerThatCannotStoreItsStateIsReplaced() {
    startCluster(5);
    publishWindows(0, 1);
    runOnceInRound(Stage.EVIDENCE, machine -> machine.setDiskLatencyMs(200_000, 200_001));

    assertThat(publishWindows(1, WINDOW_COUNT)).isLessThan(30_000);
    cluster.assertOfflineDigests(cluster.getLeaderId(), WINDOW_COUNT);
  }

  /** Another reducer would take as long, so a new attempt would only repeat the work. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void reducerWithFortySecondsOfWorkKeepsItsPartitions(int nodeCount) {
    startCluster(nodeCount);
    publishWindows(0, 1);
    runOnceInRound(Stage.COUNT, machine -> machine.chargeComputeTimeMs(40_000));

    assertThat(publishWindows(1, 2)).isGreaterThan(40_000);
    assertThat(state.getAttempt()).isEqualTo(firstAttempt);
  }

  @Test
  void ownerThatCannotReachAReducerLosesNothing() {
    startCluster(7);
    publishWindows(0, 1);
    int ownerId =
        cluster.listRunningIds().stream()
            .filter(id -> id != cluster.getLeaderId() && id != cluster.getLocalizerId())
            .filter(id -> !listReducerIds().contains(id))
            .findFirst()
            .orElseThrow();
    cluster
        .simulation
        .getNetwork()
        .partition(
            List.of(PipelineCluster.getHost(ownerId)), List.of(PipelineCluster.getHost(reducerId)));

    assertThat(publishWindows(1, WINDOW_COUNT)).isLessThan(30_000);
    cluster.assertOfflineDigests(cluster.getLeaderId(), WINDOW_COUNT);
  }

  @Test
  void receiptRequestOfACommittedWindowDoesNotTimeOut() {
    startCluster(5);
    publishIdleWindowBeforeItsReceipt();

    cluster.simulation.runFor(REQUEST_TIMEOUT_MS + 20_000);

    assertThat(state.getAttempt()).isEqualTo(firstAttempt);
  }

  @Test
  void receiptRequestOfACommittedWindowDoesNotCountAsLag() {
    startCluster(5);
    publishIdleWindowBeforeItsReceipt();
    long slowWindowMs = getWindowStartMs(IDLE_WINDOW + 2);
    cluster.failingSteps.setLocalizerCostsMs(startMs -> startMs == slowWindowMs ? 30_000 : 0);

    assertThat(publishWindows(IDLE_WINDOW + 1, IDLE_WINDOW + 3)).isGreaterThan(30_000);

    assertThat(state.getAttempt()).isEqualTo(firstAttempt);
    cluster.assertOfflineDigests(cluster.getLeaderId(), IDLE_WINDOW + 3);
  }

  /** The owners beyond the limit of senders pass their summaries to their parents. */
  @Test
  void moreOwnersThanSummarySendersGiveTheOfflineDigests() {
    startCluster(64);
    assertThat(getAssignment().listParticipants())
        .hasSizeGreaterThan(getAssignment().countSummarySenders());

    for (int window = 0; window < WINDOW_COUNT; window++) {
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }

    cluster.assertOfflineDigests(0, WINDOW_COUNT);
    assertThat(state.getAttempt()).isEqualTo(firstAttempt);
  }

  @Test
  void stageTimesListEachReducerAndNameTheSlowest() {
    startCluster(5);
    publishWindows(0, 1);
    runOnceInRound(Stage.COUNT, machine -> machine.chargeComputeTimeMs(2_000));

    publishWindows(1, 2);
    cluster.simulation.runFor(1_000);

    Timing.WindowTiming timing = state.getTimings().findLatestTiming().orElseThrow();
    assertThat(timing.getStartMs()).isEqualTo(getWindowStartMs(1));
    Timing.Stage stage =
        timing.getStagesList().stream()
            .filter(candidate -> candidate.getName().equals("counts_reduce"))
            .findFirst()
            .orElseThrow();
    assertThat(stage.getWaitedFor()).isEqualTo("node " + reducerId);
    assertThat(stage.getReducersList())
        .extracting(Timing.ReducerTiming::getMemberId)
        .containsExactlyInAnyOrderElementsOf(listReducerIds());
    assertThat(stage.getReducersList().getLast().getWorkMs()).isBetween(2_000L, 2_100L);
    assertThat(stage.getReducersList().getLast().getDoneMs()).isEqualTo(stage.getDurationMs());
    assertThat(stage.getReducersList().getFirst().getDoneMs()).isLessThan(100);
  }

  /**
   * Each task of the compute pool takes 100 ms, so the time counts the tasks that run in series.
   */
  @Test
  void windowOfABacklogTakesAtMostTwelveSerialTasks() {
    startCluster(3);
    publishWindows(0, WINDOW_COUNT);
    cluster.listRunningIds().forEach(id -> cluster.getMachine(id).setComputeLatencyMs(100, 100));
    sender.sendWindows(WINDOW_COUNT, WINDOW_COUNT + 12);
    cluster.waitUntil(() -> state.getNextWindowStartMs() > getWindowStartMs(WINDOW_COUNT + 1));
    long startMs = cluster.simulation.getNowMs();

    cluster.waitUntil(() -> state.getNextWindowStartMs() > getWindowStartMs(WINDOW_COUNT + 11));

    assertThat((cluster.simulation.getNowMs() - startMs) / 10).isLessThan(1_200);
    assertThat(state.getAttempt()).isEqualTo(firstAttempt);
  }

  private void startCluster(int nodeCount) {
    cluster = new PipelineCluster(nodeCount);
    sender = cluster.startSender();
    state = cluster.getAnalyzer(cluster.getLeaderId()).getState();
    firstAttempt = state.getAttempt();

    // The partitions are those of the inventory's exporters, of the others, and of the links.
    List<Integer> partitionReducerIds =
        getAssignment().reducerIndexes().stream()
            .map(index -> getAssignment().nodes().get(index).id())
            .toList();
    reducerId = partitionReducerIds.getLast();
    assertThat(reducerId).isNotEqualTo(cluster.getLocalizerId());
  }

  /** Returns whether {@code action} has run, on the compute pool of {@link #reducerId}. */
  private AtomicBoolean runOnceInRound(Stage stage, Consumer<SimulatedMachine> action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    cluster.failingSteps.setRoundListener(
        (machine, roundStage) -> {
          if (roundStage == stage
              && machine.equals(cluster.getMachine(reducerId))
              && !hasRun.getAndSet(true)) {
            action.accept(machine);
          }
        });
    return hasRun;
  }

  /** Returns the time until the windows are acknowledged. */
  private long publishWindows(int firstWindow, int endWindow) {
    long startMs = cluster.simulation.getNowMs();
    sender.sendWindows(firstWindow, endWindow);
    cluster.waitUntil(sender::isResolved);
    return cluster.simulation.getNowMs() - startMs;
  }

  /** The commit of an idle window does not wait for the blobs, and the reducer's is late. */
  private void publishIdleWindowBeforeItsReceipt() {
    publishWindows(0, 1);
    for (int window = 1; window < IDLE_WINDOW; window++) {
      publishEmptyWindow(window);
    }
    cluster.getMachine(reducerId).setComputeLatencyMs(100, 100);
    publishEmptyWindow(IDLE_WINDOW);
    cluster.getMachine(reducerId).setComputeLatencyMs(1, 2);
  }

  private void publishEmptyWindow(int window) {
    sender.advanceWatermark(window + 1);
    cluster.waitUntil(() -> state.getNextWindowStartMs() > getWindowStartMs(window));
  }

  private Assignment getAssignment() {
    return Assignment.decode(cluster.getAnalyzer(cluster.getLeaderId()).getState().getAssignment());
  }

  private List<Integer> listReducerIds() {
    Assignment assignment = getAssignment();
    return assignment.reducerIndexes().stream()
        .map(index -> assignment.nodes().get(index).id())
        .distinct()
        .toList();
  }
}
