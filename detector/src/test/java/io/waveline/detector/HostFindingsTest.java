package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.Findings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Hosts that are impaired without a link fault have a finding, from which their state follows. */
class HostFindingsTest {
  private final TestFabric fabric = new TestFabric();

  @Test
  void listsAHostThatBecameSlow() {
    fabric.runWindows(8, HEALTHY).runWindows(6, TestFabric.slowFlows(flow -> flow.hasHost(20)));
    assertThat(getFindings().suspects())
        .anySatisfy(
            suspect -> {
              assertThat(suspect.links()).containsExactly("host20");
              assertThat(suspect.reason()).contains("host");
            });
  }

  @Test
  void listsAnIncastWithALowMeanLoadAndNoOutliers() {
    fabric.runWindows(8, HEALTHY);
    runIncastWindow(5_000_000);
    assertThat(getFindings().suspects())
        .extracting(Findings.Suspect::links)
        .containsExactly(List.of("host0"));
  }

  @Test
  void listsAnIncastThatPrecedesTheBaseline() {
    for (int window = 0; window < 8; window++) {
      runIncastWindow(20_000_000);
    }
    assertThat(getFindings().congestion())
        .extracting(Findings.Congestion::link)
        .containsExactly("host0");
  }

  private Findings getFindings() {
    return fabric.verdicts.getLast().window().findings();
  }

  private void runIncastWindow(long octets) {
    for (int index = 0; index < 300; index++) {
      TestFabric.Flow flow = fabric.new Flow(1 + index % 30, 0);
      flow.octets = octets;
      flow.durationMs = (double) octets / 125_000;
      fabric.extraFlows.add(flow);
    }
    fabric.runWindows(1, HEALTHY);
  }
}
