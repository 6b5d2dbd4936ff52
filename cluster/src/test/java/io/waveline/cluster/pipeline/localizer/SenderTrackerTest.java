package io.waveline.cluster.pipeline.localizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.protocol.SenderDelay;
import io.waveline.common.Windows;
import io.waveline.protocol.Frame.Heartbeat;
import io.waveline.protocol.Frame.SenderState;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SenderTrackerTest {
  private static final long ATTEMPT = 2;

  /** From the open window's start: its length, a delay of up to one window, and the timeout. */
  private static final long MAX_LAG_MS = 2 * Windows.LENGTH_MS + SenderTracker.STALL_TIMEOUT_MS;

  private SenderTracker tracker = new SenderTracker(ATTEMPT, List.of("1", "2"), List.of());
  private boolean wasSenderExpired;

  @Test
  void waitsForLowestWatermarkOfThisAttempt() {
    sendHeartbeat(1, 10_000, SenderState.ACTIVE);
    tracker.acceptHeartbeat(
        new Heartbeat(2, ATTEMPT - 1, 0, 10_000, SenderState.ACTIVE, List.of()), 0);
    assertThat(tracker.isDelivered(5_000)).isFalse();

    sendHeartbeat(2, 5_000, SenderState.ACTIVE);
    assertThat(tracker.isDelivered(5_000)).isTrue();
    assertThat(tracker.isDelivered(10_000)).isFalse();
  }

  @Test
  void waitForUnknownSendersEndsAlthoughEachAttemptIsShort() {
    List<SenderDelay> delays = List.of();
    for (long elapsedMs = 0; elapsedMs <= DiscoveryTimer.TIMEOUT_MS; elapsedMs += 1_000) {
      tracker =
          new SenderTracker(
              ATTEMPT,
              List.of("1"),
              delays,
              new DiscoveryTimer(DiscoveryTimer.Trigger.ANY_INPUT, delays),
              new DiscoveryTimer(DiscoveryTimer.Trigger.NONE, List.of()),
              Set.of());
      sendHeartbeat(1, 10_000, SenderState.ACTIVE);
      assertThat(tracker.isDelivered(5_000)).isEqualTo(elapsedMs == DiscoveryTimer.TIMEOUT_MS);
      tracker.advanceDiscovery(1_000, /* hasMajority= */ true);
      delays = tracker.listSenderDelays();
    }
  }

  @Test
  void neverPassesHighestWatermark() {
    sendHeartbeat(1, 10_000, SenderState.DRAINED);
    sendHeartbeat(2, 5_000, SenderState.DRAINED);

    assertThat(tracker.isDelivered(10_000)).isTrue();
    assertThat(tracker.isDelivered(15_000)).isFalse();
  }

  @Test
  void keepsWaitingWhileAllSendersAreSilent() {
    sendHeartbeat(1, 5_000, SenderState.ACTIVE);
    for (int second = 0; second < 600; second++) {
      passSecond();
    }

    assertThat(tracker.listRegisteredIds()).containsExactly("1", "2");
  }

  @Test
  void idleSenderUsesNoGracePeriodOfSendersThatAreCutOffTogether() {
    for (int second = 0; second < 44; second++) {
      sendHeartbeat(3, 0, SenderState.DRAINED);
      if (second >= 40) {
        sendHeartbeat(1, 35_000, SenderState.ACTIVE);
      }
      passSecond();
    }

    assertThat(tracker.listRegisteredIds()).contains("2");
  }

  @Test
  void expiresSilentSenderThatHoldsBackTheWindowsOfADrainedOne() {
    for (long elapsedMs = 0; elapsedMs < SenderTracker.GRACE_PERIOD_MS; elapsedMs += 1_000) {
      sendHeartbeat(1, 5_000, SenderState.DRAINED);
      passSecond();
    }

    assertThat(tracker.listRegisteredIds()).containsExactly("1");
  }

  @Test
  void expiresStalledSenderAcrossAttemptsUntilItsWatermarkAdvances() {
    for (long elapsedMs = 0; elapsedMs < SenderTracker.STALL_TIMEOUT_MS; elapsedMs += 1_000) {
      sendHeartbeat(1, 10_000, SenderState.ACTIVE);
      sendHeartbeat(2, 0, SenderState.ACTIVE);
      assertThat(tracker.isDelivered(5_000)).isFalse();
      passSecond();
      if (elapsedMs > 0 && elapsedMs % 8_000 == 0) {
        tracker =
            new SenderTracker(ATTEMPT, tracker.listRegisteredIds(), tracker.listSenderDelays());
      }
    }
    sendHeartbeat(1, 10_000, SenderState.ACTIVE);
    sendHeartbeat(2, 0, SenderState.ACTIVE);
    assertThat(tracker.isDelivered(10_000)).isTrue();

    sendHeartbeat(2, 5_000, SenderState.ACTIVE);
    assertThat(tracker.isDelivered(10_000)).isFalse();
  }

  @Test
  void continuesGracePeriodInNextAttempt() {
    for (long elapsedMs = 0; elapsedMs < SenderTracker.GRACE_PERIOD_MS; elapsedMs += 1_000) {
      if (elapsedMs == 6_000) {
        tracker =
            new SenderTracker(ATTEMPT, tracker.listRegisteredIds(), tracker.listSenderDelays());
      }
      sendHeartbeat(1, 5_000, SenderState.ACTIVE);
      assertThat(tracker.isDelivered(5_000)).isFalse();
      passSecond();
    }

    assertThat(tracker.isDelivered(5_000)).isTrue();
  }

  @Test
  void expiresSenderAfterFourteenAttemptsOfOneSecond() {
    for (int second = 0; second < 14; second++) {
      assertThat(tracker.listRegisteredIds()).containsExactly("1", "2");
      startNextAttempt();
      sendHeartbeat(1, 5_000, SenderState.ACTIVE);
      passSecond();
    }

    assertThat(tracker.listRegisteredIds()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({"0", "11000"})
  void waitsForSenderThatResendsTheOpenWindowInEveryShortAttempt(long stallMs) {
    tracker =
        new SenderTracker(
            ATTEMPT, List.of("1", "2"), List.of(new SenderDelay("2", 0, stallMs, 5_000)));
    for (int second = 0; second < 60; second++) {
      sendHeartbeat(1, 5_000, SenderState.ACTIVE);
      passSecond();
      assertThat(tracker.listRegisteredIds()).containsExactly("1", "2");
      sendHeartbeat(2, 5_000, SenderState.ACTIVE);
      startNextAttempt();
    }
  }

  @Test
  void waitsThroughShortAttemptsForSenderThatIsCutOffWithItsRouteFeed() {
    for (long nowMs = 14_000; nowMs < 74_000; nowMs += 1_000) {
      passSecondWithRoutes(nowMs, 8_000);
      startNextAttempt();
    }

    assertThat(tracker.listRegisteredIds()).containsExactly("1", "2");
  }

  @Test
  void doesNotWaitForBacklogOfSenderThatExpiredInEarlierAttempt() {
    for (int second = 0; second < 30; second++) {
      sendHeartbeat(1, 5_000, SenderState.ACTIVE);
      passSecond();
    }
    tracker = new SenderTracker(ATTEMPT, tracker.listRegisteredIds(), tracker.listSenderDelays());

    sendHeartbeat(1, 5_000, SenderState.ACTIVE);
    sendHeartbeat(2, -20_000, SenderState.ACTIVE);

    assertThat(tracker.isDelivered(5_000)).isTrue();
  }

  @Test
  void runsGracePeriodsOfSeveralDeadSendersConcurrently() {
    sendHeartbeat(3, 5_000, SenderState.ACTIVE);
    for (long elapsedMs = 0; elapsedMs < SenderTracker.GRACE_PERIOD_MS; elapsedMs += 1_000) {
      sendHeartbeat(1, 10_000, SenderState.ACTIVE);
      passSecond();
    }
    assertThat(tracker.listRegisteredIds()).containsExactly("1", "3");

    tracker.expireSenders(10_000);
    assertThat(tracker.isDelivered(10_000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 0.3", "0, 0.9", "60000, 1", "31536000000, 1"})
  void boundsLagCausedByOneSender(long initialLagMs, double speed) {
    long[] lagsMs =
        measureLagsMs(-initialLagMs, _ -> 2, nowMs -> (long) (speed * nowMs) - initialLagMs);

    assertThat(Arrays.stream(lagsMs).skip(30).max().orElseThrow()).isLessThanOrEqualTo(MAX_LAG_MS);
    assertThat(tracker.listRegisteredIds()).containsExactly("1");
  }

  @Test
  void boundsLagCausedBySenderThatKeepsRestarting() {
    long[] lagsMs = measureLagsMs(0, nowMs -> 2 + nowMs / 4_000, _ -> 0);

    assertThat(Arrays.stream(lagsMs).max().orElseThrow()).isLessThanOrEqualTo(MAX_LAG_MS);
  }

  @Test
  void waitsForSenderThatCatchesUp() {
    measureLagsMs(-600_000, _ -> 2, nowMs -> Math.min(nowMs, 3 * nowMs - 600_000));

    assertThat(wasSenderExpired).isFalse();
  }

  @Test
  void waitsForSenderThatCatchesUpOverALimitedLink() {
    measureLagsMs(-60_000, _ -> 2, nowMs -> Math.min(nowMs, nowMs * 5 / 4 - 60_000));

    assertThat(wasSenderExpired).isFalse();
  }

  @Test
  void waitsAgainForSenderThatIsAheadButBelowItsEarlierWatermark() {
    tracker =
        new SenderTracker(ATTEMPT, List.of("1"), List.of(new SenderDelay("2", 20_000, 0, 60_000)));

    sendHeartbeat(2, 5_000, SenderState.ACTIVE);

    assertThat(tracker.listRegisteredIds()).containsExactly("1", "2");
  }

  @Test
  void waitsForSenderThatReturnsShortlyAfterItsRouteFeed() {
    for (long nowMs = 8_000; nowMs < 66_000; nowMs += 1_000) {
      passSecondWithRoutes(nowMs, nowMs < 58_000 ? 8_000 : nowMs);
    }

    assertThat(tracker.listRegisteredIds()).containsExactly("1", "2");
  }

  @Test
  void waitsForSenderThatWasCutOffWithItsRouteFeedInAnEarlierAttempt() {
    for (long usedGraceMs : List.of(5_000L, 9_000L)) {
      tracker =
          new SenderTracker(
              ATTEMPT, List.of("1", "2"), List.of(new SenderDelay("2", usedGraceMs, 0, 0)));
      for (long nowMs = 14_000; nowMs < 40_000; nowMs += 1_000) {
        passSecondWithRoutes(nowMs, 8_000);
      }

      assertThat(tracker.listRegisteredIds()).containsExactly("1", "2");
    }
  }

  @Test
  void expiresDeadSenderOnTimeWhileDelayedRoutesAdvance() {
    for (long nowMs = 9_000; nowMs < 9_000 + SenderTracker.GRACE_PERIOD_MS; nowMs += 1_000) {
      passSecondWithRoutes(nowMs, nowMs - 5_000);
    }

    assertThat(tracker.listRegisteredIds()).containsExactly("1");
  }

  @Test
  void waitsForSenderBehindOneWhoseClockIsAhead() {
    measureLagsMs(0, _ -> 2, nowMs -> nowMs + 3_600_000);

    assertThat(wasSenderExpired).isFalse();
  }

  /** Runs sender 1 and the routes in real time beside another; returns the lag in each second. */
  private long[] measureLagsMs(
      long openWindowMs, LongUnaryOperator getOtherId, LongUnaryOperator getOtherWatermarkMs) {
    long[] lagsMs = new long[600];
    for (int second = 0; second < lagsMs.length; second++) {
      long nowMs = 1_000L * second;
      for (long id : List.of(1L, getOtherId.applyAsLong(nowMs))) {
        long watermarkMs =
            Windows.getStartMs(id == 1 ? nowMs : getOtherWatermarkMs.applyAsLong(nowMs));
        tracker.acceptHeartbeat(
            new Heartbeat(id, ATTEMPT, 0, watermarkMs, SenderState.ACTIVE, List.of()),
            openWindowMs);
      }
      openWindowMs = Math.max(openWindowMs, tracker.findDeliveredMs());
      lagsMs[second] = nowMs - openWindowMs;
      tracker.advanceTime(1_000);
      tracker.advanceGracePeriods(1_000);
      tracker.advanceStalls(1_000, openWindowMs + Windows.LENGTH_MS, nowMs + 2_000);
      tracker.expireSenders(openWindowMs + Windows.LENGTH_MS);
      wasSenderExpired |= tracker.listRegisteredIds().size() < 2;
    }
    return lagsMs;
  }

  private void startNextAttempt() {
    tracker = new SenderTracker(ATTEMPT, tracker.listRegisteredIds(), tracker.listSenderDelays());
  }

  private void sendHeartbeat(long senderId, long watermarkMs, SenderState state) {
    tracker.acceptHeartbeat(new Heartbeat(senderId, ATTEMPT, 0, watermarkMs, state, List.of()), 0);
  }

  private void passSecondWithRoutes(long nowMs, long routingWatermarkMs) {
    sendHeartbeat(1, Windows.getStartMs(nowMs - 4_000), SenderState.ACTIVE);
    passSecond(routingWatermarkMs);
  }

  private void passSecond() {
    passSecond(Long.MAX_VALUE);
  }

  private void passSecond(long routingWatermarkMs) {
    tracker.advanceTime(1_000);
    tracker.advanceGracePeriods(1_000);
    tracker.advanceStalls(1_000, 5_000, routingWatermarkMs);
    tracker.expireSenders(5_000);
  }
}
