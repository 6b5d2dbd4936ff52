package io.waveline.analysis.detection;

import static io.waveline.analysis.detection.TestFabric.HEALTHY;
import static io.waveline.analysis.detection.TestFabric.HOSTS_PER_RACK;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleRackTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void countsASilentRackOnlyWhileOtherRacksReportItsFlows(int workerCount) {
    TestFabric fabric = new TestFabric();
    fabric.workerCount = workerCount;
    fabric.runWindows(12, HEALTHY).silentRack = 0;
    fabric.isGenerated = flow -> Math.min(flow.source, flow.destination) >= HOSTS_PER_RACK;
    fabric.runWindows(10, HEALTHY).isGenerated = _ -> true;
    fabric.runWindows(4, HEALTHY);

    assertThat(fabric.verdicts.subList(12, 22))
        .extracting(verdict -> verdict.window().coverage())
        .allMatch(coverage -> coverage > 0.99);
    assertThat(fabric.verdicts.subList(22, 26))
        .extracting(verdict -> verdict.window().coverage())
        .allMatch(coverage -> coverage < 0.95);
  }
}
