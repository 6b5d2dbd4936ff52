package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import io.waveline.fabric.Topology;
import java.util.List;

/**
 * The records that a new source lacks after its last message, in seconds of the cycle that it has
 * not been observed in yet. Such a silence is loss or the first pause between two flushes. It
 * counts as loss if the source has never paused, but does not enter {@link
 * ActivityModel#silenceProbability}, so that a pause is still learned.
 */
final class ShortHistory {
  private final Topology topology;
  private final RemoteRecords remoteRecords;
  private final VolumeForecast forecast;
  private final FabricTrend trend;
  private final boolean isWindowEmpty;

  ShortHistory(
      Topology topology,
      List<ExporterObservation> observations,
      RemoteRecords remoteRecords,
      VolumeForecast forecast,
      FabricTrend trend) {
    this.topology = topology;
    this.remoteRecords = remoteRecords;
    this.forecast = forecast;
    this.trend = trend;
    isWindowEmpty = observations.stream().allMatch(source -> source.recordCount == 0);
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
                || ((model.isSilent() || model.sendsContinuously(trend))
                    && !isRackWithoutFlows(observation)));
    return isLoss ? records : 0;
  }

  /** Returns whether other racks of its region deliver, and no sampled record has its hosts. */
  private boolean isRackWithoutFlows(ExporterObservation observation) {
    return observation.device != Topology.NONE
        && topology.getTier(observation.device) == 1
        && remoteRecords.getTotalCount() > 0
        && remoteRecords.getSample(observation.device).count() == 0
        && !forecast.getGroup(observation).peers.isEmpty();
  }
}
