package io.waveline.detector.candidate;

import io.waveline.common.Windows;
import io.waveline.detector.exporters.SliceLatencies;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.observation.Observation;

/**
 * Finds the slowdowns between switches that have ended before a switch with an overlong active
 * timeout could export their load. Their evidence is held until it has.
 */
public final class PendingSlices {
  /** A fault of 60 s must be named, and its first and last windows may have few slow flows. */
  private static final long MIN_DURATION_MS = 60_000 - 2 * Windows.LENGTH_MS;

  private PendingSlices() {}

  public static boolean holdsEvidence(Candidate candidate, Observation observation) {
    long onsetMs = candidate.getEpisode().onsetMs;
    if (onsetMs == Episode.NO_TIME
        || candidate.hasAlarm()
        || candidate.isCongested()
        || observation.getTopology().isHostLink(candidate.getLink())) {
      return false;
    }
    SliceLatencies latencies = observation.sliceLatencies();
    long latencyMs =
        Math.max(
            latencies.getMaxLatencyMs(2 * candidate.getLink()),
            latencies.getMaxLatencyMs(2 * candidate.getLink() + 1));
    long elapsedMs = observation.context().getEndMs() - onsetMs;
    return elapsedMs - Windows.LENGTH_MS * candidate.getQuietWindowCount() >= MIN_DURATION_MS
        && elapsedMs < latencyMs + 2 * Windows.LENGTH_MS
        && candidate.getScore() >= Hypotheses.computeThreshold(observation.getTopology());
  }
}
