package io.waveline.detector.scoring;

/**
 * All that scoring needs to know about a directed host link, in one word.
 *
 * <pre>
 * bit 63..52  51..32  31..12  11           10..8        7..0
 *     region  pod     switch  near a mask  speed class  offset
 * </pre>
 */
public final class HostProfile {
  /** The host's records may cross a masked link. */
  public static final int NEAR_MASK_SHIFT = 11;

  static final int MAX_SPEED_CLASS = 7;

  static final int SPEED_CLASS_BITS = 4;
  private static final int SPEED_CLASS_SHIFT = 8;
  private static final int SWITCH_SHIFT = 12;
  private static final int POD_SHIFT = 32;
  private static final int REGION_SHIFT = 52;
  private static final int SWITCH_MASK = (1 << 20) - 1;
  private static final int REGION_PAIR_MASK = (1 << 11) - 1;

  private HostProfile() {}

  static long encode(int region, int pod, int attachedSwitch, int speedClass) {
    return (long) region << REGION_SHIFT
        | (long) (pod & SWITCH_MASK) << POD_SHIFT
        | (long) (attachedSwitch & SWITCH_MASK) << SWITCH_SHIFT
        | (long) speedClass << SPEED_CLASS_SHIFT;
  }

  public static long withOffset(long profile, int offset) {
    return profile | (offset & 0xff);
  }

  /** Returns the host's log throughput above its peers, in the steps of the count query. */
  public static int getOffset(long profile) {
    return (int) profile << 24 >> 24;
  }

  public static int getSwitch(long profile) {
    return (int) profile >>> SWITCH_SHIFT;
  }

  /**
   * Returns 0 within a rack, 1 within a pod, 2 within a region, and above that a class for each
   * pair of regions. It has no branch, so that a loop over it is vectorized.
   */
  public static int computeDistanceClass(long sender, long receiver) {
    long difference = sender ^ receiver;
    int first = (int) (sender >>> REGION_SHIFT);
    int second = (int) (receiver >>> REGION_SHIFT);
    int high = Math.max(first, second);
    int pairClass = 1 + ((high * high + Math.min(first, second)) & REGION_PAIR_MASK);
    return (int) ((-(difference >>> SWITCH_SHIFT) >>> 63) + (-(difference >>> POD_SHIFT) >>> 63))
        + (pairClass & -(first ^ second) >> 31);
  }

  /** Returns 16 bits: the distance class, and the speed class of the slower link. */
  public static int computePathClass(int distanceClass, long sender, long receiver) {
    return distanceClass << SPEED_CLASS_BITS
        | Math.min(
            (int) sender >> SPEED_CLASS_SHIFT & MAX_SPEED_CLASS,
            (int) receiver >> SPEED_CLASS_SHIFT & MAX_SPEED_CLASS);
  }
}
