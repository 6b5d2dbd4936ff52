package io.waveline.drain;

import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The capacity of the bundles whose members may be down although nothing shows it. Only their load
 * proves how many work.
 *
 * @param isAvailable selects the cables that are not known to be down or to go down
 * @param isUnreported selects the members that no record or port counter shows
 */
record UnreportedBundles(
    Topology topology, LinkLoads loads, IntPredicate isAvailable, IntPredicate isUnreported) {
  /** The flows of a bundle whose working members are fuller for minutes are slow, which shows. */
  private static final double MAX_UNNOTICED_UTILIZATION = 0.95;

  /**
   * Returns the factor by which the load of {@code cable} grows if all unreported siblings are down
   * that the bundle's baseline load does not need, and at least {@code minDownCount} of them.
   */
  double computeOutageFactor(int cable, int minDownCount) {
    int[] members = Arrays.stream(topology.listRedundantLinks(cable)).filter(isAvailable).toArray();
    if (members.length < 2 || Arrays.stream(members).noneMatch(isUnreported)) {
      return 1;
    }
    double neededCount =
        Math.max(sumBaselineUtilizations(members, 0), sumBaselineUtilizations(members, 1))
            / MAX_UNNOTICED_UTILIZATION;
    return members.length / Math.clamp(Math.ceil(neededCount), 1, members.length - minDownCount);
  }

  private double sumBaselineUtilizations(int[] cables, int direction) {
    return Arrays.stream(cables)
        .mapToDouble(cable -> loads.getBaselineUtilization(2 * cable + direction))
        .reduce(0, Double::sum);
  }
}
