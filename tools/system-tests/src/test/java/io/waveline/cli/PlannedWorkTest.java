package io.waveline.cli;

import static io.waveline.cli.SimulatedFabric.BUNDLES;
import static io.waveline.cli.SimulatedFabric.DUAL_HOMED_HOSTS;
import static io.waveline.cli.SimulatedFabric.FLOW_SAMPLING;
import static io.waveline.cli.SimulatedFabric.PACKET_SAMPLING;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Maintenance, shutdowns and power-offs must get no healthy link named. */
class PlannedWorkTest {
  /** The time for which blocking must last before its alarm. */
  private static final int BLOCKING_DELAY_S = 30;

  @TempDir private Path directory;

  @Test
  void deadRackSwitchInMaintenanceDoesNotBlameItsPartner() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING);
    fabric.addMaintenance("device", "tor5", 80, 170);
    fabric.addEvent("L44", 85, 165, "switch_failure, loss_rate: 1");

    assertThat(fabric.analyzeRun(200, 3)).isEmpty();
  }

  @Test
  void workingRackSwitchInMaintenanceHidesNoBlackholeOfItsPartner() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING);
    fabric.addMaintenance("device", "tor19", 70, 150);
    fabric.addEvent("L125", 80, 150, "blackhole, direction: down");

    assertThat(fabric.analyzeRun(150, 1)).contains("alarm L125 raised");
  }

  @ParameterizedTest
  @CsvSource({"down, 1", "up, 2"})
  void workingRackSwitchInMaintenanceHidesNoOneWayLossOfItsPartner(String direction, int seed)
      throws IOException {
    assertAlarmBesideMaintainedPartner(direction, seed);
  }

  @Test
  void workingRackSwitchInMaintenanceHidesNoTwoWayLossOfItsPartner() throws IOException {
    assertAlarmBesideMaintainedPartner("both", 3);
  }

  /** L148 and L149 are the uplinks of one aggregation switch. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "L148; flapping, direction: down; alarm L148 raised",
        "L148; blackhole, flow_fraction: 0.3, direction: down; alarm L148 raised",
        "L149; blackhole, flow_fraction: 0.3, direction: up;"
      })
  void uplinkInMaintenanceExplainsOnlyItsOwnFaults(
      String faultyLink, String impairment, @Nullable String expectedAlarm) throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING);
    fabric.addMaintenance("link", "L149", 40, 900);
    fabric.addEvent(faultyLink, 45, 900, impairment);

    List<String> changes = fabric.analyzeRun(75 + BLOCKING_DELAY_S, 2);

    if (expectedAlarm == null) {
      assertThat(changes).isEmpty();
    } else {
      assertThat(changes)
          .filteredOn(change -> change.startsWith("alarm"))
          .containsExactly(expectedAlarm);
    }
  }

  /** The flows that only may cross L149 in their data direction have few of its outliers. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "true; flow_fraction: 0.6, direction: both; 42000001",
        "false; flow_fraction: 0.3, direction: down; 42000006"
      })
  void partialBlackholeInMaintenanceBlamesNoOtherUplink(
      boolean exportsEveryHop, String impairment, int seed) throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(
            directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING + ", every_hop: " + exportsEveryHop);
    fabric.addMaintenance("link", "L149", 40, 900);
    fabric.addEvent("L149", 45, 900, "blackhole, " + impairment);

    assertThat(fabric.analyzeRun(exportsEveryHop ? 70 : 130, seed))
        .as("changes of healthy links")
        .isEmpty();
  }

  /** L58 and L59 are the uplinks of one rack. Flows whose data takes L59 lose their ACKs on L58. */
  @ParameterizedTest
  @CsvSource({"L58,", "L59, alarm L59 raised"})
  void uplinkInMaintenanceBehindOpaqueHashesExplainsOnlyItsOwnBlackhole(
      String faultyLink, @Nullable String expectedAlarm) throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(
            directory,
            "planes: 2, opaque_fraction: 1",
            "every_hop: false, both_directions: true, interfaces: true, records_per_host_second: 20");
    fabric.racksPerPod = 3;
    fabric.hostsPerRack = 6;
    fabric.addMaintenance("link", "L58", 40, 900);
    fabric.addEvent(faultyLink, 50, 900, "blackhole, flow_fraction: 0.3, direction: down");

    assertThat(fabric.analyzeRun(expectedAlarm == null ? 100 : 75 + BLOCKING_DELAY_S, 1))
        .isEqualTo(
            expectedAlarm == null
                ? List.of()
                : List.of(
                    expectedAlarm, "suspected_fault L59 raised", "suspected_fault L59 alarmed"));
  }

  @Test
  void blackholeInMaintenanceHidesNoBlackholeOfTheOtherUplink() throws IOException {
    assertAlarmBesideImpairedUplink("blackhole, flow_fraction: 0.3, direction: up");
  }

  @Test
  @ExpectedFailure(bug = "closing-4", message = "changes beside an impaired link in maintenance")
  void flappingInMaintenanceHidesNoBlackholeOfTheOtherUplink() throws IOException {
    assertAlarmBesideImpairedUplink("flapping, direction: both");
  }

  private void assertAlarmBesideImpairedUplink(String impairment) throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING);
    fabric.addMaintenance("link", "L149", 40, 900);
    fabric.addEvent("L149", 45, 900, impairment);
    fabric.addEvent("L148", 45, 900, "blackhole, flow_fraction: 0.3, direction: down");

    assertThat(fabric.analyzeRun(165, 2))
        .as("changes beside an impaired link in maintenance")
        .contains("alarm L148 raised");
  }

  private void assertAlarmBesideMaintainedPartner(String direction, int seed) throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING);
    fabric.addMaintenance("device", "tor19", 70, 900);
    fabric.addEvent("L125", 80, 900, "loss, loss_rate: 0.05, direction: " + direction);

    assertThat(fabric.analyzeRun(130, seed))
        .as("changes beside the maintenance")
        .contains("alarm L125 raised");
  }

  @Test
  void deadSwitchInMaintenanceDoesNotBlameTheOtherEndsOfItsBundles() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, BUNDLES, FLOW_SAMPLING);
    fabric.addMaintenance("device", "agg0", 80, 170);
    fabric.addEvent("L100", 85, 169, "switch_failure, loss_rate: 1");

    assertThat(fabric.analyzeRun(200, 1)).isEmpty();
  }

  /** With three pods, the maintenance leaves the spine's other two links in series. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        DUAL_HOMED_HOSTS + "; L148; loss; L148; L152",
        "planes: 4, opaque_fraction: 1; L144; switch_failure; L152; L160"
      })
  void lossInSeriesBesideALinkInMaintenanceGetsALinkSet(
      String fabricKeys, String target, String eventType, String firstLink, String secondLink)
      throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, fabricKeys, FLOW_SAMPLING);
    fabric.addMaintenance("link", "L144", 40, 900);
    fabric.addEvent(target, 60, 100, eventType + ", loss_rate: 0.1, direction: both");

    assertThat(fabric.analyzeRun(100, 1))
        .isNotEmpty()
        .allSatisfy(
            change ->
                assertThat(change)
                    .startsWith("link_set")
                    .contains(firstLink, secondLink)
                    .doesNotContain("L144"));
  }

  /** The known hashes of both ACK branches tell a lossy spine from one of its links. */
  @Test
  void lossySpineOfDualHomedHostsGetsItsAdvisoryBesideALinkInMaintenance() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, DUAL_HOMED_HOSTS, FLOW_SAMPLING);
    fabric.addMaintenance("link", "L144", 40, 900);
    fabric.addEvent("L144", 60, 100, "switch_failure, loss_rate: 0.1, direction: both");

    assertThat(fabric.analyzeRun(100, 1)).containsExactly("switch L144 L148 L152 raised");
  }

  /** Behind opaque hashes, one uplink and some host links can explain all slow flows. */
  @Test
  void lossyRackSwitchWithAHostLinkInMaintenanceGetsOnlyItsAdvisory() throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(directory, "planes: 4, opaque_fraction: 1", FLOW_SAMPLING);
    fabric.addMaintenance("link", "L0", 40, 900);
    fabric.addEvent("L0", 60, 180, "switch_failure, loss_rate: 0.1, direction: both");

    assertThat(fabric.analyzeRun(110, 1)).singleElement().asString().startsWith("switch");
  }

  /** With two pods, all flows of a spine link also cross the spine's other link. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "loss, loss_rate: 0.04, direction: both",
        "flapping, period_s: 9, duty_cycle: 0.4"
      })
  void sampledImpairmentInMaintenanceDoesNotBlameTheLinkInSeries(String impairment)
      throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, "planes: 4", PACKET_SAMPLING);
    fabric.podCount = 2;
    fabric.addMaintenance("link", "L96", 70, 170);
    fabric.addEvent("L96", 75, 169, impairment);

    assertThat(fabric.analyzeRun(210, 1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {BUNDLES, "planes: 4"})
  void flowsThatBackOffBeyondTheEndOfTheMaintenanceRaiseNothing(String fabricKeys)
      throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, fabricKeys, FLOW_SAMPLING);
    for (String link : List.of("L100", "L114")) {
      fabric.addMaintenance("link", link, 80, 130);
      fabric.addEvent(link, 85, 129, "loss, loss_rate: 1, direction: both");
    }

    assertThat(fabric.analyzeRun(170, 3)).isEmpty();
  }

  @Test
  void flappingMemberInMaintenanceIsNotTakenForAShutDownOne() throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(
            directory,
            "planes: 2, cabling: {core_bundle: 2, reports_members: false}",
            FLOW_SAMPLING + ", port_counters: true");
    fabric.addMaintenance("link", "L126", 80, 200);
    fabric.addEvent("L126", 85, 195, "flapping, period_s: 10, duty_cycle: 0.7");

    assertThat(fabric.analyzeRun(200, 1)).isEmpty();
  }

  @Test
  void blackholedMemberGetsNoNewAlarmAfterItsShutdown() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, BUNDLES, PACKET_SAMPLING);
    fabric.utilization = 0.06;
    for (String link : List.of("L100", "L110", "L114")) {
      fabric.addEvent(link, 70, 240, "blackhole, direction: both");
      fabric.addEvent(link, 150, 240, "drain");
    }

    assertThat(fabric.analyzeRun(240, 3))
        .filteredOn(change -> change.startsWith("alarm"))
        .anyMatch(change -> change.endsWith("drained"))
        .doesNotHaveDuplicates();
  }

  /** The upper switch keeps its route to the rack, which no flow uses. */
  @Test
  void alarmEndsAsDrainedIfItsLinkIsRoutedAroundInMaintenance() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, "planes: 4", FLOW_SAMPLING);
    fabric.addEvent("L104", 45, 900, "loss, loss_rate: 0.05, direction: both");
    fabric.addMaintenance("link", "L104", 100, 900);
    fabric.addEvent("L104", 110, 900, "drain");

    assertThat(fabric.analyzeRun(180, 1))
        .filteredOn(change -> change.startsWith("alarm"))
        .containsExactly("alarm L104 raised", "alarm L104 drained");
  }

  @Test
  void alarmOfABlackholedMemberInMaintenanceStaysOpenUnderPacketSampling() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, BUNDLES, PACKET_SAMPLING);
    fabric.utilization = 0.05;
    for (String link : List.of("L100", "L114")) {
      fabric.addEvent(link, 70, 900, "blackhole, direction: both, flow_fraction: 1");
      fabric.addMaintenance("link", link, 130, 900);
    }

    assertThat(fabric.analyzeRun(220, 3))
        .contains("alarm L100 raised", "alarm L114 raised")
        .noneMatch(change -> change.endsWith("drained"));
  }

  @Test
  void healthyMemberGetsNoAlarmAfterItsShutdown() throws IOException {
    SimulatedFabric fabric = new SimulatedFabric(directory, BUNDLES, PACKET_SAMPLING);
    fabric.utilization = 0.03;
    for (String link : List.of("L100", "L114")) {
      fabric.addEvent(link, 165, 900, "drain");
    }

    assertThat(fabric.analyzeRun(220, 3)).isEmpty();
  }

  @Test
  void powerOffOfAPausingHostRaisesNoAlarm() throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(directory, "planes: 4", FLOW_SAMPLING + ", port_counters: true");
    for (String link : List.of("L9", "L20", "L45", "L73")) {
      fabric.addEvent(link, 70, 150, "repeated_pauses, pause_s: 3, gap_s: 6");
      fabric.addEvent(link, 151, 300, "host_power_off, detection_s: 60, residual_share: 0.1");
    }

    assertThat(fabric.analyzeRun(200, 1))
        .anyMatch(change -> change.startsWith("host_or_link"))
        .noneMatch(change -> change.startsWith("alarm"));
  }

  @Test
  void singlePowerCycleOfAPausingHostRaisesNoAlarm() throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(directory, "planes: 4", FLOW_SAMPLING + ", port_counters: true");
    for (String link : List.of("L16", "L30", "L45", "L73")) {
      fabric.addEvent(link, 60, 120, "repeated_pauses, pause_s: 3, gap_s: 7");
      fabric.addEvent(
          link, 121, 141, "host_power_off, detection_s: 60, residual_share: 0.1, boot_s: 1");
    }

    assertThat(fabric.analyzeRun(170, 1))
        .anyMatch(change -> change.startsWith("host_or_link"))
        .noneMatch(change -> change.startsWith("alarm"));
  }

  @Test
  void powerCycleAsShortAsThePausesOfAHostRaisesNoAlarm() throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(directory, "planes: 4", FLOW_SAMPLING + ", port_counters: true");
    for (String link : List.of("L16", "L30", "L45", "L73")) {
      fabric.addEvent(link, 60, 170, "repeated_pauses, pause_s: 9, gap_s: 11");
      fabric.addEvent(
          link, 120, 134, "host_power_off, detection_s: 60, residual_share: 0.1, boot_s: 1");
    }

    assertThat(fabric.analyzeRun(170, 1))
        .anyMatch(change -> change.startsWith("host_or_link"))
        .noneMatch(change -> change.startsWith("alarm"));
  }

  @Test
  void earlierPowerCycleIsNoSecondOutageOfAPausingHost() throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(directory, "planes: 4", FLOW_SAMPLING + ", port_counters: true");
    String powerCycle = "host_power_off, detection_s: 60, residual_share: 0.1, boot_s: 1";
    for (String link : List.of("L16", "L30", "L45", "L73")) {
      fabric.addEvent(link, 45, 75, powerCycle);
      fabric.addEvent(link, 180, 290, "repeated_pauses, pause_s: 9, gap_s: 11");
      fabric.addEvent(link, 240, 254, powerCycle);
    }

    assertThat(fabric.analyzeRun(290, 1))
        .anyMatch(change -> change.startsWith("host_or_link"))
        .noneMatch(change -> change.startsWith("alarm"));
  }

  @Test
  void consecutiveMaintenancePeriodsBehindOpaqueHashesHideNoOtherFault() throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(
            directory,
            "planes: 4, opaque_fraction: 1",
            "records_per_host_second: 6, every_hop: true");
    for (int index = 0; index < 6; index++) {
      fabric.addMaintenance("link", "L" + (146 + index), 60 + 15 * index, 75 + 15 * index);
    }
    fabric.addEvent("L145", 90, 150, "loss, loss_rate: 0.05, direction: both");

    assertThat(fabric.analyzeRun(150, 1)).contains("alarm L145 raised");
  }

  @Test
  void blackholedMemberInMaintenanceDoesNotBlameItsUnreportedSibling() throws IOException {
    SimulatedFabric fabric =
        new SimulatedFabric(
            directory,
            "planes: 2, cabling: {rack_bundle: 2, core_bundle: 2, reports_members: false}",
            FLOW_SAMPLING);
    for (String link : List.of("L100", "L106", "L114")) {
      fabric.addMaintenance("link", link, 60, 170);
      fabric.addEvent(link, 90, 170, "blackhole, direction: both, flow_fraction: 1");
    }

    assertThat(fabric.analyzeRun(170, 7101)).isEmpty();
  }
}
