package io.waveline.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CaptureClockTest {
  @ParameterizedTest
  @CsvSource({"85000, true", "90000, false"})
  void withoutVotesFollowsNoStepIntoPublishedWindows(long committedMs, boolean expectsStep) {
    CaptureClock clock = new CaptureClock(0, 100_000_000);

    assertThat(clock.update(0, 87_000_000, committedMs)).isEqualTo(expectsStep);
  }
}
