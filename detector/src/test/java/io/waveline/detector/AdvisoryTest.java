package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.EcmpHash;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("integration")
class AdvisoryTest {
  private static final String UPLINK = TestFabric.getUplinkId(2, 1);
  private static final String UPLINK_SET =
      "LINK_SET [rack2-spine0, rack2-spine1, rack2-spine2, rack2-spine3]";

  private final TestFabric fabric = new TestFabric();

  /** Returns the changes of an advisory that is raised, and later confirmed. */
  static List<String> listConfirmationChanges(String advisory) {
    return List.of(advisory + " raised", advisory + " CONFIRMED", advisory + " raised");
  }

  /** Returns each advisory change so far as its cause, its links, and "raised" or the reason. */
  static List<String> listAdvisoryChanges(TestFabric fabric) {
    return fabric.verdicts.stream()
        .flatMap(verdict -> verdict.advisoryChanges().stream())
        .map(
            change ->
                change.cause()
                    + " "
                    + change.links()
                    + " "
                    + (change.reason() == null ? "raised" : change.reason()))
        .toList();
  }

  @Test
  void keepsOneAdvisoryForAFlappingSetUntilItRecovers() {
    warmUpOpaqueFabric();
    for (int flap = 0; flap < 3; flap++) {
      fabric.runWindows(6, slowLink(UPLINK)).runWindows(9, HEALTHY);
    }
    assertThat(listAdvisoryChanges(fabric)).containsExactly(UPLINK_SET + " raised");
    assertThat(listAdvisoryChanges(fabric.runWindows(14, HEALTHY)))
        .containsExactly(UPLINK_SET + " raised", UPLINK_SET + " RECOVERED");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void endsAnAdvisoryWhoseLinkIdPassesToAnotherCable() {
    Consumer<TestFabric.Flow> slowHost = TestFabric.slowFlows(flow -> flow.crosses("host5"));
    fabric.runWindows(14, HEALTHY).runWindows(10, slowHost).hostLinkIdOffset = 1;

    assertThat(listAdvisoryChanges(fabric.runWindows(1, slowHost)))
        .containsExactly("HOST_OR_LINK [host5] raised", "HOST_OR_LINK [host5] DRAINED");
    assertThat(listAdvisoryChanges(fabric.runWindows(10, slowHost)))
        .hasSize(3)
        .endsWith("HOST_OR_LINK [host6] raised");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void raisesNoAdvisoryForAnImpairmentOfTenSeconds() {
    warmUpOpaqueFabric()
        .runWindows(2, flow -> flow.isStalled = flow.crosses(UPLINK))
        .runWindows(8, HEALTHY);
    assertThat(listAdvisoryChanges(fabric)).isEmpty();
  }

  @Test
  void neverLearnsTheFaultOfASetAndRaisesItsAlarmOnceInterfacesAreReported() {
    warmUpOpaqueFabric().runWindows(60, slowLink(UPLINK)).idleHostCount = 2;
    fabric.runWindows(70, slowLink(UPLINK)).reportsInterfaces = true;
    assertThat(fabric.runWindows(3, slowLink(UPLINK)).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
    assertThat(listAdvisoryChanges(fabric))
        .containsExactly(
            UPLINK_SET + " raised",
            UPLINK_SET + " RELOCALIZED",
            "SUSPECTED_FAULT [" + UPLINK + "] raised",
            "SUSPECTED_FAULT [" + UPLINK + "] ALARMED");
  }

  @Test
  void namesACoveredLinkInIncompleteWindowsAndRaisesItsAlarmInTheFirstCompleteOne() {
    fabric.runWindows(12, HEALTHY).silentRack = 5;
    String advisory = "INCOMPLETE_WINDOW [" + UPLINK + "]";
    assertThat(listAdvisoryChanges(fabric.runWindows(30, slowLink(UPLINK))))
        .containsExactly(advisory + " raised");
    assertThat(fabric.listAlarmChanges()).isEmpty();
    fabric.silentRack = -1;
    while (fabric.verdicts.getLast().window().coverage() < 0.95) {
      fabric.runWindows(1, slowLink(UPLINK));
    }
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(listAdvisoryChanges(fabric))
        .containsExactly(advisory + " raised", advisory + " ALARMED");
  }

  @Test
  void supersedesNoAlarmInIncompleteWindows() {
    fabric.runWindows(12, HEALTHY).runWindows(4, slowLink(UPLINK)).silentRack = 5;
    assertThat(fabric.runWindows(24, HEALTHY).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
  }

  @Test
  void namesAFailingSwitchOnceWithAllItsLinks() {
    fabric
        .runWindows(12, HEALTHY)
        .runWindows(
            14,
            flow ->
                flow.isStalled =
                    flow.key.sourcePort() % 3 == 0
                        && IntStream.range(0, TestFabric.RACK_COUNT)
                            .anyMatch(rack -> flow.crosses(TestFabric.getUplinkId(rack, 1))));
    String advisory =
        "SWITCH "
            + IntStream.range(0, TestFabric.RACK_COUNT)
                .mapToObj(rack -> TestFabric.getUplinkId(rack, 1))
                .toList();
    assertThat(listAdvisoryChanges(fabric.runWindows(20, HEALTHY)))
        .containsExactly(
            advisory + " raised",
            advisory + " CONFIRMED",
            advisory + " raised",
            advisory + " RECOVERED");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  private TestFabric warmUpOpaqueFabric() {
    fabric.statedHash = EcmpHash.OPAQUE;
    fabric.reportsInterfaces = false;
    return fabric.runWindows(12, HEALTHY);
  }
}
