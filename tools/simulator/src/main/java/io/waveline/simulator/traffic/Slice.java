package io.waveline.simulator.traffic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/** What a switch counted of one flow within one active timeout, in true time. Reused. */
public final class Slice {
  static final int ALL_HOPS = -1;

  /** The faults that cut this slice's throughput to half or less of what it would have been. */
  public final IntList hurtingFaults = new IntArrayList();

  /** Whether congestion or a slow service touched the flow. */
  public boolean hasNonFaultCause;

  /** Whether the flow waited for a paused host. */
  public boolean isPaused;

  /** Whether a fault touched the flow, however slightly. */
  public boolean hasMetFault;

  public long startUs;
  public long endUs;
  public long octets;
  public long packets;
  public int tcpFlags;
  public int tcpSequence;
  public int sampleDetails;
  public int classOfService;

  /** How many switches, from the first on, saw the packets; fewer than all behind a blackhole. */
  public int reachedSwitchCount;

  /**
   * Differs between consecutive slices, and is equal for the records of one slice at several
   * switches.
   */
  public long serialNumber;

  /** Null if all switches that the packets reach count the same. */
  @Nullable SwitchCounts switchCounts;

  /** The only switch that has sampled these packets, or {@link #ALL_HOPS}. */
  int samplingHop = ALL_HOPS;

  /**
   * Sets the counts to those of the route's switch {@code hop}; returns whether it saw a packet.
   */
  public boolean selectSwitch(int hop) {
    if (samplingHop != ALL_HOPS) {
      return hop == samplingHop;
    }
    return switchCounts == null ? hop < reachedSwitchCount : switchCounts.copyCounts(hop, this);
  }
}
