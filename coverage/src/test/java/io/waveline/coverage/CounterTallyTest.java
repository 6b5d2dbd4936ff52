package io.waveline.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.coverage.StreamTally.SequenceUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CounterTallyTest {
  /** Number 2 arrives a second after its successors, and number 3 is lost. */
  @ParameterizedTest
  @CsvSource({"UNTIMED_DATAGRAMS, 6, 1", "DATAGRAMS, 3, 0"})
  void takesNoDelayedDatagramForAReset(
      SequenceUnit unit, int expectedEnd, long expectedMissingCount) {
    StreamTally tally = new StreamTally(new StreamKey(IpAddress.parse("192.0.2.1"), 4, 0, 0), unit);
    tally.addToCounter(7, 1, 1, 0);
    tally.addToCounter(7, 2, 1, 1);
    tally.addToCounter(7, 4, 1, 0);
    tally.addToCounter(7, 5, 1, 1);

    assertThat(tally.counters.getFirst().endSequence()).isEqualTo(expectedEnd);
    assertThat(tally.counters.getFirst().countMissingUnits()).isEqualTo(expectedMissingCount);
  }
}
