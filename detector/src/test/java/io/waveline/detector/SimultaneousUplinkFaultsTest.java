package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.delayFlows;
import static io.waveline.detector.TestFabric.getUplinkId;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class SimultaneousUplinkFaultsTest {
  @Test
  void namesDifferentFaultsOnAllUplinksOfASwitch() {
    assertThat(delayEachUplink(spine -> 10 << spine).listAlarmChanges())
        .hasSize(TestFabric.SPINE_COUNT);
  }

  /** A failing rack switch slows nearly the same flows. */
  @Test
  void raisesOneAdvisoryForEqualFaultsOnAllUplinksOfASwitch() {
    TestFabric fabric = delayEachUplink(_ -> 20);

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .singleElement()
        .asString()
        .startsWith("SWITCH")
        .endsWith("rack2-spine0, rack2-spine1, rack2-spine2, rack2-spine3] raised");
  }

  private static TestFabric delayEachUplink(IntUnaryOperator delayMsBySpine) {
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
    return fabric;
  }
}
