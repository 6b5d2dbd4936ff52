package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Mild faults, and the variation of healthy hosts that resembles them. */
@Tag("integration")
class SensitivityTest {
  private static final int MATURE_WINDOWS = 28;
  private static final int HOST = 20;
  private static final String HOST_LINK = "host" + HOST;

  private final TestFabric fabric = new TestFabric();
  private final Random random = new Random(1);

  @Test
  void namesAFaultWhoseFlowsAreFasterThanThePacedOnes() {
    Consumer<Flow> pacing = flow -> flow.durationMs *= random.nextInt(5) == 0 ? 100 : 1;
    String uplink = TestFabric.getUplinkId(2, 1);
    fabric.runWindows(12, pacing);
    fabric.runWindows(8, pacing.andThen(slowShare(uplink, 0.2, 6)));
    assertThat(fabric.listAlarmChanges()).containsExactly(uplink + " raised");
  }

  @Test
  void namesAHostLinkThatSlowsAFewFlowsSteadily() {
    fabric
        .runWindows(MATURE_WINDOWS, HEALTHY)
        .runWindows(
            16,
            flow -> flow.durationMs += flow.hasHost(HOST) && random.nextDouble() < 0.05 ? 200 : 0);
    fabric.assertOnlyConfirmed(HOST_LINK);
  }

  @Test
  void raisesAnAdvisoryForOneFactorOnAFewFlowsOfAHost() {
    fabric.runWindows(MATURE_WINDOWS, HEALTHY).runWindows(16, slowShare(HOST_LINK, 0.05, 10));
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .containsExactly("HOST_OR_LINK [" + HOST_LINK + "] raised");
  }

  @Test
  void raisesNoAlarmForPausesOfAHost() {
    fabric.runWindows(MATURE_WINDOWS, HEALTHY);
    for (int window = 0; window < 5; window++) {
      long pauseEndMs = fabric.getWindowStartMs() + 2000;
      fabric.runWindows(
          1,
          flow -> {
            long waitMs = pauseEndMs - flow.endMs;
            if (flow.hasHost(HOST) && waitMs > 0 && waitMs < 450) {
              flow.durationMs += (double) waitMs;
              flow.endMs = pauseEndMs + random.nextInt(-240, 240);
            }
          });
    }
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts.getLast().details().links().getFirst().alternatives())
        .anyMatch(
            cause ->
                !cause.rejected()
                    && cause.cause().equals("the host itself")
                    && cause.detail().contains("pauses"));
  }

  @Test
  void aFloodOfNormalFlowsDoesNotMakeItsSenderSeemFast() {
    fabric.runWindows(MATURE_WINDOWS, HEALTHY);
    for (int window = 0; window < 20; window++) {
      for (int index = 0; index < 200; index++) {
        Flow flow = fabric.new Flow(HOST, index % HOST);
        flow.durationMs /= 3;
        fabric.extraFlows.add(flow);
      }
      fabric.runWindows(1, HEALTHY);
    }
    fabric.runWindows(12, HEALTHY);
    assertThat(fabric.verdicts.getLast().details().maxUnexplainedScore()).isLessThan(10);
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void namesAMildFaultOnALinkThatSharesFlowsWithAnAlarm() {
    String first = TestFabric.getUplinkId(2, 1);
    String second = TestFabric.getUplinkId(2, 2);
    fabric.runWindows(12, HEALTHY).runWindows(4, slowLink(first));
    fabric.runWindows(16, slowLink(first).andThen(slowShare(second, 0.15, 2.2)));
    assertThat(fabric.listAlarmChanges()).containsExactly(first + " raised", second + " raised");
  }

  private Consumer<Flow> slowShare(String link, double share, double factor) {
    return flow ->
        flow.durationMs *= flow.crosses(link) && random.nextDouble() < share ? factor : 1;
  }
}
