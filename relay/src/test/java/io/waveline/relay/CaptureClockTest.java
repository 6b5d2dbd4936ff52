package io.waveline.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.flow.FlowMessageWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CaptureClockTest {
  @ParameterizedTest
  @CsvSource({"85000, true", "90000, false"})
  void withoutVotesFollowsNoStepIntoPublishedWindows(long committedMs, boolean expectsStep) {
    CaptureClock clock = new CaptureClock(0, 100_000_000);

    assertThat(clock.update(0, 87_000_000, committedMs)).isEqualTo(expectsStep);
  }

  /** Twenty exporters have the true time, and all their messages are admitted. */
  @ParameterizedTest
  @CsvSource({"3300, 0", "2500, 0", "-2500, 0", "0, 3300", "0, -2500"})
  void endsAtTheTimeOfTheExportersAfterASmallStep(long startErrorMs, long laterErrorMs) {
    long trueOffsetUs = 1_800_000_000_000_000L;
    CaptureClock clock = new CaptureClock(0, trueOffsetUs + 1000 * startErrorMs);

    for (int tick = 0; tick < 600; tick++) {
      long monotonicUs = 50_000L * tick;
      long errorMs = monotonicUs < 5_000_000 ? startErrorMs : laterErrorMs;
      var _ = clock.update(monotonicUs, trueOffsetUs + 1000 * errorMs, 0);
      long exportTimeMs = (trueOffsetUs + monotonicUs) / 1_000_000 * 1000;
      clock.recordAdmission(
          new FlowMessageWriter()
              .start(IpAddress.ofIpv4(tick % 20), 0, tick, exportTimeMs)
              .finish(),
          /* mayHaveWaited= */ false);
    }

    assertThat(clock.getOffsetUs() - trueOffsetUs).isBetween(-20_000L, 20_000L);
  }
}
