package io.waveline.detector.policy;

/**
 * The causes are compared anew in every window, so one that has been the more probable for a while
 * must be beaten for a while too, before the link fault counts as a win.
 *
 * @param count the windows that a link fault must still lead
 * @param hasBetterFit whether another cause fitted the flows' durations better in the latest
 *     attribution
 */
public record Hysteresis(int count, boolean hasBetterFit) {
  public static final Hysteresis NONE = new Hysteresis(0, false);

  /** In an episode's first windows, a cause leads only for lack of evidence against it. */
  private static final int UNSETTLED_WINDOWS = 2;

  private static final int MAX_COUNT = 5;

  /** A queue on a host link looks like latency whenever the sample lacks its large flows. */
  private static final int MAX_DELAY_COUNT = 12;

  /** A window in which the fault leads by multiples of this counts as that many. */
  private static final double LOG_ODDS_PER_WINDOW = 5;

  /**
   * The order of the causes in one window.
   *
   * @param logOdds of the link fault against the most probable other cause
   * @param isFittedCauseAhead whether a cause that is fitted to durations leads the fault
   * @param isCountCauseAhead whether one that the counts of outliers decide does
   * @param isThinned whether only a part of the sample was fitted
   */
  public record Ranking(
      int episodeWindowCount,
      double logOdds,
      boolean isFittedCauseAhead,
      boolean isCountCauseAhead,
      boolean isThinned,
      boolean mayBeHostQueue) {}

  public Hysteresis addWindow(Ranking ranking) {
    boolean isSettled = ranking.episodeWindowCount > UNSETTLED_WINDOWS;
    // A part of the sample can uphold a fitted cause, but neither establish nor beat one.
    boolean keepsBetterFit =
        isSettled && ranking.isFittedCauseAhead && (!ranking.isThinned || hasBetterFit);
    boolean isLost = keepsBetterFit || (isSettled && ranking.isCountCauseAhead);
    if (ranking.isThinned && !isLost) {
      return new Hysteresis(count, false);
    }
    int limit = ranking.mayBeHostQueue ? MAX_DELAY_COUNT : MAX_COUNT;
    long increment = isLost ? 1 : -Math.max(1, (long) (ranking.logOdds / LOG_ODDS_PER_WINDOW));
    return new Hysteresis(Math.clamp(Math.min(count, limit) + increment, 0, limit), keepsBetterFit);
  }
}
