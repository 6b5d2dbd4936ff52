package io.waveline.flow.decoding;

import io.waveline.flow.BigEndian;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.PacketHeaders;
import io.waveline.flow.SampleDetails;

/** Fills a record from the leading bytes of a sampled packet, for sFlow and for IPFIX. */
final class SampledHeaderReader {
  private static final int SCTP = 132;
  private static final int VXLAN_PORT = 4789;
  private static final int LINUX_VXLAN_PORT = 8472;
  private static final int GENEVE_PORT = 6081;
  private static final int TRANSPARENT_ETHERNET_TYPE = 0x6558;

  /** The UDP header and the fixed part of the tunnel's header. */
  private static final int TUNNEL_HEADERS_LENGTH = 16;

  /** An Ethernet header with two tags, and the frame check sequence. */
  private static final int MAX_FRAME_OVERHEAD = 26;

  private final PacketHeaders innerHeaders = new PacketHeaders();

  static boolean hasPorts(int protocol) {
    return protocol == PacketHeaders.TCP || protocol == PacketHeaders.UDP || protocol == SCTP;
  }

  /** Sets the key and the TCP fields of a packet whose IP {@code headers} have been parsed. */
  void readInto(PacketHeaders headers, byte[] data, int limit, FlowRecord record) {
    record.sourceHigh = headers.sourceHigh;
    record.sourceLow = headers.sourceLow;
    record.destinationHigh = headers.destinationHigh;
    record.destinationLow = headers.destinationLow;
    record.protocol = headers.protocol;
    record.classOfService = headers.classOfService;
    int transport = headers.payloadOffset;
    int capturedBytes = headers.fragmentOffset == 0 ? limit - transport : 0;
    if (capturedBytes >= 4 && hasPorts(headers.protocol)) {
      record.sourcePort = BigEndian.getUnsignedShort(data, transport);
      record.destinationPort = BigEndian.getUnsignedShort(data, transport + 2);
    }
    if (capturedBytes >= 14 && headers.protocol == PacketHeaders.TCP) {
      record.tcpSequence = BigEndian.getInt(data, transport + 4);
      record.tcpFlags = data[transport + 13] & 0xff;
      record.flags |= FlowRecord.HAS_TCP_SEQUENCE;
      record.sampleDetails = TcpHeaders.readDetails(data, transport, limit, headers.payloadLength);
    } else if (capturedBytes >= TUNNEL_HEADERS_LENGTH
        && headers.protocol == PacketHeaders.UDP
        && parseTunnel(data, transport, limit, record.destinationPort)
        && innerHeaders.protocol == PacketHeaders.TCP
        && innerHeaders.fragmentOffset == 0) {
      int details =
          TcpHeaders.readDetails(
              data, innerHeaders.payloadOffset, limit, innerHeaders.payloadLength);
      record.sampleDetails = details == 0 ? 0 : details | SampleDetails.TUNNELLED;
    }
    int missingBytes = transport + headers.payloadLength - limit;
    if (missingBytes > 0
        && record.octets > 0
        && record.octets <= limit - headers.ipOffset + MAX_FRAME_OVERHEAD
        && record.octets < transport + headers.payloadLength - headers.ipOffset) {
      record.sampleDetails |= SampleDetails.encodeUnreportedBytes(missingBytes);
    }
  }

  private boolean parseTunnel(byte[] data, int udpOffset, int limit, int destinationPort) {
    int payload = udpOffset + TUNNEL_HEADERS_LENGTH;
    if (destinationPort == GENEVE_PORT) {
      payload += 4 * (data[udpOffset + 8] & 0x3f);
      return BigEndian.getUnsignedShort(data, udpOffset + 10) == TRANSPARENT_ETHERNET_TYPE
          ? innerHeaders.parseEthernet(data, payload, limit)
          : innerHeaders.parseEtherType(data, udpOffset + 10, payload, limit);
    }
    return (destinationPort == VXLAN_PORT || destinationPort == LINUX_VXLAN_PORT)
        && innerHeaders.parseEthernet(data, payload, limit);
  }
}
