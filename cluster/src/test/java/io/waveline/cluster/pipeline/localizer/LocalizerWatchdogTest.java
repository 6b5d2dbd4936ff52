package io.waveline.cluster.pipeline.localizer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LocalizerWatchdogTest {
  private static final long CHECKPOINT_BYTES = 20 << 20;

  @Test
  void timeOfTheClustersFirstWindowDoesNotCountAgainstLaterOnes() {
    LocalizerWatchdog watchdog = new LocalizerWatchdog();
    watchdog.addWait(19_000);
    watchdog.discardWait();
    watchdog.recordCommit();
    watchdog.addWait(19_000);
    assertThat(watchdog.isExpired()).isFalse();
    watchdog.addWait(1_000);
    assertThat(watchdog.isExpired()).isTrue();
  }

  @Test
  void expiresAfterALastingSlowdownButNotAfterWarmUpOrPauses() {
    LocalizerWatchdog watchdog = new LocalizerWatchdog();
    watchdog.recordPreparation(0, 900);
    for (long durationMs : new long[] {900, 700, 600, 150, 2_000, 900, 150, 600, 600}) {
      watchdog.recordPreparation(CHECKPOINT_BYTES, durationMs);
      assertThat(watchdog.isExpired()).isFalse();
    }
    watchdog.recordPreparation(CHECKPOINT_BYTES, 600);
    assertThat(watchdog.isExpired()).isTrue();
    watchdog.recordNewAttempt();
    assertThat(watchdog.isExpired()).isFalse();
  }
}
