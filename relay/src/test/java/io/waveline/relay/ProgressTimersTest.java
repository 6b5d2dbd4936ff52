package io.waveline.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressTimersTest {
  @Test
  void expectsAnAcknowledgementOnlyAfterADatagram() {
    ProgressTimers timers = new ProgressTimers(0);
    timers.addSample(1_000, 5, 0);
    timers.addSample(9_000, 5, 5);
    timers.addSample(71_000, 5, 5);
    assertThat(timers.getSilentMs()).isEqualTo(70_000);
    assertThat(timers.getUnacknowledgedMs()).isZero();

    timers.addSample(72_000, 6, 5);
    timers.addSample(152_000, 90, 5);
    assertThat(timers.getSilentMs()).isZero();
    assertThat(timers.getUnacknowledgedMs()).isEqualTo(80_000);

    timers.addSample(153_000, 91, 6);
    assertThat(timers.getUnacknowledgedMs()).isZero();
  }
}
