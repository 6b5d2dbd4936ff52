package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static io.waveline.detector.TestFabric.SPINE_COUNT;
import static io.waveline.detector.TestFabric.getUplinkId;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.forwarding.Ecmp;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flows that a drain has moved off a faulty uplink still back off on their new uplink. */
@Tag("integration")
final class ReroutedFlowsTest {
  private static final int RACK = 2;
  private static final int FAULTY_SPINE = 1;

  private final TestFabric fabric = new TestFabric();

  /** With reversed next hops, the stated hash gives the slow flows a healthy earlier uplink. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void raisesNoAlarmForTheNewUplinkWhetherOrNotTheHashIsContradicted(boolean isReversed) {
    assertOnlyTheDrainedUplinkHasAnAlarm(isReversed);
  }

  @Test
  void tracesTheEarlierPathWithTheAddressesOfTheFlow() {
    fabric.hasManagementAddresses = true;
    assertOnlyTheDrainedUplinkHasAnAlarm(false);
  }

  private void assertOnlyTheDrainedUplinkHasAnAlarm(boolean isReversed) {
    fabric.reversedRack = isReversed ? RACK : -1;
    int faultyIndex = isReversed ? SPINE_COUNT - 1 - FAULTY_SPINE : FAULTY_SPINE;
    Predicate<TestFabric.Flow> hasMetFault =
        flow ->
            flow.source / HOSTS_PER_RACK == RACK
                && flow.destination / HOSTS_PER_RACK != RACK
                && Ecmp.selectMember(fabric.rackHash.applyAsInt(RACK, flow.key), SPINE_COUNT)
                    == faultyIndex;
    String faultyLink = getUplinkId(RACK, FAULTY_SPINE);
    Consumer<TestFabric.Flow> downwardFault =
        flow ->
            flow.isStalled =
                flow.destination / HOSTS_PER_RACK == RACK && flow.sendsDataOver(faultyLink);
    fabric.runWindows(12, HEALTHY).runWindows(6, downwardFault.andThen(addBackoff(hasMetFault)));
    assertThat(fabric.listAlarmChanges()).containsExactly(faultyLink + " raised");

    // Only the rack avoids the link, so the fault still blocks the flows toward it.
    fabric.drainUplink(RACK, FAULTY_SPINE);
    fabric.setSpineRouteStated(FAULTY_SPINE, RACK, true);
    Predicate<TestFabric.Flow> hasMoved =
        hasMetFault.and(flow -> flow.sendsDataOver(getUplinkId(RACK, 0)));
    fabric.runWindows(2, downwardFault).runWindows(8, downwardFault.andThen(addBackoff(hasMoved)));

    assertThat(fabric.listAlarmChanges()).containsExactly(faultyLink + " raised");
  }

  private static Consumer<TestFabric.Flow> addBackoff(Predicate<TestFabric.Flow> isAffected) {
    return flow -> flow.durationMs += isAffected.test(flow) ? 1_400 : 0;
  }
}
