package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.attribution.causes.CpuQuota;
import org.junit.jupiter.api.Test;

class CpuQuotaTest {
  private final TestLink link = new TestLink();

  @Test
  void attributesFlowsThatEndInOnePhaseToAQuota() {
    link.impairFlows(
        flow -> {
          flow.addLatency(100);
          flow.durationMs += 100 - (flow.startMs + flow.durationMs + 50) % 100 - 50;
        });

    assertThat(link.attributeCause().isLinkFault()).isFalse();
    assertThat(link.attributeCause().findLeadingAlternative().cause()).isInstanceOf(CpuQuota.class);
  }

  @Test
  void findsLatencyOnFlowsThatATimerStartsInOnePhase() {
    link.impairFlows(
        flow -> {
          flow.addLatency(100);
          flow.isExported = flow.startMs % 100 == 0;
        });

    assertThat(link.attributeCause().isLinkFault()).isTrue();
  }
}
