package io.waveline.detector.rounds;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The load on the uplinks of a rack switch that only other switches export, where the addresses do
 * not determine that switch. The counters are those of {@link Statistic#ASSUMED_UNEXPORTED_KIB} and
 * {@link Statistic#MAX_UNEXPORTED_KIB}. Those of an upper switch have the load that may be that of
 * any such rack switch below it.
 */
public final class UnexportedLoad {
  /** Follows the metering points of {@link OutsideTraffic}. Each of these flows counts once. */
  public static final int KNOWN_HOSTS_COLUMN = OutsideTraffic.METERING_POINT_COUNT;

  private UnexportedLoad() {}

  /**
   * Returns the index of a counter.
   *
   * @param direction 0 for the load that {@code device} sends, and 1 for that which it receives
   * @param column the metering point of outside traffic, or {@link #KNOWN_HOSTS_COLUMN}
   */
  public static int getCounterIndex(int device, int direction, int column) {
    return (2 * device + direction) * (KNOWN_HOSTS_COLUMN + 1) + column;
  }

  /** Returns the switches for which {@link #computeExcessBytes} can be positive. */
  public static BitSet findSwitches(CounterMap statistics) {
    BitSet switches = new BitSet();
    statistics.forEachCounter(
        Statistic.MAX_UNEXPORTED_KIB,
        (index, _) -> switches.set(index / (2 * (KNOWN_HOSTS_COLUMN + 1))));
    return switches;
  }

  /** Returns the most bytes that {@code device} may have beyond those that other counts give it. */
  public static double computeExcessBytes(CounterMap statistics, int device, int direction) {
    return readExcessBytes(statistics, getCounterIndex(device, direction, KNOWN_HOSTS_COLUMN))
        + IntStream.range(0, OutsideTraffic.METERING_POINT_COUNT)
            .mapToDouble(
                point -> readExcessBytes(statistics, getCounterIndex(device, direction, point)))
            .max()
            .orElseThrow();
  }

  private static double readExcessBytes(CounterMap statistics, int index) {
    long kibibytes =
        statistics.get(Statistic.MAX_UNEXPORTED_KIB.getKey(index))
            - statistics.get(Statistic.ASSUMED_UNEXPORTED_KIB.getKey(index));
    return 0x1p10 * (double) Math.max(0, kibibytes);
  }
}
