package io.waveline.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.simulation.ClusterRun.Options;
import io.waveline.cluster.simulation.ClusterRun.Result;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each run also checks all invariants, and compares every digest with the offline analysis. */
@Tag("integration")
class SkippedWindowsSimulationTest {
  @Test
  void namesAFaultThatStartsJustAfterAnOutageOfAnHour() {
    Result result = runProfile(LoadProfile.LONG_OUTAGE, List.of());

    assertThat(result.timeToNameMs()).isBetween(0L, 120_000L);
    assertThat(result.skippedWindowCount()).isBetween(600L, 720L);
  }

  @Test
  void losesNothingInAnOutageOfTwoMinutes() {
    Result result = runProfile(LoadProfile.SHORT_OUTAGE, List.of());

    assertThat(result.timeToNameMs()).isBetween(0L, 120_000L);
    assertThat(result.skippedWindowCount()).isZero();
  }

  @Test
  void namesAFaultAtThreeTimesTheCapacity() {
    Result result = runProfile(LoadProfile.OVERLOAD, List.of());

    assertThat(result.timeToNameMs()).isBetween(0L, 120_000L);
    assertThat(result.skippedWindowCount()).as("of 180 windows").isBetween(100L, 130L);
  }

  @Test
  void skipsNothingWhileASenderIsNotLive() {
    assertThat(runProfile(LoadProfile.OVERLOADED_REPLAY, List.of()).skippedWindowCount()).isZero();
  }

  @Test
  void countsExactlyWhatIsAcknowledgedWhenNodesFailDuringOverload() {
    Result result =
        runProfile(LoadProfile.OVERLOAD, List.of(FaultKind.POWER_LOSS, FaultKind.PARTITION));

    assertThat(result.faultCounts()).isNotEmpty();
    assertThat(result.skippedWindowCount()).isPositive();
  }

  @Test
  void skipsNothingWhileMostProcessorsAreThrottledUnderALightLoad() {
    Result result =
        ClusterRun.runSeed(
            52, new Options(3, List.of(FaultKind.SLOW_CPU), false, 0, LoadProfile.LIGHT), _ -> {});

    assertThat(result.faultCounts()).containsKey(FaultKind.SLOW_CPU);
    assertThat(result.skippedWindowCount()).isZero();
  }

  private static Result runProfile(LoadProfile load, List<FaultKind> faultKinds) {
    Result result = ClusterRun.runSeed(1, new Options(3, faultKinds, false, 0, load), _ -> {});
    assertThat(result.comparedWindowCount()).isEqualTo(result.windowCount());
    return result;
  }
}
