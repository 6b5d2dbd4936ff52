package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A repaired link recovers whatever happens on other links, and whatever happened before. */
@Tag("integration")
class RecoveryTest {
  private static final int HOST = 20;
  private static final String RAISED = "HOST_OR_LINK [host20] raised";
  private static final String RECOVERED = "HOST_OR_LINK [host20] RECOVERED";
  private static final Consumer<Flow> SLOW_HOST = slowFlows(flow -> flow.hasHost(HOST));

  private final TestFabric fabric = new TestFabric();

  @Test
  void endsAnAdvisoryAsRecoveredWhileOtherHostsAreSlow() {
    Consumer<Flow> otherHosts = slowFlows(flow -> IntStream.of(1, 7, 26).anyMatch(flow::hasHost));
    fabric.runWindows(24, HEALTHY).runWindows(8, SLOW_HOST).runWindows(22, otherHosts);

    assertThat(listHostChanges()).containsExactly(RAISED, RECOVERED);
  }

  @Test
  void raisesAnAdvisoryForEachOfRepeatedSlowdowns() {
    fabric.isGenerated = flow -> flow.key.sourcePort() % 3 == 0;
    fabric.runWindows(30, HEALTHY);
    for (int period = 1; period <= 3; period++) {
      fabric.runWindows(36, SLOW_HOST).runWindows(14, HEALTHY);

      assertThat(listHostChanges()).hasSize(2 * period).endsWith(RAISED, RECOVERED);
    }
  }

  private List<String> listHostChanges() {
    return listAdvisoryChanges(fabric).stream()
        .filter(change -> change.contains("host20"))
        .toList();
  }
}
