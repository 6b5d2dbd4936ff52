package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static io.waveline.detector.TestFabric.delayFlows;
import static io.waveline.detector.TestFabric.slowFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Naming waits for one active timeout only if flows that are not yet exported could be the cause.
 * An alarm or a confirmed advisory also waits for flows that start 10 s later, or 30 s for
 * blocking. Between switches, blocking is confirmed after 20 s.
 */
@Tag("integration")
class AlarmTimingTest {
  private static final String HOST_LINK = "host20";
  private static final int RACK = 2;
  private static final String UPLINK = TestFabric.getUplinkId(RACK, 1);
  private static final int ACTIVE_TIMEOUT_WINDOWS = 2;

  private final TestFabric fabric = new TestFabric().runWindows(12, HEALTHY);

  @ParameterizedTest
  @MethodSource("listImpairmentsThatNoQueueCauses")
  void namesTheLinkInTheFirstWindowIfNoQueueCouldCauseTheImpairment(
      String link, Consumer<Flow> impairment) {
    assertThat(listAdvisoryChanges(fabric.runWindows(1, impairment)))
        .containsExactly("SUSPECTED_FAULT [" + link + "] raised");
    boolean isBlocking =
        fabric.verdicts.getLast().advisoryChanges().getFirst().symptom() == Symptom.BLACKHOLE;

    fabric.runWindows(
        (isBlocking ? TestFabric.BLOCKING_ALARM_WINDOWS : TestFabric.ALARM_WINDOWS) - 2,
        impairment);
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listConfirmedLinks())
        .isEqualTo((isBlocking && link.equals(UPLINK)) ? List.of(link) : List.of());
    fabric.runWindows(1, impairment).assertPaged(link);
  }

  @ParameterizedTest
  @MethodSource("listImpairmentsThatAQueueCauses")
  void waitsOneActiveTimeoutIfAQueueCouldCauseTheImpairment(
      String link, Consumer<Flow> impairment) {
    assertThat(fabric.runWindows(ACTIVE_TIMEOUT_WINDOWS, impairment).listAlarmChanges()).isEmpty();
    assertThat(fabric.listConfirmedLinks()).isEmpty();
    fabric.runWindows(2, impairment);
    if (link.equals(HOST_LINK)) {
      // A host link needs a second win.
      fabric.assertOnlySuspected(link);
      fabric.runWindows(1, impairment);
    }
    fabric.assertPaged(link);
  }

  static Stream<Arguments> listImpairmentsThatNoQueueCauses() {
    return Stream.of(
        createCase("blocking", HOST_LINK, flow -> flow.isStalled = flow.crosses(HOST_LINK)),
        createCase("blocking", UPLINK, flow -> flow.isStalled = flow.crosses(UPLINK)),
        createCase("delay in both directions", UPLINK, delayFlows(flow -> flow.crosses(UPLINK))),
        createCase(
            "reduced rate in both directions",
            UPLINK,
            slowFlows(flow -> flow.sendsDataOver(UPLINK))));
  }

  static Stream<Arguments> listImpairmentsThatAQueueCauses() {
    return Stream.of(
        createCase("delay", HOST_LINK, delayFlows(flow -> flow.crosses(HOST_LINK))),
        createCase(
            "reduced rate in one direction",
            UPLINK,
            slowFlows(flow -> flow.source / HOSTS_PER_RACK == RACK && flow.sendsDataOver(UPLINK))));
  }

  private static Arguments createCase(
      String impairmentName, String link, Consumer<Flow> impairment) {
    return Arguments.argumentSet(impairmentName + " on " + link, link, impairment);
  }
}
