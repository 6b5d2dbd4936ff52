package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Evidence and alarms across export gaps, route flaps and topology changes. */
@Tag("integration")
class EvidenceRetentionTest {
  private static final String UPLINK = TestFabric.getUplinkId(2, 1);

  private final TestFabric fabric = new TestFabric().runWindows(24, HEALTHY);

  @Test
  void namesAFaultSoonAfterTheExportGapInWhichItBegan() {
    fabric.silentRack = 2;
    fabric.runWindows(30, slowLink(UPLINK)).silentRack = -1;
    assertThat(fabric.runWindows(6, slowLink(UPLINK)).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
  }

  @Test
  void namesAWeakFaultWhoseRoutesFlap() {
    flapRoutes(12, 1, EvidenceRetentionTest::addRareTimeouts);
    fabric.assertOnlySuspected(UPLINK);
    flapRoutes(TestFabric.LONG_LASTING_WINDOWS / 3, 1, EvidenceRetentionTest::addRareTimeouts);
    fabric.assertPaged(UPLINK);
  }

  @Test
  @ExpectedFailure(bug = "mild-faults", message = "confirmed advisories")
  void confirmsAWeakFaultWhoseRoutesFlapWithinThreeMinutes() {
    flapRoutes(12, 1, EvidenceRetentionTest::addRareTimeouts);
    fabric.assertOnlyConfirmed(UPLINK);
  }

  @Test
  void keepsOneAlarmThroughRouteFlaps() {
    fabric.runWindows(3, slowLink(UPLINK));
    flapRoutes(3, 4, slowLink(UPLINK));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  void namesAWeakFaultWhileHostsAreAdded() {
    for (int window = 0; window < 24; window++) {
      fabric.runWindows(1, EvidenceRetentionTest::addRareTimeouts).idleHostCount++;
    }
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  void keepsAnAlarmWhileTheFeedLacksTheRoutesOfASpine() {
    Consumer<TestFabric.Flow> fault =
        TestFabric.slowFlows(
            flow ->
                flow.sendsDataOver(UPLINK) && flow.destination / TestFabric.HOSTS_PER_RACK == 2);
    fabric.runWindows(4, fault);
    for (boolean isStated : List.of(false, true)) {
      IntStream.range(0, TestFabric.RACK_COUNT)
          .forEach(rack -> fabric.setSpineRouteStated(1, rack, isStated));
      assertThat(fabric.runWindows(20, fault).listAlarmChanges())
          .containsExactly(UPLINK + " raised");
    }
  }

  @Test
  void namesNoLinkOfADataPathWhoseAckPathIsUntraceable() {
    fabric.setRackRoutesStated(2, /* isStated= */ false);
    IntStream.range(0, TestFabric.SPINE_COUNT)
        .forEach(spine -> fabric.setSpineRouteStated(spine, 2, /* isStated= */ true));

    fabric.runWindows(2, HEALTHY);

    fabric.runWindows(
        22,
        flow ->
            flow.durationMs +=
                (flow.destination / TestFabric.HOSTS_PER_RACK == 2
                        && flow.crosses(UPLINK)
                        && !flow.sendsDataOver(UPLINK))
                    ? 1_000
                    : 0);

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric)).isEmpty();
  }

  @Test
  void keepsTheAdvisoryOfAnUnreachableHostWhosePeersGiveUp() {
    for (int callerStride : List.of(1, 25)) {
      fabric.runWindows(
          30,
          flow -> {
            flow.isStalled = flow.destination == 20 && flow.key.sourcePort() % callerStride == 0;
            // A flow that ended long ago is not exported.
            flow.endMs = (flow.hasHost(20) && !flow.isStalled) ? 0 : flow.endMs;
          });
      assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
          .containsExactly("HOST_OR_LINK [host20] raised");
    }
  }

  @Test
  void recoversAfterTheFabricHasLostMostOfItsRecords() {
    fabric
        .runWindows(4, slowLink(UPLINK))
        .runWindows(30, flow -> flow.endMs = flow.key.sourcePort() % 30 == 0 ? flow.endMs : 0);
    assertThat(fabric.listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " RECOVERED");
  }

  /** Gives about three flows a window a timeout, so that an alarm takes several windows. */
  private static void addRareTimeouts(TestFabric.Flow flow) {
    flow.durationMs += (flow.sendsDataOver(UPLINK) && flow.key.sourcePort() % 40 == 0) ? 400 : 0;
  }

  private void flapRoutes(
      int flapCount, int withdrawnWindowCount, Consumer<TestFabric.Flow> fault) {
    for (int flap = 0; flap < flapCount; flap++) {
      fabric.drainUplink(2, 1);
      fabric.runWindows(withdrawnWindowCount, fault).undrainUplink(2, 1);
      fabric.runWindows(2, fault);
    }
  }
}
