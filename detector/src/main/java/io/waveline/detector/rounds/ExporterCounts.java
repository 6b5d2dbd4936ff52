package io.waveline.detector.rounds;

/**
 * The columns of the row that {@link Statistic#EXPORTER} has for each switch. The first {@link
 * #SUM_COUNT} are sums that are kept across windows. Some others are maxima, which survive addition
 * only because one worker has all records of an exporter.
 */
public final class ExporterCounts {
  // Records with known hosts are counted in the column that combines these three bits.
  public static final int EGRESS = 1;
  public static final int DESCENDING_ADDRESSES = 2;

  /** The source host is attached to another switch. */
  public static final int OTHER_SOURCE = 4;

  public static final int DIRECTION_CLASS_COUNT = 8;

  /** The switch's records of flows from its hosts to other switches, without repetitions. */
  public static final int OUTBOUND_RECORDS = 8;

  /** Their octets, not scaled. */
  public static final int OUTBOUND_OCTETS = 9;

  /** The sum of their sampling intervals, after the correction. */
  public static final int OUTBOUND_INTERVALS = 10;

  /** Records of flows from the switch's hosts that other switches exported. */
  public static final int LATER_RECORDS = 11;

  /** Records whose counters were discarded. */
  public static final int IMPOSSIBLE_RECORDS = 12;

  /** Records faster than any link of a rack, by a factor that a sampling interval could explain. */
  public static final int OVERSPEED_RECORDS = 13;

  /** Records without octets, times, a protocol or ports. */
  public static final int INCOMPLETE_RECORDS = 14;

  /** Records that end after their export, or minutes before it. */
  public static final int MISDATED_RECORDS = 15;

  /** Records whose packet count is a multiple of a sampling interval above 1. */
  public static final int MULTIPLIED_RECORDS = 16;

  public static final int LONG_RECORDS = 17;

  /** Records longer than {@link #MAX_CONFORMING_SECONDS}. */
  public static final int OVERLONG_RECORDS = 18;

  /** The sum of the times from the end of a long record to its export. */
  public static final int EXPORT_DELAY_MS = 19;

  /** Short records that end in their export second, exactly when the record before them does. */
  public static final int SHARED_END_RECORDS = 20;

  /** The sample of the records that is searched for repetitions. */
  public static final int COMPARED_RECORDS = 21;

  /** Those of them that equal another one, also in their direction. */
  public static final int REPEATED_RECORDS = 22;

  /** Those of {@link #OUTBOUND_RECORDS} that have data from a service port. */
  public static final int OWN_RESPONSES = 23;

  /** The same traffic in the reverse direction of other switches' biflows. */
  public static final int REVERSE_RESPONSES = 24;

  public static final int SUM_COUNT = 25;

  /** The maximum of {@link SliceSample#encodeByDuration}. */
  public static final int LONGEST_SLICE = 25;

  /** The maximum of {@link SliceSample#encodeByIdentity}. */
  public static final int RANDOM_SLICE = 26;

  /** The bits of the {@link ExporterCorrection#intervalFactor} that was applied, or 0 for none. */
  public static final int INTERVAL_FACTOR_BITS = 27;

  /**
   * With {@link ExporterCorrection#MAY_REPEAT_OWN_FLOWS}: the ingress records of data from the
   * switch's hosts. Adding {@link #EGRESS} gives the column of the egress records.
   */
  public static final int OWN_DATA_RECORDS = 28;

  /**
   * The maximum flow hash of those records, in two columns too. With packet sampling, of the large
   * ones.
   */
  public static final int MAX_FLOW_HASH = 30;

  /** The sFlow samples that did not count, because the switch's flow records have their traffic. */
  public static final int REDUNDANT_SAMPLES = 32;

  /** The octets of the record behind {@link #LONGEST_SLICE}, as exported. */
  public static final int LONGEST_SLICE_OCTETS = 33;

  /** A bit for the duration, modulo 64 s, of each record of {@link #RANDOM_SLICE}'s flow. */
  public static final int RANDOM_SLICE_DURATIONS = 34;

  /** Those of {@link #OUTBOUND_RECORDS} that have one packet. */
  public static final int OUTBOUND_SINGLE_PACKETS = 35;

  public static final int COLUMN_COUNT = 36;

  /** The required active timeout of 10 s, and the time that a cache scan may add. */
  public static final int MAX_CONFORMING_SECONDS = 13;

  private ExporterCounts() {}
}
