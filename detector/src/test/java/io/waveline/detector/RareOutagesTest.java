package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host is unreachable for 5 s at a time, too rarely for one sample to have two outages. */
class RareOutagesTest {
  private static final int HOST = 20;
  private static final String ADVISORY = "HOST_OR_LINK [host20]";

  private final TestFabric fabric = new TestFabric().runWindows(24, HEALTHY);

  /** Runs a period of {@code windowCount} windows, the first of which is the outage. */
  static TestFabric runPeriod(TestFabric fabric, int windowCount) {
    return fabric
        .runWindows(
            1,
            flow -> {
              flow.isStalled = flow.destination == HOST;
              // A flow that ended long ago is not exported.
              flow.endMs = flow.source == HOST ? 0 : flow.endMs;
            })
        .runWindows(windowCount - 1, HEALTHY);
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 22})
  void keepsOneAdvisoryFromTheSecondOutageUntilTheyEnd(int periodWindows) {
    assertThat(listAdvisoryChanges(runPeriod(fabric, periodWindows))).isEmpty();
    for (int period = 0; period < 3; period++) {
      assertThat(listAdvisoryChanges(runPeriod(fabric, periodWindows)))
          .containsExactly(ADVISORY + " raised");
    }
    assertThat(listAdvisoryChanges(fabric.runWindows(40, HEALTHY)))
        .containsExactly(ADVISORY + " raised", ADVISORY + " RECOVERED");
  }

  @Test
  void raisesNothingForOutagesThreeMinutesApart() {
    assertThat(listAdvisoryChanges(runPeriod(runPeriod(fabric, 36), 12))).isEmpty();
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }
}
