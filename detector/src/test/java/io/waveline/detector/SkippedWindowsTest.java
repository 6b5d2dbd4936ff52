package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.step.WindowResult;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To the step, a window that the cluster skips is one without any message. */
@Tag("integration")
class SkippedWindowsTest {
  private static final String LINK = TestFabric.getUplinkId(1, 2);

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 130})
  void runsAreCompleteAndNameAFaultThatBeganInASkippedSpan(int skippedCount) {
    TestFabric fabric = new TestFabric().runWindows(12, HEALTHY);
    Consumer<TestFabric.Flow> fault = TestFabric.slowLink(LINK);

    skipWindows(fabric, skippedCount);
    fabric.runWindows(4, fault);
    assertThat(fabric.listAlarmChanges()).containsExactly(LINK + " raised");
    for (int cycle = 0; cycle < 5; cycle++) {
      skipWindows(fabric, 8);
      fabric.runWindows(4, fault);
    }

    assertThat(fabric.listAlarmChanges()).containsExactly(LINK + " raised");
    assertThat(fabric.verdicts.stream().map(Verdict::window))
        .allMatch(
            line -> (line.status() == WindowLine.Status.COMPLETE) == (line.recordCount() > 0));
  }

  private static void skipWindows(TestFabric fabric, int windowCount) {
    int flowCount = (int) fabric.verdicts.getFirst().window().recordCount();
    for (int window = 0; window < windowCount; window++) {
      List<TestFabric.Flow> flows = fabric.createFlows(flowCount, HEALTHY);
      // This advances the racks' sequence numbers.
      for (int rack = 0; rack < TestFabric.RACK_COUNT; rack++) {
        fabric.exportFlows(rack, flows);
      }
      WindowResult result =
          WindowAnalyzer.analyze(fabric.createContext(), fabric.checkpoint, List.of());
      fabric.checkpoint = result.checkpoint();
      fabric.verdicts.add(result.verdict());
    }
  }
}
