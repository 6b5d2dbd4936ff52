package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.CYCLE_SECONDS;
import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import io.waveline.common.OrderStatistics;
import io.waveline.coverage.PeerGroup.Peer;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the sources whose flows have moved to another source of their exporter, as in a failover.
 * In the first cycle without them, the exporter's total is nearer to its earlier value than to that
 * value less their share, both relative to the exporters of its region and tier without a stopped
 * source. A later rise of the other sources is taken as new traffic.
 */
final class MovedTraffic {
  private static final int MIN_REFERENCE_RECORDS = 20;

  private MovedTraffic() {}

  /** Also advances the balances of the models by the window. */
  static void removeMovedSources(
      Topology topology, List<ExporterState> exporters, long windowSecond) {
    Int2ObjectMap<List<ExporterState>> groups = new Int2ObjectOpenHashMap<>();
    for (ExporterState exporter : exporters) {
      groups
          .computeIfAbsent(
              VolumeForecast.getGroupKey(topology, exporter.device), (int _) -> new ArrayList<>())
          .add(exporter);
    }
    groups.values().forEach(peers -> removeMovedPeers(peers, windowSecond));
  }

  private static void removeMovedPeers(List<ExporterState> exporters, long windowSecond) {
    double[] changes =
        exporters.stream()
            .mapToDouble(exporter -> measureChange(exporter.sources, windowSecond))
            .filter(change -> change > 0)
            .toArray();
    // A fall of the others' records may be their loss, so only a rise counts.
    double change =
        changes.length < PeerGroup.MIN_PEER_COUNT
            ? 1
            : Math.max(1, OrderStatistics.selectMedian(changes));
    for (ExporterState exporter : exporters) {
      for (Source source : findMovedSiblings(exporter.sources, change)) {
        exporter.removeSource(source);
      }
    }
  }

  /**
   * Returns an exporter's records over its usual ones, or 0 if a source has stopped or they are
   * few.
   */
  private static double measureChange(List<Peer> siblings, long windowSecond) {
    double usualRecords = 0;
    double emittedRecords = 0;
    for (Peer sibling : siblings) {
      ActivityModel model = sibling.model();
      double records = countEmittedRecords(sibling.observation());
      if (model.isIdle() ? records > 0 : records == 0 || model.isSilent()) {
        return 0;
      }
      usualRecords += model.getUsualRecords(windowSecond);
      emittedRecords += records;
    }
    return usualRecords < MIN_REFERENCE_RECORDS ? 0 : emittedRecords / usualRecords;
  }

  private static double countEmittedRecords(ExporterObservation observation) {
    return (double) observation.recordCount + observation.missingRecords;
  }

  private static List<Source> findMovedSiblings(List<Peer> siblings, double change) {
    double usualRecords = 0;
    double emittedRecords = 0;
    for (Peer sibling : siblings) {
      usualRecords += sibling.model().isSilent() ? 0 : sibling.model().getRecordsPerCycle();
      emittedRecords += countEmittedRecords(sibling.observation());
    }
    // The usual volumes follow the change after each window, and the balances must keep their unit.
    double growth = 1 + ActivityModel.VOLUME_WEIGHT * (change - 1);
    List<Source> stopped = new ArrayList<>();
    double stoppedRecords = 0;
    double balance = 0;
    for (Peer sibling : siblings) {
      ActivityModel model = sibling.model();
      if (sibling.observation().messageCount > 0) {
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
