package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import io.waveline.common.OrderStatistics;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The sources of one region and tier, or of the fabric, whose volume is known in this window. */
final class PeerGroup {
  static final int MIN_PEER_COUNT = 3;

  record Peer(ActivityModel model, ExporterObservation observation) {}

  final List<Peer> peers = new ArrayList<>();
  final VolumeRegression regression = new VolumeRegression();

  /** The sources that are not silent, with those that had nothing to send. */
  int memberCount;

  double maxLongTermRecords;

  /** The volume of each second relative to the window's mean. */
  double[] profile = {};

  /** The factors by which this window changes the peers' recent and long-term volumes. */
  double recentGrowth = 1;

  double longTermGrowth = 1;

  /** The median ratio of a peer's present volume to its {@link ActivityModel#baseVolume}. */
  double baseRatio = 1;

  /** The median difference of the two. */
  double baseExcess;

  /** {@code defaultProfile} applies if too few peers delivered up to the window's last second. */
  void fitVolumes(double[] defaultProfile) {
    List<ExporterObservation> complete =
        peers.stream()
            .map(Peer::observation)
            .filter(observation -> observation.getTailSecond() == WINDOW_SECONDS)
            .toList();
    profile = complete.size() < MIN_PEER_COUNT ? defaultProfile : computeProfile(complete);
    double recent = 0;
    double nextRecent = 0;
    double longTerm = 0;
    double nextLongTerm = 0;
    DoubleArrayList ratios = new DoubleArrayList(peers.size());
    DoubleArrayList excesses = new DoubleArrayList(peers.size());
    for (Peer peer : peers) {
      double volume = peer.observation.getVolume() / getMeanProfile(peer.observation);
      regression.addPeer(peer.model, volume);
      if (peer.model.baseVolume > 0) {
        ratios.add(volume / peer.model.baseVolume);
        excesses.add(volume - peer.model.baseVolume);
      }
      recent += peer.model.recordsPerActiveSecond;
      nextRecent += peer.model.computeNextRecent(volume);
      longTerm += peer.model.longTermRecords;
      nextLongTerm += peer.model.computeNextLongTerm(volume);
    }
    if (!peers.isEmpty()) {
      recentGrowth = nextRecent / recent;
      longTermGrowth = nextLongTerm / longTerm;
    }
    if (ratios.size() >= MIN_PEER_COUNT) {
      baseRatio = OrderStatistics.selectMedian(ratios.toDoubleArray());
      baseExcess = OrderStatistics.selectMedian(excesses.toDoubleArray());
    }
  }

  /** Returns the mean of the profile over the active seconds of {@code observation}. */
  double getMeanProfile(ExporterObservation observation) {
    double sum = 0;
    for (int second = 0; second < WINDOW_SECONDS; second++) {
      sum += observation.isActive(second) ? profile[second] : 0;
    }
    return sum / Integer.bitCount(observation.activeSeconds);
  }

  private static double[] computeProfile(List<ExporterObservation> observations) {
    double[] records = new double[WINDOW_SECONDS];
    double[] meanRecords = new double[WINDOW_SECONDS];
    for (ExporterObservation observation : observations) {
      double mean = (double) observation.recordCount / Integer.bitCount(observation.activeSeconds);
      for (int second = 0; second < WINDOW_SECONDS; second++) {
        records[second] += (double) observation.recordsBySecond[second];
        meanRecords[second] += observation.isActive(second) ? mean : 0;
      }
    }
    Arrays.setAll(records, second -> (records[second] + 1) / (meanRecords[second] + 1));
    return records;
  }
}
