package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowFlows;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecurringSlowdownTest {
  private static final String UPLINK = TestFabric.getUplinkId(2, 1);

  @Test
  void judgesASecondSlowdownOnceItsLoadWouldHaveBeenExported() {
    TestFabric fabric = new TestFabric().runWindows(16, HEALTHY);
    // The first slowdown stays below the score for an alarm.
    fabric.runWindows(1, slowFlows(flow -> sendsDataUp(flow) && flow.key.sourcePort() % 10 == 0));
    fabric.runWindows(2, HEALTHY).runWindows(1, slowFlows(flow -> sendsDataUp(flow)));
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric)).isEmpty();

    assertThat(AdvisoryTest.listAdvisoryChanges(fabric.runWindows(3, HEALTHY)))
        .containsExactly("SUSPECTED_FAULT [" + UPLINK + "] raised");
    assertThat(fabric.listAlarmChanges()).as("alarms of a slowdown of 5 s").isEmpty();
  }

  private static boolean sendsDataUp(TestFabric.Flow flow) {
    return flow.source / TestFabric.HOSTS_PER_RACK == 2 && flow.sendsDataOver(UPLINK);
  }
}
