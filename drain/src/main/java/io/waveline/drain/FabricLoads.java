package io.waveline.drain;

import io.waveline.fabric.Topology;
import java.util.stream.IntStream;

/** The loads of one window. A utilization is a share of the link's speed. */
public interface FabricLoads {
  double getSpeedGbps(int link);

  double getLatestUtilization(int directedLink);

  /** Returns the utilization over the last minutes, or before a fault suppressed the traffic. */
  double getBaselineUtilization(int directedLink);

  /** Is at least the baseline, which is only an estimate for a link whose load is not known. */
  default double boundBaselineUtilization(int directedLink) {
    return getBaselineUtilization(directedLink);
  }

  /**
   * Returns, in ascending order, at least the directed links between switches whose {@link
   * #boundBaselineUtilization} exceeds {@code limit}.
   */
  default IntStream listLoadedLinks(Topology topology, double limit) {
    return IntStream.range(2 * topology.getHostLinkCount(), topology.getDirectedLinkCount());
  }

  /** Returns whether the detector attributes slow flows of {@code link} to its load. */
  boolean isCongested(int link);

  /** Returns false if the utilizations of {@code link} may lack traffic that no input reports. */
  boolean isKnown(int link);

  /** Returns whether they may lack traffic that an exporter has not had the time to report. */
  boolean isAwaitingExport(int link);
}
