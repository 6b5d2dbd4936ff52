package io.waveline.simulator.traffic;

import java.util.ArrayList;
import java.util.List;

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

  /** What was sent; empty unless {@code keepsGroups}. */
  final List<PacketGroup> groups = new ArrayList<>();

  private final boolean keepsGroups;
  private final long[] dropCounts;

  SwitchCounts(int switchCount, boolean keepsGroups) {
    this.keepsGroups = keepsGroups;
    dropCounts = new long[switchCount];
    packets = new long[switchCount];
    octets = new long[switchCount];
    startsUs = new long[switchCount];
    endsUs = new long[switchCount];
    tcpFlags = new int[switchCount];
    clear();
  }

  void clear() {
    groups.clear();
    for (int hop = 0; hop < packets.length; hop++) {
      packets[hop] = 0;
      octets[hop] = 0;
      dropCounts[hop] = 0;
      tcpFlags[hop] = 0;
      startsUs[hop] = Long.MAX_VALUE;
      endsUs[hop] = Long.MIN_VALUE;
    }
  }

  /** Adds packets that get as far as link {@code blockedHop}. */
  void addPackets(
      long packetCount, long octetCount, int flags, long fromUs, long toUs, int blockedHop) {
    if (keepsGroups) {
      groups.add(new PacketGroup(packetCount, octetCount, flags, 0, fromUs, toUs, blockedHop));
    }
    for (int hop = 0; hop < Math.min(blockedHop, packets.length); hop++) {
      packets[hop] += packetCount;
      octets[hop] += octetCount;
      tcpFlags[hop] |= flags;
      startsUs[hop] = Math.min(startsUs[hop], fromUs);
      endsUs[hop] = Math.max(endsUs[hop], toUs);
    }
  }

  /**
   * States the headers of some packets of the latest {@link #addPackets}. The others lose the flags
   * besides ACK.
   */
  void describePackets(long packetCount, long packetBytes, int flags, int details) {
    if (!keepsGroups || packetCount == 0) {
      return;
    }
    PacketGroup all = groups.removeLast();
    groups.add(
        new PacketGroup(
            packetCount,
            packetCount * packetBytes,
            flags,
            details,
            (flags & Headers.FIN) != 0 ? all.toUs() : all.fromUs(),
            (flags & Headers.SYN) != 0 ? all.fromUs() : all.toUs(),
            all.blockedHop()));
    groups.add(
        new PacketGroup(
            all.packetCount() - packetCount,
            all.octetCount() - packetCount * packetBytes,
            (all.tcpFlags() & ~flags) | Headers.ACK,
            0,
            all.fromUs(),
            all.toUs(),
            all.blockedHop()));
  }

  long countSentPackets() {
    long count = 0;
    for (PacketGroup group : groups) {
      count += group.packetCount();
    }
    return count;
  }

  /** Returns the share of the packets of {@code group} that reach switch {@code hop}. */
  double getArrivalShare(PacketGroup group, int hop) {
    return hop >= group.blockedHop()
        ? 0
        : (double) packets[hop] / (double) (packets[hop] + dropCounts[hop]);
  }

  /** Removes packets that link {@code lossyHop} dropped from the switches behind it. */
  void dropPackets(long packetCount, long packetBytes, int lossyHop) {
    for (int hop = lossyHop; hop < packets.length; hop++) {
      packets[hop] -= packetCount;
      dropCounts[hop] += packetCount;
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
