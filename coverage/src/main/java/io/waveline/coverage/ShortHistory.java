package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import java.util.List;

/**
 * The records that a new source lacks after its last message, in seconds of the cycle that it has
 * not been observed in yet. Such a silence is loss or the first pause between two flushes. It
 * counts as loss if the source or most other sources send continuously, and otherwise for each
 * flush that is overdue. It does not enter {@link ActivityModel#silenceProbability}, so that a
 * pause is still learned.
 */
final class ShortHistory {

  private final FabricTrend trend;
  private final boolean isWindowEmpty;
  private final boolean areMostSourcesContinuous;

  /** The seconds between two flushes of a source that has had only one. */
  private final int assumedIntervalSeconds;

  /**
   * Must follow {@link ActivityModel#learn} for all of {@code models}, since in a new cluster this
   * window is all that shows their timers.
   *
   * @param earlierIntervalSeconds the result of {@link #findMedianInterval} before this window
   */
  ShortHistory(
      List<ActivityModel> models,
      List<ExporterObservation> observations,
      FabricTrend trend,
      int earlierIntervalSeconds) {
    this.trend = trend;
    isWindowEmpty = observations.stream().allMatch(source -> source.recordCount == 0);
    areMostSourcesContinuous =
        2 * models.stream().filter(model -> model.sendsContinuously(trend)).count() > models.size();
    int intervalSeconds =
        earlierIntervalSeconds > 0
            ? Math.min(earlierIntervalSeconds, WINDOW_SECONDS)
            : findMedianInterval(models);
    assumedIntervalSeconds = intervalSeconds == 0 ? ActivityModel.CYCLE_SECONDS : intervalSeconds;
  }

  /** Returns the median seconds between two flushes, or 0 while no source has shown any. */
  static int findMedianInterval(List<ActivityModel> models) {
    return (int)
        HiddenLoss.findMedian(
            models.stream()
                .filter(model -> model.hasWholeCycle() || model.hasPaused())
                .mapToDouble(ActivityModel::getIntervalSeconds));
  }

  double estimateRecords(ActivityModel model, ExporterObservation observation, long windowSecond) {
    if (model.hasWholeCycle() || model.hasLossyTimer()) {
      return 0;
    }
    boolean isContinuous =
        isWindowEmpty
            || model.isSilent()
            || model.sendsContinuously(trend)
            || (areMostSourcesContinuous && !model.hasPaused());
    double records = 0;
    for (int second = observation.getTailSecond(); second < WINDOW_SECONDS; second++) {
      long epochSecond = windowSecond + second;
      double volume = Math.max(observation.getExpectedVolume(second), model.recordsPerActiveSecond);
      if (isContinuous) {
        records +=
            (model.getAssumedActivity(epochSecond) - model.getActivity(epochSecond)) * volume;
      } else if (isFlushDue(model, second)) {
        // TailEstimate has the rest.
        records += volume * (1 - model.silenceProbability * model.getActivity(epochSecond));
      }
    }
    return records;
  }

  /** Pauses between single messages are those of sparse traffic, and have no period. */
  private boolean isFlushDue(ActivityModel model, int second) {
    int intervalSeconds = model.hasPaused() ? model.getIntervalSeconds() : assumedIntervalSeconds;
    int silentSeconds = model.idleSeconds - (WINDOW_SECONDS - 1 - second);
    return !model.isIdle() && model.hasDivisibleSeconds() && silentSeconds % intervalSeconds == 0;
  }
}
