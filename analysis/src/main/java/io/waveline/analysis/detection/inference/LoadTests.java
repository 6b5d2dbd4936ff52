package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.inference.Decision.Cause;
import io.waveline.analysis.detection.scoring.Severity;
import java.util.List;
import java.util.Locale;

/** Tests whether load, seen or not, or a short burst explains the slow flows. */
final class LoadTests {
  private static final double LOAD_RISE_FACTOR = 1.4;
  private static final double MIN_LINK_COVERAGE = 0.8;
  private static final long MIN_SPAN_MS = 4000;

  private final Candidate candidate;
  private final Episode episode;
  private final Observation observation;
  private final int pattern;
  private final int strongestBand;
  private final Signature signature;

  LoadTests(Candidate candidate, Observation observation) {
    this.candidate = candidate;
    this.observation = observation;
    episode = candidate.episode;
    pattern = candidate.getPattern();
    strongestBand = episode.findStrongestBand(pattern);
    signature =
        new Signature(episode, strongestBand, observation.getTopology().isHostLink(candidate.link));
  }

  /**
   * A fault adds no traffic, so a load that rose when the flows became slow points to congestion.
   */
  Decision testLoadRise() {
    double rise = 0;
    boolean hasMoreArrivals = false;
    for (int direction = 0; direction < 2; direction++) {
      hasMoreArrivals |=
          Hypotheses.hasDirection(pattern, direction)
              && LoadMonitor.hasArrivalRise(episode, direction);
      rise =
          Math.max(
              rise,
              Hypotheses.hasDirection(pattern, direction)
                  ? LoadMonitor.computeLoadRise(episode, direction)
                  : 0);
    }
    return new Decision(
        Cause.LOAD_RISE,
        (rise < LOAD_RISE_FACTOR && !hasMoreArrivals) || signature.isOutage(),
        List.of(),
        String.format(
            Locale.ROOT,
            "the load is at least %.1f times its baseline, and arrivals have %s",
            rise,
            hasMoreArrivals ? "surged" : "not surged"));
  }

  /**
   * Missing records of the link's own racks hide its upward flows; those of its pod can hide load.
   */
  Decision testCoverage() {
    double subtreeCoverage = episode.coverageSums[0] / episode.windowCount;
    double podCoverage = episode.coverageSums[1] / episode.windowCount;
    double coverage =
        signature.couldBeCongestion() ? Math.min(subtreeCoverage, podCoverage) : subtreeCoverage;
    return new Decision(
        Cause.MISSING_RECORDS,
        coverage >= MIN_LINK_COVERAGE,
        List.of(),
        String.format(
            Locale.ROOT, "%.0f%% of the records of nearby exporters were counted", 100 * coverage));
  }

  Decision testBurst() {
    long spanMs = episode.impairedSlots.size() * Timing.SLOT_MS;
    boolean isRejected =
        (episode.supportingWindowCount >= 2 || strongestBand == Severity.STALLED)
            && spanMs >= MIN_SPAN_MS
            && candidate.quietWindowCount == 0;
    return new Decision(
        Cause.BURST,
        isRejected,
        List.of(),
        String.format(
            Locale.ROOT,
            "the slow flows cover %.1f s in %d windows",
            spanMs / 1e3,
            episode.supportingWindowCount));
  }

  /** Long flows that fill a link slow its other flows at once, but are exported a timeout later. */
  Decision testUnseenLoad() {
    if (!signature.couldBeCongestion()) {
      return new Decision(
          Cause.UNSEEN_LOAD,
          true,
          List.of(),
          "congestion neither stalls so many connections nor slows both directions alike");
    }
    long elapsedMs =
        episode.onsetMs == Episode.NO_TIME ? 0 : observation.context().getEndMs() - episode.onsetMs;
    return new Decision(
        Cause.UNSEEN_LOAD,
        elapsedMs >= observation.sliceLatencyMs(),
        List.of(),
        String.format(
            Locale.ROOT,
            "the slowdown began %.1f s ago, and a long flow is first exported after %.1f s",
            elapsedMs / 1e3,
            observation.sliceLatencyMs() / 1e3));
  }
}
