package io.waveline.detector.scoring;

import io.waveline.fabric.Topology;
import java.util.Set;

/** Recognizes values of {@code speed_gbps} that were written in Mbit/s, kbit/s or bit/s. */
public final class LinkSpeeds {
  private static final double UNIT_RATIO = 1000;

  private static final double MAX_BUNDLE_GBPS = 10_000;

  // Beyond these, a capacity or a utilization does not fit a float.
  private static final double MIN_SPEED_GBPS = 1e-6;
  private static final double MAX_SPEED_GBPS = 1e12;

  private static final Set<Double> ETHERNET_SPEEDS_GBPS =
      Set.of(10.0, 25.0, 40.0, 50.0, 100.0, 200.0, 400.0, 800.0, 1600.0);

  private LinkSpeeds() {}

  /** Returns the speed of {@code link}, converted if the inventory has another unit. */
  public static double getSpeedGbps(Topology topology, int link) {
    double statedSpeed = topology.getSpeedGbps(link);
    if (!hasOtherUnit(topology, link)) {
      return Math.clamp(statedSpeed, MIN_SPEED_GBPS, MAX_SPEED_GBPS);
    }
    double speed = statedSpeed / UNIT_RATIO;
    while (speed >= (topology.isHostLink(link) ? UNIT_RATIO : MAX_BUNDLE_GBPS)) {
      speed /= UNIT_RATIO;
    }
    return speed;
  }

  /**
   * No host has a link of 1,000 Gbit/s. A core link may stand for a bundle that fast, so it is
   * converted only together with the host links, or if the result is an Ethernet speed.
   */
  public static boolean hasOtherUnit(Topology topology, int link) {
    double statedSpeed = topology.getSpeedGbps(link);
    if (statedSpeed < UNIT_RATIO) {
      return false;
    }
    int hostCount = topology.getHostLinkCount();
    return topology.isHostLink(link)
        || (hostCount > 0 && hasOtherUnit(topology, 0) && hasOtherUnit(topology, hostCount - 1))
        || ETHERNET_SPEEDS_GBPS.contains(statedSpeed / UNIT_RATIO);
  }
}
