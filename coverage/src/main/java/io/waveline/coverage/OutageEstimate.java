package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.CYCLE_SECONDS;
import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import java.util.function.IntToDoubleFunction;

/**
 * The records that a source lost between the window's start and the end of a long outage.
 *
 * <p>The forecast is wrong if only the peers' traffic changes, the mean volume of the sequence gap
 * if the source's changes during the outage, and the volume after the outage if it changes then.
 * The result is the median of the three, and at least the lower of the two that the source itself
 * shows.
 */
final class OutageEstimate {
  private final ActivityModel model;
  private final ExporterObservation observation;
  private final long windowSecond;
  private final int resumeSecond;

  OutageEstimate(ActivityModel model, ExporterObservation observation, long windowSecond) {
    this.model = model;
    this.observation = observation;
    this.windowSecond = windowSecond;
    resumeSecond = observation.resumeSecond;
  }

  /** The result is signed, so that its noise cancels over exporters. */
  double getRecords() {
    double laterRecords = 0;
    double laterProfile = 0;
    int laterSeconds = 0;
    for (int second = resumeSecond + 1; second < WINDOW_SECONDS; second++) {
      if (observation.isActive(second)) {
        laterRecords += observation.getEmittedRecords(second);
        laterProfile += observation.profile[second];
        laterSeconds++;
      }
    }
    double gapVolume = estimateGapVolume();
    double byForecast = sumMissingRecords(observation::getExpectedVolume);
    if (laterSeconds == 0) {
      // The last second may be partial, so it cannot refute a higher forecast.
      double ownVolume =
          Math.max((double) observation.recordsBySecond[resumeSecond], model.baseVolume);
      return countActiveSeconds(0, resumeSecond) == 0
          ? byForecast
          : Math.max(byForecast, sumMissingRecords(_ -> Math.min(gapVolume, ownVolume)));
    }
    double laterVolume = laterRecords / laterSeconds;
    double laterLevel = laterRecords / laterProfile;
    double deviation = laterVolume - observation.getEmittedRecords(0);
    if (resumeSecond == 0
        && Math.abs(deviation) < HiddenLoss.MIN_STANDARD_SCORE * Math.sqrt(laterVolume)) {
      // The outage ended with the window before, as when a cluster has skipped windows.
      return sumMissingRecords(_ -> laterVolume);
    }
    double byGap = sumMissingRecords(_ -> gapVolume);
    double byLaterLevel = sumMissingRecords(second -> laterLevel * observation.profile[second]);
    double records =
        Math.max(
            Math.clamp(byForecast, Math.min(byGap, byLaterLevel), Math.max(byGap, byLaterLevel)),
            sumMissingRecords(_ -> Math.min(gapVolume, laterVolume)));
    // A surge may have ended during the outage, which neither the forecast nor the gap shows.
    return resumeSecond == 0 ? Math.min(records, getMaxRecords()) : records;
  }

  /**
   * Returns the records that fill the seconds up to the outage's end to the highest later volume.
   * The rest of a gap lies in the window before, as when a surge has ended with it.
   */
  double getMaxRecords() {
    if (observation.getTailSecond() <= resumeSecond + 2) {
      return Double.POSITIVE_INFINITY;
    }
    double maxVolume = findMaxLaterVolume();
    // A first second above all later ones is part of a surge, whose volume is unknown.
    double resumeRecords = observation.getEmittedRecords(resumeSecond);
    return resumeRecords
            > ActivityModel.SURGE_FACTOR * observation.getEmittedRecords(resumeSecond + 1)
        ? Double.POSITIVE_INFINITY
        : resumeSecond * Math.max(maxVolume, model.recordsPerActiveSecond)
            + maxVolume
            - resumeRecords;
  }

  /**
   * Returns the volume of the outage, or the highest one after it if that is lower and a whole
   * second has arrived.
   */
  double measureVolume() {
    return Math.min(
        estimateGapVolume(),
        observation.getTailSecond() <= resumeSecond + 2
            ? Double.POSITIVE_INFINITY
            : findMaxLaterVolume());
  }

  private double findMaxLaterVolume() {
    double maxVolume = 0;
    for (int second = resumeSecond; second < WINDOW_SECONDS; second++) {
      maxVolume = Math.max(maxVolume, observation.getEmittedRecords(second));
    }
    return maxVolume;
  }

  /** Returns the mean records in an active second of the outage, or the base without a gap. */
  private double estimateGapVolume() {
    if (Double.isInfinite(observation.outageRecords)) {
      return model.baseVolume;
    }
    int cycleCount = model.idleSeconds / CYCLE_SECONDS;
    double activeSeconds =
        cycleCount * countActiveSeconds(0, CYCLE_SECONDS)
            + countActiveSeconds(-(model.idleSeconds % CYCLE_SECONDS), resumeSecond);
    return (observation.outageRecords + (double) observation.recordsBySecond[resumeSecond])
        / (activeSeconds + 1);
  }

  private double countActiveSeconds(int firstSecond, int endSecond) {
    double count = 0;
    for (int second = firstSecond; second < endSecond; second++) {
      count += model.getAssumedActivity(windowSecond + second);
    }
    return count;
  }

  /** {@code getVolume} returns the records emitted in a second of the window, if it is active. */
  private double sumMissingRecords(IntToDoubleFunction getVolume) {
    double resumeVolume = getVolume.applyAsDouble(resumeSecond);
    double records =
        model.hasDivisibleSeconds()
            ? resumeVolume - observation.getEmittedRecords(resumeSecond)
            : 0;
    for (int second = 0; second < resumeSecond; second++) {
      records += getVolume.applyAsDouble(second) * model.getAssumedActivity(windowSecond + second);
    }
    // Before its first message, the exporter may have been working but idle.
    return records - Math.clamp(records, 0, resumeVolume * model.getIdleShare());
  }
}
