package io.waveline.cluster.simulation;

/** The owners' capacity in a run, and what happens before its period of faults. */
enum LoadProfile {
  /** Analysis takes no time to speak of, so no window may be skipped. */
  LIGHT(0, 0),
  /** At a third of the capacity, there is no majority for two minutes. Nothing may be skipped. */
  SHORT_OUTAGE(1_650, 120_000),
  /** The same for an hour. */
  LONG_OUTAGE(1_650, 3_600_000),
  /** Three times the capacity for 15 minutes. */
  OVERLOAD(15_000, 810_000),
  /** Three times the capacity, but one sender is not live. Nothing may be skipped. */
  OVERLOADED_REPLAY(15_000, 100_000);

  /** The time that each owner works on a window. */
  final long windowCostMs;

  /** How much later the link fault and the other faults start. */
  final long offsetMs;

  LoadProfile(long windowCostMs, long offsetMs) {
    this.windowCostMs = windowCostMs;
    this.offsetMs = offsetMs;
  }

  boolean hasOutage() {
    return this == SHORT_OUTAGE || this == LONG_OUTAGE;
  }

  boolean allowsSkipping() {
    return this == LONG_OUTAGE || this == OVERLOAD;
  }
}
