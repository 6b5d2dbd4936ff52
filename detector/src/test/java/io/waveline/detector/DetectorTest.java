package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowFlows;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.fabric.EcmpHash;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("integration")
class DetectorTest {
  private static final int WARM_UP_WINDOWS = 12;
  private static final String UPLINK = TestFabric.getUplinkId(2, 1);
  private static final int HOST = 20;
  private static final String HOST_LINK = "host" + HOST;

  private final TestFabric fabric = new TestFabric();

  @Test
  void namesAnUplinkWithItsEvidenceAndNothingElse() {
    LongFlows.addSlices(fabric);
    warmUp().runWindows(TestFabric.ALARM_WINDOWS, slowLink(UPLINK));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    AlarmChange alarm = fabric.verdicts.getLast().alarmChanges().getFirst();
    assertThat(alarm.safeToDrain()).isTrue();
    assertThat(alarm.explanation().reason())
        .contains(
            "contrast (0 of 3 control links at rack2 impaired and 0 of 5 control links at spine1")
        .containsPattern("blindness \\(.* in \\d+ sampled flows\\)")
        .contains("no queue (both directions are impaired")
        .containsPattern("persistence \\(new flows show it again after 1\\d s\\)");
    assertThat((double) alarm.evidence().outlierFlows())
        .isGreaterThan(100 * alarm.evidence().expectedOutlierFlows());
    fabric.runWindows(20, slowLink(UPLINK));
    assertThat(fabric.listAlarmChanges()).hasSize(1);
    LinkExplanation explanation = fabric.verdicts.getLast().details().links().getFirst();
    assertThat(explanation.status()).isEqualTo(LinkExplanation.Status.ALARM);
    assertThat(explanation.sampleFlows())
        .isNotEmpty()
        .allMatch(flow -> flow.path().contains(UPLINK) || flow.ackPath().contains(UPLINK));
    assertThat(explanation.alternatives())
        .isNotEmpty()
        .allMatch(LinkExplanation.Alternative::rejected);
  }

  @Test
  void namesABlackholedHostLinkWhichIsNotSafeToDrain() {
    warmUp()
        .runWindows(TestFabric.BLOCKING_ALARM_WINDOWS, flow -> flow.isStalled = flow.hasHost(HOST));
    fabric.assertOnlyConfirmed(HOST_LINK);
    assertThat(fabric.verdicts.getLast().details().links().getFirst().safeToDrain()).isFalse();
  }

  @Test
  void namesSimultaneousFaults() {
    String otherUplink = TestFabric.getUplinkId(4, 1);
    warmUp()
        .runWindows(6, slowLink(UPLINK).andThen(slowLink(otherUplink)).andThen(slowLink("host13")));
    assertThat(fabric.listAlarmChanges())
        .containsExactlyInAnyOrder(UPLINK + " raised", otherUplink + " raised");
    assertThat(fabric.listConfirmedLinks()).containsExactly("host13");
  }

  /** A confirmed fault is no control, so it does not make the rack switch a suspect. */
  @Test
  void confirmsSuccessiveFaultsOnTheHostLinksOfOneRack() {
    warmUp();
    Consumer<Flow> faults = HEALTHY;
    for (int host = 18; host < 22; host++) {
      faults = faults.andThen(slowLink("host" + host));
      fabric.runWindows(8, faults);
    }
    assertThat(fabric.listConfirmedLinks()).containsExactly("host18", "host19", "host20", "host21");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void reportsAnIncastAsCongestion() {
    warmUp();
    for (int window = 0; window < 8; window++) {
      for (int sender = 0; sender < 200; sender++) {
        fabric.extraFlows.add(fabric.new Flow(sender % HOST, HOST));
      }
      fabric.runWindows(1, slowFlows(flow -> flow.destination == HOST));
    }
    assertThat(getFindings().congestion())
        .extracting(Findings.Congestion::link)
        .containsExactly(HOST_LINK);
    assertThat(fabric.runWindows(8, HEALTHY).listAlarmChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void waitsForTheFirstSliceOfFlowsThatCouldFillTheLink(
      boolean hasElephant, int expectedConfirmedCount) {
    long onsetMs = warmUp().getWindowStartMs();
    Consumer<Flow> impairment =
        TestFabric.delayFlows(
            flow -> flow.hasHost(HOST) && flow.endMs >= onsetMs && flow.octets < 1e9);
    fabric.runWindows(2, impairment);
    assertThat(fabric.listConfirmedLinks()).isEmpty();
    for (int slice = 0; slice < 3; slice++) {
      if (hasElephant) {
        Flow elephant = fabric.new Flow(0, HOST);
        elephant.octets = 11_000_000_000L;
        elephant.durationMs = 10_000;
        fabric.extraFlows.add(elephant);
      }
      fabric.runWindows(2, impairment);
    }
    assertThat(fabric.listConfirmedLinks())
        .hasSize(expectedConfirmedCount)
        .allMatch(HOST_LINK::equals);
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void raisesAnAdvisoryForOneFactorOnTheFlowsToAHost() {
    long onsetMs = warmUp().getWindowStartMs();
    fabric.runWindows(
        8,
        slowFlows(flow -> flow.destination == HOST && flow.endMs >= onsetMs && flow.octets < 1e9));
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .containsExactly("HOST_OR_LINK [" + HOST_LINK + "] raised");
  }

  @Test
  void reportsASlowServiceWithoutAnAlarm() {
    int port = TestFabric.SERVICE_PORTS[0];
    warmUp()
        .runWindows(
            10, slowFlows(flow -> flow.hasHost(HOST) && flow.key.destinationPort() == port));
    assertThat(getFindings().services()).containsExactly(new Findings.SlowService(HOST_LINK, port));
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void reportsAFailingSwitchAsOneFinding() {
    warmUp()
        .runWindows(
            8,
            slowFlows(
                flow ->
                    flow.source / TestFabric.HOSTS_PER_RACK == 2
                        || flow.destination / TestFabric.HOSTS_PER_RACK == 2));
    assertThat(getFindings().switches())
        .extracting(Findings.SlowSwitch::device)
        .containsExactly("rack2");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void ignoresAFabricWideSlowdownAndItsEnd() {
    warmUp().runWindows(8, slowFlows(_ -> true)).runWindows(8, HEALTHY);
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void ignoresOneShortBurst() {
    warmUp();
    long burstMs = fabric.getWindowStartMs() + 3000;
    fabric.runWindows(
        6,
        slowFlows(
            flow -> flow.crosses(UPLINK) && flow.endMs >= burstMs && flow.endMs < burstMs + 2000));
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  /** Diagnostics are computed beside the inference, so they must not depend on its result. */
  @Test
  void anAlarmAtStartUpLeavesTheDiagnosticsOfItsWindow() {
    fabric.runWindows(1, slowLink(UPLINK));
    int previousCount = 0;
    while (fabric.listAlarmChanges().isEmpty() && fabric.verdicts.size() < 20) {
      previousCount = getDiagnostics().uncoveredLinkCount();
      fabric.runWindows(1, slowLink(UPLINK));
    }
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(getDiagnostics().uncoveredLinkCount()).isLessThanOrEqualTo(previousCount);
  }

  @Test
  void atStartUpNamesACoreLinkButNotASlowHost() {
    fabric.runWindows(20, slowLink(UPLINK).andThen(slowFlows(flow -> flow.hasHost(HOST))));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(getDiagnostics().slowHosts()).containsExactly(HOST_LINK);
    assertThat(getFindings().suspects())
        .extracting(Findings.Suspect::links)
        .contains(List.of(HOST_LINK));
  }

  @Test
  void keepsOneAlarmForAFlappingLinkUntilItRecovers() {
    warmUp();
    for (int flap = 0; flap < 3; flap++) {
      fabric.runWindows(2, slowLink(UPLINK)).runWindows(10, HEALTHY);
    }
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(fabric.runWindows(12, HEALTHY).listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " RECOVERED");
  }

  @Test
  void supersedesTheAlarmOfADrainedLink() {
    warmUp().runWindows(TestFabric.ALARM_WINDOWS, slowLink(UPLINK)).drainUplink(2, 1);
    assertThat(fabric.runWindows(5, HEALTHY).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
    assertThat(fabric.runWindows(1, HEALTHY).listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " DRAINED");
  }

  @Test
  void raisesNothingWhileWindowsAreIncomplete() {
    warmUp().silentRack = 5;
    assertThat(fabric.runWindows(6, slowLink(UPLINK)).listAlarmChanges()).isEmpty();
    fabric.silentRack = -1;
    assertThat(fabric.runWindows(4, slowLink(UPLINK)).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
  }

  @Test
  void publishesIndistinguishableLinksAsOneSuspect() {
    fabric.statedHash = EcmpHash.OPAQUE;
    fabric.reportsInterfaces = false;
    assertThat(warmUp().runWindows(6, slowLink(UPLINK)).listAlarmChanges()).isEmpty();
    assertThat(getFindings().suspects())
        .singleElement()
        .satisfies(
            suspect ->
                assertThat(suspect.links()).hasSize(TestFabric.SPINE_COUNT).contains(UPLINK));
  }

  @Test
  void resolvesAnOpaqueHashByReportedInterfaces() {
    fabric.statedHash = EcmpHash.OPAQUE;
    assertThat(warmUp().runWindows(4, slowLink(UPLINK)).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
  }

  @Test
  void distrustsSwitchesWithAWrongSeed() {
    fabric.statedSeedOffset = 99;
    assertThat(warmUp().runWindows(4, slowLink(UPLINK)).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
    assertThat(getDiagnostics().contradictionCount()).isEqualTo(TestFabric.RACK_COUNT);
  }

  @Test
  void countsAFlowThatSeveralSwitchesExportOnce() {
    fabric.spinesExport = true;
    warmUp();
    assertThat(getDiagnostics().records().scored()).isEqualTo(1500);
    assertThat(getDiagnostics().records().redundant()).isGreaterThan(1000);
  }

  @Test
  void endsAnAlarmWhoseIdIsGivenToAnotherCable() {
    fabric.promoteConfirmedFaults();
    String newId = "host" + (Integer.parseInt(HOST_LINK.substring("host".length())) + 1);
    warmUp().runWindows(5, slowLink(HOST_LINK)).hostLinkIdOffset = 1;
    assertThat(fabric.runWindows(1, slowLink(HOST_LINK)).listAlarmChanges())
        .startsWith(HOST_LINK + " raised", HOST_LINK + " DRAINED");
    assertThat(fabric.runWindows(5, slowLink(HOST_LINK)).listAlarmChanges())
        .hasSize(3)
        .endsWith(newId + " raised");
  }

  @Test
  void carriesAlarmsAndBaselinesOverATopologyChange() {
    fabric.promoteConfirmedFaults();
    warmUp().runWindows(2, slowLink(UPLINK)).idleHostCount = 3;
    fabric.runWindows(4, slowLink(UPLINK).andThen(slowLink(HOST_LINK)));
    assertThat(fabric.listAlarmChanges())
        .containsExactly(UPLINK + " raised", HOST_LINK + " raised");
    fabric.removedLink = UPLINK;
    assertThat(fabric.runWindows(23, slowLink(HOST_LINK)).listAlarmChanges()).hasSize(2);
    assertThat(fabric.runWindows(1, slowLink(HOST_LINK)).listAlarmChanges())
        .endsWith(UPLINK + " DRAINED");
  }

  @ParameterizedTest
  @CsvSource({"MURMUR3, 3, 1", "OPAQUE, 10, 1", "MURMUR3, 2, 2"})
  void resultDependsOnNeitherWorkersNorOrderOfArrival(
      EcmpHash statedHash, int workerCount, int modelLagWindows) {
    TestFabric split = new TestFabric();
    split.workerCount = workerCount;
    for (TestFabric run : List.of(fabric, split)) {
      run.statedHash = statedHash;
      run.spinesExport = true;
      run.settings = AnalysisSettings.withDefaults(null, null, null, null, modelLagWindows);
      run.runWindows(8, HEALTHY).runWindows(4, slowLink(UPLINK).andThen(slowLink(HOST_LINK)));
      run.drainUplink(3, 0);
      run.runWindows(2, HEALTHY).idleHostCount = 2;
      run.runWindows(2, HEALTHY);
    }
    assertThat(fabric.listAlarmChanges()).isNotEmpty();
    assertThat(split.verdicts)
        .extracting(Verdict::window)
        .isEqualTo(fabric.verdicts.stream().map(Verdict::window).toList());
    assertThat(split.checkpoint).isEqualTo(fabric.checkpoint);
  }

  private TestFabric warmUp() {
    return fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
  }

  private Findings getFindings() {
    return fabric.verdicts.getLast().window().findings();
  }

  private Diagnostics getDiagnostics() {
    return fabric.verdicts.getLast().details().diagnostics();
  }
}
