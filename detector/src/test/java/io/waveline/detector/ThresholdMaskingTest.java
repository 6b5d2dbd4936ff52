package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.scoring.ThresholdTables;
import io.waveline.detector.step.InProcessStep;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The thresholds after a window in which most flows cross one slow link. */
class ThresholdMaskingTest {
  private static final int RACK = 2;
  private static final String UPLINK = TestFabric.getUplinkId(RACK, 1);

  /** 60% of the flows of the window. */
  private static final int EXTRA_FLOW_COUNT = 2250;

  private final TestFabric fabric = new TestFabric().runWindows(12, HEALTHY);

  @Test
  void theFlowsOfEstablishedCausesDoNotLowerTheThresholds() {
    assertThat(fabric.runWindows(TestFabric.ALARM_WINDOWS, slowLink(UPLINK)).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
    runWindowWithSlowMajority();
    assertThat(listThresholdShifts()).containsOnly(0);
  }

  @Test
  void slowFlowsWithoutAnEstablishedCauseLowerTheThresholds() {
    assertThat(listThresholdShifts()).containsOnly(0);
    runWindowWithSlowMajority();
    assertThat(listThresholdShifts()).anyMatch(shift -> shift < 0);
  }

  private void runWindowWithSlowMajority() {
    Stream.generate(() -> fabric.new Flow(RACK * HOSTS_PER_RACK, 0))
        .filter(flow -> flow.sendsDataOver(UPLINK))
        .limit(EXTRA_FLOW_COUNT)
        .forEach(fabric.extraFlows::add);
    fabric.runWindows(1, slowLink(UPLINK));
  }

  /** Returns the shift of each entry in the threshold table of the next window. */
  private List<Integer> listThresholdShifts() {
    byte[] model = new InProcessStep(fabric.createContext(), fabric.checkpoint).getModel();
    return ThresholdTables.listShifts(CountQuery.decode(model).thresholds());
  }
}
