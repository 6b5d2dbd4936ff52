package io.waveline.detector.baseline;

import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.Severity;
import java.util.BitSet;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A window that the baselines are about to learn, and what inference has concluded about its links.
 *
 * @param frozenLinks those that do not learn the window
 * @param changedLinks those that certainly have more slow flows than their baseline
 * @param acceptedLinks those whose change has just outlasted the time for its attribution
 * @param offsetFalls by accepted link: the fall of its host's offsets that accounts for the change
 * @param healthyOffsets by host link that has learned a fault: the offsets that it would have
 *     without it
 * @param isImpairedLink tests whether a link has an open alarm or advisory that freezes it
 * @param hasLearnedAdvisory tests whether a link learns although it has an open advisory
 * @param isBusyLink tests whether a link's load can slow flows without being taken for congestion
 * @param listCrossedLinks gives the links that the slow flows of a candidate cross
 */
public record LearnedWindow(
    LinkCounts counts,
    NullModel model,
    LinkBaselines baselines,
    HostOffsets hosts,
    BitSet frozenLinks,
    BitSet changedLinks,
    BitSet acceptedLinks,
    Map<Integer, HostOffsets.Pair> offsetFalls,
    Map<Integer, HostOffsets.Pair> healthyOffsets,
    IntPredicate isImpairedLink,
    IntPredicate hasLearnedAdvisory,
    IntPredicate isBusyLink,
    IntFunction<IntStream> listCrossedLinks) {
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
