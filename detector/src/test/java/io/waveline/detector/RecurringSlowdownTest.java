package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecurringSlowdownTest {
  private static final String UPLINK = TestFabric.getUplinkId(2, 1);

  @Test
  void judgesASecondSlowdownOnceItsLoadWouldHaveBeenExported() {
    TestFabric fabric = runTwoSlowdowns();
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric)).isEmpty();

    assertThat(AdvisoryTest.listAdvisoryChanges(fabric.runWindows(3, HEALTHY)))
        .containsExactly("SUSPECTED_FAULT [" + UPLINK + "] raised");
  }

  @Test
  @ExpectedFailure(bug = "brief-faults", message = "alarms and confirmed advisories")
  void confirmsASecondSlowdownOfFiveSeconds() {
    TestFabric fabric = runTwoSlowdowns().runWindows(3, HEALTHY);

    assertThat(
            Stream.concat(fabric.listAlarmChanges().stream(), fabric.listConfirmedLinks().stream()))
        .as("alarms and confirmed advisories")
        .singleElement()
        .isIn(UPLINK, UPLINK + " raised");
  }

  private static TestFabric runTwoSlowdowns() {
    TestFabric fabric = new TestFabric().runWindows(16, HEALTHY);
    // The first slowdown stays below the score for an alarm.
    fabric.runWindows(1, slowFlows(flow -> sendsDataUp(flow) && flow.key.sourcePort() % 10 == 0));
    return fabric.runWindows(2, HEALTHY).runWindows(1, slowFlows(flow -> sendsDataUp(flow)));
  }

  private static boolean sendsDataUp(TestFabric.Flow flow) {
    return flow.source / TestFabric.HOSTS_PER_RACK == 2 && flow.sendsDataOver(UPLINK);
  }
}
