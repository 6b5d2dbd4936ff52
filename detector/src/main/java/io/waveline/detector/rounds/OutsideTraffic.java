package io.waveline.detector.rounds;

/** How a flow with an address outside the inventory relates to a switch. */
public enum OutsideTraffic {
  FROM_HOSTS,
  TO_HOSTS,
  /** A rack switch exports the flow, which goes to a host of another switch. */
  ENTERING,
  /** The switch exports the flow, and neither address is a host's. */
  TRANSIT;

  /** Each metering point may see the same flows, so it has its own counter. */
  public static final int METERING_POINT_COUNT = 8;

  public static final int KIND_COUNT = values().length;

  /** Returns the index of a counter of {@link Statistic#OUTSIDE_LOAD_KIB}. */
  public int getCounterIndex(int device, int meteringPoint) {
    return (device * KIND_COUNT + getColumn()) * METERING_POINT_COUNT + meteringPoint;
  }

  /**
   * Returns the index of a counter of {@link Statistic#OUTSIDE_HOST_LOAD_KIB}.
   *
   * @param direction 0 for the traffic that {@code host} sends, and 1 for that which it receives
   */
  public static int getHostCounterIndex(int host, int direction, int meteringPoint) {
    return (2 * host + direction) * METERING_POINT_COUNT + meteringPoint;
  }

  @SuppressWarnings("EnumOrdinal")
  public int getColumn() {
    return ordinal();
  }
}
