package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.Details;
import org.junit.jupiter.api.Test;

class StaleScoreTest {
  @Test
  void dropsTheScoreOfABriefSlowdownAfterHalfAMinute() {
    TestFabric fabric =
        new TestFabric()
            .runWindows(12, HEALTHY)
            .runWindows(
                1,
                flow -> {
                  if (flow.endMs % 5000 < 1500) {
                    slowLink(TestFabric.getUplinkId(2, 1)).accept(flow);
                  }
                });
    Details before = fabric.runWindows(2, HEALTHY).verdicts.getLast().details();
    Details after = fabric.runWindows(5, HEALTHY).verdicts.getLast().details();

    assertThat(before.links()).anyMatch(link -> link.score() > 3 * before.alarmThreshold());
    assertThat(after.links()).noneMatch(link -> link.score() >= after.alarmThreshold());
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }
}
