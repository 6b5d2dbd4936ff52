package io.waveline.fabric;

/**
 * One row of links.csv. Interface indexes are unsigned 32-bit values, and an interface name is
 * empty if the inventory gives none.
 *
 * @param isSpeedVerified whether {@code speedGbps} overrides the speed in port counters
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
    boolean isSpeedVerified) {
  public Link(
      String id, String aDevice, int aIfindex, String bDevice, int bIfindex, double speedGbps) {
    this(id, aDevice, aIfindex, bDevice, bIfindex, speedGbps, "", "", false);
  }
}
