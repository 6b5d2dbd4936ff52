package io.waveline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeriodEndDetectorTest {
  /** The period ends at second 100. A negative offset is a late write or a slow clock. */
  @ParameterizedTest
  @CsvSource({"0, 159", "3600, 158", "-300, 459"})
  void endsALookaheadAfterTheLastDatagramOfAnyInlet(long offsetS, long expectedEndS) {
    PeriodEndDetector detector = new PeriodEndDetector(100_000_000, 60);
    long timeS = -1;
    while (!detector.hasEnded()) {
      timeS++;
      for (int index = 0; index < 100; index++) {
        detector.addCaptureTime(1_000_000 * (timeS + index % 2 * offsetS));
      }
    }

    assertThat(timeS).isEqualTo(expectedEndS);
  }
}
