package io.waveline.coverage;

import static io.waveline.coverage.PeerGroup.MIN_PEER_COUNT;

import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Predicts a source's present volume from the sources of its region and tier that reported.
 *
 * <p>Only observed records change a source's long-term volume relative to its peers. While it is
 * unobserved, that volume is scaled as the sum of the peers' is. Those factors telescope, so their
 * errors do not accumulate over a long silence.
 */
final class VolumeForecast {
  /** The rate at which an unobserved recent volume returns to its long-term share, per window. */
  private static final double REVERSION_WEIGHT = 0.005;

  static final double[] FLAT_PROFILE = {1, 1, 1, 1, 1};

  private final Topology topology;
  private final PeerGroup fabric = new PeerGroup();
  private final Int2ObjectMap<PeerGroup> groups = new Int2ObjectOpenHashMap<>();

  VolumeForecast(
      Topology topology, List<ActivityModel> exporters, List<ExporterObservation> observations) {
    this.topology = topology;
    // The volume of an exporter with a constant sequence number may lack lost records.
    boolean hasMeasuredPeers =
        observations.stream().filter(peer -> peer.hasKnownVolume() && !peer.hidesLoss()).count()
            >= MIN_PEER_COUNT;
    for (int index = 0; index < exporters.size(); index++) {
      ActivityModel exporter = exporters.get(index);
      ExporterObservation observation = observations.get(index);
      for (PeerGroup group : List.of(fabric, getGroup(observation))) {
        if (exporter.hasVolume() && (!exporter.isSilent() || observation.messageCount > 0)) {
          group.memberCount++;
          group.maxLongTermRecords = Math.max(group.maxLongTermRecords, exporter.longTermRecords);
          if (observation.hasKnownVolume() && !(hasMeasuredPeers && observation.hidesLoss())) {
            group.peers.add(new PeerGroup.Peer(exporter, observation));
          }
        }
      }
    }
    fabric.fitVolumes(FLAT_PROFILE);
    groups.values().forEach(group -> group.fitVolumes(fabric.profile));
  }

  /** Returns the records that {@code exporter} is expected to send in an active second. */
  double predictVolume(ActivityModel exporter, ExporterObservation observation) {
    PeerGroup group = getGroup(observation);
    double scaledVolume = exporter.recordsPerActiveSecond * fabric.regression.getChange();
    if (group.peers.size() < MIN_PEER_COUNT || !exporter.hasVolume()) {
      return scaledVolume;
    }
    double share = getRepresentedShare(exporter, group);
    double volume =
        (1 - share) * scaledVolume
            + group.regression.predictVolume(
                share * exporter.recordsPerActiveSecond, share * exporter.longTermRecords);
    if (!exporter.isUnobserved(observation)) {
      return volume;
    }
    // The end of the peers' surge takes nothing from a source that had no part in it.
    return Math.max(volume, getUsualVolume(exporter) * Math.min(1, group.baseRatio));
  }

  /**
   * Returns the volume that a source had outside surges when its messages ceased, or 0 if it has
   * messages. Nothing shows that its traffic falls with that of its peers.
   */
  double predictMinVolume(ActivityModel exporter, ExporterObservation observation) {
    if (observation.messageCount > 0) {
      return 0;
    }
    return exporter.idleSeconds < ActivityModel.WINDOW_SECONDS
        ? getUsualVolume(exporter)
        : exporter.baseVolume;
  }

  private static float getUsualVolume(ActivityModel exporter) {
    return Math.min(
        exporter.baseVolume, Math.min(exporter.recordsPerActiveSecond, exporter.longTermRecords));
  }

  /**
   * Returns the base volume of {@code exporter} with the rise of its median peer, which a surge
   * multiplies and an incast adds.
   */
  double predictPeerLevelVolume(ActivityModel exporter, ExporterObservation observation) {
    PeerGroup group = getGroup(observation);
    PeerGroup peers = group.peers.size() < MIN_PEER_COUNT ? fabric : group;
    return Math.max(
        exporter.baseVolume * peers.baseRatio, exporter.baseVolume + Math.max(0, peers.baseExcess));
  }

  /** Advances the volumes of {@code exporter} by this window. */
  void learnVolume(ActivityModel exporter, ExporterObservation observation, boolean isObserved) {
    PeerGroup group = getGroup(observation);
    if (observation.recordCount > 0
        && (!exporter.hasVolume() || (isObserved && observation.hasKnownVolume()))) {
      exporter.learnVolume(observation.getVolume() / group.getMeanProfile(observation));
    } else if (exporter.hasVolume()) {
      if (observation.minVolume > 0 && !exporter.hasPaused()) {
        exporter.baseVolume = (float) observation.minVolume;
      }
      PeerGroup peers =
          group.memberCount < MIN_PEER_COUNT || group.peers.isEmpty() ? fabric : group;
      double share = getRepresentedShare(exporter, peers);
      double longTerm = exporter.longTermRecords;
      double recent =
          group.peers.size() < MIN_PEER_COUNT
              ? exporter.recordsPerActiveSecond
                  * interpolate(fabric.recentGrowth, peers.recentGrowth, share)
              : interpolate(
                  exporter.recordsPerActiveSecond,
                  observation.expectedVolume,
                  ActivityModel.VOLUME_WEIGHT);
      double usualRecent = longTerm * interpolate(getNextLevel(fabric), getNextLevel(peers), share);
      exporter.setVolumes(
          interpolate(recent, usualRecent, REVERSION_WEIGHT),
          longTerm * interpolate(fabric.longTermGrowth, peers.longTermGrowth, share));
    }
  }

  private static double getNextLevel(PeerGroup group) {
    return group.regression.getRecentLevel() * group.recentGrowth;
  }

  /** Small peers say nothing about a large source; its excess over them follows the fabric. */
  private static double getRepresentedShare(ActivityModel exporter, PeerGroup group) {
    return Math.min(1, group.maxLongTermRecords / exporter.longTermRecords);
  }

  private static double interpolate(double from, double to, double weight) {
    return from + weight * (to - from);
  }

  PeerGroup getGroup(ExporterObservation observation) {
    return groups.computeIfAbsent(
        getGroupKey(topology, observation.device), (int _) -> new PeerGroup());
  }

  static int getGroupKey(Topology topology, int device) {
    return device == Topology.NONE
        ? -1
        : topology.getTier(device) * topology.getRegionCount() + topology.getRegionIndex(device);
  }
}
