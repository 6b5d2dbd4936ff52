package io.waveline.detector.sampling;

import io.waveline.common.IpAddress;
import io.waveline.flow.PacketHeaders;
import io.waveline.flow.RecordColumns;
import java.util.stream.IntStream;

/**
 * Finds SACK blocks in packet-sampled flow records, which have no headers. An ACK with timestamps
 * has a fixed length, and one, two or three blocks add 12, 20 or 28 bytes to it (RFC 2018).
 */
final class AckLengths {
  /** The result for a record that has other packets than ACKs with timestamps. */
  static final int NO_ACKS = -1;

  /** What an exporter may count beyond the IP packet: Ethernet, its checksum and a VLAN tag. */
  private static final int[] FRAME_OVERHEADS = {0, 14, 18, 22};

  private static final int TCP_HEADER_BYTES = 32;
  private static final int VXLAN_PORT = 4789;

  /** UDP, VXLAN, and the inner Ethernet and IPv4 headers. */
  private static final int TUNNEL_BYTES = 50;

  private static final int MIN_OPTION_BYTES = 12;
  private static final int MAX_OPTION_BYTES = 28;
  private static final int BLOCK_BYTES = 8;

  /** FIN, SYN, RST and PSH. */
  private static final int OTHER_FLAGS = 0x0f;

  private final RecordColumns records;

  /** Negative if most short packets have none of the known lengths. */
  private final int frameOverhead;

  /** {@code records} are those of one switch. */
  AckLengths(RecordColumns records) {
    this.records = records;
    int[] counts = new int[2 * MAX_OPTION_BYTES];
    int total = 0;
    for (int row = 0; row < records.size; row++) {
      long excess = records.octets[row] - computeAckBytes(row);
      if (records.packets[row] == 1
          && mayHaveOnlyAcks(row)
          && excess >= 0
          && excess < counts.length) {
        counts[(int) excess]++;
        total++;
      }
    }
    int minCount = total / 2 + 1;
    frameOverhead =
        IntStream.of(FRAME_OVERHEADS)
            .filter(overhead -> counts[overhead] >= minCount)
            .findFirst()
            .orElse(-1);
  }

  static boolean isVxlan(RecordColumns records, int row) {
    return records.protocol[row] == PacketHeaders.UDP && records.destinationPort[row] == VXLAN_PORT;
  }

  /** Returns the most ACKs of a record that can have a SACK block, or {@link #NO_ACKS}. */
  long countSacks(int row) {
    if (frameOverhead < 0 || !mayHaveOnlyAcks(row)) {
      return NO_ACKS;
    }
    long packetCount = records.packets[row];
    long excess = records.octets[row] - packetCount * (computeAckBytes(row) + frameOverhead);
    long count = Math.min(packetCount, excess / MIN_OPTION_BYTES);
    if ((excess - count * MIN_OPTION_BYTES) % BLOCK_BYTES != 0) {
      count--;
    }
    return (excess >= 0 && excess % Integer.BYTES == 0 && excess <= count * MAX_OPTION_BYTES)
        ? count
        : NO_ACKS;
  }

  private boolean mayHaveOnlyAcks(int row) {
    return (records.protocol[row] == PacketHeaders.TCP || isVxlan(records, row))
        && (records.tcpFlags[row] & OTHER_FLAGS) == 0
        && records.packets[row] > 0
        && records.packets[row] <= Integer.MAX_VALUE;
  }

  private int computeAckBytes(int row) {
    boolean isIpv4 = new IpAddress(records.sourceHigh[row], records.sourceLow[row]).isIpv4();
    return (isIpv4 ? 20 : 40) + TCP_HEADER_BYTES + (isVxlan(records, row) ? TUNNEL_BYTES : 0);
  }
}
