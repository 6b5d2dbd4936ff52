package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.fabric.EcmpHash;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.LinkExplanation;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("integration")
class WrongInputsTest {
  private static final String UPLINK = TestFabric.getUplinkId(2, 1);

  private final TestFabric fabric = new TestFabric();

  @Test
  void namesAllUplinksOfASwitchWhoseIfindexesAreOffByOne() {
    fabric.statedHash = EcmpHash.OPAQUE;
    renumberEgress(ifindex -> ifindex == 0 ? 0 : ifindex + 1);
    fabric.runWindows(12, HEALTHY).runWindows(8, WrongInputsTest::stallUpwardFlow);
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric))
        .isEqualTo(
            AdvisoryTest.listConfirmationChanges(
                "LINK_SET [rack2-spine0, rack2-spine1, rack2-spine2, rack2-spine3]"));
    assertThat(fabric.listProblemSubjects(InputProblem.Kind.CONTRADICTED_PORTS))
        .containsExactly("rack2");
  }

  @Test
  void namesBothLinksWhoseInterfacesAreExchangedAtOneEnd() {
    renumberEgress(ifindex -> Map.of(102, 103, 103, 102).getOrDefault(ifindex, ifindex));
    fabric
        .runWindows(12, HEALTHY)
        .runWindows(8, flow -> flow.isStalled = flow.sendsDataOver(UPLINK));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric))
        .isEqualTo(AdvisoryTest.listConfirmationChanges("LINK_SET [rack2-spine1, rack2-spine2]"));
  }

  @Test
  void ignoresInterfacesOfAnotherNumbering() {
    renumberEgress(ifindex -> ifindex + 5000);
    assertThat(fabric.runWindows(12, HEALTHY).runWindows(4, slowLink(UPLINK)).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
    assertThat(fabric.listProblemSubjects(InputProblem.Kind.CONTRADICTED_PORTS)).isEmpty();
  }

  @Test
  void statesThatNoInterfaceConfirmsALinksPosition() {
    fabric.reportsInterfaces = false;
    assertThat(raiseAlarm().caveat())
        .contains("ECMP group", "rack2-spine0, rack2-spine2, rack2-spine3.");
    assertThat(fabric.listProblemSubjects(InputProblem.Kind.UNCONFIRMED_ECMP_ORDER))
        .hasSize(TestFabric.RACK_COUNT);
  }

  /** The hardware's order is the reverse, so the flows that are traced to spine1 take spine2. */
  @Test
  void advisesAgainstDrainingALinkThatReversedNextHopsMayHaveNamed() {
    fabric.reportsInterfaces = false;
    fabric
        .runWindows(12, HEALTHY)
        .runWindows(TestFabric.BLOCKING_ALARM_WINDOWS, WrongInputsTest::stallUpwardFlow);
    assertUnverifiedAlarm(TestFabric.getUplinkId(2, 2));
  }

  @Test
  void advisesADrainOnceTheOperatorHasVerifiedTheOrder() {
    LongFlows.addSlices(fabric);
    fabric.reportsInterfaces = false;
    fabric.isEcmpVerified = true;
    AlarmChange alarm = raiseAlarm();
    assertThat(alarm.safeToDrain()).as(alarm.drainReason()).isTrue();
    assertThat(alarm.caveat()).isNull();
    assertThat(fabric.listProblemSubjects(InputProblem.Kind.UNCONFIRMED_ECMP_ORDER)).isEmpty();
  }

  /** The alarm's caveat has the faulty link, and no later window calls the drain safe. */
  private void assertUnverifiedAlarm(String faultyLink) {
    List<AlarmChange> alarms =
        fabric.runWindows(3, HEALTHY).verdicts.stream()
            .flatMap(verdict -> verdict.alarmChanges().stream())
            .toList();
    assertThat(alarms).hasSize(1);
    AlarmChange alarm = alarms.getFirst();
    assertThat(alarm.caveat()).contains(faultyLink);
    assertThat(alarm.safeToDrain()).isFalse();
    assertThat(alarm.drainReason()).contains("not marked as verified");
    assertThat(fabric.verdicts.stream().flatMap(verdict -> verdict.details().links().stream()))
        .filteredOn(link -> link.link().equals(alarm.link()))
        .extracting(LinkExplanation::safeToDrain)
        .containsOnly(false);
  }

  /** The two fabrics have the same inventory and routes, so no verdict is right for both. */
  @Test
  void receivesTheSameMessagesFromAFaultAndFromItsSiblingBehindReversedNextHops() {
    TestFabric reversed = new TestFabric();
    reversed.reversedRack = 2;
    String sibling = TestFabric.getUplinkId(2, 2);

    assertThat(exportUpwardFault(reversed, sibling))
        .containsExactlyElementsOf(exportUpwardFault(fabric, UPLINK));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  /** Returns the racks' messages, without interfaces, of a window during a fault of rack 2. */
  private static List<byte[]> exportUpwardFault(TestFabric faulty, String uplink) {
    Consumer<TestFabric.Flow> fault =
        flow ->
            flow.isStalled =
                flow.source / TestFabric.HOSTS_PER_RACK == 2 && flow.sendsDataOver(uplink);
    faulty.reportsInterfaces = false;
    List<TestFabric.Flow> flows =
        faulty
            .runWindows(12, HEALTHY)
            .runWindows(TestFabric.BLOCKING_ALARM_WINDOWS, fault)
            .createFlows(1500, fault);
    return IntStream.range(0, TestFabric.RACK_COUNT)
        .boxed()
        .flatMap(rack -> faulty.exportFlows(rack, flows).stream())
        .toList();
  }

  @Test
  void hasNoCaveatForAReportedLink() {
    assertThat(raiseAlarm().caveat()).isNull();
    assertThat(fabric.listProblemSubjects(InputProblem.Kind.UNCONFIRMED_ECMP_ORDER)).isEmpty();
  }

  @Test
  void keepsTheAlarmOfALinkThatLeavesTheInventoryForThirtySeconds() {
    raiseAlarm();
    fabric.removedLink = UPLINK;
    fabric.runWindows(6, slowLink(UPLINK)).removedLink = "";
    assertThat(fabric.runWindows(30, slowLink(UPLINK)).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
    assertThat(fabric.runWindows(20, HEALTHY).listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " RECOVERED");
  }

  @Test
  void keepsTheAlarmWhileTheFeedWithdrawsARackForThirtySeconds() {
    raiseAlarm();
    fabric.setRackRoutesStated(2, false);
    fabric.runWindows(6, slowLink(UPLINK)).setRackRoutesStated(2, true);
    assertThat(fabric.runWindows(30, slowLink(UPLINK)).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
  }

  @Test
  void explainsTunneledFlowsWhoseRepliesLeaveTheTracedAckPath() {
    fabric.destinationPorts = new int[] {4789};
    Random replyHashes = new Random(1);
    fabric
        .runWindows(12, HEALTHY)
        .runWindows(
            8,
            TestFabric.slowFlows(
                flow ->
                    flow.source / TestFabric.HOSTS_PER_RACK == 2
                        ? flow.sendsDataOver(UPLINK)
                        : (flow.destination / TestFabric.HOSTS_PER_RACK == 2
                            && replyHashes.nextInt(TestFabric.SPINE_COUNT) == 1)));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(listAdvisoryChanges(fabric)).isEmpty();
  }

  @Test
  void blamesNoSwitchForAFaultOnAPathThatTheFeedLacks() {
    withdrawSpineRoutes().runWindows(12, slowLink(UPLINK));
    assertThat(fabric.verdicts)
        .withFailMessage("a healthy switch is reported")
        .allMatch(verdict -> verdict.window().findings().switches().isEmpty());
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .singleElement()
        .asString()
        .startsWith("LINK_SET")
        .contains(UPLINK);
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric.runWindows(24, HEALTHY)).getLast())
        .endsWith("RECOVERED");
  }

  /** The stalled flows share an ACK link, but the fault may be on their unknown data paths. */
  @Test
  void blamesNoAckLinkForFlowsWithoutARoute() {
    fabric.runWindows(12, HEALTHY).setRackRoutesStated(2, false);
    IntStream.range(0, TestFabric.SPINE_COUNT)
        .forEach(spine -> fabric.setSpineRouteStated(spine, 2, true));
    fabric.runWindows(3, HEALTHY);

    fabric.runWindows(
        12,
        flow ->
            flow.isStalled =
                flow.source / TestFabric.HOSTS_PER_RACK == 2 && flow.sendsAcksOver(UPLINK));

    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void blamesAFailingRackSwitchAlthoughTheFeedLacksAPath() {
    withdrawSpineRoutes()
        .runWindows(
            12,
            TestFabric.delayFlows(
                flow ->
                    flow.source / TestFabric.HOSTS_PER_RACK == 2
                        || flow.destination / TestFabric.HOSTS_PER_RACK == 2));
    assertThat(listAdvisoryChanges(fabric)).singleElement().asString().startsWith("SWITCH");
  }

  @Test
  void raisesNoAlarmForTheUplinksOverWhichAWrongSeedSpreadsAFault() {
    fabric.reportsInterfaces = false;
    Random trueHashes = new Random(1);
    String sibling = TestFabric.getUplinkId(2, 2);
    fabric
        .runWindows(12, HEALTHY)
        .runWindows(
            12,
            TestFabric.delayFlows(
                flow ->
                    flow.source / TestFabric.HOSTS_PER_RACK == 2
                        ? ((flow.sendsDataOver(UPLINK) || flow.sendsDataOver(sibling))
                            && trueHashes.nextBoolean())
                        : flow.sendsDataOver(UPLINK)));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(listAdvisoryChanges(fabric))
        .containsExactly(
            "SUSPECTED_FAULT [rack2-spine1] raised",
            "SUSPECTED_FAULT [rack2-spine1] ALARMED",
            "LINK_SET [rack2-spine1, rack2-spine2] raised");
  }

  @Test
  void advisesAgainstDrainingTheSiblingOfAnUpwardFaultIfTheStatedRoutesPermuteTheUplinks() {
    fabric.reportsInterfaces = false;
    fabric.stateReversedUplinks(2);
    fabric
        .runWindows(12, HEALTHY)
        .runWindows(
            TestFabric.BLOCKING_ALARM_WINDOWS,
            flow ->
                flow.isStalled =
                    flow.source / TestFabric.HOSTS_PER_RACK == 2 && flow.sendsDataOver(UPLINK));
    assertUnverifiedAlarm(UPLINK);
  }

  @Test
  void advisesAgainstDrainingASiblingAfterTheFeedMissedAReordering() {
    fabric.reportsInterfaces = false;
    fabric.runWindows(12, HEALTHY).reversedRack = 2;
    fabric.runWindows(TestFabric.BLOCKING_ALARM_WINDOWS, WrongInputsTest::stallUpwardFlow);
    assertUnverifiedAlarm(UPLINK);
  }

  @Test
  void namesAnotherKindOfFaultOnAnUnconfirmedSibling() {
    fabric.reportsInterfaces = false;
    String sibling = TestFabric.getUplinkId(2, 2);
    fabric
        .runWindows(12, HEALTHY)
        .runWindows(
            12,
            slowLink(UPLINK)
                .andThen(
                    flow ->
                        flow.isStalled =
                            flow.source / TestFabric.HOSTS_PER_RACK == 2
                                && flow.sendsDataOver(sibling)));
    assertThat(fabric.listAlarmChanges())
        .containsExactlyInAnyOrder(UPLINK + " raised", sibling + " raised");
  }

  @Test
  @ExpectedFailure(bug = "known-13", message = "alarms of healthy links")
  void raisesNoAlarmForAHealthySiblingBehindReversedNextHops() {
    fabric.reversedRack = 2;

    exportUpwardFault(fabric, UPLINK);

    assertThat(fabric.listAlarmChanges())
        .as("alarms of healthy links")
        .isSubsetOf(UPLINK + " raised");
  }

  private TestFabric withdrawSpineRoutes() {
    fabric.runWindows(24, HEALTHY);
    IntStream.range(0, TestFabric.RACK_COUNT)
        .forEach(rack -> fabric.setSpineRouteStated(1, rack, false));
    return fabric.runWindows(3, HEALTHY);
  }

  private AlarmChange raiseAlarm() {
    fabric.runWindows(12, HEALTHY).runWindows(4, slowLink(UPLINK));
    return fabric.verdicts.stream()
        .flatMap(verdict -> verdict.alarmChanges().stream())
        .findFirst()
        .orElseThrow();
  }

  private void renumberEgress(IntUnaryOperator mapping) {
    fabric.rackExport =
        (rack, record, writer) -> {
          record.egressIfindex =
              rack == 2 ? mapping.applyAsInt(record.egressIfindex) : record.egressIfindex;
          writer.addRecord(record);
        };
  }

  private static void stallUpwardFlow(TestFabric.Flow flow) {
    flow.isStalled = flow.source / TestFabric.HOSTS_PER_RACK == 2 && flow.sendsDataOver(UPLINK);
  }
}
