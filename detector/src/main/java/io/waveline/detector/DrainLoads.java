package io.waveline.detector;

import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.observation.PathlessLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.BitSet;

/**
 * The whole load of the links between switches: that of the traced records, and the {@link
 * PathlessLoad} of outside addresses and of unknown routes.
 */
final class DrainLoads {
  /** Any host can send over any link, so the traffic of all but this share must be exported. */
  private static final double MAX_UNSEEN_HOST_SHARE = 0.05;

  private final Observation observation;
  private final RoutingView routing;
  private final Topology topology;

  private final PathlessLoad outsideLoad;

  /** The switches at or above one whose records do not give the load from its hosts. */
  private final BitSet unknownLoadSwitches;

  private final boolean isFabricExported;

  DrainLoads(Observation observation, OutsideLoad outside) {
    this.observation = observation;
    routing = observation.context().routing();
    topology = routing.getTopology();
    unknownLoadSwitches = observation.capacities().copyUnknownLoadSwitches();
    int unseenHostCount = 0;
    boolean mayBeUnseen =
        !unknownLoadSwitches.isEmpty() || !observation.context().getMaintainedLinks().isEmpty();
    for (int host = topology.getSwitchCount();
        mayBeUnseen && host < topology.getDeviceCount();
        host++) {
      unseenHostCount += isUnseen(topology.getAttachedSwitch(host)) ? 1 : 0;
    }
    isFabricExported = unseenHostCount <= MAX_UNSEEN_HOST_SHARE * topology.getHostCount();
    outsideLoad =
        new PathlessLoad(
            routing, outside.estimateBytes(topology, false), outside.estimateBytes(topology, true));
    FabricLayout.of(topology).listSwitchesByTier().forEachOrdered(this::propagateUpward);
  }

  /** The counted load is extrapolated to the records that were lost below the link. */
  double getLatestUtilization(int directedLink) {
    int link = directedLink >> 1;
    double coverage =
        observation.coverage().isCovered(link)
            ? observation.coverage().getSubtreeCoverage(link)
            : 1;
    return observation.counts().getLoadBytes(directedLink)
            / coverage
            / LinkBaselines.getWindowCapacityBytes(topology, link)
        + getPathlessUtilization(directedLink);
  }

  double getUsualUtilization(int directedLink) {
    return observation.baselines().getMeanUtilization(directedLink)
        + getPathlessUtilization(directedLink);
  }

  boolean isKnown(int link) {
    return isFabricExported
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

  /** The hosts of a switch that is silent during its maintenance may still send. */
  private boolean isUnseen(int rack) {
    return unknownLoadSwitches.get(rack)
        || (observation.context().getMaintainedLinks().containsDevice(rack)
            && !observation.coverage().hasRecords(rack));
  }

  private double getPathlessUtilization(int directedLink) {
    return topology.isHostLink(directedLink >> 1)
        ? 0
        : (outsideLoad.estimateShare(directedLink)
                + observation.unknownRoutes().estimateUntracedBytes(directedLink))
            / LinkBaselines.getWindowCapacityBytes(topology, directedLink >> 1);
  }

  private void propagateUpward(int device) {
    if (unknownLoadSwitches.get(device)) {
      for (int uplink : routing.listRoutedLinks(device, topology.getTier(device) + 1)) {
        unknownLoadSwitches.set(topology.getTargetDevice(uplink));
      }
    }
  }
}
