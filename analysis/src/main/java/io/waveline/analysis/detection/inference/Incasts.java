package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.scoring.FastLog;
import io.waveline.fabric.Topology;
import java.util.Map;
import java.util.TreeMap;

/** Recognizes surges of new flows, and the links on which they converge. */
final class Incasts {
  static final double SURGE_FACTOR = 2;
  static final double SURGE_EVIDENCE = 8;

  /** A link's new flows can exceed their baseline by this factor without a cause. */
  static final double USUAL_ARRIVAL_FACTOR = 1.2;

  /** From this utilization on, a surge can congest any link. */
  private static final double MIN_TRANSIT_UTILIZATION = 0.3;

  private static final double FLOOD_UTILIZATION = 0.6;

  /** An incast has one victim if a host receives this share of its rack's additional flows. */
  private static final double MIN_TARGET_SHARE = 0.6;

  private Incasts() {}

  static boolean isSurge(double arrivalCount, double expectedCount) {
    return arrivalCount >= SURGE_FACTOR * expectedCount
        && FastLog.computeExcessEvidence(arrivalCount, USUAL_ARRIVAL_FACTOR * expectedCount + 0.5)
            >= SURGE_EVIDENCE;
  }

  /** Returns whether {@code directedLink} has far more new flows than usual in this window. */
  static boolean hasSurge(int directedLink, Observation observation) {
    return observation.baselines().getAge(directedLink >> 1) > 0
        && isSurge(
            observation.counts().getArrivalCount(directedLink),
            observation.getExpectedArrivalCount(directedLink));
  }

  /**
   * An incast raises the arrivals of every link from its senders on, but congests only the last
   * links before its victims. Bursts can do that at any mean load; other links need to show load.
   */
  static boolean mayBeBottleneck(int directedLink, Observation observation) {
    Topology topology = observation.getTopology();
    int target = topology.getTargetDevice(directedLink);
    if (topology.isHost(target)
        || observation.getUtilization(directedLink) >= MIN_TRANSIT_UTILIZATION) {
      return true;
    }
    if (topology.isHostLink(directedLink >> 1)) {
      return false;
    }
    double maxExcess = 0;
    double totalExcess = 0;
    for (int port = 0; port < topology.getPortCount(target); port++) {
      int egress = topology.getEgressLink(target, port);
      if (topology.isHostLink(egress >> 1)) {
        double excess =
            observation.counts().getArrivalCount(egress)
                - observation.getExpectedArrivalCount(egress);
        maxExcess = Math.max(maxExcess, excess);
        totalExcess += excess;
      }
    }
    return maxExcess < MIN_TARGET_SHARE * totalExcess;
  }

  /**
   * Returns the utilization of the links that a surge fills. Its flows can be a peer group of their
   * own, in which none is an outlier, so these links need not be candidates.
   */
  static Map<Integer, Double> findFloodedLinks(Observation observation) {
    Map<Integer, Double> utilizations = new TreeMap<>();
    int directedLinkCount = observation.getTopology().getDirectedLinkCount();
    for (int directedLink = 0; directedLink < directedLinkCount; directedLink++) {
      double utilization = observation.getUtilization(directedLink);
      if (utilization >= FLOOD_UTILIZATION && hasSurge(directedLink, observation)) {
        utilizations.merge(directedLink >> 1, utilization, Math::max);
      }
    }
    return utilizations;
  }
}
