package io.waveline.detector.candidate;

import io.waveline.detector.observation.Incasts;
import io.waveline.detector.observation.Observation;

/** The load and the new flows of one direction of a link, summed over an episode's windows. */
public final class LoadSums {
  /** The sums decay, so that they cover about as much time as the sampled flows. */
  private static final float RETENTION = 0.85f;

  private static final double PRIOR_ARRIVAL_COUNT = 3;

  private static final int RISE = 0;
  private static final int VARIANCE = 1;
  private static final int ARRIVALS = 2;
  private static final int EXPECTED_ARRIVALS = 3;

  final float[] sums = new float[EXPECTED_ARRIVALS + 1];

  void addWindow(int directedLink, Observation observation) {
    for (int index = 0; index < sums.length; index++) {
      sums[index] *= RETENTION;
    }
    double error =
        observation.counts().getLoadErrorBytes(directedLink)
            / observation.capacities().getCapacityBytes(directedLink >> 1);
    sums[RISE] +=
        (float)
            (observation.getUtilization(directedLink)
                - observation.capacities().getUsualUtilization(directedLink));
    sums[VARIANCE] += (float) (error * error);
    sums[ARRIVALS] += observation.counts().getArrivalCount(directedLink);
    sums[EXPECTED_ARRIVALS] += (float) observation.getExpectedArrivalCount(directedLink);
  }

  /** Returns the number of equal records that would measure the load's rise as precisely. */
  public double countEffectiveRecords() {
    double rise = Math.max(0, sums[RISE]);
    return rise * rise / Math.max(Float.MIN_NORMAL, sums[VARIANCE]);
  }

  /**
   * Returns the mean utilization above the usual one, if the sums have {@code windowCount} windows.
   */
  public double computeMeanRise(int windowCount) {
    return sums[RISE] * (1 - RETENTION) / (1 - StrictMath.pow(RETENTION, Math.max(1, windowCount)));
  }

  public boolean hasArrivalSurge() {
    return Incasts.isSurge(sums[ARRIVALS], sums[EXPECTED_ARRIVALS]);
  }

  /** Returns the new flows over their usual number. It is near 1 while there are few. */
  public double estimateArrivalRatio() {
    return (sums[ARRIVALS] + PRIOR_ARRIVAL_COUNT) / (sums[EXPECTED_ARRIVALS] + PRIOR_ARRIVAL_COUNT);
  }
}
