package io.waveline.analysis.coverage;

import static io.waveline.analysis.coverage.ActivityModel.CYCLE_SECONDS;
import static io.waveline.analysis.coverage.ActivityModel.WINDOW_SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Finds the sources whose flows have moved to another source of their exporter, as in a failover.
 * In the first cycle without them, the exporter's total is nearer to its earlier value than to that
 * value less their share. A later rise of the other sources is taken as new traffic.
 */
final class MovedTraffic {
  private MovedTraffic() {}

  /** {@code siblings} are all sources of one exporter; their balances advance by the window. */
  static List<Source> findMovedSources(
      List<ActivityModel> siblings, Map<Source, ExporterObservation> observations) {
    double usualRecords = 0;
    double emittedRecords = 0;
    for (ActivityModel model : siblings) {
      ExporterObservation observation = observations.get(model.source);
      usualRecords += model.isSilent() ? 0 : model.getRecordsPerCycle();
      emittedRecords +=
          observation == null ? 0 : (double) observation.recordCount + observation.missingRecords;
    }
    List<Source> stopped = new ArrayList<>();
    double stoppedRecords = 0;
    double balance = 0;
    for (ActivityModel model : siblings) {
      ExporterObservation observation = observations.get(model.source);
      if (observation != null && observation.messageCount > 0) {
        // The usual total lacks a source that has only now returned.
        model.exporterBalance =
            model.isSilent() || model.isIdle() ? Float.MAX_VALUE : (float) usualRecords;
      } else if (model.idleSeconds < CYCLE_SECONDS && !model.isIdle()) {
        model.exporterBalance -= (float) emittedRecords;
        if (model.idleSeconds + WINDOW_SECONDS >= CYCLE_SECONDS) {
          stopped.add(model.source);
          stoppedRecords += model.getRecordsPerCycle();
          balance = model.exporterBalance;
        }
      }
    }
    return siblings.size() > 1 && Math.abs(balance) < stoppedRecords / 2 ? stopped : List.of();
  }
}
