package io.waveline.coverage;

import io.waveline.common.IpAddress;
import io.waveline.coverage.PeerGroup.Peer;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Begins and ends the idle periods of the racks' sources by each rack's {@link RackTraffic}. */
final class IdleRacks {
  private static final Section SECTION = new Section("rack_traffic", 3);

  /** The sample may have fewer records for at most {@link #MAX_MISSED_SHARE} of the busy racks. */
  private static final int MIN_BUSY_RECORD_COUNT = 3;

  private static final double MAX_MISSED_SHARE = 0.02;

  private final Map<IpAddress, RackTraffic> racks = new LinkedHashMap<>();
  private final SurgeResponse surgeResponse = new SurgeResponse();

  void readFrom(Checkpoint checkpoint) {
    surgeResponse.readFrom(checkpoint);
    checkpoint
        .readAnyVersion(
            SECTION,
            (reader, version) -> reader.readList(_ -> RackTraffic.readFrom(reader, version)))
        .ifPresent(list -> list.forEach(rack -> racks.put(rack.address, rack)));
  }

  void writeTo(Checkpoint checkpoint) {
    surgeResponse.writeTo(checkpoint);
    checkpoint.writeSection(
        SECTION, writer -> writer.writeList(racks.values(), RackTraffic::writeTo));
  }

  static Map<IpAddress, List<Peer>> groupSources(
      List<ActivityModel> models, List<ExporterObservation> observations) {
    Map<IpAddress, List<Peer>> exporters = LinkedHashMap.newLinkedHashMap(models.size());
    for (int index = 0; index < models.size(); index++) {
      exporters
          .computeIfAbsent(models.get(index).source.address(), _ -> new ArrayList<>(1))
          .add(new Peer(models.get(index), observations.get(index)));
    }
    return exporters;
  }

  /** See {@link RackSurge#advanceWindow}. */
  void correctForecasts(Map<IpAddress, List<Peer>> exporters, RemoteVolumes volumes) {
    racks.forEach(
        (address, rack) ->
            rack.surge.advanceWindow(
                Objects.requireNonNull(exporters.get(address)), volumes, surgeResponse));
  }

  void updateModels(
      Topology topology,
      long windowSecond,
      Map<IpAddress, List<Peer>> exporters,
      RemoteRecords remoteRecords) {
    racks.keySet().retainAll(exporters.keySet());
    boolean isRepresentative = isRepresentative(remoteRecords, exporters);
    exporters.forEach(
        (address, sources) -> {
          int device = sources.getFirst().observation().device;
          RemoteRecords.Sample sample = remoteRecords.getSample(device);
          if (sample.count() == 0 && !racks.containsKey(address)) {
            return;
          }
          RackTraffic rack = racks.computeIfAbsent(address, RackTraffic::new);
          boolean isIdle = false;
          if (hasRecords(sources)) {
            rack.learnWitness(sample, topology);
          } else if ((isRepresentative || isIdle(sources))
              && rack.hasStopped(
                  sample,
                  witness ->
                      isDelivering(exporters.getOrDefault(witness, List.of()), windowSecond))) {
            isIdle = true;
            sources.forEach(source -> source.model().extendIdlePeriod());
          } else if (sources.stream().anyMatch(source -> source.observation().isReporting)) {
            isIdle = isIdle(sources);
          } else if (rack.hasReturned(sample, remoteRecords.getTotalCount())) {
            sources.forEach(source -> source.model().endIdlePeriod());
          }
          if (sample.count() >= MIN_BUSY_RECORD_COUNT
              && !isIdle
              && !hasRecords(sources)
              && isLongSilent(sources)) {
            // Its traffic has outlasted its export, so the end of some flows proves nothing later.
            rack.clearWitnesses();
          }
          rack.learnShare(sample, remoteRecords.getTotalCount(), isIdle);
        });
  }

  /** An incast, or the order of an exporter's records, can keep busy racks out of the sample. */
  private boolean isRepresentative(
      RemoteRecords remoteRecords, Map<IpAddress, List<Peer>> exporters) {
    int busyCount = 0;
    int missedCount = 0;
    for (RackTraffic rack : racks.values()) {
      List<Peer> sources = exporters.getOrDefault(rack.address, List.of());
      if (rack.wasBusy && hasRecords(sources)) {
        busyCount++;
        missedCount +=
            remoteRecords.getSample(sources.getFirst().observation().device).count()
                    < MIN_BUSY_RECORD_COUNT
                ? 1
                : 0;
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
