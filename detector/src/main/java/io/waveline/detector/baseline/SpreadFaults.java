package io.waveline.detector.baseline;

import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.fabric.Topology;

/**
 * Behind an opaque hash in a small fabric, one faulty link raises the rates of all hosts and of
 * many links alike. It differs from a change of the whole fabric by the flows that cannot cross it.
 */
final class SpreadFaults {
  private static final double MIN_EVIDENCE = 10;

  /** With a larger share of possible flows, too few others are left to estimate their rate. */
  private static final double MAX_SHARE = 0.9;

  private SpreadFaults() {}

  /**
   * Returns the rate of {@code band} among the flows that cannot cross the core link with the most
   * significant excess over the fabric's mean, or 1 if no link has a significant excess.
   */
  static double estimateOtherRate(Topology topology, LinkCounts counts, int band) {
    double totalCount = 0;
    double totalExposure = 0;
    for (int link = 0; link < topology.getHostLinkCount(); link++) {
      totalCount += counts.getOutlierCount(link, 0, band);
      totalExposure += counts.getExposure(link, 0, band);
    }
    double otherRate = 1;
    double maxEvidence = MIN_EVIDENCE;
    for (int link = topology.getHostLinkCount(); link < topology.getLinkCount(); link++) {
      double count = 0;
      double exposure = 0;
      for (int direction = 0; direction < 2; direction++) {
        // The ACKs of a direction's possible flows return in the other, and may be less certain.
        int channel =
            counts.getMultiplicity(link, 3 - direction) > counts.getMultiplicity(link, direction)
                ? 3 - direction
                : direction;
        count +=
            counts.getMultiplicity(link, channel) * counts.getOutlierCount(link, channel, band);
        exposure += counts.getMultiplicity(link, channel) * counts.getExposure(link, channel, band);
      }
      double expected = totalCount * exposure / totalExposure;
      if (count > expected && exposure <= MAX_SHARE * totalExposure) {
        double evidence =
            FastLog.computeExcessEvidence(count, expected) / (1 - exposure / totalExposure);
        if (evidence > maxEvidence) {
          maxEvidence = evidence;
          otherRate = (totalCount - count) / (totalExposure - exposure);
        }
      }
    }
    return otherRate;
  }
}
