package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.SlowHostTest.slowHost;
import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.delayFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A host's baseline has learned its slow flows, because they had no sudden onset. */
@Tag("integration")
class HostAuditTest {
  private static final int HOST = 20;

  private final TestFabric fabric = new TestFabric();

  static Stream<Named<Consumer<Flow>>> listFaults() {
    return SlowHostTest.listFaults().filter(fault -> !fault.getName().equals("loss"));
  }

  static Stream<Named<Consumer<Flow>>> listHostCauses() {
    return Stream.of(
        Named.of(
            "an application's tail",
            flow ->
                flow.durationMs += flow.hasHost(HOST) && flow.key.sourcePort() % 20 == 0 ? 200 : 0),
        Named.of("a factor", slowHost(8)),
        Named.of("a wait", flow -> flow.durationMs += flow.hasHost(HOST) ? 30 : 0),
        Named.of("coalesced interrupts", delayFlows(0.4, flow -> flow.hasHost(HOST))),
        Named.of("a slow network stack", delayFlows(5, flow -> flow.hasHost(HOST))),
        Named.of(
            "a shaper",
            flow -> flow.durationMs += flow.source == HOST ? (double) flow.octets / 5000 : 0),
        Named.of(
            "a filtered port",
            flow -> flow.isStalled = flow.destination == HOST && flow.key.destinationPort() == 80));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void namesAFaultFromTheStartAlthoughTheTopologyChangesDuringItsAudit(Consumer<Flow> fault) {
    fabric.runWindows(11, fault).idleHostCount = 1;
    fabric.runWindows(13, fault).assertOnlyConfirmed("host20");
  }

  @Test
  void endsTheAlarmOfASlowerHostAfterTheRepair() {
    fabric.promoteConfirmedFaults();
    Consumer<Flow> fault = delayFlows(flow -> flow.hasHost(HOST));
    fabric.runWindows(32, slowHost(2).andThen(fault)).runWindows(26, slowHost(2));
    assertThat(fabric.listAlarmChanges()).containsExactly("host20 raised", "host20 RECOVERED");
  }

  @ParameterizedTest
  @MethodSource("listHostCauses")
  void raisesNothingForAHostThatHasAlwaysBeenSlow(Consumer<Flow> cause) {
    assertNoEvents(fabric.runWindows(36, cause));
  }

  @Test
  void raisesNothingForAHostThatDriftsByOneFactor() {
    fabric.isGenerated = flow -> flow.key.sourcePort() % 2 == 0;
    fabric.runWindows(50, HEALTHY);
    for (int step = 1; step <= 20; step++) {
      fabric.runWindows(10, slowHost(1 + 0.03 * step));
    }
    assertNoEvents(fabric);
  }

  private static void assertNoEvents(TestFabric fabric) {
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric)).isEmpty();
  }
}
