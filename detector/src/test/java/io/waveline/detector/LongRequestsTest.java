package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Requests that wait for a backend until the active timeout ends their records. */
class LongRequestsTest {
  private static final int HOST = 20;

  /** Each record has a SYN, an ACK and a short request, which are no retransmitted handshake. */
  @Test
  void raisesNoAlarmForRequestsThatWaitAfterTheirHandshake() {
    TestFabric fabric = new TestFabric();
    fabric.rackExport =
        (_, record, writer) -> {
          record.packets = Math.max(3, record.packets);
          writer.addRecord(record);
        };
    fabric
        .runWindows(24, HEALTHY)
        .runWindows(
            24,
            flow -> {
              if (flow.destination == HOST && flow.key.sourcePort() % 3 == 0) {
                flow.octets = 450;
                flow.durationMs = 10_000;
              }
            });

    assertThat(fabric.listAlarmChanges()).isEmpty();
  }
}
