package io.waveline.detector.observation;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;

/**
 * The flows whose data certainly crosses a link in maintenance. They count on no other link, but
 * show how impaired that link is.
 */
public record MaintainedFlows(CounterMap statistics) {
  /** Returns the flows of {@code directedLink} that are scored or stalled. */
  public double getTestedCount(int directedLink) {
    return (double) statistics.get(Statistic.MAINTAINED_TESTED.getKey(directedLink));
  }

  public double getOutlierCount(int directedLink, int band) {
    return (double)
        statistics.get(Statistic.MAINTAINED_OUTLIERS.getKey(directedLink * BAND_COUNT + band));
  }
}
