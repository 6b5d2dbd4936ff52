package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.PeerGroup.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Corrects the forecast of a rack whose export is lost when its {@link RemoteVolumes} show that a
 * surge, such as an incast, has begun or ended. A rise counts unless {@link SurgeResponse} refutes
 * it.
 */
final class RackSurge {
  private static final double MIN_DEVIATION_COUNT = 3;

  /** As of its last delivery: the present targets of a surge may differ from the lost one. */
  boolean isMirrored = true;

  // Means over the latest windows in which the rack delivered.
  private float ownRecords;
  private float remoteRecords;
  private float totalRemoteRecords;

  // Means over those without a surge.
  private float baseRemoteRecords;
  private float baseRemoteShare;

  /** Must follow the forecast of {@code sources}, and precede their learning. */
  void advanceWindow(List<Peer> sources, RemoteVolumes volumes, SurgeResponse response) {
    RemoteVolumes.Volume volume = volumes.getVolume(sources.getFirst().observation().device);
    List<Peer> active = new ArrayList<>(sources.size());
    boolean isUnobserved = true;
    boolean hasKnownVolume = true;
    for (Peer source : sources) {
      if (!source.model().isIdle()) {
        active.add(source);
        isUnobserved &= source.model().isUnobserved(source.observation());
        hasKnownVolume &= source.observation().hasKnownVolume();
      }
    }
    if (active.isEmpty()) {
      return;
    }
    if (isUnobserved) {
      double factor = computeFactor(active, volume, volumes.getTotalCount());
      active.forEach(source -> source.observation().surgeFactor = factor);
    } else if (hasKnownVolume) {
      double weight = ownRecords == 0 ? 1 : ActivityModel.VOLUME_WEIGHT;
      double records = sumRecords(active, source -> source.observation().getVolume());
      ownRecords += (float) (weight * (records - ownRecords));
      remoteRecords += (float) (weight * ((double) volume.recordCount() - remoteRecords));
      totalRemoteRecords +=
          (float) (weight * ((double) volumes.getTotalCount() - totalRemoteRecords));
      if (isSurge(volume, volumes.getTotalCount())) {
        response.addSurge(
            records - sumRecords(active, source -> source.observation().peerLevelVolume),
            (double) volume.recordCount() - baseRemoteRecords);
      }
      isMirrored = response.isMirrored();
      learnBase(volume, volumes.getTotalCount());
    }
  }

  private void learnBase(RemoteVolumes.Volume volume, long totalCount) {
    if (totalCount > 0 && !isSurge(volume, totalCount)) {
      double weight = baseRemoteRecords == 0 ? 1 : ActivityModel.LONG_TERM_WEIGHT;
      double count = (double) volume.recordCount();
      baseRemoteRecords += (float) (weight * (count - baseRemoteRecords));
      baseRemoteShare += (float) (weight * (count / (double) totalCount - baseRemoteShare));
    }
  }

  private boolean isSurge(RemoteVolumes.Volume volume, long totalCount) {
    return baseRemoteRecords > 0
        && (double) volume.recordCount() - computeMargin(volume)
            > ActivityModel.SURGE_FACTOR
                * Math.max(baseRemoteRecords, baseRemoteShare * (double) totalCount);
  }

  private static double computeMargin(RemoteVolumes.Volume volume) {
    return MIN_DEVIATION_COUNT * Math.sqrt((double) volume.variance());
  }

  /**
   * The remote volume must differ both from the forecast's and from the rack's usual share, since
   * the loss of other exporters changes only the former, and another rack's surge only the latter.
   */
  private double computeFactor(List<Peer> sources, RemoteVolumes.Volume volume, long totalCount) {
    double forecast = sumRecords(sources, source -> source.observation().expectedVolume);
    if (forecast <= 0 || ownRecords == 0 || remoteRecords == 0) {
      return 1;
    }
    double count = (double) volume.recordCount();
    double countByForecast = forecast * remoteRecords / ownRecords;
    double countByShare = (double) totalCount * remoteRecords / totalRemoteRecords;
    if (isMirrored && isSurge(volume, totalCount)) {
      double minFactor =
          Math.min(1, sumRecords(sources, source -> source.model().baseVolume) / forecast);
      // A rack with a longer sampling interval has far fewer records than the other ends.
      double slope = Math.min(1, ActivityModel.SURGE_FACTOR * ownRecords / remoteRecords);
      return Math.max(minFactor, 1 + slope * (count - countByForecast) / forecast);
    }
    if (ActivityModel.SURGE_FACTOR * (count + computeMargin(volume))
        < Math.min(countByForecast, countByShare)) {
      // The senders of an incast have few remote records, so a rise of its peers still applies.
      double peerLevel = sumRecords(sources, source -> source.observation().peerLevelVolume);
      return Math.max(Math.min(1, peerLevel / forecast), count / countByForecast);
    }
    return 1;
  }

  /** Returns the records of a mean window, given each source's in an active second. */
  private static double sumRecords(List<Peer> sources, ToDoubleFunction<Peer> getVolume) {
    double sum = 0;
    for (Peer source : sources) {
      double volume = getVolume.applyAsDouble(source);
      for (int second = 0; second < ActivityModel.CYCLE_SECONDS; second++) {
        sum += volume * source.model().getActivity(second);
      }
    }
    return sum * ActivityModel.WINDOW_SECONDS / ActivityModel.CYCLE_SECONDS;
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeFloat(ownRecords)
        .writeFloat(remoteRecords)
        .writeFloat(totalRemoteRecords)
        .writeFloat(baseRemoteRecords)
        .writeFloat(baseRemoteShare)
        .writeBoolean(isMirrored);
  }

  void readMeans(BinaryReader reader) {
    ownRecords = reader.readFloat();
    remoteRecords = reader.readFloat();
    totalRemoteRecords = reader.readFloat();
    baseRemoteRecords = reader.readFloat();
    baseRemoteShare = reader.readFloat();
  }
}
