package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.getUplinkId;
import static io.waveline.detector.TestFabric.slowFlows;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.detector.baseline.FabricRates;
import io.waveline.fabric.EcmpHash;
import io.waveline.window.verdict.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A real fault has an alarm on its own link, on no other, and for as long as it lasts. */
@Tag("integration")
class LocalizationTest {
  private static final int WARM_UP_WINDOWS = 12;
  private static final String UPLINK = getUplinkId(2, 1);

  private final TestFabric fabric = new TestFabric();

  @Test
  void namesTwoFaultsOnOneSwitch() {
    String otherUplink = getUplinkId(2, 3);
    warmUp().runWindows(6, slowLink(UPLINK).andThen(slowLink(otherUplink)));
    assertThat(fabric.listAlarmChanges())
        .containsExactlyInAnyOrder(UPLINK + " raised", otherUplink + " raised");
  }

  @Test
  void reportsAFailingSpineAsOneFindingUntilItRecovers() {
    warmUp().runWindows(2, slowFlows(flow -> crossesSpine(flow, 1)));
    assertThat(fabric.verdicts.getLast().window().findings().switches())
        .containsExactly(new Findings.SlowSwitch("spine1", TestFabric.RACK_COUNT));
    fabric.runWindows(6, slowFlows(flow -> crossesSpine(flow, 1))).runWindows(4, HEALTHY);
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void blamesNoSiblingForABlackholeBehindOpaqueHashes() {
    fabric.statedHash = EcmpHash.OPAQUE;
    warmUp().runWindows(10, flow -> flow.isStalled = flow.crosses(UPLINK));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  void blamesNoLinkForFlowsThatWereMovedOffABlackhole() {
    fabric.reportsInterfaces = false;
    List<Flow> blockedFlows = new ArrayList<>();
    Consumer<Flow> blackhole =
        flow -> {
          flow.isStalled = flow.crosses(UPLINK);
          if (flow.isStalled) {
            blockedFlows.add(flow);
          }
        };
    warmUp().runWindows(TestFabric.BLOCKING_ALARM_WINDOWS, blackhole).drainUplink(2, 1);
    fabric.runWindows(4, HEALTHY);
    blockedFlows.removeIf(flow -> !flow.sendsDataOver(getUplinkId(2, 2)));
    for (int window = 0; window < 4; window++) {
      for (int index = window; index < blockedFlows.size(); index += 4) {
        Flow flow = blockedFlows.get(index);
        flow.isStalled = false;
        flow.durationMs = 900;
        flow.endMs = fabric.getWindowStartMs() + index * 371L % 3500;
        fabric.extraFlows.add(flow);
      }
      fabric.runWindows(1, HEALTHY);
    }
    assertThat(blockedFlows).hasSizeGreaterThan(30);
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised", UPLINK + " DRAINED");
  }

  @Test
  void blamesNoSiblingBehindAWrongSeedThatNoInterfaceReveals() {
    fabric.statedSeedOffset = 99;
    fabric.reportsInterfaces = false;
    assertThat(warmUp().runWindows(8, slowLink(UPLINK)).listAlarmChanges()).isEmpty();
  }

  @Test
  void namesOnlyTheUplinksOfASwitchWhoseWrongSeedSpreadsABlackhole() {
    fabric.reportsInterfaces = false;
    warmUp();
    for (int window = 0; window < 8; window++) {
      // The flows within the rack show that its switch works.
      for (int index = 0; index < 180; index++) {
        fabric.extraFlows.add(fabric.new Flow(12 + index % 6, 12 + (index + 1) % 6));
      }
      fabric.runWindows(
          1,
          flow ->
              flow.isStalled =
                  flow.source / TestFabric.HOSTS_PER_RACK == 2
                      && flow.destination / TestFabric.HOSTS_PER_RACK != 2
                      && flow.key.sourcePort() % TestFabric.SPINE_COUNT == 0);
    }

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .isEqualTo(
            AdvisoryTest.listConfirmationChanges(
                "LINK_SET [rack2-spine0, rack2-spine1, rack2-spine2, rack2-spine3]"));
  }

  @Test
  void keepsTiedLinksOneSuspectForLongerThanBaselinesRemember() {
    fabric.statedHash = EcmpHash.OPAQUE;
    fabric.reportsInterfaces = false;
    // In the first minute, peer groups still learn windows in which many flows are slow.
    warmUp().runWindows(4, HEALTHY).runWindows(FabricRates.MEMORY_WINDOWS + 30, slowLink(UPLINK));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts.getLast().window().findings().suspects())
        .singleElement()
        .satisfies(
            suspect ->
                assertThat(suspect.links()).hasSize(TestFabric.SPINE_COUNT).contains(UPLINK));
  }

  @Test
  void recognizesADrainInOneDirection() {
    warmUp().runWindows(3, slowLink(UPLINK)).runWindows(1, HEALTHY).avoidSpine(1);
    assertThat(fabric.runWindows(8, HEALTHY).listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " DRAINED");
  }

  @Test
  void closesTheAlarmOfASteadyFaultWithinAMinuteOfItsRepair() {
    warmUp().runWindows(16, slowLink(UPLINK)).runWindows(10, HEALTHY);
    assertThat(fabric.listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " RECOVERED");
  }

  @Test
  void keepsTheAlarmOfAFaultThatBecomesWeak() {
    warmUp().runWindows(3, slowLink(UPLINK));
    fabric.runWindows(
        24, slowFlows(flow -> flow.crosses(UPLINK) && flow.key.sourcePort() % 50 == 0));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  private TestFabric warmUp() {
    return fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
  }

  private static boolean crossesSpine(Flow flow, int spine) {
    return IntStream.range(0, TestFabric.RACK_COUNT)
        .anyMatch(rack -> flow.crosses(getUplinkId(rack, spine)));
  }
}
