package io.waveline.flow;

/**
 * What the sequence numbers of an sFlow agent's samples show of its lost datagrams. A data source
 * shows its part of a loss only with its next sample, so the ratio of the two values is the size of
 * a lost datagram. Relays of analysis version 12 state it for the datagrams that they missed.
 *
 * @param sampleCount the samples that the numbers have skipped
 * @param datagramUnits the lost datagrams that had them, in {@link #UNITS_PER_DATAGRAM}. Each
 *     counts with the share of the agent's samples that the data sources take
 */
public record SampleGap(int sampleCount, int datagramUnits) {
  public static final int UNITS_PER_DATAGRAM = 1024;
  public static final SampleGap NONE = new SampleGap(0, 0);

  /**
   * Marks the entry among a message's drop notifications that holds the gap. sFlow assigns no such
   * reason, so analyzers that know no sample gaps accept the message and ignore the entry.
   */
  private static final int RESERVED_REASON = -1;

  /** Keeps the ratio if a value exceeds the range of an int. */
  public static SampleGap of(double sampleCount, double datagramCount) {
    double units = Math.ceil(datagramCount * UNITS_PER_DATAGRAM);
    double divisor = Math.max(1, Math.max(sampleCount, units) / Integer.MAX_VALUE);
    return new SampleGap((int) (sampleCount / divisor), (int) (units / divisor));
  }

  static boolean isStatedBy(DropNotification entry) {
    return entry.reason() == RESERVED_REASON;
  }

  static SampleGap fromEntry(DropNotification entry) {
    return new SampleGap(
        entry.ingressIfindex() & Integer.MAX_VALUE, entry.egressIfindex() & Integer.MAX_VALUE);
  }
}
