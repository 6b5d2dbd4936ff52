package io.waveline.coverage;

import io.waveline.common.IpAddress;
import io.waveline.coverage.PeerGroup.Peer;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;
import java.util.function.Predicate;

/** Begins and ends the idle periods of the racks' sources by each rack's {@link RackTraffic}. */
final class IdleRacks {

  /** The sample may have fewer records for at most {@link #MAX_MISSED_SHARE} of the busy racks. */
  private static final int MIN_BUSY_RECORD_COUNT = 3;

  private static final double MAX_MISSED_SHARE = 0.02;

  private final SurgeResponse surgeResponse = new SurgeResponse();

  void readFrom(Checkpoint checkpoint) {
    surgeResponse.readFrom(checkpoint);
  }

  void writeTo(Checkpoint checkpoint) {
    surgeResponse.writeTo(checkpoint);
  }

  /** See {@link RackSurge#advanceWindow}. */
  void correctForecasts(List<ExporterState> exporters, RemoteVolumes volumes) {
    for (ExporterState exporter : exporters) {
      if (exporter.rack != null) {
        exporter.rack.surge.advanceWindow(exporter.sources, volumes, surgeResponse);
      }
    }
  }

  void updateModels(
      Topology topology, long windowSecond, ExporterStates exporters, RemoteRecords remoteRecords) {
    boolean isRepresentative = isRepresentative(remoteRecords, exporters.getStates());
    Predicate<IpAddress> isDelivering =
        witness -> isDelivering(exporters.findSources(witness), windowSecond);
    for (ExporterState exporter : exporters.getStates()) {
      RemoteRecords.Sample sample = remoteRecords.getSample(exporter.device);
      if (exporter.sources.isEmpty()) {
        exporter.rack = null;
      } else if (exporter.rack == null && sample.count() > 0) {
        exporter.rack = new RackTraffic(exporter.address);
      }
      RackTraffic rack = exporter.rack;
      if (rack == null) {
        continue;
      }
      boolean isIdle = false;
      if (hasRecords(exporter.sources)) {
        rack.learnWitness(sample, topology);
      } else {
        boolean hasStopped =
            (isRepresentative || isIdle(exporter.sources)) && rack.hasStopped(sample, isDelivering);
        isIdle =
            updateIdlePeriods(
                exporter.sources,
                hasStopped,
                rack.hasReturned(sample, remoteRecords.getTotalCount()));
        if (sample.count() >= MIN_BUSY_RECORD_COUNT && !isIdle && isLongSilent(exporter.sources)) {
          // Its traffic has outlasted its export, so the end of some flows proves nothing later.
          rack.clearWitnesses();
        }
      }
      rack.learnShare(sample, remoteRecords.getTotalCount(), isIdle);
    }
  }

  /** Returns whether a rack whose {@code sources} delivered no records is idle. */
  private static boolean updateIdlePeriods(
      List<Peer> sources, boolean hasStopped, boolean hasReturned) {
    if (hasStopped) {
      sources.forEach(source -> source.model().extendIdlePeriod());
      return true;
    }
    if (sources.stream().anyMatch(source -> source.observation().isReporting)) {
      return isIdle(sources);
    }
    if (hasReturned) {
      sources.forEach(source -> source.model().endIdlePeriod());
    }
    return false;
  }

  /** An incast, or the order of an exporter's records, can keep busy racks out of the sample. */
  private static boolean isRepresentative(
      RemoteRecords remoteRecords, List<ExporterState> exporters) {
    int busyCount = 0;
    int missedCount = 0;
    for (ExporterState exporter : exporters) {
      if (exporter.rack != null && exporter.rack.wasBusy && hasRecords(exporter.sources)) {
        busyCount++;
        missedCount +=
            remoteRecords.getSample(exporter.device).count() < MIN_BUSY_RECORD_COUNT ? 1 : 0;
      }
    }
    return missedCount <= MAX_MISSED_SHARE * busyCount;
  }

  private static boolean hasRecords(List<Peer> sources) {
    for (Peer source : sources) {
      if (source.observation().messageCount > 0) {
        return true;
      }
    }
    return false;
  }

  private static boolean isLongSilent(List<Peer> sources) {
    return sources.stream()
        .map(Peer::model)
        .anyMatch(model -> model.isSilent() && model.idleSeconds >= ActivityModel.CYCLE_SECONDS);
  }

  private static boolean isIdle(List<Peer> sources) {
    return sources.stream().allMatch(source -> source.model().isIdle());
  }

  /** Returns whether an exporter has records, and half of the usual number from each source. */
  private static boolean isDelivering(List<Peer> sources, long windowSecond) {
    return sources.stream().anyMatch(source -> source.observation().recordCount > 0)
        && sources.stream()
            .allMatch(
                source ->
                    2.0 * source.observation().recordCount
                        >= source.model().getUsualRecords(windowSecond));
  }
}
