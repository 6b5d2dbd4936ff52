package io.waveline.detector.sampling;

import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.Severity;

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
    double recordCount = 0;
    for (int link = 0; link < observation.getTopology().getHostLinkCount(); link++) {
      recordCount += observation.counts().getExposure(link, 0, Severity.STALLED);
    }
    flowsPerRecord = (double) ackFlowCount / Math.max(1, recordCount);
  }

  int getDirectedLinkCount() {
    return observation.getTopology().getDirectedLinkCount();
  }

  /** Unlike {@link #estimateFlowCount}, this is 0 for a link that has lost its traffic. */
  double countPresentFlows(int directedLink) {
    return flowsPerRecord * countRecords(directedLink);
  }

  private double countRecords(int directedLink) {
    return observation.counts().getExposure(directedLink >> 1, directedLink & 1, Severity.STALLED);
  }

  double estimateFlowCount(int directedLink) {
    double present = countRecords(directedLink);
    double mean =
        observation.baselines().getAge(directedLink >> 1) == 0
            ? present
            : observation.baselines().getMeanExposure(directedLink, Severity.STALLED);
    // A rise beyond three standard deviations is no chance.
    return flowsPerRecord
        * Math.max(mean + PRESENT_WEIGHT * (present - mean), present - 3 * Math.sqrt(present));
  }
}
