package io.waveline.detector.scoring;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a peer group, packed so that adjacent size classes have adjacent keys.
 *
 * <pre>
 * bit 50    49..33  32    31..30    29..24  23       22     21..6       5..0
 *     pool  port    side  protocol  DSCP    sampled  small  path class  size class
 * </pre>
 */
public final class GroupKey {
  /** The size class of records that last long enough to be slices of an active timeout. */
  public static final int LONG_RECORD_CLASS = 63;

  public static final long PACKET_SAMPLED = 1L << 23;
  public static final long SMALL_PACKETS = 1L << 22;

  /** The times are whole seconds. This is the bit of the path class above its speed class. */
  public static final long COARSE_TIMES = 1L << 9;

  public static final int PATH_CLASS_SHIFT = 6;

  /** The highest distance class within a region. */
  public static final int MAX_LOCAL_DISTANCE_CLASS = 2;

  private static final long SIZE_MASK = 63;
  private static final int SERVICE_SHIFT = 24;
  private static final long REUSED_TCP = 3L << 30;
  private static final int PORT_SHIFT = 33;
  private static final long SIZE_POOL = 1L << 50;
  private static final long PATH_POOL = 1L << 51;

  private GroupKey() {}

  /**
   * {@code side} is 1 for the source port and otherwise 0. {@code protocolClass} is 0 for TCP, 1
   * for UDP, 2 for others and 3 for TCP whose flags show no SYN. {@code port} is 0 when neither
   * port is a known service.
   */
  public static long encodeService(int port, int side, int protocolClass, int dscp) {
    return (long) port << PORT_SHIFT
        | (long) side << 32
        | (long) protocolClass << 30
        | (long) dscp << SERVICE_SHIFT;
  }

  public static int getPort(long key) {
    return (int) (key >>> PORT_SHIFT) & 0xffff;
  }

  public static int getDscp(long key) {
    return (int) (key >>> SERVICE_SHIFT) & 0x3f;
  }

  /** Returns the result of {@link HostProfile#computeDistanceClass}. */
  public static int getDistanceClass(long key) {
    return ((int) (key >>> PATH_CLASS_SHIFT) & 0xffff) >>> HostProfile.SPEED_CLASS_BITS;
  }

  public static boolean isTcp(long key) {
    return (key & REUSED_TCP) == 0 || isReusedTcp(key);
  }

  public static boolean isReusedTcp(long key) {
    return (key & REUSED_TCP) == REUSED_TCP;
  }

  /** Returns the group of the new TCP connections with this key's service, path and size. */
  static long getNewConnections(long key) {
    return key & ~REUSED_TCP;
  }

  public static int getSizeClass(long key) {
    return (int) (key & SIZE_MASK);
  }

  public static long withSizeClass(long key, int sizeClass) {
    return (key & ~SIZE_MASK) | sizeClass;
  }

  static long getService(long key) {
    return key >>> SERVICE_SHIFT;
  }

  /** Returns the group of all services with this key's path and size class. */
  public static long getSizePool(long key) {
    return (key & ((1L << SERVICE_SHIFT) - 1)) | SIZE_POOL;
  }

  /**
   * Returns ever wider pools whose tails resemble this group's: by path and size, by size, and all.
   */
  static long[] getTailPools(long key) {
    long modes = key & (PACKET_SAMPLED | SMALL_PACKETS | COARSE_TIMES);
    return new long[] {
      getSizePool(key),
      modes | (key & SIZE_MASK) | 3,
      (key & (PACKET_SAMPLED | COARSE_TIMES)) | PATH_POOL
    };
  }

  /** Returns the group of all services and sizes with this key's path class and sampling mode. */
  static long getPathPool(long key) {
    return (key & ((1L << SERVICE_SHIFT) - 1) & ~(SMALL_PACKETS | SIZE_MASK)) | PATH_POOL;
  }

  /** Returns the entry of the group, else that of the narrowest pool containing it. */
  static <T> @Nullable T findNarrowest(Map<Long, T> entries, long key) {
    T entry = entries.get(key);
    if (entry == null) {
      entry = entries.get(getSizePool(key));
    }
    return entry == null && getSizeClass(key) != LONG_RECORD_CLASS
        ? entries.get(getPathPool(key))
        : entry;
  }
}
