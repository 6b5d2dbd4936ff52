package io.waveline.detector.localization;

import io.waveline.window.verdict.Evidence;

/** The read-only state of a link on the watchlist. */
public interface CandidateView {
  int getLink();

  /** Returns the one of the {@link Hypotheses} with the highest cumulative sum. */
  int findBestHypothesis();

  /** Returns the cumulative sum of that hypothesis, in nats. */
  double getScore();

  boolean hasAlarm();

  /**
   * Returns whether the link explained slow flows in the latest window that no stronger cause did.
   */
  boolean isCause();

  /** Returns whether congestion was the best explanation in the latest window with slow flows. */
  boolean isCongested();

  /** Returns whether this window shows a fault without the durations of flows. */
  boolean hasSwitchEvidence();

  /** Returns whether such evidence has ended, and its input shows a healthy link. */
  boolean hasRepairEvidence();

  /** Returns the consecutive windows with neither slow flows nor evidence from switches. */
  int countQuietWindows();

  /** Returns the counts of the latest two minutes, or less since the link's selection. */
  Evidence summarizeEvidence();

  /** Returns the counts of the latest window. */
  Evidence getLatestEvidence();

  LocationEvidence getLocation();

  CauseHistory getCauseHistory();

  default float getPriority() {
    return getCauseHistory().priority;
  }
}
