package io.waveline.detector.observation;

import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import java.util.stream.IntStream;

/**
 * The rack switches that export nothing while their hosts may still send. That traffic can fill any
 * link of the fabric, except for the upward links of other racks.
 *
 * @param hasSenders whether there is such a switch, in maintenance or not
 * @param hidesFabricLoad whether those in maintenance have so many hosts that the window would be
 *     incomplete without the maintenance
 */
public record SilentRacks(boolean hasSenders, boolean hidesFabricLoad) {
  /** Unreachable hosts receive only connection attempts, which have less of their usual load. */
  private static final double MIN_RECEIVED_SHARE = 0.02;

  public static SilentRacks findSenders(
      WindowContext context, WindowCoverage coverage, LinkCounts counts, LinkBaselines baselines) {
    Topology topology = context.topology();
    boolean hasSenders = false;
    long maintainedHostLinkCount = 0;
    for (int device : listSilentSwitches(context, coverage).toArray()) {
      boolean isMaintained = context.getMaintainedLinks().containsDevice(device);
      int[] hostLinks = topology.listLinks(device).filter(topology::isHostLink).toArray();
      if (hostLinks.length > 0
          && isReachable(device, context)
          && mayReceiveTraffic(hostLinks, topology, counts, baselines)) {
        hasSenders = true;
        maintainedHostLinkCount += isMaintained ? hostLinks.length : 0;
      }
    }
    return new SilentRacks(
        hasSenders,
        (double) maintainedHostLinkCount
            > (1 - WindowCoverage.MIN_COMPLETE_COVERAGE) * topology.getHostLinkCount());
  }

  /** Returns the links whose rows {@link #findSenders} can read. */
  public static IntStream listReadLinks(WindowContext context, WindowCoverage coverage) {
    Topology topology = context.topology();
    return listSilentSwitches(context, coverage)
        .flatMap(topology::listLinks)
        .filter(topology::isHostLink);
  }

  private static IntStream listSilentSwitches(WindowContext context, WindowCoverage coverage) {
    FabricLayout layout = FabricLayout.of(context.topology());
    return IntStream.range(0, context.topology().getSwitchCount())
        .filter(
            device ->
                coverage.recordCountByDevice()[device] <= 0
                    && (context.getMaintainedLinks().containsDevice(device)
                        || coverage.missingRecordsByDevice()[device] > 0)
                    && layout.isExporting(device));
  }

  private static boolean isReachable(int device, WindowContext context) {
    Topology topology = context.topology();
    return topology
        .listEgressLinks(device)
        .filter(egress -> !topology.isHostLink(egress >> 1))
        .anyMatch(
            egress ->
                context.routing().isRouted(egress ^ 1)
                    || context.routing().getUnknownUntilMs(topology.getTargetDevice(egress))
                        > context.startMs());
  }

  /** The records of other switches show whether the hosts still receive data. */
  private static boolean mayReceiveTraffic(
      int[] hostLinks, Topology topology, LinkCounts counts, LinkBaselines baselines) {
    double receivedBytes = 0;
    double usualBytes = 0;
    for (int link : hostLinks) {
      receivedBytes += counts.getLoadBytes(2 * link + 1);
      usualBytes +=
          baselines.getMeanUtilization(2 * link + 1)
              * LinkBaselines.getWindowCapacityBytes(topology, link);
    }
    return receivedBytes >= MIN_RECEIVED_SHARE * usualBytes;
  }
}
