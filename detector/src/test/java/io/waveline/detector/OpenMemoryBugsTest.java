package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.delayFlows;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults and repairs that the detector's memory still hides or delays. */
@Tag("integration")
class OpenMemoryBugsTest {
  private static final int HOST = 20;
  private static final String HOST_LINK = "host" + HOST;
  private static final String UPLINK = TestFabric.getUplinkId(2, 1);
  private static final String NOT_PAGED = "the faulty link has no alarm or confirmed advisory";
  private static final String STALE_ALARM = "alarm changes of a repaired link";

  private final TestFabric fabric = new TestFabric();

  @Test
  void namesAHostLinkThatIsFaultyFromTheStart() {
    fabric.runWindows(24, slowLink(HOST_LINK));
    assertPaged(HOST_LINK);
  }

  /** These are the records of the slow network stack in {@link HostAuditTest}. */
  @Test
  void reportsASlowHostWithoutAnAlarmForAShortDelayFromTheStart() {
    fabric.runWindows(24, delayFlows(5, flow -> flow.hasHost(HOST)));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts.getLast().details().diagnostics().slowHosts())
        .containsExactly(HOST_LINK);
  }

  @Test
  void namesAGradualFaultWithinTwoMinutesOfTheSizeThatIsNamedAsAStep() {
    assertRampIsNamedLikeStep(UPLINK, 0.06);
  }

  @Test
  void namesAGradualFaultOfAHostLinkWithinTwoMinutesOfTheSizeThatIsNamedAsAStep() {
    TestFabric stepped = runStep(HOST_LINK, 0.5);
    stepped.assertOnlySuspected(HOST_LINK);
    runRamp(HOST_LINK, 0.5);
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .contains("SUSPECTED_FAULT [" + HOST_LINK + "] raised");

    fabric.runWindows(TestFabric.LONG_LASTING_WINDOWS, delayFlows(0.5, flow -> flow.hasHost(HOST)));
    assertPaged(HOST_LINK);
  }

  @Test
  @ExpectedFailure(bug = "mild-faults", message = "confirmed advisories")
  void confirmsAGradualFaultOfAHostLinkWithinTwoMinutesLikeAStep() {
    assertRampIsNamedLikeStep(HOST_LINK, 0.5);
  }

  @Test
  void namesAGradualFaultBetweenRegionsWithinTwoMinutesOfASizeThatIsNamedAsAStep() {
    fabric.spineRegion = "east";
    assertRampIsNamedLikeStep(UPLINK, 0.1);
  }

  @Test
  @ExpectedFailure(bug = "W52", message = NOT_PAGED)
  void namesAMarginalGradualFaultBetweenRegions() {
    fabric.spineRegion = "east";
    assertRampIsNamedLikeStep(UPLINK, 0.06);
  }

  private void assertRampIsNamedLikeStep(String link, double delayMs) {
    runStep(link, delayMs).assertPaged(link);
    runRamp(link, delayMs);
    assertPaged(link);
  }

  private TestFabric runStep(String link, double delayMs) {
    TestFabric stepped = new TestFabric();
    stepped.spineRegion = fabric.spineRegion;
    return stepped
        .runWindows(50, HEALTHY)
        .runWindows(24, delayFlows(delayMs, flow -> flow.crosses(link)));
  }

  private void runRamp(String link, double delayMs) {
    fabric.runWindows(50, HEALTHY);
    for (int step = 1; step <= 20; step++) {
      fabric.runWindows(
          step < 20 ? 12 : 24, delayFlows(delayMs * step / 20, flow -> flow.crosses(link)));
    }
  }

  @Test
  void raisesAnAdvisoryForAHostLinkThatIsDownForFiveSecondsInEverySeventy() {
    fabric.runWindows(24, HEALTHY);
    for (int flap = 0; flap < 4; flap++) {
      RareOutagesTest.runPeriod(fabric, 14);
    }
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .containsExactly("HOST_OR_LINK [host20] raised");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void endsTheAlarmOfARepairedLinkWhoseHostPausesEveryMinute() {
    raiseAlarm(SlowHostTest.createLoss());
    fabric.runWindows(4, HEALTHY);
    for (int pause = 0; pause < 6; pause++) {
      RareOutagesTest.runPeriod(fabric, 12);
    }
    assertThat(fabric.listAlarmChanges())
        .as(STALE_ALARM)
        .containsExactly("host20 raised", "host20 INCONCLUSIVE");
  }

  @Test
  void endsTheAlarmOfARepairedLinkWhoseQueueResemblesAMilderFault() {
    raiseAlarm(delayFlows(80, flow -> flow.hasHost(HOST)));
    AlarmReviewTest.runIncast(fabric, HEALTHY);
    assertThat(fabric.listAlarmChanges())
        .as(STALE_ALARM)
        .containsExactly("host20 raised", "host20 RELOCALIZED");
  }

  @Test
  void keepsTheAdvisoryOfASlowHostThroughElevenMinutesOfCongestion() {
    Consumer<TestFabric.Flow> slowHost = SlowHostTest.slowHost(6);
    fabric.isGenerated = flow -> flow.key.sourcePort() % 3 == 0;
    fabric.runWindows(30, HEALTHY).runWindows(12, slowHost);
    List<String> changes = AdvisoryTest.listAdvisoryChanges(fabric);
    assertThat(changes).containsExactly("HOST_OR_LINK [host20] raised");
    runIncast(132, slowHost);
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .as("advisory changes of a slow host")
        .isEqualTo(changes);
    runIncast(250, slowHost);
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .endsWith("HOST_OR_LINK [host20] INCONCLUSIVE");
  }

  @Test
  void endsTheAlarmOfARepairedLinkWhoseQueueResemblesTheFault() {
    raiseAlarm(delayFlows(flow -> flow.hasHost(HOST)));

    AlarmReviewTest.runIncast(fabric, HEALTHY);

    assertThat(fabric.listAlarmChanges())
        .as(STALE_ALARM)
        .containsExactly("host20 raised", "host20 INCONCLUSIVE");
  }

  @Test
  @ExpectedFailure(bug = "known-26", message = STALE_ALARM)
  void endsTheAlarmOfARepairedLinkThatBulkFlowsDelayLikeTheFault() {
    Consumer<TestFabric.Flow> delay =
        delayFlows(flow -> flow.hasHost(HOST) && flow.durationMs < 5000);
    raiseAlarm(delay);

    for (int slice = 0; slice < 24; slice++) {
      TestFabric.Flow bulk = fabric.new Flow(0, HOST);
      bulk.octets = 12_000_000_000L;
      bulk.durationMs = 10_000;
      fabric.extraFlows.add(bulk);
      fabric.runWindows(2, delay);
    }

    assertThat(fabric.listAlarmChanges())
        .as(STALE_ALARM)
        .containsExactly("host20 raised", "host20 INCONCLUSIVE");
  }

  @Test
  void keepsTheAlarmOfAnUnrepairedLinkWhoseQueueResemblesTheFault() {
    Consumer<TestFabric.Flow> fault = delayFlows(flow -> flow.hasHost(HOST));
    raiseAlarm(fault);

    AlarmReviewTest.runIncast(fabric, fault);

    assertThat(fabric.listAlarmChanges()).containsExactly("host20 raised");
  }

  @Test
  @ExpectedFailure(bug = "known-51", message = NOT_PAGED)
  void namesAShortDelayOfAHostLinkFromTheStart() {
    fabric.runWindows(24, delayFlows(5, flow -> flow.hasHost(HOST)));

    assertPaged(HOST_LINK);
  }

  private void runIncast(int windowCount, Consumer<TestFabric.Flow> slowHost) {
    for (int window = 0; window < windowCount; window++) {
      for (int sender = 0; sender < 200; sender++) {
        fabric.extraFlows.add(fabric.new Flow(sender % HOST, HOST));
      }
      fabric.runWindows(1, slowHost.andThen(delayFlows(flow -> flow.destination == HOST)));
    }
  }

  private void raiseAlarm(Consumer<TestFabric.Flow> fault) {
    fabric.promoteConfirmedFaults().runWindows(30, HEALTHY).runWindows(20, fault);
    assertThat(fabric.listAlarmChanges()).contains(HOST_LINK + " raised");
  }

  private void assertPaged(String link) {
    if (link.equals(HOST_LINK)) {
      assertThat(fabric.listConfirmedLinks()).withFailMessage(NOT_PAGED).contains(link);
    } else {
      assertThat(fabric.listAlarmChanges()).withFailMessage(NOT_PAGED).contains(link + " raised");
    }
  }
}
