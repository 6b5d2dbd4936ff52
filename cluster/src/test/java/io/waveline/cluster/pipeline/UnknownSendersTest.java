package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.Command;
import io.waveline.common.Windows;
import io.waveline.protocol.Frame.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two senders with backlogs find a cluster that does not know the second, one after the other. */
final class UnknownSendersTest {
  private static final int END_WINDOW = 8;

  private final PipelineCluster cluster = new PipelineCluster(1);

  @ParameterizedTest
  @ValueSource(longs = {3_000, 7_000, 10_000})
  void newClusterCountsTheBacklogOfALaterSender(long delayMs) {
    TestSender first = cluster.startSender("first", 0, 1);
    first.sender.setLiveWatermarkSource(() -> getWindowStartMs(END_WINDOW));

    assertBothBacklogsCount(first, 0, delayMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 7_000, 10_000})
  void restoredClusterCountsTheBacklogOfALaterSender(long delayMs) throws IOException {
    TestSender former = cluster.startSender();
    former.sendWindows(0, 1);
    former.sender.finish(former.sender::close);
    cluster.waitUntil(
        () -> former.isResolved() && cluster.getAnalyzer(0).getState().getSenders().isEmpty());
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, backup);
    TestBackups.restoreDisk(cluster, 0, backup.toByteArray());
    cluster.startNode(0);
    cluster.waitUntil(() -> cluster.getAnalyzer(0).getState().isRestored());
    cluster.simulation.runFor(60_000);

    assertBothBacklogsCount(cluster.startSender("first", 0, 1), 1, delayMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsTheBacklogOfASenderThatStartedDuringAnOutage(boolean isNodeRestarted) {
    TestSender first = startLiveSender();
    if (isNodeRestarted) {
      cluster.getMachine(0).kill();
    } else {
      cluster.simulation.getMachine("first").pause();
    }
    cluster.simulation.runFor(35_000);
    if (isNodeRestarted) {
      cluster.startNode(0);
      cluster.waitUntil(cluster.getAnalyzer(0)::isReady);
    } else {
      cluster.simulation.getMachine("first").resume();
    }

    assertBothBacklogsCount(first, 1, 10_000);
  }

  @Test
  void countsTheBacklogOfASenderThatStartedDuringAShortOutage() {
    TestSender first = startLiveSender();
    declareSender("second");
    cluster.getMachine(0).pause();
    cluster.simulation.runFor(12_000);
    cluster.getMachine(0).resume();

    assertBothBacklogsCount(first, 1, 3_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 10_000})
  void countsTheBacklogOfADeclaredSenderThatStartedDuringARestart(long delayMs) {
    TestSender first = startLiveSender();
    declareSender("second");
    cluster.simulation.runFor(60_000);
    cluster.getMachine(0).kill();
    cluster.simulation.runFor(5_000);
    cluster.startNode(0);
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);

    assertBothBacklogsCount(first, 1, delayMs);
  }

  @ParameterizedTest
  @CsvSource({"first, 2000", "absent, 14000"})
  void waitsOnlyForAbsentDeclaredSendersAndOnlyOnce(String name, long timeoutMs) {
    TestSender sender = startLiveSender();
    sender.sender.setName("first");
    declareSender(name);
    cluster.simulation.runFor(60_000);
    cluster.getMachine(0).pause();
    cluster.simulation.runFor(12_000);
    cluster.getMachine(0).resume();

    sender.sendWindows(1, 2);
    assertThat(cluster.simulation.runUntil(sender::isResolved, timeoutMs)).isTrue();
    sender.sendWindows(2, 3);
    assertThat(cluster.simulation.runUntil(sender::isResolved, 2_000)).isTrue();
  }

  @Test
  void countsTheBacklogOfASenderThatStartedDuringAPauseOfTheAnalyzers() {
    TestSender first = startLiveSender();
    cluster.getMachine(0).pause();
    cluster.simulation.runFor(35_000);
    cluster.getMachine(0).resume();

    assertBothBacklogsCount(first, 1, 10_000);
  }

  @Test
  void waitsForTheWholeTimeoutAfterAnOutageEarlyInAnAttempt() {
    TestSender first = startLiveSender();
    cluster.getMachine(0).kill();
    cluster.startNode(0);
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);
    cluster.simulation.runFor(8_000);
    cluster.simulation.getMachine("first").pause();
    cluster.simulation.runFor(35_000);
    cluster.simulation.getMachine("first").resume();

    assertBothBacklogsCount(first, 1, 10_000);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "3, true", "3, false"})
  void countsTheBacklogOfASenderThatStartedDuringASecondOutage(
      int nodeCount, boolean areNodesPaused) {
    PipelineCluster failing = new PipelineCluster(nodeCount);
    TestSender first = failing.startSender("first", 0, 1);
    first.sender.setLiveWatermarkSource(() -> getWindowStartMs(1));
    first.sendWindows(0, 1);
    failing.waitUntil(first::isResolved);
    var machines =
        areNodesPaused
            ? IntStream.range(0, nodeCount).mapToObj(failing::getMachine).toList()
            : List.of(failing.simulation.getMachine("first"));
    machines.forEach(machine -> machine.pause());
    failing.simulation.runFor(25_000);
    machines.forEach(machine -> machine.resume());
    failing.simulation.runFor(10_000);
    int outageWindow = (int) (failing.simulation.getNowMs() / Windows.LENGTH_MS);
    first.sendWindows(1, outageWindow);
    machines.forEach(machine -> machine.pause());
    failing.simulation.runFor(33_000);
    machines.forEach(machine -> machine.resume());

    first.sendWindows(outageWindow, outageWindow + 5);
    failing.simulation.runFor(10_000);
    TestSender second = failing.startSender("second", 1, TestFabric.RACK_COUNT);
    second.sendWindows(outageWindow, outageWindow + 5);
    failing.waitUntil(() -> first.isResolved() && second.isResolved());

    assertThat(first.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
    assertThat(second.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
  }

  @Test
  void publishesCurrentWindowsAlthoughOutagesInterruptEveryWait() {
    TestSender sender = startLiveSender();
    int endWindow = 1;
    for (int round = 0; round < 6; round++) {
      cluster.getMachine(0).pause();
      cluster.simulation.runFor(21_000);
      cluster.getMachine(0).resume();
      int startWindow = endWindow;
      endWindow = (int) (cluster.simulation.getNowMs() / Windows.LENGTH_MS);
      sender.sendWindows(startWindow, endWindow);
      cluster.simulation.runFor(8_000);

      if (round % 2 == 1) {
        assertThat(cluster.getAnalyzer(0).getState().getNextWindowStartMs())
            .as("end of the published windows after round %d", round)
            .isGreaterThanOrEqualTo(getWindowStartMs(startWindow - 1));
      }
    }
  }

  @Test
  void waitsForNoUnknownSenderAfterAShortFailure() {
    TestSender sender = startLiveSender();
    // Its heartbeats show that senders can reach the cluster.
    cluster.simulation.runFor(60_000);
    sender.sendWindows(1, 2);
    assertThat(cluster.simulation.runUntil(sender::isResolved, 2_000)).isTrue();
    cluster.getMachine(0).kill();
    cluster.simulation.runFor(5_000);
    cluster.startNode(0);
    cluster.waitUntil(cluster.getAnalyzer(0)::isReady);

    sender.sendWindows(2, 3);

    assertThat(cluster.simulation.runUntil(sender::isResolved, 8_000)).isTrue();
  }

  @Test
  void publishesAlthoughTheOnlySenderIsHeardOnlyBriefly() {
    TestSender sender = startLiveSender();

    for (int round = 0; round < 2; round++) {
      cluster.simulation.getMachine("first").pause();
      cluster.simulation.runFor(25_000);
      cluster.simulation.getMachine("first").resume();
      sender.sendWindows(1 + round, 2 + round);
      cluster.simulation.runFor(8_000);
    }

    assertThat(sender.isResolved()).isTrue();
  }

  private void declareSender(String name) {
    Analyzer analyzer = cluster.getAnalyzer(0);
    analyzer.getStateLog().propose(new Command.DeclareSender(name, true), _ -> {});
    cluster.waitUntil(() -> analyzer.getState().getDeclaredSenders().getNames().contains(name));
  }

  /** Returns a sender whose window 0 is published. */
  private TestSender startLiveSender() {
    TestSender sender = cluster.startSender("first", 0, 1);
    sender.sender.setLiveWatermarkSource(() -> getWindowStartMs(1));
    sender.sendWindows(0, 1);
    cluster.waitUntil(sender::isResolved);
    return sender;
  }

  private void assertBothBacklogsCount(TestSender first, int firstWindow, long delayMs) {
    first.sendWindows(firstWindow, END_WINDOW);
    cluster.simulation.runFor(delayMs);
    TestSender second = cluster.startSender("second", 1, TestFabric.RACK_COUNT);
    second.sender.setName("second");
    second.sendWindows(firstWindow, END_WINDOW);

    cluster.waitUntil(() -> first.isResolved() && second.isResolved());

    assertThat(first.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
    assertThat(second.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
  }
}
