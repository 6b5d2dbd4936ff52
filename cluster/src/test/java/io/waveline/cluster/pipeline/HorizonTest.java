package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static io.waveline.cluster.pipeline.TestFabric.RACK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.window.verdict.WindowLine.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Racks send a flush of three messages at each tick of their timers. From {@link #LOSSY_WINDOW} on,
 * every third rack loses the last two, which only the number of its next flush shows.
 */
class HorizonTest {
  private static final int WINDOW_COUNT = 14;
  private static final int LOSSY_WINDOW = 8;
  private static final int FULL_SIZE = 4;
  private static final int FLUSH_SIZE = 2 * FULL_SIZE + 2;

  /** A lossy flush has this many more records, so that no forecast equals its measured loss. */
  private static final int EXCESS_SIZE = 1;

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 5", "3, 5", "5, 5", "7, 10", "10, 10"})
  void publishesAWindowAsSoonAsItsHorizonIsDelivered(int timerSeconds, int horizonSeconds) {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();

    sendInRealTime(cluster, sender, timerSeconds, 0, 35 + horizonSeconds - 1);
    assertThat(sender.sender.getCommittedMs()).isEqualTo(getWindowStartMs(6));
    sendInRealTime(cluster, sender, timerSeconds, 35 + horizonSeconds - 1, 35 + horizonSeconds);

    assertThat(sender.sender.getCommittedMs()).isEqualTo(getWindowStartMs(7));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10})
  void hasTheOfflineDigestsDespiteFailovers(int timerSeconds) {
    PipelineCluster cluster = new PipelineCluster(5);
    TestSender sender = cluster.startSender();

    sendInRealTime(cluster, sender, timerSeconds, 0, 46);
    cluster.getMachine(cluster.getLocalizerId()).kill();
    sendInRealTime(cluster, sender, timerSeconds, 46, 62);
    cluster.getMachine(cluster.findPlainOwnerId()).kill();
    sendInRealTime(cluster, sender, timerSeconds, 62, 5 * WINDOW_COUNT);

    assertLossIsMeasured(cluster, sender);
  }

  /** An owner with the smaller memory accepts only a few windows ahead. */
  @ParameterizedTest
  @ValueSource(ints = {64 << 20, 300_000})
  void hasTheOfflineDigestsInABacklog(int maxBufferedBytes) {
    PipelineCluster cluster = new PipelineCluster(1, maxBufferedBytes, PipelineCluster.RETENTION);
    TestSender sender = cluster.startSender();
    long startMs = cluster.simulation.getNowMs();

    IntStream.range(0, 5 * WINDOW_COUNT).forEach(second -> sendSecond(sender, 10, second));

    assertLossIsMeasured(cluster, sender);
    assertThat(cluster.simulation.getNowMs() - startMs).isLessThan(15_000);
  }

  @Test
  void waitsOnlyOnceIfTheOwnerHasNoMemoryForTheHorizon() {
    PipelineCluster cluster = new PipelineCluster(1, 40_000, PipelineCluster.RETENTION);
    TestSender sender = cluster.startSender();
    long startMs = cluster.simulation.getNowMs();

    IntStream.range(0, 5 * WINDOW_COUNT).forEach(second -> sendSecond(sender, 10, second));
    cluster.waitUntil(sender::isResolved);

    assertThat(cluster.simulation.getNowMs() - startMs).isBetween(16_000L, 31_000L);
    assertThat(sender.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
    assertThat(cluster.getWindowLine(LOSSY_WINDOW + 2).status()).isEqualTo(Status.INCOMPLETE);
    assertWindowsAreVerified(cluster);
  }

  @Test
  void waitsForADeadSenderOnlyDuringItsGracePeriod() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    TestSender dead = cluster.startSender("dead", 0, 0);

    for (int window = 0; window <= LOSSY_WINDOW; window++) {
      dead.advanceWatermark(window + 1);
      sendInRealTime(cluster, sender, 5, 5 * window, 5 * window + 5);
    }
    cluster.simulation.getMachine("dead").kill();
    sendInRealTime(cluster, sender, 5, 5 * LOSSY_WINDOW + 5, 5 * LOSSY_WINDOW + 17);

    assertThat(sender.sender.getCommittedMs()).isGreaterThan(getWindowStartMs(LOSSY_WINDOW));
    sendInRealTime(cluster, sender, 5, 5 * LOSSY_WINDOW + 17, 5 * WINDOW_COUNT);
    assertLossIsMeasured(cluster, sender);
  }

  @Test
  void hasTheOfflineDigestsAfterAPauseOfTheOnlySender() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender("paused", 0, RACK_COUNT);

    sendInRealTime(cluster, sender, 10, 0, 5 * LOSSY_WINDOW + 6);
    cluster.simulation.getMachine("paused").pause();
    cluster.simulation.runFor(40_000);
    cluster.simulation.getMachine("paused").resume();
    sendInRealTime(cluster, sender, 10, 5 * LOSSY_WINDOW + 6, 5 * WINDOW_COUNT);

    assertLossIsMeasured(cluster, sender);
  }

  @Test
  void hasTheOfflineDigestsAfterManyAttemptsAtOneWindow() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();

    sendInRealTime(cluster, sender, 10, 0, 5 * LOSSY_WINDOW + 11);
    cluster.simulation.getMachine("sender0").pause();
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      restartLocalizer(cluster);
    }
    cluster.simulation.getMachine("sender0").resume();
    cluster.simulation.runFor(3_000);
    sendInRealTime(cluster, sender, 10, 5 * LOSSY_WINDOW + 11, 5 * WINDOW_COUNT);

    assertLossIsMeasured(cluster, sender);
  }

  @Test
  void timeoutContinuesThroughShortAttempts() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    sendInRealTime(cluster, sender, 10, 0, 5 * LOSSY_WINDOW);

    for (int restartCount = 0; restartCount < 5; restartCount++) {
      cluster.simulation.runFor(6_000);
      restartLocalizer(cluster);
    }

    assertThat(sender.isResolved()).isTrue();
  }

  /** The sender expires within a horizon, and returns before that horizon's windows are frozen. */
  @ParameterizedTest
  @ValueSource(ints = {12, 16})
  void hasTheOfflineDigestsIfAnExpiredSenderReturns(int pauseSeconds) {
    assertOfflineDigestsAfterAnExpiry(pauseSeconds, /* hasFailover= */ false);
  }

  /** The next attempt reopens the sealed windows. */
  @Test
  @ExpectedFailure(bug = "uncounted-headers", message = "digest of window 8")
  void hasTheOfflineDigestsIfAnExpiredSenderReturnsAfterAFailover() {
    assertOfflineDigestsAfterAnExpiry(12, /* hasFailover= */ true);
  }

  private static void assertOfflineDigestsAfterAnExpiry(int pauseSeconds, boolean hasFailover) {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender paused = cluster.startSender("paused", 0, 0);
    TestSender other = cluster.startSender();
    int pauseSecond = 5 * LOSSY_WINDOW + 6;

    for (int second = 0; second < 5 * WINDOW_COUNT; second++) {
      if (second == pauseSecond) {
        cluster.simulation.getMachine("paused").pause();
      } else if (second == pauseSecond + pauseSeconds) {
        if (hasFailover) {
          restartLocalizer(cluster);
        }
        cluster.simulation.getMachine("paused").resume();
        IntStream.range(pauseSecond, second).forEach(missed -> sendSecond(paused, 10, missed));
      }
      if (second < pauseSecond || second >= pauseSecond + pauseSeconds) {
        sendSecond(paused, 10, second);
      }
      other.sender.advanceWatermark(getWindowStartMs(0) + 1_000L * (second + 1));
      cluster.simulation.runFor(1_000);
    }
    other.sender.finish(() -> {});
    paused.sender.finish(() -> {});
    cluster.waitUntil(paused::isResolved);

    cluster.assertOfflineDigests(0, WINDOW_COUNT);
    assertThat(cluster.getWindowLine(LOSSY_WINDOW).status()).isEqualTo(Status.INCOMPLETE);
  }

  /** The slow sender has no racks, and its watermark advances by {@code speed} times real time. */
  @ParameterizedTest
  @CsvSource({"0, true", "0.5, true", "0.5, false"})
  void slowSenderNeitherShortensHorizonsNorDelaysWindowsWithoutLimit(double speed, boolean isLive) {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    TestSender slow = cluster.startSender("slow", 0, 0);
    int windowCount = 36;

    for (int second = 0; second < 5 * windowCount; second++) {
      long timeMs = getWindowStartMs(0) + 1_000L * second;
      long slowMs = timeMs - (long) (1_000 * (1 - speed) * Math.max(0, second - 5 * LOSSY_WINDOW));
      slow.sender.advanceWatermark(slowMs);
      if (isLive) {
        slow.sender.setLiveWatermarkSource(() -> slowMs);
      }
      sendInRealTime(cluster, sender, 10, second, second + 1);
      if (second >= 30) {
        assertThat(timeMs - sender.sender.getCommittedMs()).as("lag").isLessThan(45_000);
      }
    }

    slow.sender.finish(() -> {});
    sender.sender.finish(() -> {});
    cluster.assertOfflineDigests(0, windowCount);
  }

  @Test
  void waitsForHorizonsAgainIfNoBackPressureCausedTheTimeout() {
    PipelineCluster cluster = new PipelineCluster(3);
    TestSender sender = cluster.startSender();
    sendInRealTime(cluster, sender, 10, 0, 30);
    cluster.simulation.runFor(30_000);
    assertThat(sender.isResolved()).isTrue();

    sendInRealTime(cluster, sender, 10, 30, 44);

    assertThat(sender.sender.getCommittedMs()).isEqualTo(getWindowStartMs(6));
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "10, 1", "10, 2", "10, 5"})
  void lossyWindowsAreIncompleteWithoutTheirHorizon(int timerSeconds, int lossyCount) {
    PipelineCluster cluster = new PipelineCluster(1);
    TestSender sender = cluster.startSender();

    sendInRealTime(cluster, sender, timerSeconds, 0, 5 * (LOSSY_WINDOW + lossyCount));
    cluster.waitUntil(sender::isResolved);

    assertThat(cluster.getWindowLine(LOSSY_WINDOW - 1).status()).isEqualTo(Status.COMPLETE);
    assertThat(
            IntStream.range(LOSSY_WINDOW, LOSSY_WINDOW + lossyCount)
                .mapToObj(cluster::getWindowLine))
        .allMatch(line -> line.status() == Status.INCOMPLETE);
  }

  @Test
  @ExpectedFailure(bug = "short-horizon", message = "digest of window")
  void hasTheOfflineDigestsIfTheOwnerHasNoMemoryForTheHorizon() {
    PipelineCluster cluster = new PipelineCluster(1, 40_000, PipelineCluster.RETENTION);
    TestSender sender = cluster.startSender();

    IntStream.range(0, 5 * WINDOW_COUNT).forEach(second -> sendSecond(sender, 10, second));

    assertLossIsMeasured(cluster, sender);
  }

  /**
   * The successor of the killed sender lacks the messages whose headers closed the lossy window.
   */
  @Test
  @ExpectedFailure(bug = "uncounted-headers", message = "digest of window")
  void hasTheOfflineDigestsIfTheMessagesOfAHorizonAreNeverCounted() {
    PipelineCluster cluster = new PipelineCluster(1);
    TestSender killed = cluster.startSender("killed", 0, 0);
    sendInRealTime(cluster, killed, 10, 0, 5 * LOSSY_WINDOW + 16);
    cluster.simulation.getMachine("killed").kill();
    restartLocalizer(cluster);

    TestSender successor = cluster.startSender();
    sendInRealTime(cluster, successor, 10, 5 * LOSSY_WINDOW + 16, 5 * WINDOW_COUNT);
    successor.sender.finish(() -> {});

    cluster.assertOfflineDigests(0, WINDOW_COUNT);
  }

  private static void restartLocalizer(PipelineCluster cluster) {
    int id = cluster.getLocalizerId();
    cluster.getMachine(id).kill();
    cluster.simulation.runFor(3_000);
    cluster.startNode(id);
    cluster.waitUntil(cluster.getAnalyzer(id)::isReady);
    cluster.simulation.runFor(1_000);
  }

  private static void assertLossIsMeasured(PipelineCluster cluster, TestSender sender) {
    sender.sender.finish(() -> {});
    cluster.waitUntil(sender::isResolved);

    assertThat(sender.getOutcomeCounts()).containsOnlyKeys(Outcome.ACKED);
    cluster.assertOfflineDigests(cluster.listRunningIds().getFirst(), WINDOW_COUNT);
    assertThat(IntStream.rangeClosed(1, LOSSY_WINDOW).mapToObj(cluster::getWindowLine))
        .allMatch(
            line ->
                (line.status() == Status.COMPLETE)
                    == (line.startMs() < getWindowStartMs(LOSSY_WINDOW)));
    assertWindowsAreVerified(cluster);
  }

  private static void assertWindowsAreVerified(PipelineCluster cluster) {
    for (int window = LOSSY_WINDOW; window < WINDOW_COUNT; window++) {
      assertThat(cluster.verifyWindow(cluster.listRunningIds().getFirst(), window).status())
          .as("verification of window %d", window)
          .isEqualTo(Verification.Status.MATCH);
    }
  }

  private static void sendInRealTime(
      PipelineCluster cluster, TestSender sender, int timerSeconds, int fromSecond, int toSecond) {
    for (int second = fromSecond; second < toSecond; second++) {
      sendSecond(sender, timerSeconds, second);
      cluster.simulation.runFor(1_000);
    }
  }

  private static void sendSecond(TestSender sender, int timerSeconds, int second) {
    long timeMs = getWindowStartMs(0) + 1_000L * second;
    for (int rack = second % timerSeconds; rack < RACK_COUNT; rack += timerSeconds) {
      boolean isLossy = rack % 3 == 0 && second >= 5 * LOSSY_WINDOW;
      int earlierLossCount = isLossy ? (second - 5 * LOSSY_WINDOW) / timerSeconds : 0;
      for (int offset = 0; offset < (isLossy ? FULL_SIZE : FLUSH_SIZE); offset += FULL_SIZE) {
        long sequence =
            (long) FLUSH_SIZE * (second / timerSeconds)
                + (long) EXCESS_SIZE * earlierLossCount
                + offset;
        sender.addMessage(
            TestFabric.createMessage(
                rack, sequence, timeMs, Math.min(FULL_SIZE, FLUSH_SIZE - offset)));
      }
    }
    sender.sender.advanceWatermark(timeMs + 1_000);
  }
}
