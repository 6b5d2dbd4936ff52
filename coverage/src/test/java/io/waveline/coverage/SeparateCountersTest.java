package io.waveline.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SeparateCountersTest {
  /** The second window has number 60, which was delayed, and 97 of the numbers 100 to 199. */
  @Test
  void countsNoNumberOfThePreviousWindowAsMissingAfterADelayedDatagram() {
    SeparateCounters counters = new SeparateCounters();
    var _ =
        counters.advanceCounters(List.of(new CounterTally(7, 0, 100, 99, 4, false)), 1000, true);
    counters.advanceWindow();

    SeparateCounters.Gaps gaps =
        counters.advanceCounters(List.of(new CounterTally(7, 60, 200, 98, 4, false)), 1000, true);

    assertThat(gaps.innerUnits()).isEqualTo(3);
    assertThat(gaps.leadingUnits()).isZero();
  }
}
