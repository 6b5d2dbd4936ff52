package io.waveline.detector.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.detector.ports.PortTraffic;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortLoadTest {
  private static final double SPEED_GBPS = 8;
  private static final long INTERVAL_MS = 20_000;

  private OptionalLong discardCount = OptionalLong.of(0);

  @ParameterizedTest
  @CsvSource({
    "0.1, 0.3, SPARE_CAPACITY",
    "0.1, 0.7, FULL",
    "0.8, 0.8, SPARE_CAPACITY",
    "0.8, 0.98, FULL"
  })
  void findsAFullPortWhateverItsUsualLoad(
      double usualUtilization, double utilization, PortState expectedState) {
    assertThat(findState(usualUtilization, utilization, 0, INTERVAL_MS)).isEqualTo(expectedState);
  }

  /** A link at 0.1 that is full for a quarter of the interval has a mean of 0.325. */
  @ParameterizedTest
  @CsvSource({
    "0.325, 15000, 20000, UNKNOWN",
    "0.325, 0, 5000, UNKNOWN",
    "0.1, 15000, 20000, SPARE_CAPACITY"
  })
  void findsSpareCapacityOnlyIfTheOctetsCannotFillTheImpairedPartOfTheInterval(
      double utilization, long onsetMs, long impairedUntilMs, PortState expectedState) {
    assertThat(findState(0.3, utilization, onsetMs, impairedUntilMs)).isEqualTo(expectedState);
  }

  /** The interval has 2,000,000 packets. An empty count is one that was not measured. */
  @ParameterizedTest
  @CsvSource({", UNKNOWN", "0, SPARE_CAPACITY", "20, SPARE_CAPACITY", "300, DISCARDING"})
  void findsSpareCapacityOnlyWithALowDiscardCountOfTheSuspectedQueue(
      @Nullable Long count, PortState expectedState) {
    discardCount = count == null ? OptionalLong.empty() : OptionalLong.of(count);
    assertThat(findState(0.1, 0.1, 0, INTERVAL_MS)).isEqualTo(expectedState);
  }

  private PortState findState(
      double usualUtilization, double utilization, long onsetMs, long impairedUntilMs) {
    LinkPorts ports =
        new LinkPorts(
            INTERVAL_MS,
            /* isDown= */ false,
            Optional.empty(),
            /* reducedSpeedInputs= */ List.of(),
            List.of(List.of(createTraffic(0, utilization)), List.of(createTraffic(1, 0.1))),
            List.of(0.0, 0.0),
            Optional.empty(),
            0,
            0);
    return new PortLoad(ports, SPEED_GBPS, List.of(usualUtilization, 0.1), onsetMs)
        .findState(impairedUntilMs, _ -> true);
  }

  private PortTraffic createTraffic(int directedLink, double utilization) {
    long octetCount = (long) (utilization * SPEED_GBPS / Byte.SIZE * 1e6 * INTERVAL_MS);
    return new PortTraffic(
        directedLink, 0, INTERVAL_MS, octetCount, octetCount / 1000, 0, discardCount);
  }
}
