package io.waveline.fabric;

/**
 * One row of links.csv. Interface indexes are unsigned 32-bit values, and an interface name is
 * empty if the inventory gives none.
 *
 * @param isSpeedVerified whether {@code speedGbps} overrides the speed in port counters
 * @param aBundle the ifindex of the LAG that the a end belongs to, or {@link #NO_BUNDLE}
 * @param bBundle the same for the b end
 */
public record Link(
    String id,
    String aDevice,
    int aIfindex,
    String bDevice,
    int bIfindex,
    double speedGbps,
    String aInterface,
    String bInterface,
    boolean isSpeedVerified,
    int aBundle,
    int bBundle) {
  /** No interface has ifindex 0 (RFC 2863). */
  public static final int NO_BUNDLE = 0;

  public Link(
      String id,
      String aDevice,
      int aIfindex,
      String bDevice,
      int bIfindex,
      double speedGbps,
      String aInterface,
      String bInterface,
      boolean isSpeedVerified) {
    this(
        id,
        aDevice,
        aIfindex,
        bDevice,
        bIfindex,
        speedGbps,
        aInterface,
        bInterface,
        isSpeedVerified,
        NO_BUNDLE,
        NO_BUNDLE);
  }

  public Link(
      String id, String aDevice, int aIfindex, String bDevice, int bIfindex, double speedGbps) {
    this(id, aDevice, aIfindex, bDevice, bIfindex, speedGbps, "", "", false);
  }

  public Link withBundles(int aBundle, int bBundle) {
    return new Link(
        id,
        aDevice,
        aIfindex,
        bDevice,
        bIfindex,
        speedGbps,
        aInterface,
        bInterface,
        isSpeedVerified,
        aBundle,
        bBundle);
  }
}
