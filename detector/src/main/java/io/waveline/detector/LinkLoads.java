package io.waveline.detector;

import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The present load of each directed link. A fault can suppress traffic, so it is at least the usual
 * load. One window's sample of a single link is too noisy, so a rise counts for all its parallel
 * links, divided as ECMP does.
 */
final class LinkLoads {
  /**
   * The utilization of each directed link, in the latest window and usually, and the links whose
   * slow flows the detector attributes to load. {@code isKnown} is false for a link whose load the
   * records do not give.
   */
  record Measurements(
      IntToDoubleFunction latest,
      IntToDoubleFunction usual,
      IntPredicate isCongested,
      IntPredicate isKnown) {}

  final Measurements measurements;
  private final RoutingView routing;
  private final Topology topology;
  private final Int2DoubleMap gbpsByLink = new Int2DoubleOpenHashMap();

  /**
   * By directed link between switches: its usual utilization if it were alone in its bundle. Empty
   * until it is needed.
   */
  private double[] soleUtilizations = {};

  LinkLoads(RoutingView routing, Measurements measurements) {
    this.routing = routing;
    this.measurements = measurements;
    topology = routing.getTopology();
  }

  double getSpeedGbps(int directedLink) {
    return LinkSpeeds.getSpeedGbps(topology, directedLink >> 1);
  }

  double getLoadGbps(int directedLink) {
    if (routing.isRouted(directedLink) && !gbpsByLink.containsKey(directedLink)) {
      estimateParallelLinks(directedLink);
    }
    return gbpsByLink.get(directedLink);
  }

  /** {@code direction} is 0 for what {@code device} sends upward, and 1 for what it receives. */
  double sumUplinkGbps(int device, int direction) {
    return Arrays.stream(listLinks(device, 1))
        .mapToDouble(uplink -> getLoadGbps(uplink ^ direction))
        .reduce(0, Double::sum);
  }

  /**
   * Returns the directed links between switches whose usual utilization exceeds {@code limit}, or
   * would if the rest of their bundle were down.
   */
  IntStream listBusyLinks(double limit) {
    int firstLink = 2 * topology.getHostLinkCount();
    if (soleUtilizations.length == 0) {
      soleUtilizations =
          IntStream.range(firstLink, topology.getDirectedLinkCount())
              .mapToDouble(
                  link ->
                      routing.isRouted(link)
                          ? getUsualUtilization(link)
                              * topology.getBundles().expandLink(link).length
                          : 0)
              .toArray();
    }
    return IntStream.range(firstLink, topology.getDirectedLinkCount())
        .filter(link -> soleUtilizations[link - firstLink] > limit);
  }

  double getUsualUtilization(int directedLink) {
    return measurements.usual.applyAsDouble(directedLink);
  }

  /** Returns the links that leave {@code device} for a device {@code tierStep} tiers above it. */
  int[] listLinks(int device, int tierStep) {
    int tier = topology.getTier(device) + tierStep;
    return topology
        .listEgressLinks(device)
        .filter(link -> topology.getTier(topology.getTargetDevice(link)) == tier)
        .toArray();
  }

  /**
   * Returns the share of each of the directed {@code cables} in their traffic. A hash selects a
   * next hop and then a member of its bundle, and ignores their speeds.
   */
  double[] computeEvenShares(int[] cables) {
    int[] nextHops =
        Arrays.stream(cables)
            .map(cable -> topology.isHostLink(cable >> 1) ? cable : getLeader(cable))
            .toArray();
    Int2IntOpenHashMap countByNextHop = new Int2IntOpenHashMap();
    Arrays.stream(nextHops).forEach(nextHop -> countByNextHop.addTo(nextHop, 1));
    return Arrays.stream(nextHops)
        .mapToDouble(nextHop -> 1.0 / countByNextHop.size() / countByNextHop.get(nextHop))
        .toArray();
  }

  private int getLeader(int cable) {
    return topology.getBundles().getLeader(cable);
  }

  private void estimateParallelLinks(int directedLink) {
    int tierStep =
        topology.getTier(topology.getTargetDevice(directedLink))
            - topology.getTier(topology.getSourceDevice(directedLink));
    int direction = tierStep < 0 ? 1 : 0;
    int[] links =
        Arrays.stream(
                listLinks(topology.getSourceDevice(directedLink ^ direction), Math.abs(tierStep)))
            .map(link -> link ^ direction)
            .filter(routing::isRouted)
            .toArray();
    double[] usualGbps =
        Arrays.stream(links)
            .mapToDouble(link -> getUsualUtilization(link) * getSpeedGbps(link))
            .toArray();
    double riseGbps = 0;
    for (int index = 0; index < links.length; index++) {
      riseGbps +=
          measurements.latest.applyAsDouble(links[index]) * getSpeedGbps(links[index])
              - usualGbps[index];
    }
    double[] shares = computeEvenShares(links);
    for (int index = 0; index < links.length; index++) {
      gbpsByLink.put(links[index], usualGbps[index] + Math.max(0, riseGbps) * shares[index]);
    }
  }
}
