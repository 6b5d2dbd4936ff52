package io.waveline.detector.drains;

import io.waveline.common.Windows;
import io.waveline.detector.exporters.SliceLatencies;
import io.waveline.detector.observation.LocalCoverage;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.observation.PathlessLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The links whose load may lack the traffic of a switch that is not observed. Such a switch hides
 * the load of the links at and above it. Any host can send over any link, so all loads are hidden
 * once such switches have more than {@link #MAX_UNSEEN_HOST_SHARE} of the hosts.
 */
final class UnobservedLoad {
  private static final double MAX_UNSEEN_HOST_SHARE = 0.05;

  /** The least windows from which a mean is estimated, as in the detector's warm-up. */
  private static final int MIN_WINDOW_COUNT = 5;

  private final Observation observation;
  private final Topology topology;
  private final FabricLayout layout;

  /** The switches whose records do not give the load from their hosts. */
  private final HiddenLoad unreported;

  /** The switches that may hold records of a time for which they were not observed. */
  private final HiddenLoad unexported;

  private final class HiddenLoad {
    private final BitSet switches;
    private final boolean hidesFabric;

    /** {@code isUnseen} selects further racks whose hosts count toward the share. */
    HiddenLoad(BitSet switches, IntPredicate isUnseen) {
      this.switches = switches;
      BitSet hosts = new BitSet();
      for (int device = 0; device < topology.getSwitchCount(); device++) {
        if (topology.getTier(device) == 1 && (switches.get(device) || isUnseen.test(device))) {
          topology
              .listEgressLinks(device)
              .map(topology::getTargetDevice)
              .filter(topology::isHost)
              .forEach(hosts::set);
        }
      }
      hidesFabric = hosts.cardinality() > MAX_UNSEEN_HOST_SHARE * topology.getHostCount();
      if (!hidesFabric) {
        layout.listSwitchesByTier().filter(switches::get).forEachOrdered(this::propagateUpward);
      }
    }

    private void propagateUpward(int device) {
      for (int uplink : PathlessLoad.listUplinks(observation.context().routing(), device)) {
        switches.set(topology.getTargetDevice(uplink));
      }
    }

    boolean containsLink(int link) {
      return hidesFabric
          || switches.get(topology.getSourceDevice(2 * link + (topology.isHostLink(link) ? 1 : 0)))
          || (PathlessLoad.isWithinTier(link, topology)
              && switches.get(topology.getTargetDevice(2 * link)));
    }
  }

  UnobservedLoad(Observation observation, List<PodLoads> pods) {
    this.observation = observation;
    topology = observation.getTopology();
    layout = FabricLayout.of(topology);
    // A fault suppresses the traffic of a rack's hosts on the links of their peers too.
    BitSet racksWithoutBaseline = new BitSet();
    pods.forEach(
        pod -> Arrays.stream(pod.racksWithoutBaseline()).forEach(racksWithoutBaseline::set));
    // The traffic of a rack with unknown routes is only assumed to spread evenly.
    unreported =
        new HiddenLoad(
            findUnreportedSwitches(),
            rack ->
                isSilent(rack)
                    || racksWithoutBaseline.get(rack)
                    || observation.context().routing().hasUnknownRoute(rack));
    unexported = new HiddenLoad(findAwaitedSwitches(pods), _ -> false);
  }

  /**
   * The hosts of a rack that lacks all its records, or is silent in maintenance, may still send.
   */
  private boolean isSilent(int rack) {
    return !observation.coverage().hasRecords(rack)
        && (observation.coverage().getCoverage(rack) < LocalCoverage.MIN_LINK_COVERAGE
            || observation.context().getMaintainedLinks().containsDevice(rack));
  }

  boolean hidesLoad(int link) {
    return !observation.coverage().isComplete()
        || !observation.coverage().isCovered(link)
        || observation.unknownRoutes().containsLink(link)
        || unreported.containsLink(link);
  }

  boolean isAwaitingExport(int link) {
    return unexported.containsLink(link);
  }

  /**
   * If one switch of a host exports, no record of an upper switch counts as the host's load. What
   * the host sends to a switch that does not export is then unknown.
   */
  private BitSet findUnreportedSwitches() {
    BitSet switches = observation.capacities().copyUnknownLoadSwitches();
    for (int rack = 0; topology.hasMultihomedHosts() && rack < topology.getSwitchCount(); rack++) {
      if (topology.getTier(rack) == 1
          && !layout.isExporting(rack)
          && topology
              .listEgressLinks(rack)
              .map(topology::getTargetDevice)
              .filter(topology::isHost)
              .flatMap(host -> Arrays.stream(topology.listAttachedSwitches(host)))
              .anyMatch(layout::isExporting)) {
        switches.set(rack);
      }
    }
    return switches;
  }

  /** A rack that does not export has the longest wait of the exporters above it. */
  private BitSet findAwaitedSwitches(List<PodLoads> pods) {
    BitSet switches = new BitSet();
    for (PodLoads pod : pods) {
      pod.observedCounts()
          .forEach((device, count) -> switches.set(device, count < getRequiredCount(device)));
    }
    int[] upperSwitches = layout.getUpperSwitches();
    for (int index = upperSwitches.length - 1; index >= 0; index--) {
      int device = upperSwitches[index];
      if (switches.get(device)) {
        topology
            .listEgressLinks(device)
            .map(topology::getTargetDevice)
            .filter(lower -> topology.getTier(lower) < topology.getTier(device))
            .filter(lower -> !layout.isExporting(lower))
            .forEach(switches::set);
      }
    }
    return switches;
  }

  /**
   * A flow cache can hold a long flow for its active timeout. Until a record has shown that, it may
   * be the longest that is supported. Sampled NetFlow caches its packet samples too.
   */
  private int getRequiredCount(int device) {
    if (!layout.isExporting(device)) {
      return MIN_WINDOW_COUNT;
    }
    int seconds = observation.sliceLatencies().getMeasuredTimeoutSeconds(device);
    long timeoutMs =
        1000L * (seconds == 0 ? SliceLatencies.MAX_SUPPORTED_TIMEOUT_SECONDS : seconds);
    return Math.clamp(
        Math.ceilDiv(timeoutMs, Windows.LENGTH_MS), MIN_WINDOW_COUNT, RecentLoads.MAX_WINDOW_COUNT);
  }
}
