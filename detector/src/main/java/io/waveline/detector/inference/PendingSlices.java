package io.waveline.detector.inference;

import io.waveline.common.Windows;
import io.waveline.detector.exporters.SliceLatencies;
import io.waveline.detector.observation.Observation;

/**
 * Finds the slowdowns between switches that have ended before a switch with an overlong active
 * timeout could export their load. Their evidence is held until it has.
 */
final class PendingSlices {
  /** A fault of 60 s must be named, and its first and last windows may have few slow flows. */
  private static final long MIN_DURATION_MS = 60_000 - 2 * Windows.LENGTH_MS;

  private PendingSlices() {}

  static boolean holdsEvidence(Candidate candidate, Observation observation) {
    long onsetMs = candidate.episode.onsetMs;
    if (onsetMs == Episode.NO_TIME
        || candidate.alarm != null
        || candidate.isCongested
        || observation.getTopology().isHostLink(candidate.link)) {
      return false;
    }
    SliceLatencies latencies = observation.sliceLatencies();
    long latencyMs =
        Math.max(
            latencies.getMaxLatencyMs(2 * candidate.link),
            latencies.getMaxLatencyMs(2 * candidate.link + 1));
    long elapsedMs = observation.context().getEndMs() - onsetMs;
    return elapsedMs - Windows.LENGTH_MS * candidate.quietWindowCount >= MIN_DURATION_MS
        && elapsedMs < latencyMs + 2 * Windows.LENGTH_MS
        && candidate.getScore() >= Hypotheses.computeThreshold(observation.getTopology());
  }
}
