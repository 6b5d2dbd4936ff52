package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A rack forwards differently than its feed reports with a verified order, as FRR's kernel can. Its
 * records have egress interfaces.
 */
@Tag("integration")
final class MisreportedNextHopsTest {
  private static final int RACK = 2;
  private static final String UPLINK = TestFabric.getUplinkId(RACK, 1);

  private final TestFabric fabric = new TestFabric();

  @BeforeEach
  void verifyOrder() {
    fabric.isEcmpVerified = true;
  }

  @Test
  void namesOnlyTheFaultyUplinkIfTheGroupHasAnotherOrder() {
    fabric.reversedRack = RACK;

    assertOnlyTheFaultyUplinkHasAnAlarm();
  }

  @Test
  void namesOnlyTheFaultyUplinkIfTheGroupHasLostAMember() {
    fabric.drainUplink(RACK, 3);
    fabric.setRackRoutesStated(RACK, true);

    assertOnlyTheFaultyUplinkHasAnAlarm();
  }

  private void assertOnlyTheFaultyUplinkHasAnAlarm() {
    fabric
        .runWindows(14, HEALTHY)
        .runWindows(
            12,
            flow ->
                flow.isStalled =
                    flow.source / HOSTS_PER_RACK == RACK && flow.sendsDataOver(UPLINK));

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }
}
