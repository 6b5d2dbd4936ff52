package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.CYCLE_SECONDS;
import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sources whose flows have moved to another source of their exporter, as in a failover.
 * In the first cycle without them, the exporter's total is nearer to its earlier value than to that
 * value less their share, both relative to the exporters of its region and tier without a stopped
 * source. A later rise of the other sources is taken as new traffic.
 */
final class MovedTraffic {
  private static final int MIN_REFERENCE_RECORDS = 20;

  private MovedTraffic() {}

  /** Also advances the balances of {@code models} by the window. */
  static List<Source> findMovedSources(
      Topology topology,
      Collection<ActivityModel> models,
      Map<Source, ExporterObservation> observations,
      long windowSecond) {
    return models.stream()
        .collect(Collectors.groupingBy(model -> model.source.address()))
        .values()
        .stream()
        .collect(
            Collectors.groupingBy(
                siblings ->
                    VolumeForecast.getGroupKey(
                        topology, topology.findSwitch(siblings.getFirst().source.address()))))
        .values()
        .stream()
        .flatMap(peers -> findMovedPeers(peers, observations, windowSecond).stream())
        .toList();
  }

  private static List<Source> findMovedPeers(
      List<List<ActivityModel>> exporters,
      Map<Source, ExporterObservation> observations,
      long windowSecond) {
    double[] changes =
        exporters.stream()
            .mapToDouble(siblings -> measureChange(siblings, observations, windowSecond))
            .filter(change -> change > 0)
            .toArray();
    // A fall of the others' records may be their loss, so only a rise counts.
    double change =
        changes.length < PeerGroup.MIN_PEER_COUNT
            ? 1
            : Math.max(1, HiddenLoss.findMedian(Arrays.stream(changes)));
    return exporters.stream()
        .flatMap(siblings -> findMovedSiblings(siblings, observations, change).stream())
        .toList();
  }

  /**
   * Returns an exporter's records over its usual ones, or 0 if a source has stopped or they are
   * few.
   */
  private static double measureChange(
      List<ActivityModel> siblings,
      Map<Source, ExporterObservation> observations,
      long windowSecond) {
    double usualRecords = 0;
    double emittedRecords = 0;
    for (ActivityModel model : siblings) {
      double records = countEmittedRecords(observations.get(model.source));
      if (model.isIdle() ? records > 0 : records == 0 || model.isSilent()) {
        return 0;
      }
      usualRecords += model.getUsualRecords(windowSecond);
      emittedRecords += records;
    }
    return usualRecords < MIN_REFERENCE_RECORDS ? 0 : emittedRecords / usualRecords;
  }

  private static double countEmittedRecords(@Nullable ExporterObservation observation) {
    return observation == null ? 0 : (double) observation.recordCount + observation.missingRecords;
  }

  private static List<Source> findMovedSiblings(
      List<ActivityModel> siblings, Map<Source, ExporterObservation> observations, double change) {
    double usualRecords = 0;
    double emittedRecords = 0;
    for (ActivityModel model : siblings) {
      usualRecords += model.isSilent() ? 0 : model.getRecordsPerCycle();
      emittedRecords += countEmittedRecords(observations.get(model.source));
    }
    // The usual volumes follow the change after each window, and the balances must keep their unit.
    double growth = 1 + ActivityModel.VOLUME_WEIGHT * (change - 1);
    List<Source> stopped = new ArrayList<>();
    double stoppedRecords = 0;
    double balance = 0;
    for (ActivityModel model : siblings) {
      ExporterObservation observation = observations.get(model.source);
      if (observation != null && observation.messageCount > 0) {
        // The usual total lacks a source that has only now returned.
        model.exporterBalance =
            model.isSilent() || model.isIdle() ? Float.MAX_VALUE : (float) (growth * usualRecords);
      } else if (model.idleSeconds < CYCLE_SECONDS && !model.isIdle()) {
        model.exporterBalance -= (float) (emittedRecords / change);
        if (model.idleSeconds + WINDOW_SECONDS >= CYCLE_SECONDS) {
          stopped.add(model.source);
          stoppedRecords += model.getRecordsPerCycle();
          balance = model.exporterBalance;
        }
        model.exporterBalance *= (float) growth;
      }
    }
    return siblings.size() > 1 && Math.abs(balance) < stoppedRecords / 2 ? stopped : List.of();
  }
}
