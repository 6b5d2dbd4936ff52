package io.waveline.detector.rounds;

/** The counts of the data records that are known to have crossed a directed redundant cable. */
public enum CableStatistic {
  TESTED(0),
  OUTLIERS(1),
  /** The outliers beyond the mild band. */
  DEEP_OUTLIERS(2);

  public static final int COUNT = 3;

  /**
   * Two exporters can show that one flow crossed a cable, so each has counts of its own: 0 is the
   * switch that sends on it, and 1 the switch that receives, or for a host's downlink the trace.
   */
  public static final int OBSERVER_COUNT = 2;

  public final int index;

  CableStatistic(int index) {
    this.index = index;
  }
}
