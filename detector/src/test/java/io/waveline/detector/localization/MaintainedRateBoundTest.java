package io.waveline.detector.localization;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.observation.MaintainedFlows;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.scoring.Severity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaintainedRateBoundTest {
  private static final double[] NULL_RATES = {0.1, 0.01, 0.001, 0.001};

  @Test
  void healthyFlowsRuleOutAFaultOfOneFlowInTwenty() {
    assertThat(createBound(Severity.MILD, 0).computeRivalRate(0)).isLessThan(0.05);
  }

  @ParameterizedTest
  @ValueSource(ints = {Severity.MILD, Severity.MEDIUM, Severity.SEVERE, Severity.STALLED})
  void allowsTheExcessOfEachBand(int band) {
    assertThat(createBound(band, 20).computeRivalRate(0)).isBetween(0.2, 0.4);
  }

  @Test
  void directionWithoutFlowsHasNoBound() {
    assertThat(createBound(Severity.MILD, 0).computeRivalRate(1)).isInfinite();
  }

  /** Direction 0 of link 0 has 100 flows, with the usual mild outliers and {@code excessCount}. */
  private static MaintainedRateBound createBound(int band, int excessCount) {
    CounterMap statistics = new CounterMap();
    statistics.add(Statistic.MAINTAINED_TESTED.getKey(0), 100);
    statistics.add(Statistic.MAINTAINED_OUTLIERS.getKey(Severity.MILD), 10);
    statistics.add(Statistic.MAINTAINED_OUTLIERS.getKey(band), excessCount);
    return new MaintainedRateBound(0, NULL_RATES, new MaintainedFlows(statistics));
  }
}
