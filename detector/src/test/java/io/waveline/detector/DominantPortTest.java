package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.SERVICE_PORTS;
import static io.waveline.detector.TestFabric.slowFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.Findings;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One port has all or nearly all flows toward a host, and none of the flows that it sends. */
@Tag("integration")
class DominantPortTest {
  private static final int HOST = 20;
  private static final String ADVISORY = "HOST_OR_LINK [host20] raised";
  private static final Consumer<Flow> DOWNWARD_FAULT = slowFlows(flow -> flow.destination == HOST);

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void namesTheLinkIfTheFewFlowsOfOtherPortsAreSlowToo(int otherPortPercent) {
    assertThat(listAdvisoryChanges(runFabric(otherPortPercent, DOWNWARD_FAULT)))
        .containsExactly(ADVISORY);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void raisesNothingIfTheFewFlowsOfOtherPortsStayFast(int otherPortPercent) {
    TestFabric fabric =
        runFabric(
            otherPortPercent, slowFlows(flow -> flow.destination == HOST && hasDominantPort(flow)));

    assertThat(listAdvisoryChanges(fabric)).isEmpty();
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void namesTheLinkOfAHostWithOnlyOnePort() {
    TestFabric fabric = new TestFabric();
    fabric.destinationPorts = new int[] {SERVICE_PORTS[0]};
    assertThat(
            listAdvisoryChanges(
                fabric.runWindows(30, TestFabric.HEALTHY).runWindows(12, DOWNWARD_FAULT)))
        .containsExactly(ADVISORY);
  }

  /** A fault of that direction has exactly the records of a slow service. */
  @Test
  void reportsOnlyAFindingIfTheSlowDirectionHasOnlyOnePort() {
    TestFabric fabric = runFabric(0, DOWNWARD_FAULT);

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric)).isEmpty();
    assertThat(fabric.verdicts.getLast().window().findings().services())
        .containsExactly(new Findings.SlowService("host20", SERVICE_PORTS[0]));
  }

  /** The other ports keep {@code otherPortPercent} of their flows toward the host. */
  private static TestFabric runFabric(int otherPortPercent, Consumer<Flow> impairment) {
    TestFabric fabric = new TestFabric();
    fabric.isGenerated =
        flow ->
            flow.destination == HOST
                ? hasDominantPort(flow) || flow.key.sourcePort() % 100 < otherPortPercent
                : flow.source != HOST || !hasDominantPort(flow);
    Consumer<Flow> workload =
        flow -> {
          flow.durationMs *= (double) flow.octets / 5000 / (0.2 + (double) flow.octets / 125_000);
          flow.octets = hasDominantPort(flow) ? 5 * flow.octets : 1500 + flow.octets / 20;
        };
    return fabric.runWindows(30, workload).runWindows(22, workload.andThen(impairment));
  }

  private static boolean hasDominantPort(Flow flow) {
    return flow.key.destinationPort() == SERVICE_PORTS[0];
  }
}
