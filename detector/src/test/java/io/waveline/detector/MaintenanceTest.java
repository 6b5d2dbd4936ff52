package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.fabric.EcmpHash;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.UnmonitoredLinks;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class MaintenanceTest {
  private static final String UPLINK = TestFabric.getUplinkId(1, 2);

  private final TestFabric fabric = new TestFabric();

  @ParameterizedTest
  @ValueSource(strings = {"host7", "rack1-spine2"})
  void faultWithinTheMaintenanceRaisesNothing(String link) {
    fabric.runWindows(12, HEALTHY);
    startMaintenance(fabric, link, null, 15);
    fabric.runWindows(15, slowLink(link));

    assertThat(listUnmonitoredLinks(UnmonitoredLinks.Cause.MAINTENANCE)).containsExactly(link);
    fabric.runWindows(10, HEALTHY);
    assertNothingRaised();
    assertThat(listUnmonitoredLinks(UnmonitoredLinks.Cause.MAINTENANCE)).isEmpty();
  }

  @Test
  void recordsOfTheMaintenanceThatAreExportedAfterItRaiseNothing() {
    fabric.runWindows(12, HEALTHY);
    startMaintenance(fabric, UPLINK, null, 6);
    fabric.runWindows(6, slowLink(UPLINK));
    long endMs = fabric.getWindowStartMs();

    fabric.runWindows(
        5,
        flow -> flow.durationMs += flow.crosses(UPLINK) ? (double) (flow.endMs - endMs + 2000) : 0);

    assertNothingRaised();
    assertThat(fabric.verdicts.getLast().window().findings().suspects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"host7", "rack1-spine2"})
  void faultThatOutlastsALongMaintenanceIsNotLearned(String link) {
    fabric.runWindows(12, HEALTHY);
    startMaintenance(fabric, link, null, 200);
    fabric.runWindows(200, slowLink(link));
    assertNothingRaised();

    fabric.runWindows(16, slowLink(link));

    fabric.assertPaged(link);
  }

  @Test
  void openAlarmEndsOnlyOnEvidenceFromAfterTheMaintenance() {
    fabric.runWindows(12, HEALTHY).runWindows(14, slowLink(UPLINK));
    startMaintenance(fabric, UPLINK, null, 40);
    fabric.runWindows(40, HEALTHY);
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");

    fabric.runWindows(25, HEALTHY);

    assertThat(fabric.listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " RECOVERED");
  }

  @Test
  void drainEndsAnAlarmDuringTheMaintenance() {
    fabric.runWindows(12, HEALTHY).runWindows(14, slowLink(UPLINK));
    startMaintenance(fabric, UPLINK, null, 40);
    fabric.drainUplink(1, 2);
    fabric.runWindows(10, HEALTHY);

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised", UPLINK + " DRAINED");
  }

  @Test
  void alarmStaysOpenInMaintenanceWhileFlowsUseTheRoutedDirection() {
    fabric.runWindows(12, HEALTHY).runWindows(14, slowLink(UPLINK));
    startMaintenance(fabric, UPLINK, null, 40);
    fabric.setSpineRouteStated(2, 1, false);
    fabric.runWindows(30, slowLink(UPLINK));

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  void openAdvisoryOutlastsALongMaintenance() {
    fabric.runWindows(12, HEALTHY).runWindows(12, TestFabric.slowFlows(flow -> flow.hasHost(7)));
    startMaintenance(fabric, null, "host7", 140);
    fabric.runWindows(140, HEALTHY);

    assertThat(fabric.verdicts)
        .flatExtracting(Verdict::advisoryChanges)
        .singleElement()
        .satisfies(change -> assertThat(change.reason()).isNull());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void faultInMaintenanceBehindAnOpaqueHashBlamesNoOtherLink(boolean reportsInterfaces) {
    fabric.statedHash = EcmpHash.OPAQUE;
    fabric.reportsInterfaces = reportsInterfaces;
    fabric.runWindows(12, HEALTHY);
    startMaintenance(fabric, UPLINK, null, 30);
    fabric.runWindows(30, slowLink(UPLINK)).runWindows(10, HEALTHY);

    assertNothingRaised();
  }

  @Test
  void silentExporterLeavesCoverageSoThatOtherFaultsGetAlarms() {
    fabric.runWindows(12, HEALTHY);
    fabric.silentRack = 4;
    fabric.runWindows(4, HEALTHY);
    assertThat(fabric.verdicts.getLast().window().status()).isEqualTo(WindowLine.Status.INCOMPLETE);

    startMaintenance(fabric, null, "rack4", 16);
    fabric.runWindows(16, slowLink(UPLINK));
    assertThat(fabric.verdicts.getLast().window().coverage()).isEqualTo(1);
    assertThat(fabric.verdicts.getLast().exporters().silentCount()).isZero();
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");

    assertThat(fabric.verdicts)
        .flatExtracting(Verdict::alarmChanges)
        .allMatch(alarm -> alarm.drainReason().contains("load is not known"));

    fabric.runWindows(1, HEALTHY);
    assertThat(fabric.verdicts.getLast().window().coverage()).isBetween(0.78, 0.88);
  }

  @Test
  void linksWhoseFlowsAllCrossTheMaintenanceHaveThatCauseAndAreMonitoredAfterIt() {
    fabric.isGenerated =
        flow ->
            flow.source / TestFabric.HOSTS_PER_RACK != flow.destination / TestFabric.HOSTS_PER_RACK;
    fabric.runWindows(12, HEALTHY);
    for (int spine = 0; spine < TestFabric.SPINE_COUNT; spine++) {
      startMaintenance(fabric, TestFabric.getUplinkId(1, spine), null, 200);
    }

    fabric.runWindows(200, HEALTHY);
    assertThat(listUnmonitoredLinks(UnmonitoredLinks.Cause.MAINTENANCE)).contains("host7");
    assertThat(listUnmonitoredLinks(UnmonitoredLinks.Cause.STOPPED_RECORDS)).isEmpty();

    fabric.runWindows(16, slowLink("host7"));
    fabric.assertOnlyConfirmed("host7");
  }

  @Test
  void linksInMaintenanceAreNoRemainingCapacity() {
    fabric.runWindows(12, HEALTHY);
    startMaintenance(fabric, TestFabric.getUplinkId(1, 0), null, 20);
    startMaintenance(fabric, null, "spine1", 20);
    fabric.runWindows(16, slowLink(UPLINK));

    assertThat(fabric.verdicts)
        .flatExtracting(Verdict::alarmChanges)
        .singleElement()
        .satisfies(
            alarm -> {
              assertThat(alarm.safeToDrain()).isFalse();
              assertThat(alarm.drainReason()).contains("only one healthy link");
            });
  }

  @Test
  void digestCoversTheMaintenanceAndDependsOnNoPlacement() {
    TestFabric divided = new TestFabric();
    divided.workerCount = 3;
    for (TestFabric each : List.of(fabric, divided)) {
      each.runWindows(8, HEALTHY);
      startMaintenance(each, "absent", null, 1);
      each.runWindows(1, HEALTHY);
      startMaintenance(each, null, "rack1", 3);
      each.runWindows(6, HEALTHY);
    }
    TestFabric control = new TestFabric().runWindows(15, HEALTHY);

    assertThat(divided.verdicts).isEqualTo(fabric.verdicts);
    assertThat(fabric.verdicts.get(7).window()).isEqualTo(control.verdicts.get(7).window());
    assertThat(fabric.verdicts.get(8).window().digest())
        .isNotEqualTo(control.verdicts.get(8).window().digest());
    assertThat(fabric.verdicts.get(10).window().recordCount())
        .isEqualTo(control.verdicts.get(10).window().recordCount());
  }

  private static void startMaintenance(
      TestFabric target, String link, String device, int windowCount) {
    long startMs = target.getWindowStartMs();
    target.maintenance.add(
        new Maintenance(
            "", link, device, null, "test", startMs, startMs + windowCount * Windows.LENGTH_MS));
  }

  private List<String> listUnmonitoredLinks(UnmonitoredLinks.Cause cause) {
    return fabric.verdicts.getLast().details().diagnostics().unmonitored().groups().stream()
        .filter(group -> group.cause() == cause)
        .flatMap(group -> group.examples().stream())
        .toList();
  }

  private void assertNothingRaised() {
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts).flatExtracting(Verdict::advisoryChanges).isEmpty();
  }
}
