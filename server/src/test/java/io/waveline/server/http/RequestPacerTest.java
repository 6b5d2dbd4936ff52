package io.waveline.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RequestPacerTest {
  private static final String PATH = "/api/v1/cluster";
  private static final long INTERVAL_NS = 25_000_000;

  private boolean hasBacklog = true;
  private long nowNs = -7;
  private final RequestPacer pacer =
      new RequestPacer(/* coreCount= */ 2, () -> hasBacklog, () -> nowNs);

  @Test
  void spacesRequestsAndRefusesThoseThatWouldWaitOverFiveSeconds() {
    fillQueue();

    assertThatThrownBy(() -> pacer.reserveWaitNs(PATH))
        .hasMessageContaining("40 requests a second");
    nowNs += INTERVAL_NS;
    assertThat(pacer.reserveWaitNs(PATH)).isEqualTo(200 * INTERVAL_NS);
  }

  @Test
  void savesNoCreditWhileIdle() {
    nowNs += 1_000 * INTERVAL_NS;

    fillQueue();
  }

  @Test
  void delaysNeitherRoutesNorAnyRequestWithoutABacklog() {
    fillQueue();

    assertThat(pacer.reserveWaitNs("/api/v1/routes")).isZero();
    hasBacklog = false;
    assertThat(pacer.reserveWaitNs(PATH)).isZero();
  }

  private void fillQueue() {
    for (int index = 0; index <= 200; index++) {
      assertThat(pacer.reserveWaitNs(PATH)).isEqualTo(index * INTERVAL_NS);
    }
  }
}
