package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One uplink of a leaf adds latency, while the flows over its three other uplinks are healthy. */
final class DominantHostTest {
  private static final String UPLINK = "t2-s0-0";

  @Test
  void raisesTheAlarmOfAnUplinkThatSeveralHostsUse() {
    assertAlarmIsRaised(/* idleHosts= */ List.of(9, 10, 11));
  }

  @Test
  @ExpectedFailure(bug = "dominant-host", message = "h7-0, " + UPLINK)
  void raisesTheAlarmOfAnUplinkThatOnlyOneHostUses() {
    assertAlarmIsRaised(/* idleHosts= */ List.of(6, 8, 9, 10, 11));
  }

  private static void assertAlarmIsRaised(List<Integer> idleHosts) {
    Consumer<RedundantFabric.Flow> traffic =
        flow ->
            flow.isExported =
                !idleHosts.contains(flow.source) && !idleHosts.contains(flow.destination);
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.flowsPerWindow = 1_400;

    fabric
        .runWindows(12, traffic)
        .runUntilAlarmChange(traffic.andThen(RedundantFabric.delayLink(UPLINK)));

    assertThat(fabric.listAlarmChanges())
        .as("alarms, with the advisories %s", fabric.listAdvisories())
        .containsExactly(UPLINK + " raised");
  }
}
