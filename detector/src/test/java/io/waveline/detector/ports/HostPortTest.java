package io.waveline.detector.ports;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.InterfaceCounters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostPortTest {
  private static final long ONSET_MS = 100_000;

  @ParameterizedTest
  @CsvSource({
    // The host's first sample and its packets in and out; the switch's packets in; the direction.
    "105, 0, 5, 5, 1",
    "105, 5, 5, 0, 0",
    "105, 5, 5, 5, -1",
    // Frozen counters, a first sample before the onset, and a host that resumes after a pause.
    "105, 0, 0, 0, -1",
    "95, 0, 5, 5, -1",
    "125, 5, 5, 0, -1"
  })
  void findsADirectionThatDeliversNothingWhileTheHostSends(
      long hostStartS, int hostInput, int hostOutput, int switchInput, int expectedDirection) {
    HostPort port =
        new HostPort(
            createPort(hostStartS, hostStartS + 15, hostInput, hostOutput, 0),
            createPort(101, 131, switchInput, 5, 0));

    assertThat(port.findBlockedDirection(ONSET_MS).orElse(-1)).isEqualTo(expectedDirection);
  }

  @Test
  void hostThatDropsAllItsInputHasNoBlockedLink() {
    assertThat(new HostPort(createPort(105, 120, 0, 5, 30), null).findBlockedDirection(ONSET_MS))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "105, 100000, 1000, true",
    "105, 1000, 15, false",
    "105, 9000000, 1000, false",
    "80, 100000, 1000, false"
  })
  void countsOnlyHarmfulDiscardsAfterTheOnset(
      long startS, int packetCount, int discardCount, boolean isHarmful) {
    HostPort port =
        new HostPort(createPort(startS, startS + 15, packetCount, 5, discardCount), null);

    assertThat(port.findDiscardRate(ONSET_MS).isPresent()).isEqualTo(isHarmful);
  }

  private static TrackedPort createPort(
      long fromS, long toS, int inputCount, int outputCount, int discardCount) {
    PortReading first = createReading(fromS, 7, 7, 0);
    return new TrackedPort(
        first,
        first,
        createReading(toS, 7 + inputCount, 7 + outputCount, discardCount),
        0,
        0,
        0,
        0);
  }

  private static PortReading createReading(
      long timeS, int inputCount, int outputCount, int discardCount) {
    return new PortReading(
        0,
        1_000 * timeS,
        new InterfaceCounters(
            1,
            0,
            25_000_000_000L,
            InterfaceCounters.UP,
            1_000L * inputCount,
            inputCount,
            discardCount,
            0,
            1_000L * outputCount,
            outputCount,
            0,
            0));
  }
}
