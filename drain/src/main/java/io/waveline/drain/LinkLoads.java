package io.waveline.drain;

import static io.waveline.drain.OperationBudget.LINK_VISIT_COST;
import static io.waveline.drain.OperationBudget.LOAD_UPDATE_COST;

import io.waveline.fabric.Bundles;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The present load of each directed link. A fault can suppress traffic, so it is at least the
 * baseline. One window's sample of a single link is too noisy, so a rise counts for all its
 * parallel links, divided as ECMP does.
 */
final class LinkLoads {
  final FabricLoads measurements;
  final OperationBudget budget;
  private final RoutingView routing;
  private final Topology topology;
  private final Int2DoubleMap gbpsByLink = new Int2DoubleOpenHashMap();

  /** By twice the switch plus the direction. */
  private final Int2ObjectMap<DownlinkLoads> downlinkLoads = new Int2ObjectOpenHashMap<>();

  /** By three times the device plus the tier step. */
  private final Int2ObjectMap<int[]> linksByTier = new Int2ObjectOpenHashMap<>();

  /** The result of {@link #listBusyLinks} for {@link #busyLimit}. */
  private int[] busyLinks = {};

  private double busyLimit = Double.POSITIVE_INFINITY;

  private record DownlinkLoads(double maxGbps, double totalGbps) {}

  LinkLoads(RoutingView routing, FabricLoads measurements, OperationBudget budget) {
    this.routing = routing;
    this.measurements = measurements;
    this.budget = budget;
    topology = routing.getTopology();
    gbpsByLink.defaultReturnValue(Double.NaN);
  }

  double getSpeedGbps(int directedLink) {
    return measurements.getSpeedGbps(directedLink >> 1);
  }

  double getBaselineUtilization(int directedLink) {
    return measurements.getBaselineUtilization(directedLink);
  }

  double getLoadGbps(int directedLink) {
    budget.spendOperations(LOAD_UPDATE_COST);
    double gbps = gbpsByLink.get(directedLink);
    if (!Double.isNaN(gbps)) {
      return gbps;
    }
    if (!hasTraffic(directedLink)) {
      return 0;
    }
    estimateParallelLinks(directedLink);
    return gbpsByLink.get(directedLink);
  }

  private boolean hasTraffic(int directedLink) {
    return routing.isRouted(directedLink) && !routing.isDrained(directedLink >> 1);
  }

  /** {@code direction} is 0 for what {@code device} sends upward, and 1 for what it receives. */
  double sumUplinkGbps(int device, int direction) {
    double baselineGbps = 0;
    double latestGbps = 0;
    for (int uplink : listLinks(device, 1)) {
      budget.spendOperations(LOAD_UPDATE_COST);
      if (hasTraffic(uplink ^ direction)) {
        baselineGbps += getBaselineUtilization(uplink ^ direction) * getSpeedGbps(uplink);
        latestGbps += measurements.getLatestUtilization(uplink ^ direction) * getSpeedGbps(uplink);
      }
    }
    return Math.max(baselineGbps, latestGbps);
  }

  /**
   * Returns the largest share of one link in the traffic between {@code device} and the tier below.
   * {@code direction} is 0 for what it sends, and 1 for what it receives.
   */
  double findMaxDownlinkShare(int device, int direction) {
    DownlinkLoads sums = getDownlinkLoads(device, direction);
    return sums.totalGbps > 0 ? sums.maxGbps / sums.totalGbps : 1;
  }

  /**
   * Returns the larger share of a rack's uplink, in either direction, in its upper switch's load.
   */
  double computeRackShare(int link) {
    int device = topology.getTargetDevice(2 * link);
    double share = 0;
    for (int direction = 0; direction < 2; direction++) {
      double totalGbps = getDownlinkLoads(device, direction).totalGbps;
      double gbps = estimateSingleLink((2 * link + 1) ^ direction);
      share = Math.max(share, totalGbps > 0 ? gbps / totalGbps : 1);
    }
    return share;
  }

  private DownlinkLoads getDownlinkLoads(int device, int direction) {
    return downlinkLoads.computeIfAbsent(
        2 * device + direction,
        (int _) -> {
          double maxGbps = 0;
          double totalGbps = 0;
          for (int downlink : listLinks(device, -1)) {
            double gbps =
                topology.getTier(device) > 2
                    ? getLoadGbps(downlink ^ direction)
                    : estimateSingleLink(downlink ^ direction);
            maxGbps = Math.max(maxGbps, gbps);
            totalGbps += gbps;
          }
          return new DownlinkLoads(maxGbps, totalGbps);
        });
  }

  /** Is noisier than {@link #getLoadGbps}, but reads no parallel link. Racks are many. */
  private double estimateSingleLink(int directedLink) {
    budget.spendOperations(LOAD_UPDATE_COST);
    return getSpeedGbps(directedLink)
        * Math.max(
            getBaselineUtilization(directedLink), measurements.getLatestUtilization(directedLink));
  }

  /**
   * Returns the directed links between switches whose baseline utilization exceeds {@code limit},
   * or would if the rest of their bundle were down.
   */
  IntStream listBusyLinks(double limit) {
    if (limit < busyLimit) {
      // Rounding down to a power of two makes the passes over all links few.
      double roundedLimit = Math.scalb(1.0, Math.getExponent(Math.min(limit, 0.5)));
      int firstLink = 2 * topology.getHostLinkCount();
      budget.spendOperations(4L * LINK_VISIT_COST * (topology.getDirectedLinkCount() - firstLink));
      busyLinks =
          measurements
              .listLoadedLinks(topology, roundedLimit / findMaxBundleSize())
              .filter(link -> isBusy(link, roundedLimit))
              .toArray();
      busyLimit = roundedLimit;
    }
    budget.spendOperations(4L * LINK_VISIT_COST * busyLinks.length);
    return Arrays.stream(busyLinks).filter(link -> isBusy(link, limit));
  }

  private int findMaxBundleSize() {
    Bundles bundles = topology.getBundles();
    return IntStream.range(0, bundles.size())
        .map(bundle -> bundles.getMembers(bundle).length)
        .max()
        .orElse(1);
  }

  private boolean isBusy(int link, double limit) {
    return measurements.boundBaselineUtilization(link)
                * topology.getBundles().expandLink(link).length
            > limit
        && routing.isRouted(link);
  }

  /**
   * Returns the links that leave {@code device} for a device {@code tierStep} tiers above it.
   * Callers do not modify the array.
   */
  int[] listLinks(int device, int tierStep) {
    int[] links = linksByTier.get(3 * device + tierStep);
    if (links == null) {
      budget.spendOperations((long) LINK_VISIT_COST * topology.getPortCount(device));
      IntArrayList egressLinks = new IntArrayList();
      for (int port = 0; port < topology.getPortCount(device); port++) {
        int link = topology.getEgressLink(device, port);
        if (topology.getTier(topology.getTargetDevice(link))
            == topology.getTier(device) + tierStep) {
          egressLinks.add(link);
        }
      }
      links = egressLinks.toIntArray();
      linksByTier.put(3 * device + tierStep, links);
    }
    budget.spendOperations(LOAD_UPDATE_COST + (long) LINK_VISIT_COST * links.length);
    return links;
  }

  /** Returns those of {@link #listLinks}, in {@code direction}, that {@code isSelected} accepts. */
  int[] listLinks(int device, int tierStep, int direction, IntPredicate isSelected) {
    int[] links = listLinks(device, tierStep);
    IntArrayList selectedLinks = new IntArrayList(links.length);
    for (int link : links) {
      if (isSelected.test(link ^ direction)) {
        selectedLinks.add(link ^ direction);
      }
    }
    return selectedLinks.toIntArray();
  }

  /** Returns the links from the lower end of {@code link} to the tier of its other end. */
  int[] listParallelLinks(int link) {
    int device = topology.getSourceDevice(2 * link);
    return listLinks(
        device, topology.getTier(topology.getTargetDevice(2 * link)) - topology.getTier(device));
  }

  /**
   * Returns the share of each of the directed {@code cables} in their traffic. A hash selects a
   * next hop and then a member of its bundle, and ignores their speeds.
   */
  double[] computeEvenShares(int[] cables) {
    budget.spendOperations((long) LOAD_UPDATE_COST * cables.length);
    Int2IntOpenHashMap countByNextHop = new Int2IntOpenHashMap(cables.length);
    for (int cable : cables) {
      countByNextHop.addTo(getNextHop(cable), 1);
    }
    double[] shares = new double[cables.length];
    Arrays.setAll(
        shares,
        index -> 1.0 / countByNextHop.size() / countByNextHop.get(getNextHop(cables[index])));
    return shares;
  }

  private int getNextHop(int cable) {
    return topology.isHostLink(cable >> 1) ? cable : topology.getBundles().getLeader(cable);
  }

  private void estimateParallelLinks(int directedLink) {
    int tierStep =
        topology.getTier(topology.getTargetDevice(directedLink))
            - topology.getTier(topology.getSourceDevice(directedLink));
    int direction = tierStep < 0 ? 1 : 0;
    int[] links =
        listLinks(
            topology.getSourceDevice(directedLink ^ direction),
            Math.abs(tierStep),
            direction,
            this::hasTraffic);
    budget.spendOperations((long) LOAD_UPDATE_COST * links.length);
    double[] baselineGbps = new double[links.length];
    double riseGbps = 0;
    for (int index = 0; index < links.length; index++) {
      double speedGbps = getSpeedGbps(links[index]);
      baselineGbps[index] = getBaselineUtilization(links[index]) * speedGbps;
      riseGbps += measurements.getLatestUtilization(links[index]) * speedGbps - baselineGbps[index];
    }
    double[] shares = computeEvenShares(links);
    for (int index = 0; index < links.length; index++) {
      gbpsByLink.put(links[index], baselineGbps[index] + Math.max(0, riseGbps) * shares[index]);
    }
  }
}
