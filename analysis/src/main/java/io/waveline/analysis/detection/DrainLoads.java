package io.waveline.analysis.detection;

import io.waveline.analysis.detection.baseline.LinkBaselines;
import io.waveline.analysis.detection.observation.Observation;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The whole load of the links between switches: that of the traced records, and that of outside
 * addresses. The latter has no known path, so it is assumed to cross every tier, evenly divided.
 */
final class DrainLoads {
  /** Any host can send over any link, so the traffic of all but this share must be exported. */
  private static final double MAX_UNSEEN_HOST_SHARE = 0.05;

  private final Observation observation;
  private final RoutingView routing;
  private final Topology topology;

  /** By direction, upward first, and by switch: the outside load at or below it. */
  private final double[][] outsideBytes;

  /** The switches at or above one whose records do not give the load from its hosts. */
  private final BitSet unknownLoadSwitches;

  private final boolean isFabricExported;

  DrainLoads(Observation observation, OutsideLoad outside) {
    this.observation = observation;
    routing = observation.context().routing();
    topology = routing.getTopology();
    unknownLoadSwitches = observation.capacities().copyUnknownLoadSwitches();
    int unseenHostCount = 0;
    for (int host = topology.getSwitchCount(); host < topology.getDeviceCount(); host++) {
      unseenHostCount += isUnseen(topology.getAttachedSwitch(host)) ? 1 : 0;
    }
    isFabricExported = unseenHostCount <= MAX_UNSEEN_HOST_SHARE * topology.getHostCount();
    outsideBytes =
        new double[][] {
          outside.estimateBytes(topology, false), outside.estimateBytes(topology, true)
        };
    IntStream.range(0, topology.getSwitchCount())
        .boxed()
        .sorted(Comparator.comparingInt(topology::getTier))
        .forEachOrdered(this::propagateUpward);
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
        + getOutsideUtilization(directedLink);
  }

  double getUsualUtilization(int directedLink) {
    return observation.baselines().getMeanUtilization(directedLink)
        + getOutsideUtilization(directedLink);
  }

  boolean isKnown(int link) {
    return isFabricExported
        && !unknownLoadSwitches.get(topology.getSourceDevice(2 * link))
        && !(isWithinTier(link) && unknownLoadSwitches.get(topology.getTargetDevice(2 * link)))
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

  private double getOutsideUtilization(int directedLink) {
    int link = directedLink >> 1;
    double bytes = divideBytes(2 * link, directedLink & 1);
    if (isWithinTier(link)) {
      bytes = Math.max(bytes, divideBytes(2 * link + 1, ~directedLink & 1));
    }
    return bytes / LinkBaselines.getWindowCapacityBytes(topology, link);
  }

  /** Returns the share of {@code egressLink} in the outside load of its source. */
  private double divideBytes(int egressLink, int direction) {
    int device = topology.getSourceDevice(egressLink);
    double bytes = outsideBytes[direction][device];
    return bytes == 0 || !routing.isRouted(egressLink)
        ? 0
        : bytes
            / routing.listRoutedLinks(
                    device, topology.getTier(topology.getTargetDevice(egressLink)))
                .length;
  }

  private boolean isWithinTier(int link) {
    return topology.getTier(topology.getSourceDevice(2 * link))
        == topology.getTier(topology.getTargetDevice(2 * link));
  }

  private void propagateUpward(int device) {
    if (!unknownLoadSwitches.get(device)
        && outsideBytes[0][device] + outsideBytes[1][device] == 0) {
      return;
    }
    int[] uplinks = routing.listRoutedLinks(device, topology.getTier(device) + 1);
    for (int uplink : uplinks) {
      int parent = topology.getTargetDevice(uplink);
      for (double[] bytes : outsideBytes) {
        bytes[parent] += bytes[device] / uplinks.length;
      }
      if (unknownLoadSwitches.get(device)) {
        unknownLoadSwitches.set(parent);
      }
    }
  }
}
