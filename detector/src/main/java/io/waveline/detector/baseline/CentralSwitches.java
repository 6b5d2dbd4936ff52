package io.waveline.detector.baseline;

import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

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

  /** The flows whose data enters the switch {@code device}, and those whose ACKs do. */
  private record Switch(int device, Flows data, Flows acks) {
    Flows sumFlows() {
      return data.addFlows(acks);
    }
  }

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
    Map<Integer, List<Switch>> switchesByTier = new TreeMap<>();
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      Switch counted =
          new Switch(
              device,
              sums.getIngressFlows(device, false, band),
              sums.getIngressFlows(device, true, band));
      if (counted.sumFlows().exposure() >= 1) {
        switchesByTier
            .computeIfAbsent(topology.getTier(device), _ -> new ArrayList<>())
            .add(counted);
      }
    }
    double otherRate = 1;
    for (List<Switch> tier : switchesByTier.values()) {
      tier.sort(Comparator.comparingDouble(counted -> counted.sumFlows().computeNormalShare()));
      Switch worst = tier.getFirst();
      // Slow hosts below one switch of a tier also slow the flows of its parallel switches.
      if (tier.size() > 1
          && worst.sumFlows().exposure() >= MIN_SHARE * fabric.exposure()
          && computeEvidence(worst.sumFlows(), tier.get(1).sumFlows()) > MIN_EVIDENCE * dispersion
          && !hasDominantNeighbor(topology, counts, worst.device, band, worst.data)) {
        double sparedShare =
            estimateSparedShare(tier, Switch::data, fabric)
                * estimateSparedShare(tier, Switch::acks, fabric);
        double error = Math.sqrt(dispersion * fabric.outlierCount()) / fabric.exposure();
        double normalShare = fabric.computeNormalShare() + STANDARD_ERROR_COUNT * error;
        otherRate = Math.min(otherRate, 1 - normalShare / Math.max(normalShare, sparedShare));
      }
    }
    return otherRate;
  }

  /** Returns the share of all flows that the first switch of {@code tier} leaves unimpaired. */
  private static double estimateSparedShare(
      List<Switch> tier, Function<Switch, Flows> selectFlows, Flows fabric) {
    Flows own = selectFlows.apply(tier.getFirst());
    Flows others = tier.stream().skip(1).map(selectFlows).reduce(Flows.NONE, Flows::addFlows);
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
