package io.waveline.detector;

import static io.waveline.detector.RedundantFabric.HEALTHY;
import static io.waveline.detector.RedundantFabric.blockLink;
import static io.waveline.detector.RedundantFabric.delayLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.EcmpHash;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.UnmonitoredLinks;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
@Execution(ExecutionMode.CONCURRENT)
final class RedundantCablesTest {
  private static final int HEALTHY_WINDOWS = 14;

  /** No record of the fixture shows an active timeout, so drain advice waits this long. */
  private static final int EXPORT_WAIT_WINDOWS = 18;

  @ParameterizedTest
  @CsvSource({
    "2, -1, h7-1, Host h7 would keep 1 of its 2 links",
    "2, 1, h7-0, Host h7 would keep 1 of its 2 links",
    "1, -1, h7-1, Host h7 would keep 1 of its 2 links",
    "1, -1, t2-s1-1, The bundle would keep 1 of its 2 links",
    "2, -1, t3-s0-0, The bundle would keep 1 of its 2 links"
  })
  void namesTheSlowCableAndNoSibling(
      int leavesPerRack, int activeCable, String link, String drainReason) {
    RedundantFabric fabric = new RedundantFabric(leavesPerRack);
    fabric.activeCable = activeCable;
    fabric.runWindows(EXPORT_WAIT_WINDOWS, HEALTHY).runUntilAlarmChange(delayLink(link));
    assertThat(fabric.listAlarmChanges()).containsExactly(link + " raised");
    assertThat(getFirstAlarm(fabric).drainReason()).startsWith(drainReason);
  }

  /** A standby cable has no flows, so it is no control. */
  @Test
  void confirmsTheFaultOfTheOnlyActiveCableOfAHost() {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.activeCable = 1;
    fabric.runWindows(HEALTHY_WINDOWS, HEALTHY).runUntilAlarmChange(delayLink("h7-1"));
    assertConfirmedOnLastCable(fabric, "h7-1");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  private static void assertConfirmedOnLastCable(RedundantFabric fabric, String link) {
    assertThat(TestFabric.listConfirmedLinks(fabric.verdicts)).containsExactly(link);
    assertThat(fabric.verdicts.getLast().details().links())
        .filteredOn(explanation -> explanation.link().equals(link))
        .singleElement()
        .satisfies(
            explanation ->
                assertThat(explanation.drainReason())
                    .startsWith("Host h7 has no other link that is healthy and in use"));
  }

  @ParameterizedTest
  @CsvSource({"1, h7-0", "1, h7-1 up", "2, h7-1", "2, h7-0 up"})
  void namesABlackholeWhoseOwnFlowsAreNeverMetered(int leavesPerRack, String blockedLink) {
    RedundantFabric fabric =
        new RedundantFabric(leavesPerRack)
            .runWindows(HEALTHY_WINDOWS, HEALTHY)
            .runUntilAlarmChange(blockLink(blockedLink));
    assertThat(fabric.listAlarmChanges())
        .containsExactly(blockedLink.replace(" up", "") + " raised");
  }

  /** No record names the cable toward the host, so nothing tells the two apart. */
  @Test
  void raisesNoAlarmOnTheSiblingOfACableThatBlocksSomeFlowsInBothDirections() {
    assertThat(runPartialBlackhole(1, 30).listAlarmChanges()).isEmpty();
  }

  @Test
  void confirmsACableThatBlocksSomeFlowsInBothDirections() {
    RedundantFabric fabric = runPartialBlackhole(2, 10);
    assertThat(TestFabric.listConfirmedLinks(fabric.verdicts)).containsExactly("h7-1");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  /** The faulty cable's outbound records are the survivors, and the sibling's lose their ACKs. */
  private static RedundantFabric runPartialBlackhole(int leavesPerRack, int blockedPercent) {
    RedundantFabric fabric = new RedundantFabric(leavesPerRack);
    fabric.flowsPerWindow = 2000;
    return fabric
        .runWindows(HEALTHY_WINDOWS, HEALTHY)
        .runUntilAlarmChange(
            flow ->
                (flow.octets % 100 < blockedPercent ? blockLink("h7-1") : HEALTHY).accept(flow));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aHostThatIsSlowOnBothCablesGetsNoAlarm(int leavesPerRack) {
    RedundantFabric fabric =
        new RedundantFabric(leavesPerRack)
            .runWindows(HEALTHY_WINDOWS, HEALTHY)
            .runWindows(16, delayLink("h7-"));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories()).containsExactly("HOST_OR_LINK [h7-0, h7-1]");
  }

  @Test
  void usesTheLogicalInterfaceOfAnUnlistedPort() {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.reportsUnlistedPorts = true;
    fabric.runWindows(HEALTHY_WINDOWS, HEALTHY).runUntilAlarmChange(delayLink("t3-s0-0"));
    assertThat(fabric.listAlarmChanges()).containsExactly("t3-s0-0 raised");
    assertThat(fabric.verdicts.getLast().details().diagnostics().inputProblems())
        .extracting(InputProblem::kind)
        .isSubsetOf(InputProblem.Kind.UNCONFIRMED_ECMP_ORDER);
  }

  @Test
  void unreportedMembersGetOneAdvisory() {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.reportsMembers = false;
    fabric.runWindows(HEALTHY_WINDOWS, HEALTHY);
    assertThat(listUnmonitoredCauses(fabric)).containsExactly(UnmonitoredLinks.Cause.LINK_SETS);
    fabric.runWindows(12, delayLink("t2-s1-1"));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories()).containsExactly("LINK_SET [t2-s1-0, t2-s1-1]");
  }

  @Test
  void namesALossyCableBehindAnOpaqueHash() {
    assertAlarmBehindOpaqueHash(new RedundantFabric(1));
  }

  /** The ACKs of the slow flows may cross the other bundle, whose own flows are fast. */
  @Test
  void namesALossyCableIfOnlyAnotherBundleHasUnreportedMembers() {
    RedundantFabric fabric = new RedundantFabric(1);
    fabric.unreportedSpine = 1;
    assertAlarmBehindOpaqueHash(fabric);
  }

  private static void assertAlarmBehindOpaqueHash(RedundantFabric fabric) {
    fabric.statedHash = EcmpHash.OPAQUE;
    fabric
        .runWindows(HEALTHY_WINDOWS, HEALTHY)
        .runUntilAlarmChange(
            flow ->
                flow.durationMs +=
                    (flow.crossesLink("t2-s0-1 up") && flow.octets % 2 == 0) ? 200 : 0);
    assertThat(fabric.listAlarmChanges())
        .as("alarms for the reported cable")
        .containsExactly("t2-s0-1 raised");
  }

  @ParameterizedTest
  @CsvSource({"t2-s1-1, t2-s1-0", "h7-1, h7-0"})
  void aShutDownCableEndsItsAlarmAndLeavesNoSpareCapacity(String link, String sibling) {
    RedundantFabric fabric =
        new RedundantFabric(1)
            .runWindows(HEALTHY_WINDOWS, HEALTHY)
            .runUntilAlarmChange(delayLink(link));
    fabric.downLinks.add(link);
    fabric.runWindows(10, HEALTHY);
    assertThat(fabric.listAlarmChanges()).containsExactly(link + " raised", link + " DRAINED");
    fabric.runUntilAlarmChange(delayLink(sibling));
    if (sibling.startsWith("h")) {
      assertConfirmedOnLastCable(fabric, sibling);
      assertThat(fabric.listAlarmChanges()).hasSize(2);
      return;
    }
    assertThat(fabric.listAlarmChanges()).hasSize(3).endsWith(sibling + " raised");
    assertThat(listAlarms(fabric).getLast().drainReason()).doesNotContain("of its 2 links");
  }

  @ParameterizedTest
  @CsvSource({"1, h7-0", "2, h7-0", "1, t2-s1-1"})
  void maintenanceOfACableRaisesNothingOnItsSibling(int leavesPerRack, String link) {
    RedundantFabric fabric =
        new RedundantFabric(leavesPerRack).runWindows(HEALTHY_WINDOWS, HEALTHY);
    long startMs = fabric.getWindowStartMs();
    fabric.maintenance.add(
        new Maintenance("", link, null, null, "test", startMs, startMs + 80_000));
    fabric.runWindows(15, delayLink(link)).runWindows(8, HEALTHY);
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, -1", "2, -1", "2, 0", "2, 1"})
  void aHealthyFabricHasNoInputProblem(int leavesPerRack, int activeCable) {
    RedundantFabric fabric = new RedundantFabric(leavesPerRack);
    fabric.activeCable = activeCable;
    Verdict verdict = fabric.runWindows(HEALTHY_WINDOWS, HEALTHY).verdicts.getLast();
    assertThat(verdict.window().coverage()).isEqualTo(1);
    assertThat(verdict.details().diagnostics().inputProblems())
        .extracting(InputProblem::kind)
        .isSubsetOf(InputProblem.Kind.UNCONFIRMED_ECMP_ORDER);
    assertThat(listUnmonitoredCauses(fabric)).isEmpty();
  }

  @Test
  void anAlarmSurvivesTheRenumberingOfCables() {
    RedundantFabric fabric = new RedundantFabric(1);
    fabric.downLinks.add("h2-0");
    fabric.unlistedLinks.add("h2-0");
    fabric.runWindows(HEALTHY_WINDOWS, HEALTHY).runUntilAlarmChange(delayLink("h7-1"));
    fabric.downLinks.clear();
    fabric.unlistedLinks.clear();
    fabric.runWindows(4, delayLink("h7-1")).runUntilAlarmChange(HEALTHY);
    assertThat(fabric.listAlarmChanges()).containsExactly("h7-1 raised", "h7-1 RECOVERED");
  }

  @Test
  void verdictsDoNotDependOnTheWorkers() {
    RedundantFabric whole = new RedundantFabric(2);
    RedundantFabric split = new RedundantFabric(2);
    split.workerCount = 3;
    for (RedundantFabric fabric : List.of(whole, split)) {
      fabric.runWindows(HEALTHY_WINDOWS, HEALTHY).runWindows(8, delayLink("h7-1"));
    }
    assertThat(split.verdicts)
        .extracting(Verdict::window)
        .isEqualTo(whole.verdicts.stream().map(Verdict::window).toList());
  }

  @Test
  void raisesNoAlarmForAShaperOnOneInterfaceOfAHost() {
    double shapedBytesPerMs = 12_500;
    RedundantFabric fabric = new RedundantFabric(2).runWindows(HEALTHY_WINDOWS, HEALTHY);

    fabric.runWindows(
        16,
        flow ->
            flow.durationMs +=
                flow.data.links().getFirst().startsWith("h7-1")
                    ? flow.octets / shapedBytesPerMs
                    : 0);

    assertThat(fabric.listAlarmChanges()).as("alarms of a healthy cable").isEmpty();
    assertThat(fabric.listAdvisories()).containsExactly("SUSPECTED_FAULT [h7-1]");
  }

  /** A cable that loses packets in one direction has the same records. */
  @Test
  @ExpectedFailure(bug = "known-44", message = "alarms of a healthy cable")
  void raisesNoAlarmForAPolicerOnOneInterfaceOfAHost() {
    Random random = new Random(1);
    RedundantFabric fabric = new RedundantFabric(2).runWindows(HEALTHY_WINDOWS, HEALTHY);

    fabric.runUntilAlarmChange(
        flow ->
            flow.durationMs +=
                flow.data.links().getFirst().startsWith("h7-1")
                        && random.nextDouble() > Math.exp(-2e-6 * flow.octets)
                    ? 200
                    : 0);

    assertThat(fabric.listAlarmChanges()).as("alarms of a healthy cable").isEmpty();
  }

  private static AlarmChange getFirstAlarm(RedundantFabric fabric) {
    return listAlarms(fabric).getFirst();
  }

  private static List<AlarmChange> listAlarms(RedundantFabric fabric) {
    return fabric.verdicts.stream().flatMap(verdict -> verdict.alarmChanges().stream()).toList();
  }

  private static List<UnmonitoredLinks.Cause> listUnmonitoredCauses(RedundantFabric fabric) {
    return fabric.verdicts.getLast().details().diagnostics().unmonitored().groups().stream()
        .map(UnmonitoredLinks.Group::cause)
        .toList();
  }
}
