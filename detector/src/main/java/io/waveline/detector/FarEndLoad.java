package io.waveline.detector;

import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Follows the traffic that a drain moves from the switches above the link down to its far ends.
 * Those are not known, so each switch divides all of its change like the load of its other
 * downlinks.
 */
final class FarEndLoad {
  /**
   * Smaller shares of the moved traffic are not followed, or any full link would forbid a drain.
   */
  private static final double MIN_MOVED_SHARE = 0.05;

  record Overload(int link, double utilization) {}

  private final RoutingView routing;
  private final Topology topology;
  private final DrainSafety.Loads loads;
  private final int direction;
  private final double minGbps;

  /** The drained link's lower switch and those above it. */
  private final BitSet nearSwitches = new BitSet();

  /** Highest tier first. A switch that loses traffic has a negative value. */
  private final TreeMap<Integer, Double> addedGbpsBySwitch;

  /** {@code direction} is 0 for the traffic that leaves {@code lowerSwitch}, and otherwise 1. */
  FarEndLoad(
      RoutingView routing,
      DrainSafety.Loads loads,
      int direction,
      int lowerSwitch,
      double movedGbps) {
    this.routing = routing;
    this.loads = loads;
    this.direction = direction;
    topology = routing.getTopology();
    minGbps = MIN_MOVED_SHARE * movedGbps;
    nearSwitches.set(lowerSwitch);
    addedGbpsBySwitch =
        new TreeMap<>(
            Comparator.comparingInt(topology::getTier)
                .reversed()
                .thenComparing(Comparator.naturalOrder()));
  }

  void addUpperSwitch(int device, double addedGbps) {
    nearSwitches.set(device);
    addedGbpsBySwitch.put(device, addedGbps);
  }

  /**
   * Follows the last {@link #addUpperSwitch}, once. Adds the traffic that each directed link gains
   * to {@code addedGbpsByLink}.
   */
  Optional<Overload> findOverload(double maxUtilization, Int2DoubleMap addedGbpsByLink) {
    while (!addedGbpsBySwitch.isEmpty()) {
      Map.Entry<Integer, Double> added = addedGbpsBySwitch.pollFirstEntry();
      int[] downlinks =
          Math.abs(added.getValue()) > minGbps ? listFarDownlinks(added.getKey()) : new int[0];
      double[] ratesGbps =
          Arrays.stream(downlinks)
              .mapToDouble(downlink -> loads.getTotalGbps(topology, downlink))
              .toArray();
      double totalGbps = Arrays.stream(ratesGbps).reduce(0, Double::sum);
      for (int index = 0; totalGbps > 0 && index < downlinks.length; index++) {
        int link = downlinks[index] >> 1;
        double addedGbps = added.getValue() * ratesGbps[index] / totalGbps;
        addedGbpsByLink.mergeDouble(downlinks[index], Math.max(0, addedGbps), Double::sum);
        double utilization = addedGbps > minGbps ? projectUtilization(link, addedGbps) : 0;
        if (utilization > maxUtilization) {
          return Optional.of(new Overload(link, utilization));
        }
        int lowerSwitch = topology.getSourceDevice(2 * link);
        if (topology.getTier(lowerSwitch) > 1) {
          addedGbpsBySwitch.merge(lowerSwitch, addedGbps, Double::sum);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the links in the direction of the moved traffic. */
  private int[] listFarDownlinks(int device) {
    return Arrays.stream(routing.listRoutedLinks(device, topology.getTier(device) - 1))
        .filter(
            downlink ->
                !topology.isHostLink(downlink >> 1)
                    && !nearSwitches.get(topology.getTargetDevice(downlink)))
        .map(downlink -> downlink ^ direction)
        .toArray();
  }

  /** The sampled load of one link is too noisy, so that of its lower switch's uplinks counts. */
  private double projectUtilization(int link, double addedGbps) {
    int[] uplinks =
        DrainSafety.listUplinks(routing, topology.getSourceDevice(2 * link), direction ^ 1);
    return (uplinks.length == 0
            ? 0
            : loads.getTotalGbps(topology, uplinks) / loads.getCapacityGbps(topology, uplinks))
        + addedGbps / LinkSpeeds.getSpeedGbps(topology, link);
  }
}
