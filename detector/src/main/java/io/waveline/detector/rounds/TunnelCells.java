package io.waveline.detector.rounds;

/**
 * The cells of a link's histogram of outer records: a peer group, then a duration. Peers have the
 * same size class, the same kind of packets, and both stay in a region or both leave it.
 */
public final class TunnelCells {
  /** Bin n has the durations from 2^(n - 1) units on. */
  private static final int DURATION_BIN_COUNT = 20;

  private static final int DURATION_UNIT_US = 32;

  /** Each class has 4 times the octets of the previous one. */
  private static final int SIZE_CLASS_COUNT = 10;

  private static final int SIZE_UNIT_OCTETS = 256;

  /** An ACK or a SYN with options, over IPv6 inside and outside, with its Ethernet header. */
  private static final int MAX_HEADER_OCTETS = 190;

  public static final int COUNT = 4 * SIZE_CLASS_COUNT * DURATION_BIN_COUNT;

  private TunnelCells() {}

  public static int computeCell(long octets, long packets, long durationUs, boolean isInterRegion) {
    int sizeClass = Math.min(SIZE_CLASS_COUNT - 1, countBits(octets / SIZE_UNIT_OCTETS) / 2);
    int peerGroup =
        4 * sizeClass + (octets <= MAX_HEADER_OCTETS * packets ? 2 : 0) + (isInterRegion ? 1 : 0);
    return peerGroup * DURATION_BIN_COUNT
        + Math.min(DURATION_BIN_COUNT - 1, countBits(durationUs / DURATION_UNIT_US));
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, value));
  }
}
