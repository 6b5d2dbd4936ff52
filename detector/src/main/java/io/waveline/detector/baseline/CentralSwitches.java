package io.waveline.detector.baseline;

import io.waveline.detector.baseline.LinkSums.SwitchFlows;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.fabric.Topology;
import java.util.Map;
import java.util.TreeMap;

/**
 * A switch that forwards a large share of a fabric's flows raises the outlier rate of every host
 * when it fails. It differs from a change of the whole fabric by the other switches of its tier.
 */
final class CentralSwitches {
  private static final double MIN_EVIDENCE = 10;

  /** A central switch forwards the data or the ACKs of this share of the flows. */
  private static final double MIN_SHARE = 0.25;

  /** The estimate is a small difference of large counts, so it is lowered by its sampling error. */
  private static final double STANDARD_ERROR_COUNT = 2;

  private CentralSwitches() {}

  /**
   * Returns the rate of {@code band} that the fabric would have without a central switch whose rate
   * is significantly the highest of its tier, or 1 if there is none.
   *
   * @param dispersion the variance of an outlier count over its mean
   */
  static double estimateOtherRate(
      Topology topology, LinkCounts counts, LinkSums sums, int band, double dispersion) {
    Flows fabric = sums.getFabricFlows(band);
    double otherRate = 1;
    for (LinkSums.Tier tier : sums.listTiers(band)) {
      SwitchFlows worst = tier.slowest.getFirst();
      // Slow hosts below one switch of a tier also slow the flows of its parallel switches.
      if (tier.slowest.size() > 1
          && worst.sumFlows().exposure() >= MIN_SHARE * fabric.exposure()
          && computeEvidence(worst.sumFlows(), tier.slowest.get(1).sumFlows())
              > MIN_EVIDENCE * dispersion
          && !hasDominantNeighbor(topology, counts, worst.device(), band, worst.data())) {
        SwitchFlows others = tier.others.addSwitch(tier.slowest.get(1));
        double sparedShare =
            estimateSparedShare(worst.data(), others.data(), fabric)
                * estimateSparedShare(worst.acks(), others.acks(), fabric);
        double error = Math.sqrt(dispersion * fabric.outlierCount()) / fabric.exposure();
        double normalShare = fabric.computeNormalShare() + STANDARD_ERROR_COUNT * error;
        otherRate = Math.min(otherRate, 1 - normalShare / Math.max(normalShare, sparedShare));
      }
    }
    return otherRate;
  }

  /**
   * Returns the share of all flows that the switch with the {@code own} flows leaves unimpaired.
   */
  private static double estimateSparedShare(Flows own, Flows others, Flows fabric) {
    if (own.exposure() < 1
        || others.exposure() < 1
        || own.computeNormalShare() >= others.computeNormalShare()) {
      return 1;
    }
    double impairedShare = 1 - own.computeNormalShare() / others.computeNormalShare();
    return 1 - impairedShare * Math.min(1, own.exposure() / fabric.exposure());
  }

  /**
   * Returns whether the links to one neighbor have half of the outliers in {@code forwarded}, at
   * twice the rate of the other flows. The fault is then not in the switch.
   */
  private static boolean hasDominantNeighbor(
      Topology topology, LinkCounts counts, int device, int band, Flows forwarded) {
    Map<Integer, Flows> flowsByNeighbor = new TreeMap<>();
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int egress = topology.getEgressLink(device, port);
      for (int direction = 0; direction < 2; direction++) {
        flowsByNeighbor.merge(
            topology.getTargetDevice(egress),
            Flows.countChannel(counts, egress >> 1, direction, band),
            Flows::addFlows);
      }
    }
    return flowsByNeighbor.values().stream()
        .anyMatch(
            flows -> {
              Flows others = forwarded.subtractFlows(flows);
              return flows.outlierCount() >= others.outlierCount()
                  && others.exposure() >= 1
                  && flows.outlierCount() * others.exposure()
                      > 2 * others.outlierCount() * flows.exposure();
            });
  }

  /** Returns the log-likelihood ratio of a higher rate in {@code own} than in {@code other}. */
  private static double computeEvidence(Flows own, Flows other) {
    Flows both = own.addFlows(other);
    double share = own.exposure() / both.exposure();
    return FastLog.computeExcessEvidence(own.outlierCount(), share * both.outlierCount())
        / (1 - share);
  }
}
