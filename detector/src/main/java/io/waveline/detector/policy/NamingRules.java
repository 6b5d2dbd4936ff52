package io.waveline.detector.policy;

/** The threshold and the waits for naming a link, which precede the {@link AlarmPolicy}. */
public final class NamingRules {
  /** Odds of 20, which suffice for an advisory: journal/decisions/naming-probable-faults.md. */
  private static final double MIN_PROBABLE_LOG_ODDS = 3;

  /** Outlasts the longest supported polling interval, 30 s. */
  private static final long COUNTER_TIMEOUT_MS = 40_000;

  /**
   * Bursts, copies and busy hosts mostly end within this time, and a fault lasts until its repair.
   */
  private static final long MAX_COMMON_EVENT_MS = 600_000;

  private NamingRules() {}

  /**
   * Returns whether an impairment of {@code elapsedMs} is too long for the load that imitates it.
   */
  public static boolean outlastsCommonEvents(long elapsedMs) {
    return elapsedMs >= MAX_COMMON_EVENT_MS;
  }

  /** Returns whether a fault with {@code logOdds} against each cause is named before it wins. */
  public static boolean isProbable(double logOdds) {
    return logOdds >= MIN_PROBABLE_LOG_ODDS;
  }

  /** Returns whether counter samples may still settle a cause {@code elapsedMs} after its onset. */
  public static boolean awaitsCounters(long elapsedMs) {
    return elapsedMs < COUNTER_TIMEOUT_MS;
  }

  /** Returns whether records may still show a load that is in doubt. */
  public static boolean awaitsLoad(long elapsedMs, long sliceLatencyMs) {
    return elapsedMs < 2 * sliceLatencyMs;
  }
}
