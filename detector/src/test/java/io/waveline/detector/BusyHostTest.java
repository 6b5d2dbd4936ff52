package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.TestFabric.Flow;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A host has so many flows that half a minute of them fills its sample. */
class BusyHostTest {
  private static final int HOST = 20;

  @Test
  @ExpectedFailure(bug = "W67", message = "alarms of a busy host")
  void namesABlackholeOfOneFlowInAHundred() {
    TestFabric fabric = new TestFabric();
    Random random = new Random(1);
    for (int window = 0; window < 48; window++) {
      for (int index = 0; index < 200; index++) {
        int peer = (index + window) % HOST;
        Flow flow = index % 2 == 0 ? fabric.new Flow(peer, HOST) : fabric.new Flow(HOST, peer);
        flow.isStalled = window >= 24 && random.nextInt(400) < 4;
        fabric.extraFlows.add(flow);
      }
      fabric.runWindows(1, TestFabric.HEALTHY);
    }
    assertThat(fabric.listAlarmChanges())
        .as("alarms of a busy host")
        .containsExactly("host20 raised");
  }
}
