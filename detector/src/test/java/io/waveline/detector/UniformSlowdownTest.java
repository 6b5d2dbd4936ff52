package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.SERVICE_PORTS;
import static io.waveline.detector.TestFabric.slowFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A host link whose impairment fits no model of TCP is named, unless some ports stay fast. */
@Tag("integration")
class UniformSlowdownTest {
  private static final int HOST = 20;
  private static final String ADVISORY = "HOST_OR_LINK [host20]";

  private final TestFabric fabric = new TestFabric().runWindows(30, HEALTHY);

  private static Consumer<Flow> slowPorts(int portCount) {
    return slowFlows(
        flow ->
            flow.hasHost(HOST)
                && (flow.key.destinationPort() == SERVICE_PORTS[0]
                    || flow.key.destinationPort() == SERVICE_PORTS[portCount - 1]));
  }

  static Stream<Named<Consumer<Flow>>> listFaults() {
    return Stream.of(
        Named.of("a factor", slowFlows(flow -> flow.hasHost(HOST))),
        Named.of("a factor upward", slowFlows(flow -> flow.source == HOST)),
        Named.of("a factor downward", slowFlows(flow -> flow.destination == HOST)),
        Named.of(
            "a factor of 20 on 70% of the flows",
            flow ->
                flow.durationMs *= flow.hasHost(HOST) && flow.key.sourcePort() % 10 < 7 ? 20 : 1),
        Named.of(
            "a factor on 5% of the flows",
            slowFlows(flow -> flow.hasHost(HOST) && flow.key.sourcePort() % 20 == 0)),
        Named.of(
            "a different factor on each port",
            flow ->
                flow.durationMs *=
                    flow.hasHost(HOST)
                        ? switch (flow.key.destinationPort()) {
                          case 80 -> 3;
                          case 2049 -> 10;
                          default -> 50;
                        }
                        : 1),
        Named.of("a wait of 600 ms", flow -> flow.durationMs += flow.hasHost(HOST) ? 600 : 0));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void namesTheLink(Consumer<Flow> fault) {
    assertThat(listAdvisoryChanges(fabric.runWindows(16, fault)))
        .containsExactly(ADVISORY + " raised");
  }

  @Test
  void keepsTheAdvisoryUntilTheLinkRecovers() {
    fabric.runWindows(60, slowFlows(flow -> flow.hasHost(HOST)));
    assertThat(listAdvisoryChanges(fabric)).containsExactly(ADVISORY + " raised");

    assertThat(listAdvisoryChanges(fabric.runWindows(24, HEALTHY)))
        .containsExactly(ADVISORY + " raised", ADVISORY + " RECOVERED");
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void keepsTheAdvisoryOnlyWhileMostFlowsStaySlow(int slowPortCount, int expectedChangeCount) {
    fabric.runWindows(8, slowFlows(flow -> flow.hasHost(HOST)));
    assertThat(listAdvisoryChanges(fabric.runWindows(36, slowPorts(slowPortCount))))
        .isEqualTo(
            List.of(ADVISORY + " raised", ADVISORY + " RELOCALIZED")
                .subList(0, expectedChangeCount));
  }

  @Test
  void confirmsLossLongAfterTheHostBecameSlow() {
    Consumer<Flow> slowHost = slowFlows(flow -> flow.hasHost(HOST));
    assertThat(fabric.runWindows(110, slowHost).listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric)).containsExactly(ADVISORY + " raised");

    Random random = new Random(1);
    Consumer<Flow> loss =
        flow -> {
          for (int packet = 0; flow.hasHost(HOST) && packet < flow.octets / 1450; packet++) {
            flow.durationMs += random.nextDouble() < 0.002 ? 200 : 0;
          }
        };
    fabric.runWindows(22, slowHost.andThen(loss)).assertOnlyConfirmed("host20");
  }

  @ParameterizedTest
  @ValueSource(doubles = {600, 780, 850, 1000, 1150})
  void namesACeilingOnFlowsOfOneThroughput(double ceilingOctetsPerMs) {
    Consumer<Flow> uniform =
        flow -> {
          double variation = flow.durationMs / (0.2 + (double) flow.octets / 125_000);
          flow.octets = 300_000 + 40L * flow.key.sourcePort();
          flow.durationMs = variation * (double) flow.octets / 10_000;
        };
    Consumer<Flow> ceiling =
        flow ->
            flow.durationMs =
                flow.hasHost(HOST) ? (double) flow.octets / ceilingOctetsPerMs : flow.durationMs;
    TestFabric run =
        new TestFabric().runWindows(30, uniform).runWindows(12, uniform.andThen(ceiling));

    assertThat(listAdvisoryChanges(run)).containsExactly(ADVISORY + " raised");
  }

  @Test
  void namesTheLinkOfAnIncastSender() {
    for (int window = 0; window < 12; window++) {
      for (int block = 0; block < 300; block++) {
        fabric.extraFlows.add(fabric.new Flow(block % 3 == 0 ? HOST : block % 12, 30));
      }
      fabric.runWindows(1, slowFlows(flow -> flow.source == HOST || flow.destination == 30));
    }
    assertThat(listAdvisoryChanges(fabric)).containsExactly(ADVISORY + " raised");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void namesTheLinkOfABusyHostThatSlowsDuringASurge(int lagWindowCount) {
    int hostCount = TestFabric.RACK_COUNT * TestFabric.HOSTS_PER_RACK;
    Consumer<Flow> busyHost =
        flow -> {
          flow.octets *= flow.destination == HOST ? 4 : 1;
          flow.durationMs *= flow.destination == HOST ? 4 : 1;
        };
    TestFabric run = new TestFabric().runWindows(12, HEALTHY).runWindows(12, busyHost);
    for (int window = 0; window < lagWindowCount + 12; window++) {
      for (int index = 0; index < 3000; index++) {
        run.extraFlows.add(
            run
            .new Flow(
                index % hostCount, (index + 1 + index / hostCount % (hostCount - 1)) % hostCount));
      }
      run.runWindows(
          1,
          window < lagWindowCount
              ? busyHost
              : busyHost.andThen(slowFlows(flow -> flow.destination == HOST)));
    }
    assertThat(listAdvisoryChanges(run)).containsExactly(ADVISORY + " raised");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void raisesNothingWhileAPortStaysFast(int slowPortCount) {
    fabric.runWindows(12, slowPorts(slowPortCount));

    assertThat(listAdvisoryChanges(fabric)).isEmpty();
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void raisesNothingForASlowServiceThatHasAllFlowsOfOneDirection() {
    TestFabric run = new TestFabric();
    run.isGenerated =
        flow ->
            !flow.hasHost(HOST)
                || (flow.destination == HOST) == (flow.key.destinationPort() == SERVICE_PORTS[0]);
    Consumer<Flow> largeFlows =
        flow -> {
          flow.durationMs *= (double) flow.octets / 5000 / (0.2 + (double) flow.octets / 125_000);
          flow.octets *= 5;
        };
    run.runWindows(30, largeFlows)
        .runWindows(16, largeFlows.andThen(slowFlows(flow -> flow.destination == HOST)));

    assertThat(listAdvisoryChanges(run)).isEmpty();
    assertThat(run.listAlarmChanges()).isEmpty();
    assertThat(run.verdicts.getLast().window().findings().services()).hasSize(1);
  }
}
