package io.waveline.simulator.traffic;

/**
 * What each switch on a route counts of one direction of a connection. Switch {@code i} meters the
 * packets that arrive over link {@code i}, before its own output queue. Reused.
 */
final class SwitchCounts {
  private final long[] packets;
  private final long[] octets;
  private final long[] startsUs;
  private final long[] endsUs;
  private final int[] tcpFlags;

  SwitchCounts(int switchCount) {
    packets = new long[switchCount];
    octets = new long[switchCount];
    startsUs = new long[switchCount];
    endsUs = new long[switchCount];
    tcpFlags = new int[switchCount];
    clear();
  }

  void clear() {
    for (int hop = 0; hop < packets.length; hop++) {
      packets[hop] = 0;
      octets[hop] = 0;
      tcpFlags[hop] = 0;
      startsUs[hop] = Long.MAX_VALUE;
      endsUs[hop] = Long.MIN_VALUE;
    }
  }

  /** Adds packets that get as far as link {@code blockedHop}. */
  void addPackets(
      long packetCount, long octetCount, int flags, long fromUs, long toUs, int blockedHop) {
    for (int hop = 0; hop < Math.min(blockedHop, packets.length); hop++) {
      packets[hop] += packetCount;
      octets[hop] += octetCount;
      tcpFlags[hop] |= flags;
      startsUs[hop] = Math.min(startsUs[hop], fromUs);
      endsUs[hop] = Math.max(endsUs[hop], toUs);
    }
  }

  /** Removes packets that link {@code lossyHop} dropped from the switches behind it. */
  void dropPackets(long packetCount, long packetBytes, int lossyHop) {
    for (int hop = lossyHop; hop < packets.length; hop++) {
      packets[hop] -= packetCount;
      octets[hop] -= packetCount * packetBytes;
    }
  }

  /** Copies the counts of switch {@code hop} to {@code slice}; returns whether it saw a packet. */
  boolean copyCounts(int hop, Slice slice) {
    slice.packets = packets[hop];
    slice.octets = octets[hop];
    slice.tcpFlags = tcpFlags[hop];
    slice.endUs = endsUs[hop];
    slice.startUs = packets[hop] == 1 ? endsUs[hop] : startsUs[hop];
    return packets[hop] > 0;
  }
}
