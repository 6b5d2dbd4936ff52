package io.waveline.fabric.derivation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class IdleTimerTest {
  @Test
  void addsUpTheTimeBetweenPauses() {
    assertThat(pollTimer(400, 1_000, 1_400, 2_000, 2_400))
        .containsExactly(false, false, false, false, true);
  }

  @Test
  void needsAQuarterOfTheIntervalAfterAPause() {
    assertThat(pollTimer(490, 980, 20_000, 20_200, 20_250))
        .containsExactly(false, false, false, false, true);
  }

  private static List<Boolean> pollTimer(long... timesMs) {
    IdleTimer timer = new IdleTimer(1_000, 0);
    return LongStream.of(timesMs).map(MILLISECONDS::toNanos).mapToObj(timer::pollInterval).toList();
  }
}
