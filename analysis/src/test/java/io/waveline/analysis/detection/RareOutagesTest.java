package io.waveline.analysis.detection;

import static io.waveline.analysis.detection.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.analysis.detection.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.analysis.detection.TestFabric.Flow;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host is unreachable for 5 or 10 s at a time, too rarely for one sample to have two outages. */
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

  @ParameterizedTest
  @ValueSource(ints = {14, 22})
  void keepsOneAlarmIfTheHostRetransmitsAfterTheOutages(int periodWindows) {
    for (int period = 0; period < 4; period++) {
      runDeferringPeriod(periodWindows, RareOutagesTest::computeRetryDelayMs);

      assertThat(fabric.listAlarmChanges())
          .isEqualTo(period == 0 ? List.of() : List.of("host20 raised"));
    }
  }

  @Test
  void raisesNoAlarmIfTheHostStartsItsBacklogAfterEachPause() {
    for (int period = 0; period < 3; period++) {
      runDeferringPeriod(14, ageMs -> 100 - ageMs / 100);
    }

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric)).containsExactly(ADVISORY + " raised");
  }

  /** Returns the time from the outage's end to the next retransmission of a SYN of that age. */
  private static long computeRetryDelayMs(long ageMs) {
    return 1000 * (2 * Long.highestOneBit(1 + ageMs / 1000) - 1) - ageMs;
  }

  /**
   * Runs a period with an outage of 10 s. {@code delaysMs} maps the age of a flow at the outage's
   * end to its delay after that end.
   */
  private void runDeferringPeriod(int windowCount, LongUnaryOperator delaysMs) {
    long resumedMs = fabric.getWindowStartMs() + 9000;
    List<Flow> flows =
        fabric.createFlows(3000, HEALTHY).stream().filter(flow -> flow.hasHost(HOST)).toList();
    for (int index = 0; index < flows.size(); index++) {
      Flow flow = flows.get(index);
      long startMs = flow.endMs + index % 2 * 5000L;
      flow.isStalled = flow.destination == HOST;
      flow.endMs =
          flow.isStalled ? startMs + 3000 : resumedMs + delaysMs.applyAsLong(resumedMs - startMs);
    }
    for (int window = 0; window < windowCount; window++) {
      // A flow is exported only in the window of its end.
      fabric.extraFlows.addAll(flows);
      boolean isDown = window < 2;
      fabric.isGenerated = flow -> !isDown || !flow.hasHost(HOST) || flows.contains(flow);
      fabric.runWindows(1, HEALTHY);
    }
  }

  @Test
  void raisesNothingForOutagesThreeMinutesApart() {
    assertThat(listAdvisoryChanges(runPeriod(runPeriod(fabric, 36), 12))).isEmpty();
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }
}
