package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.getUplinkId;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A failing part of a switch gets one confirmed advisory, and failing cables get their alarms. */
@Tag("integration")
class FailingPortsTest {
  private static final int SPINE = 1;

  private final TestFabric fabric = new TestFabric();

  @Test
  void confirmsOneAdvisoryWithThePortsOfALineCard() {
    fabric.runWindows(12, HEALTHY).runWindows(12, addTimeouts(0, 1, 2));

    assertThat(findOnlyConfirmedSwitch().links()).isEqualTo(listPorts(0, 1, 2));
  }

  @Test
  void raisesTwoAlarmsForTwoNeighboringCablesThatFailTogether() {
    fabric.runWindows(12, HEALTHY).runWindows(12, addTimeouts(0, 1));

    assertAlarms(0, 1);
  }

  @Test
  void raisesThreeAlarmsForCablesThatFailOneAfterAnother() {
    fabric
        .runWindows(12, HEALTHY)
        .runWindows(5, addTimeouts(0))
        .runWindows(5, addTimeouts(0, 1))
        .runWindows(5, addTimeouts(0, 1, 2));

    assertAlarms(0, 1, 2);
  }

  @Test
  void namesTheSwitchThatDropsThePacketsToOneHost() {
    String port = getUplinkId(2, SPINE);
    int host = 2 * TestFabric.HOSTS_PER_RACK;
    fabric.runWindows(12, HEALTHY);
    fabric.runWindows(
        12,
        flow ->
            flow.isStalled =
                flow.destination == host
                    ? flow.sendsDataOver(port)
                    : flow.source == host && flow.sendsAcksOver(port));

    assertThat(findOnlyConfirmedSwitch().links()).containsExactly(port);
  }

  @Test
  void raisesTheAlarmOfALinkThatBlocksAHashOfItsFlowsAfterTenSeconds() {
    String port = getUplinkId(2, SPINE);
    fabric.runWindows(12, HEALTHY);
    fabric.runWindows(
        TestFabric.ALARM_WINDOWS + 1,
        flow -> flow.isStalled = flow.crosses(port) && flow.key.sourcePort() % 3 == 0);

    assertAlarms(2);
  }

  @Test
  void namesALossySwitchFromPacketDeficitsAlone() {
    List<String> ports = listPorts(IntStream.range(0, TestFabric.RACK_COUNT).toArray());
    fabric.spinesExport = true;
    fabric.runWindows(12, HEALTHY);
    fabric.runWindows(
        8,
        flow ->
            flow.lostPacketCount =
                ports.stream().anyMatch(flow::sendsDataOver) ? flow.octets / 29_000 : 0);

    assertThat(findOnlyConfirmedSwitch().links()).isEqualTo(ports);
  }

  private AdvisoryChange findOnlyConfirmedSwitch() {
    List<AdvisoryChange> confirmed =
        fabric.verdicts.stream()
            .flatMap(verdict -> verdict.advisoryChanges().stream())
            .filter(change -> Boolean.TRUE.equals(change.confirmed()))
            .toList();
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(confirmed).hasSize(1);
    assertThat(confirmed.getFirst().cause()).isEqualTo(AdvisoryCause.SWITCH);
    assertThat(confirmed.getFirst().device()).isEqualTo("spine" + SPINE);
    return confirmed.getFirst();
  }

  private void assertAlarms(int... racks) {
    assertThat(fabric.listAlarmChanges())
        .containsExactlyInAnyOrderElementsOf(
            listPorts(racks).stream().map(port -> port + " raised").toList());
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .noneMatch(change -> change.startsWith("SWITCH"));
  }

  /** Gives a sixth of the flows on the spine's ports to {@code racks} a retransmission timeout. */
  private Consumer<Flow> addTimeouts(int... racks) {
    return flow -> {
      for (String port : listPorts(racks)) {
        flow.durationMs += (flow.crosses(port) && fabric.random.nextInt(6) == 0) ? 200 : 0;
      }
    };
  }

  private static List<String> listPorts(int... racks) {
    return IntStream.of(racks).mapToObj(rack -> getUplinkId(rack, SPINE)).toList();
  }
}
