package io.waveline.cluster.pipeline.localizer;

import static io.waveline.cluster.pipeline.node.NodeServices.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.localizer.LocalizerWatchdog.Activity;
import io.waveline.cluster.timing.SpeedComparison;
import io.waveline.cluster.timing.Timing.SpeedProbe;
import io.waveline.common.Windows;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalizerWatchdogTest {
  private static final long CHECKPOINT_BYTES = 20 << 20;
  private static final long PROBE_MS = 200;

  private final LocalizerWatchdog watchdog = new LocalizerWatchdog();

  @Test
  void timeOfTheClustersFirstWindowDoesNotCountAgainstLaterOnes() {
    runFor(19_000, Activity.BLOCKED, 1);
    watchdog.discardWait();
    watchdog.recordCommit();

    runFor(19_000, Activity.BLOCKED, 1);
    assertThat(watchdog.isExpired()).isFalse();
    runFor(1_000, Activity.BLOCKED, 1);
    assertThat(watchdog.isExpired()).isTrue();
  }

  @Test
  void expiresAfterALastingSlowdownButNotAfterWarmUpOrPauses() {
    watchdog.recordPreparation(0, 900);
    for (long durationMs : new long[] {900, 700, 600}) {
      watchdog.recordPreparation(CHECKPOINT_BYTES, durationMs);
      runFor(Windows.LENGTH_MS, Activity.IDLE, 1);
      assertThat(watchdog.isExpired()).isFalse();
    }
    for (long durationMs : new long[] {150, 2_000, 900, 150, 600, 600}) {
      runWindow(durationMs);
      assertThat(watchdog.isExpired()).isFalse();
    }
    runWindow(600);
    assertThat(watchdog.isExpired()).isTrue();

    watchdog.recordNewAttempt();
    assertThat(watchdog.isExpired()).isFalse();
  }

  @Test
  void slowPreparationsOnAMachineOfNormalSpeedEndNoRole() {
    watchdog.recordPreparation(CHECKPOINT_BYTES, 150);
    for (int window = 0; window < 100; window++) {
      watchdog.recordPreparation(CHECKPOINT_BYTES, 2_000);
      runFor(Windows.LENGTH_MS, Activity.IDLE, 1);
    }
    assertThat(watchdog.isExpired()).isFalse();
  }

  @Test
  void computingEndsTheRoleOnlyOnASlowMachine() {
    // A probe that shares four busy cores takes 1.25 times as long.
    runFor(600_000, Activity.COMPUTING, 2.4);
    assertThat(watchdog.isExpired()).isFalse();

    runFor(10_000, Activity.COMPUTING, 2.6);
    assertThat(watchdog.isExpired()).isTrue();
  }

  /** The machine is as slow as the preparation shows, relative to its best time of 150 ms. */
  private void runWindow(long preparationMs) {
    watchdog.recordPreparation(CHECKPOINT_BYTES, preparationMs);
    runFor(Windows.LENGTH_MS, Activity.IDLE, preparationMs / 150.0);
    watchdog.recordCommit();
  }

  private void runFor(long durationMs, Activity activity, double slowdown) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += TICK_MS) {
      if (watchdog.advanceTick(activity, elapsedMs)) {
        SpeedProbe peer =
            SpeedProbe.newBuilder()
                .setThreadCount(4)
                .setMemberId(1)
                .setDurationMs(PROBE_MS)
                .build();
        SpeedProbe local =
            SpeedProbe.newBuilder()
                .setDurationMs((long) (slowdown * PROBE_MS))
                .setThreadCount(4)
                .setBusyThreadCount(activity == Activity.COMPUTING ? 4 : 0)
                .build();
        watchdog.recordComparison(new SpeedComparison(List.of(local, peer)), 0);
      }
    }
  }
}
