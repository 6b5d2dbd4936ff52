package io.waveline.analysis.detection.inference;

import static io.waveline.analysis.detection.scoring.Severity.BAND_COUNT;

import io.waveline.analysis.detection.inference.Decision.Cause;
import io.waveline.analysis.detection.inference.Rivals.Entry;
import java.util.List;
import java.util.Locale;

/** Tests whether a candidate's evidence survives without the flows of a few pairs of hosts. */
record TrafficTests(Episode episode, int pattern, int strongestBand) {
  /** The evidence that must remain, in nats. */
  private static final double PEER_MARGIN = 12;

  private static final double MIN_SPREAD_FLOW_COUNT = 6;

  Decision testPeers() {
    List<Entry> pairs = episode.rivals.hostPairs.rankEntries();
    if (pairs.isEmpty()) {
      return new Decision(Cause.PEER, false, List.of(), "there are no distinct slow flows");
    }
    double evidence = computeEvidenceWithout(pairs.subList(0, 1));
    List<Entry> topPairs = pairs.subList(0, Math.min(2, pairs.size()));
    boolean isSpread =
        countOutliersWithout(topPairs, strongestBand)
            >= Math.max(MIN_SPREAD_FLOW_COUNT, episode.rivals.totals[strongestBand] / 2);
    boolean isRejected =
        isSpread
            ? computeEvidenceWithout(List.of()) >= PEER_MARGIN
            : evidence >= PEER_MARGIN && computeEvidenceWithout(topPairs) >= PEER_MARGIN / 3;
    return new Decision(
        Cause.PEER,
        isRejected,
        List.of(),
        String.format(
            Locale.ROOT,
            "without the pair that has most, distinct slow flows give %.1f nats",
            evidence));
  }

  /** Returns the evidence of the distinct slow flows outside {@code removed}. */
  private double computeEvidenceWithout(List<Entry> removed) {
    double evidence = 0;
    for (int band = 0; band < BAND_COUNT; band++) {
      double expected = episode.rivals.expected[band];
      evidence +=
          episode.computeEvidence(
              pattern, band, countOutliersWithout(removed, band) - expected, expected);
    }
    return evidence;
  }

  private double countOutliersWithout(List<Entry> removed, int band) {
    double count = episode.rivals.totals[band];
    for (Entry rival : removed) {
      count -= rival.counts()[band];
    }
    return count;
  }
}
