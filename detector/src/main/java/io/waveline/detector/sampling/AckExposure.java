package io.waveline.detector.sampling;

import io.waveline.detector.observation.LinkView;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import java.util.stream.IntStream;

/**
 * Estimates how many of a link's flows have a sampled ACK in a window. Only the lossy ones are
 * traced, so the fabric's total is divided among the links in proportion to their records.
 */
final class AckExposure {
  /** The weight of the present window against the link's mean. */
  private static final double PRESENT_WEIGHT = 0.25;

  private final Observation observation;
  private final double flowsPerRecord;

  AckExposure(Observation observation, long ackFlowCount) {
    this.observation = observation;
    flowsPerRecord = (double) ackFlowCount / Math.max(1, observation.scans().hostRecordCount());
  }

  int getDirectedLinkCount() {
    return observation.getTopology().getDirectedLinkCount();
  }

  /** Unlike {@link #estimateFlowCount}, this is 0 for a link that has lost its traffic. */
  double countPresentFlows(int directedLink) {
    return flowsPerRecord * countRecords(observation, directedLink);
  }

  private static double countRecords(LinkView view, int directedLink) {
    return view.counts().getExposure(directedLink >> 1, directedLink & 1, Severity.STALLED);
  }

  /**
   * A tunnelled flow is taken to cross all parallel links alike, even where the hashes favor some.
   * Its exposure must be spread in the same way, or a rarely used link would explain the loss of
   * any other.
   */
  double estimateFlowCount(int directedLink, double tunnelledShare) {
    double count = estimateFlowCount(directedLink);
    Topology topology = observation.getTopology();
    if (tunnelledShare == 0) {
      return count;
    }
    int link = directedLink >> 1;
    IntStream parallelLinks =
        topology.isHostLink(link)
            ? topology
                .listEgressLinks(topology.getSourceDevice(2 * link))
                .map(uplink -> uplink ^ (directedLink & 1))
            : IntStream.of(ParallelLinks.of(topology).getSet(directedLink));
    double meanCount = parallelLinks.mapToDouble(this::estimateFlowCount).average().orElse(count);
    return count + tunnelledShare * (meanCount - count);
  }

  double getFlowsPerRecord() {
    return flowsPerRecord;
  }

  double estimateFlowCount(int directedLink) {
    return flowsPerRecord * estimateRecordCount(observation, directedLink);
  }

  static double estimateRecordCount(LinkView view, int directedLink) {
    double present = countRecords(view, directedLink);
    double mean =
        view.baselines().getAge(directedLink >> 1) == 0
            ? present
            : view.baselines().getMeanExposure(directedLink, Severity.STALLED);
    // A rise beyond three standard deviations is no chance.
    return Math.max(mean + PRESENT_WEIGHT * (present - mean), present - 3 * Math.sqrt(present));
  }
}
