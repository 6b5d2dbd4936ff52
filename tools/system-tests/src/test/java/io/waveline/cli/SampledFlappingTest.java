package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SampledFlappingTest {
  /** With three pods, the other links of a spine lose half of their flows in each outage. */
  @Test
  void flappingSpineLinksGetNoLinkInSeriesNamed(@TempDir Path directory) throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(directory, "planes: 4", SimulatedFabric.PACKET_SAMPLING);
    fabric.addEvent("L144", 60, 300, "flapping, period_s: 10, duty_cycle: 0.4");
    fabric.addEvent("L162", 62, 300, "flapping, period_s: 9, duty_cycle: 0.4");
    fabric.addEvent("L151", 64, 300, "flapping, period_s: 13, duty_cycle: 0.4");

    assertThat(fabric.analyzeRun(260, 1))
        .contains("alarm L144 raised", "alarm L162 raised", "alarm L151 raised")
        .allMatch(change -> change.matches("\\w+( L144| L162| L151)+ \\w+"));
  }
}
