package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.delayFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.Findings;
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

/** A host or one of its services is slow for good, before or after its link fails. */
@Tag("integration")
class SlowHostTest {
  private static final int HOST = 20;
  private static final String HOST_LINK = "host20";
  private static final String ALARM = "host20 raised";
  private static final String ADVISORY = "HOST_OR_LINK [host20]";
  private static final Consumer<Flow> SLOW_HOST = slowHost(6);

  private final TestFabric fabric = new TestFabric();

  SlowHostTest() {
    // The cost of attribution grows with the host's flows.
    fabric.isGenerated = flow -> flow.key.sourcePort() % 3 == 0;
    fabric.runWindows(30, HEALTHY);
  }

  static Consumer<Flow> slowHost(double factor) {
    return flow -> flow.durationMs *= flow.hasHost(HOST) ? factor : 1;
  }

  /** One packet in 500 causes a timeout of 200 ms. */
  static Consumer<Flow> createLoss() {
    Random random = new Random(1);
    return flow -> {
      for (int packet = 0; flow.hasHost(HOST) && packet < flow.octets / 1450; packet++) {
        flow.durationMs += random.nextDouble() < 0.002 ? 200 : 0;
      }
    };
  }

  static Stream<Named<Consumer<Flow>>> listFaults() {
    return Stream.of(
        Named.of("loss", createLoss()),
        Named.of("latency", delayFlows(flow -> flow.hasHost(HOST))),
        Named.of(
            "a partial blackhole",
            flow -> flow.isStalled = flow.hasHost(HOST) && flow.key.sourcePort() % 5 == 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 125})
  void confirmsLossBesideASlowHost(int slowWindowCount) {
    assertThat(fabric.runWindows(slowWindowCount, SLOW_HOST).listAlarmChanges()).isEmpty();
    fabric.runWindows(12, SLOW_HOST.andThen(createLoss())).assertOnlyConfirmed(HOST_LINK);
  }

  @Test
  void confirmsLossAfterTheHostHasSlowedAgain() {
    fabric.runWindows(12, SLOW_HOST).runWindows(30, slowHost(15));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    fabric.runWindows(16, slowHost(15).andThen(createLoss())).assertOnlyConfirmed(HOST_LINK);
  }

  @Test
  void confirmsLossBesideTwoSlowServices() {
    Consumer<Flow> slowServices =
        flow ->
            slowHost(
                    switch (flow.key.destinationPort()) {
                      case 80 -> 20;
                      case 2049 -> 8;
                      default -> 1;
                    })
                .accept(flow);
    assertThat(fabric.runWindows(20, slowServices).listAlarmChanges()).isEmpty();
    fabric.runWindows(12, slowServices.andThen(createLoss())).assertOnlyConfirmed(HOST_LINK);
  }

  @ParameterizedTest
  @ValueSource(ints = {240, 280})
  void keepsTheAdvisoryOfALearnedHostUntilItIsFastAgain(int learnedWindowCount) {
    fabric.runWindows(180, SLOW_HOST);
    assertThat(fabric.verdicts.subList(150, 210))
        .allMatch(verdict -> verdict.window().findings().equals(Findings.NONE));
    assertThat(listAdvisoryChanges(fabric)).containsExactly(ADVISORY + " raised");
    fabric.idleHostCount = 1;
    assertThat(listAdvisoryChanges(fabric.runWindows(learnedWindowCount, SLOW_HOST))).hasSize(1);
    assertThat(listAdvisoryChanges(fabric.runWindows(36, HEALTHY)))
        .containsExactly(ADVISORY + " raised", ADVISORY + " RECOVERED");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"101, 40", "110, 40", "124, 6"})
  void endsTheAdvisoryOfAHostThatRecoversSoonAfterItWasLearned(int slowWindowCount, int factor) {
    assertThat(
            listAdvisoryChanges(
                fabric.runWindows(slowWindowCount, slowHost(factor)).runWindows(48, HEALTHY)))
        .containsExactly(ADVISORY + " raised", ADVISORY + " RECOVERED");
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void endsAnAlarmBesideASlowHostOnlyAfterTheRepair(Consumer<Flow> fault) {
    fabric.promoteConfirmedFaults();
    fabric.runWindows(16, fault).runWindows(50, SLOW_HOST.andThen(fault));
    assertThat(fabric.listAlarmChanges()).containsExactly(ALARM);
    assertThat(fabric.runWindows(60, SLOW_HOST).listAlarmChanges())
        .containsExactly(ALARM, "host20 RELOCALIZED");
    assertThat(listAdvisoryChanges(fabric)).endsWith(ADVISORY + " raised");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheAdvisoryThroughCongestionUntilTheHostIsFast(boolean staysSlow) {
    fabric.runWindows(12, SLOW_HOST);
    Consumer<Flow> host = staysSlow ? SLOW_HOST : HEALTHY;
    for (int window = 0; window < 24; window++) {
      for (int sender = 0; sender < 200; sender++) {
        fabric.extraFlows.add(fabric.new Flow(sender % HOST, HOST));
      }
      fabric.runWindows(1, host.andThen(delayFlows(flow -> flow.destination == HOST)));
    }
    fabric.runWindows(30, host);

    assertThat(listAdvisoryChanges(fabric))
        .isEqualTo(
            List.of(ADVISORY + " raised", ADVISORY + " RECOVERED").subList(0, staysSlow ? 1 : 2));
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  static Stream<List<Integer>> listFactorSequences() {
    return Stream.of(List.of(3, 10, 50), List.of(4, 40));
  }

  @ParameterizedTest
  @MethodSource("listFactorSequences")
  void keepsTheAlarmOfAFaultThatASlowHostHides(List<Integer> factors) {
    fabric.promoteConfirmedFaults();
    Consumer<Flow> latency = delayFlows(2, flow -> flow.hasHost(HOST));
    fabric.runWindows(20, latency);
    for (int factor : factors) {
      assertThat(fabric.runWindows(50, slowHost(factor).andThen(latency)).listAlarmChanges())
          .containsExactly(ALARM);
    }
  }
}
