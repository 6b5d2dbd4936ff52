package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static io.waveline.protocol.Frame.Outcome.ACKED;
import static io.waveline.protocol.Frame.Outcome.LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.StepFailures.Remedy;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.common.BinaryReader;
import io.waveline.common.Windows;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import io.waveline.window.verdict.WindowLine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("integration")
class StepFailureTest {
  private final PipelineCluster cluster = new PipelineCluster(3);
  private final TestSender sender = cluster.startSender();

  @ParameterizedTest
  @CsvSource({
    "WORKER_THROWS, 0, InjectedFailure",
    "WORKER_THROWS, 2, InjectedFailure",
    "WORKER_ENDS_PROCESS, 2, processes ended"
  })
  void publishesFailingWindowAsIncompleteAndAcknowledgesNoneOfIt(
      FailingSteps.Mode mode, int window, String expectedReason) {
    cluster.failingSteps.failWindow(getWindowStartMs(window), mode);

    sendWindows(5);

    assertOnlyWindowFailed(window, expectedReason);
  }

  @Test
  void skipsWindowInWhichTheProcessesOfThreeNodesAreKilled() {
    cluster.failingSteps.failWindow(getWindowStartMs(2), FailingSteps.Mode.WORKER_IS_ALWAYS_KILLED);
    sender.sendWindows(0, 5);

    assertThat(cluster.simulation.runUntil(sender::isResolved, 120_000)).isTrue();

    assertOnlyWindowFailed(2, "processes ended");
  }

  private void assertOnlyWindowFailed(int window, String expectedReason) {
    assertThat(sender.getOutcomeCounts())
        .isEqualTo(Map.of(ACKED, 4 * RACK_COUNT, LATE, RACK_COUNT));
    WindowLine line = cluster.getWindowLine(window);
    assertThat(line.status()).isEqualTo(WindowLine.Status.INCOMPLETE);
    assertThat(line.failure()).contains(expectedReason);
    assertThat(cluster.getWindowLine(window + 1).failure()).isNull();
    cluster.assertOfflineDigests(0, 5);
    assertThat(cluster.verifyWindow(0, window).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void skipsNothingAfterRepeatedKillsDuringAStep() {
    PipelineCluster single = new PipelineCluster(1);
    single.failingSteps.failWindow(getWindowStartMs(0), FailingSteps.Mode.WORKER_IS_KILLED);
    TestSender onlySender = single.startSender();

    onlySender.sendWindows(0, 1);
    single.waitUntil(onlySender::isResolved);

    assertThat(onlySender.getOutcomeCounts()).isEqualTo(Map.of(ACKED, RACK_COUNT));
  }

  @Test
  void skipsWindowInWhichEveryProcessIsKilled() {
    PipelineCluster single = new PipelineCluster(1);
    single.failingSteps.failWindow(getWindowStartMs(0), FailingSteps.Mode.WORKER_IS_ALWAYS_KILLED);
    TestSender onlySender = single.startSender();
    onlySender.sendWindows(0, 2);

    assertThat(single.simulation.runUntil(onlySender::isResolved, 600_000)).isTrue();

    assertThat(onlySender.getOutcomeCounts())
        .isEqualTo(Map.of(ACKED, RACK_COUNT, LATE, RACK_COUNT));
    assertThat(single.getWindowLine(0).failure())
        .contains("processes ended")
        .doesNotContain("anew");
  }

  @Test
  void skipsNothingWhenOnlyOneMachineFails() {
    cluster.failingSteps.failAllWindowsOn(cluster.getMachine(cluster.getLocalizerId()));

    sendWindows(5);

    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 5 * RACK_COUNT));
  }

  @Test
  void restartsWithoutCheckpointThatNoStepCanRead() {
    cluster.failingSteps.failWindow(getWindowStartMs(2), FailingSteps.Mode.CHECKPOINT_IS_INVALID);

    sendWindows(5);

    assertThat(cluster.getWindowLine(2).failure()).endsWith("baselines anew");
    assertThat(cluster.getWindowLine(4).status()).isEqualTo(WindowLine.Status.COMPLETE);
    assertThat(cluster.verifyWindow(0, 2).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void remembersSilentExportersAfterRepeatedlyRunningOutOfMemory() {
    PipelineCluster single = new PipelineCluster(1);
    TestSender allRacks = single.startSender();
    allRacks.sendWindows(0, 12);
    single.waitUntil(allRacks::isResolved);
    allRacks.sender.close();
    TestSender halfOfRacks = single.startSender("half", 0, RACK_COUNT / 2);
    halfOfRacks.sendWindows(12, 14);
    single.waitUntil(halfOfRacks::isResolved);
    single.failingSteps.failWindow(getWindowStartMs(14), FailingSteps.Mode.LOCALIZER_ENDS_PROCESS);
    single.getMachine(0).kill();
    // Exhausting a heap takes long enough for the predecessor's failure to be reported.
    single.getMachine(0).setComputeLatencyMs(400, 400);
    single.startNode(0);
    halfOfRacks.sendWindows(14, 18);
    single.simulation.runFor(120_000);

    single.failingSteps.repairWindow(getWindowStartMs(14));
    single.waitUntil(halfOfRacks::isResolved);

    assertThat(single.getWindowLine(14).failure()).endsWith("baselines anew");
    assertThat(single.getWindowLine(17).status()).isEqualTo(WindowLine.Status.INCOMPLETE);
  }

  @Test
  void reachesEveryRemedyWhenTheOnlyNodeEndsRightAfterEachStart() {
    PipelineCluster single = new PipelineCluster(1);
    TestSender onlySender = single.startSender();
    onlySender.sendWindows(0, 2);
    single.waitUntil(onlySender::isResolved);
    single.failingSteps.failWindow(getWindowStartMs(2), FailingSteps.Mode.LOCALIZER_ENDS_PROCESS);
    single.getMachine(0).kill();
    single.startNode(0);

    for (Remedy expected :
        List.of(Remedy.SKIP_MESSAGES, Remedy.RESET_DETECTOR, Remedy.RESET_CHECKPOINT)) {
      assertThat(single.simulation.runUntil(() -> getLoggedRemedy(single) == expected, 600_000))
          .as("remedy %s", expected)
          .isTrue();
    }
  }

  @Test
  void lastRemedyKeepsTheAdvisories() {
    Section section = new Section("advisories", 1);
    Checkpoint checkpoint = new Checkpoint(0);
    checkpoint.writeSection(section, writer -> writer.writeByte(7));

    assertThat(checkpoint.copyOpenAlarms(0).readSection(section, BinaryReader::readByte))
        .contains(7);
  }

  @Test
  void skipsConsecutiveWindowsFasterThanRealTime() {
    IntStream.range(1, 13)
        .forEach(
            window ->
                cluster.failingSteps.failWindow(
                    getWindowStartMs(window), FailingSteps.Mode.WORKER_THROWS));
    long startMs = cluster.simulation.getNowMs();

    sendWindows(14);

    assertThat(cluster.simulation.getNowMs() - startMs).isLessThan(4 * Windows.LENGTH_MS);
    cluster.assertOfflineDigests(0, 14);
  }

  @Test
  @ExpectedFailure(bug = "known-22", message = "digest of window 2")
  void hasTheOfflineDigestsAfterAStepFailsWithoutRecords() {
    cluster.failingSteps.failWindow(getWindowStartMs(2), FailingSteps.Mode.CHECKPOINT_IS_INVALID);

    sendWindows(5);

    cluster.assertOfflineDigests(0, 5);
  }

  @Test
  @ExpectedFailure(bug = "known-34", message = "publication within 30 s")
  void publishesSoonAlthoughEveryProcessThatWorksOnAWindowIsKilled() {
    cluster.failingSteps.failWindow(getWindowStartMs(2), FailingSteps.Mode.WORKER_IS_ALWAYS_KILLED);

    sender.sendWindows(0, 5);

    assertThat(cluster.simulation.runUntil(sender::isResolved, 30_000))
        .as("publication within 30 s")
        .isTrue();
  }

  private static Remedy getLoggedRemedy(PipelineCluster single) {
    byte[] encoded = single.getAnalyzer(0).getState().getAssignment();
    return encoded == null ? Remedy.NONE : Assignment.decode(encoded).stepFailures().remedy();
  }

  private void sendWindows(int windowCount) {
    sender.sendWindows(0, windowCount);
    cluster.waitUntil(sender::isResolved);
  }
}
