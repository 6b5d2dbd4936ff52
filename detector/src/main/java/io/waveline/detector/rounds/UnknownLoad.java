package io.waveline.detector.rounds;

import java.util.List;

/**
 * Why traffic of a switch is missing from the load of links. {@link Statistic#UNKNOWN_LOAD_BYTES}
 * has an upper bound on its size.
 */
public enum UnknownLoad {
  /** Data sets had no valid template, or their decodings conflicted. */
  UNDECODED_DATA,
  UNDECODED_COUNTERS,
  UNKNOWN_SAMPLING,
  /** Records lack addresses, the protocol or ports. */
  MISSING_FLOW_KEYS,
  /** A long flow of unknown size leaves or enters the rack, whichever switch has exported it. */
  LONG_FLOW;

  private static final List<UnknownLoad> CAUSES = List.of(values());

  public int getCounterIndex(int device) {
    return device * CAUSES.size() + CAUSES.indexOf(this);
  }

  public static UnknownLoad getCause(int counterIndex) {
    return CAUSES.get(counterIndex % CAUSES.size());
  }

  public static int getDevice(int counterIndex) {
    return counterIndex / CAUSES.size();
  }
}
