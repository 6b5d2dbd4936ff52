package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.RETENTION;
import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.localizer.SenderTracker;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.timing.Headroom;
import io.waveline.cluster.timing.Timing.Stage;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.cluster.timing.Timings;
import io.waveline.common.Windows;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Injects a known delay into one stage, and checks the logged times. All times are simulated. */
class StageTimesTest {
  private static final long TOLERANCE_MS = 600;

  private final PipelineCluster cluster = new PipelineCluster(5, 3, 64 << 20, RETENTION);

  @Test
  void stagesAddUpToTheDelayAndAreEqualOnEveryNode() {
    TestSender sender = startSender();
    long sentMs = cluster.simulation.getNowMs();
    sender.sendWindows(1, 2);
    cluster.waitUntil(() -> getState().getNextWindowStartMs() == getWindowStartMs(2));
    long delayMs = cluster.simulation.getNowMs() - sentMs;

    WindowTiming timing = awaitTiming(1);
    assertThat(Timings.computeDelayMs(timing)).isPositive().isBetween(delayMs - 200, delayMs);
    assertThat(timing.getStagesList())
        .extracting(Stage::getName)
        .containsExactly(
            "senders",
            "delivery",
            "routes",
            "queue",
            "preparation",
            "counts",
            "counts_merge",
            "counts_reduce",
            "rates",
            "coverage",
            "candidates",
            "evidence",
            "evidence_merge",
            "evidence_reduce",
            "conclusion",
            "export",
            "encoding",
            "storage",
            "commit");
    cluster.simulation.runFor(1_000);
    assertThat(cluster.listRunningIds())
        .allSatisfy(
            id ->
                assertThat(cluster.getAnalyzer(id).getState().getTimings().findLatestTiming())
                    .contains(timing));
  }

  @Test
  void namesTheSenderThatCameLast() {
    cluster.commitRoutes(getWindowStartMs(100));
    TestSender early = cluster.startSender("early", 0, RACK_COUNT / 2);
    early.sendWindows(0, 1);
    awaitTiming(0);
    String earlyId = getState().getSenders().getFirst();
    TestSender late = cluster.startSender("late", RACK_COUNT / 2, RACK_COUNT);
    late.advanceWatermark(1);
    cluster.waitUntil(() -> getState().getSenders().size() == 2);
    String lateId =
        getState().getSenders().stream().filter(id -> !id.equals(earlyId)).findAny().orElseThrow();

    early.sendWindows(1, 2);
    cluster.simulation.runFor(3_000);
    late.sendWindows(1, 2);
    assertStage(1, "senders", 3_000, "sender " + lateId);

    early.sendWindows(2, 3);
    assertStage(2, "senders", 12_000, "sender " + lateId + " (timeout)");
  }

  @Test
  void senderWithoutRecordsStartsNoDelay() {
    TestSender sender = startSender();
    cluster.startSender("routes", 0, 0).advanceWatermark(2);
    cluster.simulation.runFor(3_000);

    sender.sendWindows(1, 2);

    assertThat(getState().getSenders()).hasSize(2);
    assertThat(Timings.computeDelayMs(awaitTiming(1))).isLessThan(TOLERANCE_MS);
  }

  @Test
  void recordsThatALiveSenderHoldsCountAsDelivery() {
    TestSender sender = startSender();
    sender.sender.setLiveWatermarkSource(() -> getWindowStartMs(2));
    sender.sendWindows(1, 2);
    // A new cluster waits for further live senders.
    assertThat(awaitTiming(1).getStages(0).getWaitedFor()).isEqualTo("unknown senders (timeout)");
    long inputTimeMs = cluster.simulation.getNowMs();
    sender.sender.setLiveWatermarkSource(
        () -> getWindowStartMs(3) + cluster.simulation.getNowMs() - inputTimeMs);
    cluster.simulation.runFor(3_000);

    sender.sendWindows(2, 3);

    String senderId = SenderTracker.parseSenderId(getState().getSenders().getFirst());
    assertStage(2, "delivery", 3_000, "sender " + senderId);
  }

  @Test
  void namesTheRouteFeed() {
    cluster.commitRoutes(getWindowStartMs(2) - 1);
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    awaitTiming(0);

    sender.sendWindows(1, 2);
    cluster.simulation.runFor(4_000);
    cluster.commitRoutes(getWindowStartMs(100));

    assertStage(1, "routes", 4_000, "route feed");
  }

  @Test
  void namesTheOwnerThatCameLast() {
    TestSender sender = startSender();
    int slowId = cluster.findPlainOwnerId();
    cluster.failingSteps.setWorkerCostMs(10);
    cluster.failingSteps.slowWorkersOn(cluster.getMachine(slowId), 200);

    sender.sendWindows(1, 2);

    Stage counts = assertStage(1, "counts", 2_000, "node " + slowId);
    assertThat(counts.getHalfDoneMs()).isLessThan(100);
    assertThat(counts.getNinetyPercentDoneMs()).isEqualTo(counts.getDurationMs());
  }

  @Test
  void timingsOutlastTheLocalizerAndShowTheFailover() {
    TestSender sender = startSender();
    int formerId = cluster.getLocalizerId();
    WindowTiming first = awaitTiming(0);
    long sentMs = cluster.simulation.getNowMs();
    sender.sender.setLiveWatermarkSource(
        () -> getWindowStartMs(2) + cluster.simulation.getNowMs() - sentMs);
    int leaderId = cluster.getLeaderId();
    ClusterState state = getState();

    cluster.getMachine(formerId).pause();
    sender.sendWindows(1, 2);
    cluster.waitUntil(() -> state.getNextWindowStartMs() == getWindowStartMs(2));
    long delayMs = cluster.simulation.getNowMs() - sentMs;
    cluster.simulation.runFor(1_000);

    List<WindowTiming> timings =
        cluster.getAnalyzer(leaderId).getState().getTimings().listTimings();
    assertThat(timings).hasSize(2).startsWith(first);
    WindowTiming second = timings.getLast();
    assertThat(second.getLocalizerId()).isNotEqualTo(formerId);
    assertThat(second.getStages(0).getName()).isEqualTo("failover");
    assertThat(second.getStages(0).getDurationMs()).isGreaterThan(2_000);
    assertThat(Timings.computeDelayMs(second)).isBetween(delayMs - 200, delayMs);
  }

  @Test
  void headroomCountsThePreparationThatPrecedesTheWatermark() {
    TestSender sender = startSender();
    cluster.failingSteps.setLocalizerCostsMs(_ -> 3_000);
    for (int window = 1; window < 15; window++) {
      sender.sendWindows(window, window + 1);
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }

    Headroom headroom = getState().getTimings().computeHeadroom(getWindowStartMs(15)).orElseThrow();
    assertThat(headroom.ratio()).isBetween(0.35, 0.4);
    assertThat(headroom.delayMs()).isLessThan(TOLERANCE_MS);
  }

  /** Returns a sender of all racks, after the cluster's first window. */
  private TestSender startSender() {
    cluster.commitRoutes(getWindowStartMs(100));
    TestSender sender = cluster.startSender();
    sender.sendWindows(0, 1);
    awaitTiming(0);
    return sender;
  }

  private Stage assertStage(int window, String name, long expectedMs, String expectedSource) {
    WindowTiming timing = awaitTiming(window);
    Stage stage =
        timing.getStagesList().stream()
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    assertThat(stage.getWaitedFor()).as("%s", timing).isEqualTo(expectedSource);
    assertThat(stage.getDurationMs())
        .isBetween(expectedMs - TOLERANCE_MS, expectedMs + TOLERANCE_MS);
    assertThat(Timings.computeDelayMs(timing)).isLessThan(stage.getDurationMs() + TOLERANCE_MS);
    return stage;
  }

  private WindowTiming awaitTiming(int window) {
    cluster.waitUntil(() -> findTiming(window).isPresent());
    return findTiming(window).orElseThrow();
  }

  private Optional<WindowTiming> findTiming(int window) {
    return getState().getTimings().listTimings().stream()
        .filter(timing -> timing.getStartMs() == getWindowStartMs(window))
        .findFirst();
  }

  private ClusterState getState() {
    return cluster.getAnalyzer(cluster.getLeaderId()).getState();
  }
}
