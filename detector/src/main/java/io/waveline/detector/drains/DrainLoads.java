package io.waveline.detector.drains;

import io.waveline.common.Windows;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.observation.PathlessLoad;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.rounds.UnexportedLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.drain.FabricLoads;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The whole load of the links: that of the traced records, and the {@link PathlessLoad} of outside
 * addresses, of flows that could not be traced, and of recent traffic that the links' means lack.
 */
public final class DrainLoads implements FabricLoads {
  /** Any host can send over any link, so the traffic of all but this share must be exported. */
  private static final double MAX_UNSEEN_HOST_SHARE = 0.05;

  /** A burst that hides much of a host's load exceeds this utilization in its window. */
  private static final double MIN_BURST_UTILIZATION = 0.5;

  /** A host's outside traffic is remembered above this utilization, half of a drain's headroom. */
  private static final double MIN_OUTSIDE_UTILIZATION = 0.1;

  /** Two means of one load differ by chance, and pathless load counts fully on every tier. */
  private static final double MEAN_TOLERANCE = 1.1;

  private static final double BYTES_PER_GBPS = 1e9 / 8 * Windows.LENGTH_MS / 1000;

  private final Observation observation;
  private final RoutingView routing;
  private final Topology topology;

  private final RecentLoads recentLoads;
  private final PathlessLoad latestPathlessLoad;
  private final PathlessLoad usualPathlessLoad;

  /** The switches at or above one whose records do not give the load from its hosts. */
  private final BitSet unknownLoadSwitches;

  private final boolean isFabricExported;
  private final BitSet outsideHosts;
  private final BitSet congestedLinks;
  private final BitSet impairedLinks = new BitSet();

  /** Adds the window to {@code recentLoads}. {@code impairedLinks} have an alarm or an advisory. */
  public DrainLoads(
      Observation observation,
      CounterMap statistics,
      OutsideLoad outside,
      RecentLoads recentLoads,
      IntStream impairedLinks,
      BitSet congestedLinks) {
    boolean isComplete = observation.coverage().isComplete();
    this.congestedLinks = congestedLinks;
    this.recentLoads = recentLoads;
    impairedLinks.forEach(this.impairedLinks::set);
    this.observation = observation;
    routing = observation.context().routing();
    topology = routing.getTopology();
    unknownLoadSwitches = observation.capacities().copyUnknownLoadSwitches();
    markUnexportedSwitches();
    outsideHosts = observation.outsideFlows().findHosts();
    int unseenHostCount = 0;
    boolean mayBeUnseen =
        !unknownLoadSwitches.isEmpty() || !observation.context().getMaintainedLinks().isEmpty();
    for (int host = topology.getSwitchCount();
        mayBeUnseen && host < topology.getDeviceCount();
        host++) {
      unseenHostCount +=
          Arrays.stream(topology.listAttachedSwitches(host)).anyMatch(this::isUnseen) ? 1 : 0;
    }
    isFabricExported = unseenHostCount <= MAX_UNSEEN_HOST_SHARE * topology.getHostCount();
    FabricLayout.of(topology).listSwitchesByTier().forEachOrdered(this::propagateUpward);

    recentLoads.startWindow(
        topology, isComplete, findSuppressedLinks(), link -> getTracedBytes(link) / BYTES_PER_GBPS);
    double[][] latestBytes = new double[2][];
    double[][] usualBytes = new double[2][];
    for (int direction = 0; direction < 2; direction++) {
      latestBytes[direction] = outside.estimateBytes(topology, direction == 1, true);
      usualBytes[direction] = latestBytes[direction].clone();
      double[] outsideBytes = outside.estimateBytes(topology, direction == 1, false);
      for (int device = 0; device < topology.getSwitchCount(); device++) {
        SwitchBytes bytes = sumSwitchBytes(device, direction);
        latestBytes[direction][device] += bytes.withdrawn;
        if (topology.getTier(device) != 1) {
          continue;
        }
        double untracedBytes =
            0x1p10
                    * (double)
                        statistics.get(Statistic.AMBIGUOUS_LOAD_KIB.getKey(2 * device + direction))
                + UnexportedLoad.computeExcessBytes(statistics, device, direction);
        recentLoads.raiseLatestGbps(
            device,
            direction,
            (bytes.traced + untracedBytes + outsideBytes[device]) / BYTES_PER_GBPS);
        latestBytes[direction][device] += untracedBytes;
        usualBytes[direction][device] =
            Math.max(
                usualBytes[direction][device],
                recentLoads.estimateMeanGbps(device, direction) * BYTES_PER_GBPS
                    - MEAN_TOLERANCE * bytes.usual);
      }
    }
    addBusyHosts();
    latestPathlessLoad = new PathlessLoad(routing, latestBytes[0], latestBytes[1]);
    usualPathlessLoad = new PathlessLoad(routing, usualBytes[0], usualBytes[1]);
  }

  /**
   * A fault also suppresses the flows whose ACKs cross it. Their data takes the other links of its
   * lower switch, or within a tier those of either end.
   */
  private BitSet findSuppressedLinks() {
    BitSet links = new BitSet();
    impairedLinks.stream()
        .filter(link -> !topology.isHostLink(link))
        .flatMap(
            link ->
                PathlessLoad.isWithinTier(link, topology)
                    ? IntStream.of(2 * link, 2 * link + 1)
                    : IntStream.of(2 * link))
        .map(topology::getSourceDevice)
        .distinct()
        .flatMap(topology::listLinks)
        .forEach(links::set);
    return links;
  }

  /**
   * The bytes of a window between a switch and those above or beside it.
   *
   * @param withdrawn the part of {@code traced} whose links have since lost their traffic
   * @param usual the usual load of the other links
   */
  private record SwitchBytes(double traced, double withdrawn, double usual) {}

  private SwitchBytes sumSwitchBytes(int device, int direction) {
    double traced = 0;
    double withdrawn = 0;
    double usual = 0;
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int egress = topology.getEgressLink(device, port);
      if (topology.getTier(topology.getTargetDevice(egress)) >= topology.getTier(device)) {
        double bytes = getTracedBytes(egress ^ direction);
        traced += bytes;
        if (hasTraffic(egress ^ direction)) {
          usual += getUsualBytes(egress ^ direction);
        } else {
          withdrawn += bytes;
        }
      }
    }
    return new SwitchBytes(traced, withdrawn, usual);
  }

  /** Remembers the traffic of the multihomed hosts whose links' means lack much of it. */
  private void addBusyHosts() {
    for (int link = 0;
        topology.hasMultihomedHosts() && link < 2 * topology.getHostLinkCount();
        link++) {
      if (topology.isMultihomedLink(link >> 1)
          && (getTracedBytes(link) > MIN_BURST_UTILIZATION * getCapacityBytes(link)
              || getOutsideBytes(link) > MIN_OUTSIDE_UTILIZATION * getCapacityBytes(link))) {
        recentLoads.raiseLatestGbps(
            topology.getSourceDevice(link & ~1),
            link & 1,
            (sumHostBytes(link, this::getTracedBytes) + getOutsideBytes(link)) / BYTES_PER_GBPS);
      }
    }
  }

  /**
   * Returns the outside traffic on all links of the host, if it has {@code directedLink} and more.
   */
  private double getOutsideBytes(int directedLink) {
    int host = topology.getSourceDevice(directedLink & ~1);
    return outsideHosts.get(host) && topology.isMultihomedLink(directedLink >> 1)
        ? observation.outsideFlows().getHostBytes(host, directedLink & 1)
        : 0;
  }

  @Override
  public double getSpeedGbps(int link) {
    return LinkSpeeds.getSpeedGbps(topology, link);
  }

  @Override
  public boolean isCongested(int link) {
    return congestedLinks.get(link);
  }

  @Override
  public boolean isAwaitingExport(int link) {
    return false;
  }

  @Override
  public double getLatestUtilization(int directedLink) {
    double outsideBytes =
        getOutsideBytes(directedLink)
            / topology.getPortCount(topology.getSourceDevice(directedLink & ~1));
    return computeUtilization(
        directedLink, getTracedBytes(directedLink) + outsideBytes, latestPathlessLoad);
  }

  @Override
  public double getBaselineUtilization(int directedLink) {
    double bytes = getUsualBytes(directedLink);
    if (topology.isMultihomedLink(directedLink >> 1)) {
      int host = topology.getSourceDevice(directedLink & ~1);
      double recentBytes = recentLoads.estimateMeanGbps(host, directedLink & 1) * BYTES_PER_GBPS;
      bytes +=
          Math.max(0, recentBytes - sumHostBytes(directedLink, this::getUsualBytes))
              / topology.getPortCount(host);
    }
    return computeUtilization(directedLink, bytes, usualPathlessLoad);
  }

  private double computeUtilization(int directedLink, double bytes, PathlessLoad pathlessLoad) {
    if (!hasTraffic(directedLink)) {
      return 0;
    }
    return (bytes
            + (topology.isHostLink(directedLink >> 1)
                ? 0
                : pathlessLoad.estimateShare(directedLink)))
        / getCapacityBytes(directedLink);
  }

  /** A drained link keeps its baseline, and one of its ends may keep a route. */
  private boolean hasTraffic(int directedLink) {
    return routing.isRouted(directedLink) && !routing.isDrained(directedLink >> 1);
  }

  /** The counted load is extrapolated to the records that were lost below the link. */
  private double getTracedBytes(int directedLink) {
    int link = directedLink >> 1;
    return observation.counts().getLoadBytes(directedLink)
        / (observation.coverage().isCovered(link)
            ? observation.coverage().getSubtreeCoverage(link)
            : 1);
  }

  private double getUsualBytes(int directedLink) {
    return Math.max(
        observation.baselines().getMeanUtilization(directedLink) * getCapacityBytes(directedLink),
        recentLoads.getLinkMeanGbps(topology, directedLink) * BYTES_PER_GBPS);
  }

  private double getCapacityBytes(int directedLink) {
    return LinkBaselines.getWindowCapacityBytes(topology, directedLink >> 1);
  }

  private double sumHostBytes(int directedLink, IntToDoubleFunction getBytes) {
    return Arrays.stream(topology.listRedundantLinks(directedLink >> 1))
        .mapToDouble(cable -> getBytes.applyAsDouble(2 * cable + (directedLink & 1)))
        .reduce(0, Double::sum);
  }

  @Override
  public boolean isKnown(int link) {
    return isFabricExported
        && recentLoads.isKnown()
        && !(impairedLinks.get(link) && recentLoads.isAddedDuringFault(topology, link))
        && !unknownLoadSwitches.get(
            topology.getSourceDevice(2 * link + (topology.isHostLink(link) ? 1 : 0)))
        && !observation.unknownRoutes().containsLink(link)
        && !(PathlessLoad.isWithinTier(link, topology)
            && unknownLoadSwitches.get(topology.getTargetDevice(2 * link)))
        && observation.capacities().isLoadTrusted(link)
        && !observation.capacities().isSpeedOverstated(link)
        && observation.coverage().isComplete()
        && observation.coverage().isCovered(link);
  }

  /**
   * If one switch of a host exports, no record of an upper switch counts as the host's load. What
   * the host sends to a switch that does not export is then unknown.
   */
  private void markUnexportedSwitches() {
    FabricLayout layout = FabricLayout.of(topology);
    BitSet visitedGroups = new BitSet();
    for (int host = topology.getSwitchCount();
        topology.hasMultihomedHosts() && host < topology.getDeviceCount();
        host++) {
      int group = topology.getAttachmentGroup(host);
      if (group >= topology.getSwitchCount() && !visitedGroups.get(group)) {
        visitedGroups.set(group);
        int[] racks = topology.listAttachedSwitches(host);
        if (Arrays.stream(racks).anyMatch(layout::isExporting)) {
          Arrays.stream(racks)
              .filter(rack -> !layout.isExporting(rack))
              .forEach(unknownLoadSwitches::set);
        }
      }
    }
  }

  /** The hosts of a switch that is silent during its maintenance may still send. */
  private boolean isUnseen(int rack) {
    return unknownLoadSwitches.get(rack)
        || (observation.context().getMaintainedLinks().containsDevice(rack)
            && !observation.coverage().hasRecords(rack));
  }

  private void propagateUpward(int device) {
    if (unknownLoadSwitches.get(device)) {
      for (int uplink : routing.listRoutedLinks(device, topology.getTier(device) + 1)) {
        unknownLoadSwitches.set(topology.getTargetDevice(uplink));
      }
    }
  }
}
