package io.waveline.detector.ports;

import io.waveline.flow.InterfaceCounters;

/**
 * The time and the octet counters of a sample in 43 bits, small enough to keep for every port. It
 * gives a link's load at the first sample after the link becomes a candidate.
 *
 * <pre>
 * polled u1 | 1 | time in 250 ms u9 | input octets u16 | output octets u16
 * </pre>
 *
 * The unit of octets is what the port's speed carries in 1/256 s. All three fields wrap.
 */
final class CompactReading {
  /** No encoded value equals this. */
  static final long NONE = 0;

  private static final long TIME_UNIT_MS = 250;
  private static final int TIME_MASK = 0x1ff;
  private static final int OCTET_MASK = 0xffff;
  private static final int OCTET_UNITS_PER_SECOND = 256;

  private static final long POLLED_BIT = 1L << 42;

  private CompactReading() {}

  static boolean isPolled(long encoded) {
    return (encoded & POLLED_BIT) != 0;
  }

  static long encode(PortReading reading) {
    InterfaceCounters counters = reading.counters();
    long unit = getOctetUnit(counters);
    return (reading.isPolled() ? POLLED_BIT : 0)
        | (TIME_MASK + 1 + ((reading.timeMs() / TIME_UNIT_MS) & TIME_MASK)) << Integer.SIZE
        | (Long.divideUnsigned(counters.inputOctets(), unit) & OCTET_MASK) << Short.SIZE
        | (Long.divideUnsigned(counters.outputOctets(), unit) & OCTET_MASK);
  }

  /**
   * Returns the reading that {@code encoded} stands for, with {@code errorCount}, without output
   * discards, and with the other fields of {@code later}.
   */
  static PortReading decode(long encoded, int errorCount, PortReading later) {
    if (encoded == NONE || isPolled(encoded) != later.isPolled()) {
      return later;
    }
    InterfaceCounters counters = later.counters();
    long unit = getOctetUnit(counters);
    long encodedLater = encode(later);
    return new PortReading(
        later.port(),
        later.timeMs() - subtractTimesMs(encoded, encodedLater),
        new InterfaceCounters(
            counters.ifindex(),
            counters.sequence(),
            counters.speedBps(),
            counters.status(),
            counters.inputOctets() - unit * subtractOctets(encoded, encodedLater, false),
            counters.inputPackets(),
            counters.inputDiscards(),
            counters.inputErrors() - later.countErrors() + errorCount,
            counters.outputOctets() - unit * subtractOctets(encoded, encodedLater, true),
            counters.outputPackets(),
            /* outputDiscards= */ InterfaceCounters.UNAVAILABLE,
            counters.outputErrors()));
  }

  /** Returns the age of {@code encoded} at {@code nowMs}, modulo 128 s. */
  static long computeAgeMs(long encoded, long nowMs) {
    return subtractTimesMs(encoded, (nowMs / TIME_UNIT_MS) << Integer.SIZE);
  }

  static long subtractTimesMs(long earlier, long later) {
    return TIME_UNIT_MS * (((later >> Integer.SIZE) - (earlier >> Integer.SIZE)) & TIME_MASK);
  }

  /** Returns the utilization between two encoded readings, whose times must differ. */
  static double computeUtilization(long earlier, long later, boolean isOutput) {
    return 1e3
        * (double) subtractOctets(earlier, later, isOutput)
        / (double) (OCTET_UNITS_PER_SECOND * subtractTimesMs(earlier, later));
  }

  private static long subtractOctets(long earlier, long later, boolean isOutput) {
    int shift = isOutput ? 0 : Short.SIZE;
    return ((later >> shift) - (earlier >> shift)) & OCTET_MASK;
  }

  private static long getOctetUnit(InterfaceCounters counters) {
    return Math.max(1, counters.speedBps() / Byte.SIZE / OCTET_UNITS_PER_SECOND);
  }
}
