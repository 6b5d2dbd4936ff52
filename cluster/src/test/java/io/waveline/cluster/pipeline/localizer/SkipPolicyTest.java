package io.waveline.cluster.pipeline.localizer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SkipPolicyTest {
  private final SkipPolicy policy = new SkipPolicy();

  @Test
  void skipsOnlyABacklogThatWouldMissTheDeadline() {
    commitWindows(2_000, 2_000, 2_000, 2_000, 2_000, 2_000, 2_000);
    assertThat(policy.countWindowsToSkip(720)).as("after 14 s of measurement").isZero();
    commitWindows(2_000);

    assertThat(policy.countWindowsToSkip(36)).isZero();
    assertThat(policy.countWindowsToSkip(120)).isEqualTo(108);
  }

  @Test
  void takesNeitherOnePauseNorFailedAttemptsForLoad() {
    commitWindows(100, 90_000);
    for (int attempt = 1; attempt <= 5; attempt++) {
      policy.addServiceTime(20_000);
      policy.recordNewAttempt(attempt);
      commitWindows(100);
    }

    assertThat(policy.countWindowsToSkip(100)).isZero();
  }

  @Test
  void detectsOverloadWhenWindowsCommitInBursts() {
    commitWindows(85_000, 1_000, 1_000, 1_000, 1_000, 1_000, 85_000);

    assertThat(policy.countWindowsToSkip(20)).isEqualTo(19);

    assertThat(policy.allowsFreeze(0)).isTrue();
    assertThat(policy.allowsFreeze(1)).isFalse();
  }

  @Test
  void freezesTheWindowsOfTheFirstSamplesHoweverLongTheyTake() {
    policy.addServiceTime(15_000);
    assertThat(policy.allowsFreeze(2)).isTrue();
    assertThat(policy.allowsFreeze(3)).isFalse();
    policy.recordCommit();
    assertThat(policy.allowsFreeze(1)).isTrue();
    assertThat(policy.allowsFreeze(2)).isFalse();
    policy.setLoggedServiceTimeMs(15_000);
    assertThat(policy.allowsFreeze(1)).isFalse();
  }

  @Test
  void newLocalizerNeedsOneSampleToConfirmTheLoggedServiceTime() {
    policy.setLoggedServiceTimeMs(15_000);
    assertThat(policy.countWindowsToSkip(20)).isZero();
    commitWindows(16_000);
    assertThat(policy.countWindowsToSkip(20)).isEqualTo(19);
    commitWindows(500);
    assertThat(policy.countWindowsToSkip(20)).isZero();
  }

  @Test
  void waitsForTheWarmUpBeforeSkippingABacklogThatBarelyMissesTheDeadline() {
    commitWindows(5_000, 5_000, 5_000, 5_000);
    assertThat(policy.countWindowsToSkip(16)).isZero();
    commitWindows(5_000, 5_000, 5_000, 5_000);
    assertThat(policy.countWindowsToSkip(12)).isZero();
    assertThat(policy.countWindowsToSkip(16)).isEqualTo(11);
  }

  @Test
  void postponesOnlyTheFirstSkip() {
    commitWindows(14_000, 14_000, 14_000, 14_000);
    assertThat(policy.countWindowsToSkip(11)).isZero();
    assertThat(policy.countWindowsToSkip(12)).isEqualTo(11);

    policy.setLoggedServiceTimeMs(14_000);
    assertThat(policy.countWindowsToSkip(7)).isEqualTo(6);
  }

  @Test
  void postponesTheFirstSkipWhileALaterOneWouldNameAFaultInTime() {
    commitWindows(9_000, 9_000, 9_000, 9_000, 9_000);

    assertThat(policy.countWindowsToSkip(15)).isZero();
    assertThat(policy.countWindowsToSkip(16)).isEqualTo(14);
  }

  /** These windows take 210 s to analyze. */
  @Test
  void skipsABacklogThatWouldMissTheDeadlineUnderThrottling() {
    commitWindows(14_000, 14_000, 14_000, 14_000, 14_000, 14_000, 14_000, 14_000);

    assertThat(policy.countWindowsToSkip(15)).as("windows to skip").isPositive();
  }

  private void commitWindows(long... serviceTimesMs) {
    for (long serviceTimeMs : serviceTimesMs) {
      policy.addServiceTime(serviceTimeMs);
      policy.recordCommit();
    }
  }
}
