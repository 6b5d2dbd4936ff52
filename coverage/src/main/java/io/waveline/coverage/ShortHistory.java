package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import java.util.List;

/**
 * The records that a new source lacks after its last message, in seconds of the cycle that it has
 * not been observed in yet. Such a silence is loss or the first pause between two flushes. It
 * counts as loss if the source or most other sources send continuously, but does not enter {@link
 * ActivityModel#silenceProbability}, so that a pause is still learned.
 */
final class ShortHistory {
  private final FabricTrend trend;
  private final boolean isWindowEmpty;
  private final boolean areMostSourcesContinuous;

  ShortHistory(
      List<ActivityModel> models, List<ExporterObservation> observations, FabricTrend trend) {
    this.trend = trend;
    isWindowEmpty = observations.stream().allMatch(source -> source.recordCount == 0);
    areMostSourcesContinuous =
        2 * models.stream().filter(model -> model.sendsContinuously(trend)).count() > models.size();
  }

  /** Must follow {@link ActivityModel#learn}. */
  double estimateRecords(ActivityModel model, ExporterObservation observation, long windowSecond) {
    double records = 0;
    for (int second = observation.getTailSecond(); second < WINDOW_SECONDS; second++) {
      long epochSecond = windowSecond + second;
      records +=
          (model.getAssumedActivity(epochSecond) - model.getActivity(epochSecond))
              * Math.max(observation.getExpectedVolume(second), model.recordsPerActiveSecond);
    }
    boolean isLoss =
        records > 0
            && (isWindowEmpty
                || model.isSilent()
                || model.sendsContinuously(trend)
                || (areMostSourcesContinuous && !model.hasPaused()));
    return isLoss ? records : 0;
  }
}
