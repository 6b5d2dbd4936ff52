package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.detector.step.IdleWindows;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.SkipReason;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.List;
import org.junit.jupiter.api.Test;

class SkippedWindowMonitoringTest {
  @Test
  void namesTheSkipAndNotTheExportersAsTheCause() {
    WindowLine line = IdleWindows.createLine(0).withSkipReason(SkipReason.OVERLOAD);

    Monitoring monitoring =
        Monitoring.ofVerdict(new Verdict(line, List.of(), List.of(), Details.NONE, null), 10);

    assertThat(Json.MAPPER.writeValueAsString(line)).contains("\"skipped\":\"overload\"");
    assertThat(monitoring.status()).isEqualTo(Monitoring.Status.NONE);
    assertThat(monitoring.gaps())
        .extracting(Monitoring.Gap::cause)
        .containsExactly("skipped_windows");
  }
}
