package io.waveline.detector.baseline;

import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.Severity;
import java.util.function.IntPredicate;

/**
 * A window that the baselines of one partition are about to learn.
 *
 * @param isBusyLink tests whether a link's load can slow flows without being taken for congestion
 */
public record LearnedWindow(
    LinkCounts counts,
    NullModel model,
    LinkBaselines baselines,
    HostOffsets hosts,
    LearnDecisions decisions,
    IntPredicate isBusyLink) {
  /** A host is far from its peers from these octaves of its offset, or of its deep outliers. */
  private static final double MIN_PEER_DISTANCE = 1;

  /** Returns the octaves by which a host link is slower than its peers, or 0 if they are few. */
  public double computePeerDistance(int link) {
    HostOffsets.Pair offsets = hosts.getOffsets(link);
    double distance =
        -(double) Math.min(offsets.up(), offsets.down()) / LogThroughput.UNITS_PER_OCTAVE;
    for (int direction = 0; direction < 2 && model.hasExcess(link); direction++) {
      double rate = 0;
      double peerRate = 0;
      for (int band = Severity.MEDIUM; band < Severity.BAND_COUNT; band++) {
        rate += baselines.getOutlierRate(2 * link + direction, band);
        peerRate += model.getBandRate(link, band);
      }
      distance = Math.max(distance, FastLog.log(Math.max(1, rate / peerRate)) / FastLog.log(2));
    }
    return distance < MIN_PEER_DISTANCE ? 0 : distance;
  }
}
