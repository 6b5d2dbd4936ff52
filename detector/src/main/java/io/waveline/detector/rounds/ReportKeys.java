package io.waveline.detector.rounds;

/**
 * The keys of {@link EvidenceSummary#getLinkReports}: the hops of single outliers, and the number
 * of all records by hop. A hop is encoded like {@link OutlierFlow#hops}.
 */
public final class ReportKeys {
  private static final int HOP_BITS = 25;
  private static final int HOST_BITS = 7;

  /** For each {@link MeteringMode}: its presence, and the statistics of each observer. */
  private static final int MODE_COLUMN_COUNT =
      1 + CableStatistic.OBSERVER_COUNT * CableStatistic.COUNT;

  private static final long FIRST_TUNNEL_KEY = getModeKey(1 << MeteringMode.BITS);

  private ReportKeys() {}

  /** The hosts extend the hash, because a collision would exclude an outlier's true hop. */
  public static long getFlowKey(int flowHash, int firstHost, int secondHost) {
    return ((long) flowHash << HOST_BITS
            | (Math.abs(firstHost - secondHost) & ((1 << HOST_BITS) - 1)))
        << HOP_BITS;
  }

  /**
   * Both ends of a connection can send data, so {@code hop} has the role of data if its packets go
   * to the host with the higher index.
   */
  public static long getOutlierKey(long flowKey, int hop) {
    return flowKey | hop;
  }

  public static boolean hasFlow(long outlierKey, long flowKey) {
    return outlierKey >> HOP_BITS == flowKey >> HOP_BITS;
  }

  public static int getFlowHash(long outlierKey) {
    return (int) (outlierKey >> (HOP_BITS + HOST_BITS));
  }

  public static int getHop(long outlierKey) {
    return (int) outlierKey & ((1 << HOP_BITS) - 1);
  }

  public static long getRecordCountKey(int hop) {
    return getFlowKey(OutlierFlow.HASH_RANGE, 0, 0) | hop;
  }

  /** Returns a key whose count is positive if any cable has records of {@code mode}. */
  public static long getModeKey(int mode) {
    return getRecordCountKey(0) + ((1 + (long) mode * MODE_COLUMN_COUNT) << HOP_BITS);
  }

  public static long getCableKey(
      int directedLink, int observer, int mode, CableStatistic statistic) {
    long column = 1 + (long) observer * CableStatistic.COUNT + statistic.index;
    return getModeKey(mode) + (column << HOP_BITS) + encodeHop(directedLink, 0);
  }

  /** Returns the key of the first of the consecutive {@link TunnelCells}. */
  public static long getTunnelKey(int directedLink, int observer) {
    return FIRST_TUNNEL_KEY
        + ((long) directedLink * CableStatistic.OBSERVER_COUNT + observer) * TunnelCells.COUNT;
  }

  /** Returns whether {@code key} is a result of {@link #getOutlierKey}. */
  public static boolean isOutlierKey(long key) {
    return key < getRecordCountKey(0);
  }

  /** {@code role} is 0 for data and 1 for ACKs. */
  public static int encodeHop(int directedLink, int role) {
    return (directedLink >> 1) << 2 | role << 1 | (directedLink & 1);
  }

  public static int getDirectedLink(int hop) {
    return 2 * (hop >> 2) + (hop & 1);
  }
}
