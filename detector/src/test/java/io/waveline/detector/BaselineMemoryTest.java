package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowFlows;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.Findings;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults and other causes that last longer than the memory of a baseline. */
@Tag("integration")
class BaselineMemoryTest {
  private static final int HOST = 20;
  private static final String HOST_LINK = "host" + HOST;
  private static final Consumer<TestFabric.Flow> SLOW_HOST = slowFlows(flow -> flow.hasHost(HOST));

  private final TestFabric fabric = new TestFabric().runWindows(50, HEALTHY);

  @ParameterizedTest
  @ValueSource(strings = {HOST_LINK, "rack2-spine1"})
  void namesALatencyThatGrowsForAnHour(String link) {
    for (int step = 0;
        step < 120 && fabric.listAlarmChanges().isEmpty() && fabric.listConfirmedLinks().isEmpty();
        step++) {
      fabric.runWindows(
          6, TestFabric.delayFlows(0.005 * Math.pow(1.045, step), flow -> flow.crosses(link)));
    }
    fabric.assertPaged(link);
  }

  @Test
  void namesAFaultAfterTheHostWasSlowForLong() {
    fabric
        .runWindows(180, SLOW_HOST)
        .runWindows(6, HEALTHY)
        .runWindows(20, TestFabric.delayFlows(1, flow -> flow.hasHost(HOST)));
    fabric.assertOnlySuspected(HOST_LINK);
    fabric.runWindows(
        TestFabric.LONG_LASTING_WINDOWS, TestFabric.delayFlows(1, flow -> flow.hasHost(HOST)));
    fabric.assertOnlyConfirmed(HOST_LINK);
  }

  @Test
  void learnsAServiceThatStaysSlowWithoutExaminingItAgain() {
    fabric.runWindows(
        250, slowFlows(flow -> flow.destination == HOST && flow.key.destinationPort() == 80));
    List<Findings> findings =
        fabric.verdicts.stream().map(verdict -> verdict.window().findings()).toList();
    assertThat(findings.subList(55, 145)).doesNotContain(Findings.NONE);
    assertThat(findings.subList(175, 300))
        .filteredOn(Findings.NONE::equals)
        .hasSizeGreaterThan(110);
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSlowServiceEndsAnAlarmOnlyIfTheLinkIsRepaired(boolean isRepaired) {
    fabric.promoteConfirmedFaults();
    fabric.runWindows(14, slowLink(HOST_LINK));
    fabric.runWindows(
        50,
        slowFlows(flow -> flow.destination == HOST && flow.key.destinationPort() == 80)
            .andThen(isRepaired ? HEALTHY : slowLink(HOST_LINK)));
    List<String> changes = List.of(HOST_LINK + " raised", HOST_LINK + " RELOCALIZED");
    assertThat(fabric.listAlarmChanges()).isEqualTo(changes.subList(0, isRepaired ? 2 : 1));
  }
}
