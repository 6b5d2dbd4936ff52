package io.waveline.analysis.detection;

import static io.waveline.analysis.detection.TestFabric.HEALTHY;
import static io.waveline.analysis.detection.TestFabric.delayFlows;
import static io.waveline.analysis.detection.TestFabric.getUplinkId;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class SimultaneousUplinkFaultsTest {
  @Test
  void namesDifferentFaultsOnAllUplinksOfASwitch() {
    assertAlarmOnEachUplink(spine -> 10 << spine);
  }

  @Test
  @ExpectedFailure(bug = "detector G4", message = "alarms for independent faults")
  void namesEqualFaultsOnAllUplinksOfASwitch() {
    assertAlarmOnEachUplink(_ -> 20);
  }

  private static void assertAlarmOnEachUplink(IntUnaryOperator delayMsBySpine) {
    TestFabric fabric = new TestFabric().runWindows(12, HEALTHY);
    fabric.runWindows(
        10,
        flow -> {
          for (int spine = 0; spine < TestFabric.SPINE_COUNT; spine++) {
            String uplink = getUplinkId(2, spine);
            delayFlows(delayMsBySpine.applyAsInt(spine), delayed -> delayed.crosses(uplink))
                .accept(flow);
          }
        });
    assertThat(fabric.listAlarmChanges())
        .withFailMessage("alarms for independent faults: %s", fabric.listAlarmChanges())
        .hasSize(TestFabric.SPINE_COUNT);
  }
}
