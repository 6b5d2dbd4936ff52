package io.waveline.detector.observation;

import io.waveline.detector.baseline.LinkScans;
import io.waveline.detector.scoring.FastLog;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Recognizes surges of new flows, and the links that they fill. */
public final class Incasts {
  private static final double SURGE_FACTOR = 2;
  private static final double SURGE_EVIDENCE = 8;

  /** Fewer new flows cannot have that evidence. */
  private static final double MIN_SURGE_COUNT = 5;

  /** A link's new flows can exceed their baseline by this factor without a cause. */
  private static final double USUAL_ARRIVAL_FACTOR = 1.2;

  public static final double FLOOD_UTILIZATION = 0.6;

  /**
   * A host link this full is flooded even if it always has been, if most of its flows are inbound.
   */
  private static final double FULL_UTILIZATION = 0.85;

  private static final int MIN_FLOOD_ARRIVAL_COUNT = 20;

  /** Synchronized bursts fill a host link while adding only this much to its mean utilization. */
  private static final double MIN_BURST_UTILIZATION = 0.05;

  private Incasts() {}

  public static boolean isSurge(double arrivalCount, double expectedCount) {
    return arrivalCount >= SURGE_FACTOR * expectedCount
        && FastLog.computeExcessEvidence(arrivalCount, USUAL_ARRIVAL_FACTOR * expectedCount + 0.5)
            >= SURGE_EVIDENCE;
  }

  /** Returns whether {@code directedLink} has far more new flows than usual in this window. */
  public static boolean hasSurge(int directedLink, LinkView view) {
    return view.baselines().getAge(directedLink >> 1) > 0
        && isSurge(
            view.counts().getArrivalCount(directedLink),
            view.getExpectedArrivalCount(directedLink));
  }

  /** Returns the directed links for which {@link #hasSurge} holds. */
  private static IntStream findSurges(LinkView view) {
    return LinkScans.findSurges(
            view.baselines(),
            view.counts(),
            SURGE_FACTOR * view.model().getArrivalFactor(),
            MIN_SURGE_COUNT)
        .filter(link -> hasSurge(link, view));
  }

  /** Returns whether a surge of new flows fills {@code directedLink}. */
  public static boolean isFilledBySurge(int directedLink, LinkView view) {
    return view.getUtilization(directedLink) >= FULL_UTILIZATION && hasSurge(directedLink, view);
  }

  /**
   * Returns the utilization of the links that a surge fills, and of the host links that it may fill
   * in bursts. Its flows can be a peer group of their own, in which none is an outlier, so these
   * links need not be candidates. It scans all links of a partition.
   */
  public static Map<Integer, Double> findFloodedLinks(LinkView view) {
    Map<Integer, Double> utilizations = new TreeMap<>();
    IntStream.concat(findSurges(view), LinkScans.findBusyLinks(view.baselines(), FLOOD_UTILIZATION))
        .filter(link -> isFlooded(link, view.getUtilization(link), view))
        .forEach(link -> utilizations.merge(link >> 1, view.getUtilization(link), Math::max));
    return utilizations;
  }

  /** Returns whether a surge fills {@code directedLink}, be it only in bursts. */
  public static boolean isFlooded(int directedLink, double utilization, LinkView view) {
    if (utilization >= FLOOD_UTILIZATION && hasSurge(directedLink, view)) {
      return true;
    }
    if (utilization < MIN_BURST_UTILIZATION
        || (directedLink & 1) == 0
        || !view.getTopology().isHostLink(directedLink >> 1)
        || view.counts().getArrivalCount(directedLink) < MIN_FLOOD_ARRIVAL_COUNT) {
      return false;
    }
    double usual = view.capacities().getUsualUtilization(directedLink);
    return (utilization >= FULL_UTILIZATION
            && usual >= FLOOD_UTILIZATION
            && isSurge(
                view.counts().getArrivalCount(directedLink),
                SURGE_FACTOR * view.counts().getArrivalCount(directedLink ^ 1)))
        || (utilization >= usual + MIN_BURST_UTILIZATION && hasSurge(directedLink, view));
  }
}
