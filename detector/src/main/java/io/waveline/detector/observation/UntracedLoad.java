package io.waveline.detector.observation;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.fabric.forwarding.RoutingView;

/**
 * Bounds the load that flows without a known path add to a link between switches.
 *
 * @param variance of the flows' squared loads in MiB, whose share bounds the variance of a link's
 *     load
 */
record UntracedLoad(PathlessLoad mean, PathlessLoad variance) {
  /** Hashing can give a link this many standard deviations over its share of the untraced load. */
  private static final double MAX_DEVIATIONS = 4;

  /** A smaller untraced utilization is within the error of the sampled load. */
  private static final double MIN_UNTRACED_UTILIZATION = 0.1;

  /** Reads a statistic whose index is twice the switch plus the direction, times {@code unit}. */
  static PathlessLoad readLoad(
      RoutingView routing, CounterMap statistics, Statistic kind, double unit) {
    double[][] sums = new double[2][routing.getTopology().getSwitchCount()];
    statistics.forEachCounter(
        kind, (index, count) -> sums[index % 2][index / 2] = unit * (double) count);
    return new PathlessLoad(routing, sums[0], sums[1]);
  }

  /** Returns whether {@code untracedBytes} and the counted load may fill {@code directedLink}. */
  static boolean mayFillLink(int directedLink, double untracedBytes, Observation observation) {
    double untraced = untracedBytes / observation.capacities().getCapacityBytes(directedLink >> 1);
    return untraced >= MIN_UNTRACED_UTILIZATION
        && observation.getUtilization(directedLink) + untraced >= Incasts.FLOOD_UTILIZATION;
  }

  double estimateMaxBytes(int directedLink) {
    return mean.estimateShare(directedLink)
        + MAX_DEVIATIONS * 0x1p20 * Math.sqrt(variance.estimateShare(directedLink));
  }
}
