package io.waveline.detector.ports;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.InterfaceCounters;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PolledReadingsTest {
  @Test
  void prefersSflowAndThenTheLatestSampleOfAWindow() {
    List<PortReading> readings =
        List.of(
            createReading(0, 4000, true),
            createReading(0, 1000, false),
            createReading(1, 3000, true),
            createReading(1, 2000, true));

    assertThat(PolledReadings.selectInWindow(readings))
        .containsExactlyInAnyOrder(readings.get(1), readings.get(2));
  }

  @ParameterizedTest
  @CsvSource({
    "true, 0, true",
    "true, -20000, true",
    "true, 15000, false",
    "false, 60000, true",
    "false, 70000, false"
  })
  void dropsARepeatAndWhatSflowStillCovers(boolean isLatestPolled, long delayMs, boolean expected) {
    assertThat(
            PolledReadings.isRedundant(
                CompactReading.encode(createReading(0, 500_000, isLatestPolled)),
                CompactReading.encode(createReading(0, 500_000 + delayMs, true))))
        .isEqualTo(expected);
  }

  private static PortReading createReading(int port, long timeMs, boolean isPolled) {
    return new PortReading(
        port,
        timeMs,
        new InterfaceCounters(
            1,
            0,
            1_000_000_000,
            InterfaceCounters.UP | (isPolled ? InterfaceCounters.POLLED : 0),
            timeMs,
            0,
            0,
            0,
            timeMs,
            0,
            0,
            0));
  }
}
