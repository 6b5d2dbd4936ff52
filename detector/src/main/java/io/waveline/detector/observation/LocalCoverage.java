package io.waveline.detector.observation;

import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Estimates the share of a link's records that was counted, from the exporters that contribute most
 * to it: those at or below its lower end, and those of the same pod.
 */
public final class LocalCoverage {
  /** An alarm requires this coverage of the exporters below its link. */
  public static final double MIN_LINK_COVERAGE = 0.8;

  private final Topology topology;
  private final FabricLayout layout;
  private final boolean isLossless;
  private final boolean isComplete;
  private final WindowCoverage coverage;

  /** By switch: the records of the exporters at or below it, summed over all downward paths. */
  private final double[] counted;

  private final double[] missing;

  public LocalCoverage(Topology topology, WindowCoverage coverage) {
    this.topology = topology;
    this.coverage = coverage;
    layout = FabricLayout.of(topology);
    counted = new double[topology.getSwitchCount()];
    missing = new double[topology.getSwitchCount()];
    isComplete = coverage.isComplete();
    isLossless = coverage.report().missingRecordCount() == 0;
    if (!isLossless) {
      layout.listSwitchesByTier().forEachOrdered(this::sumSubtree);
    }
  }

  /** Returns whether enough of the link's records were counted for an alarm. */
  public boolean isCovered(int link) {
    return isLossless || getSubtreeCoverage(link) >= MIN_LINK_COVERAGE;
  }

  /** Returns the lower switches of the links that are not {@link #isCovered covered}. */
  public BitSet findUncoveredSwitches() {
    BitSet switches = new BitSet();
    IntStream.range(0, isLossless ? 0 : counted.length)
        .filter(device -> getCoverage(device) < MIN_LINK_COVERAGE)
        .forEach(switches::set);
    return switches;
  }

  /** Returns whether a switch at an end of {@code link} lacks many of its own records. */
  public boolean hasUncoveredEnd(int link) {
    return !isLossless
        && IntStream.of(getLowerSwitch(link), topology.getTargetDevice(2 * link))
            .anyMatch(
                device -> {
                  double recordCount = (double) coverage.recordCountByDevice()[device];
                  return recordCount
                      < MIN_LINK_COVERAGE
                          * (recordCount + coverage.missingRecordsByDevice()[device]);
                });
  }

  public boolean hasRecords(int exporter) {
    return coverage.recordCountByDevice()[exporter] > 0;
  }

  /** Returns whether the window as a whole is complete. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the coverage of the exporters that see the flows in the link's upward direction. */
  public double getSubtreeCoverage(int link) {
    return getCoverage(getLowerSwitch(link));
  }

  /** Returns the coverage of the racks around the link's lower end. */
  public double getPodCoverage(int link) {
    int device = getLowerSwitch(link);
    return getCoverage(topology.getTier(device) == 1 ? layout.getPod(device) : device);
  }

  private int getLowerSwitch(int link) {
    return topology.isHostLink(link)
        ? topology.getTargetDevice(2 * link)
        : topology.getSourceDevice(2 * link);
  }

  /** Returns the coverage of the exporters at or below the switch {@code device}. */
  public double getCoverage(int device) {
    return isLossless || missing[device] == 0
        ? 1
        : counted[device] / (counted[device] + missing[device]);
  }

  private void sumSubtree(int device) {
    counted[device] = coverage.recordCountByDevice()[device];
    missing[device] = coverage.missingRecordsByDevice()[device];
    for (int neighbor : layout.getLowerSwitches(device)) {
      counted[device] += counted[neighbor];
      missing[device] += missing[neighbor];
    }
  }
}
