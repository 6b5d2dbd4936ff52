package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.inference.Decision.Cause;
import java.util.List;
import java.util.Locale;

/**
 * Tests whether a surge of the whole fabric's load explains a busy link's slow flows. Such a surge
 * slows the busiest links first, although each has only its usual share of the load, and sampling
 * may not show that it is full.
 */
final class FabricSurge {
  private static final double MIN_START_FACTOR = 1.5;
  private static final double MIN_LOAD_FACTOR = 1.8;

  /** A slowdown that begins this close to the surge's first window has begun with the surge. */
  private static final long MAX_LEAD_MS = 10_000;

  private static final long MAX_LAG_MS = 15_000;

  /** A busy link has this multiple of the mean utilization of the host links or the core links. */
  private static final double BUSY_FACTOR = 1.2;

  private final Observation observation;
  private final long startMs;

  /** {@code previousStartMs} is {@link #getStartMs} of the previous complete window. */
  FabricSurge(long previousStartMs, Observation observation) {
    this.observation = observation;
    startMs =
        observation.model().getArrivalFactor() < MIN_START_FACTOR
            ? Episode.NO_TIME
            : previousStartMs == Episode.NO_TIME
                ? observation.context().startMs()
                : previousStartMs;
  }

  /** Returns the start of the surge's first window, or {@link Episode#NO_TIME} without a surge. */
  long getStartMs() {
    return startMs;
  }

  Decision testCandidate(Candidate candidate, LoadTests load) {
    long onsetMs = candidate.episode.onsetMs;
    boolean isBusy = false;
    for (int direction = 0; direction < 2; direction++) {
      isBusy |=
          Hypotheses.hasDirection(candidate.getPattern(), direction)
              && observation.capacities().getRelativeUtilization(2 * candidate.link + direction)
                  >= BUSY_FACTOR;
    }
    boolean isExplained =
        startMs != Episode.NO_TIME
            && observation.model().getLoadFactor() >= MIN_LOAD_FACTOR
            && onsetMs >= startMs - MAX_LEAD_MS
            && onsetMs <= startMs + MAX_LAG_MS
            && isBusy
            && !load.isOutage();
    return new Decision(
        Cause.SURGE,
        !isExplained,
        List.of(),
        isExplained
            ? String.format(
                Locale.ROOT,
                "this busy link became slow as the fabric's load rose to %.1f times its baseline",
                observation.model().getLoadFactor())
            : "the slowdown is not that of a busy link at the start of a surge");
  }
}
