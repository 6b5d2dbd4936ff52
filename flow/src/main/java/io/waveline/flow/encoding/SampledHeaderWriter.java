package io.waveline.flow.encoding;

import io.waveline.flow.FlowRecord;
import io.waveline.flow.PacketHeaders;
import io.waveline.flow.SampleDetails;
import java.nio.ByteBuffer;

/** Writes the Ethernet, IP and transport headers of the packet that a record describes. */
final class SampledHeaderWriter {
  static final int ETHERNET_HEADER_LENGTH = 14;
  private static final int TRANSPORT_HEADER_LENGTH = 20;
  private static final int HOP_LIMIT = 64;

  /** Two bytes of padding, and the kind and length of an option with one block. */
  private static final int SACK_OPTION_PREFIX = 0x0101050a;

  private static final int SACK_OPTION_LENGTH = 12;
  private static final int SEGMENT_BYTES = 1448;
  private static final int TIMESTAMP_OPTION_PREFIX = 0x0101080a;
  private static final int TIMESTAMP_OPTION_LENGTH = 12;

  /** UDP, VXLAN, and the inner Ethernet and IPv4 headers. */
  private static final int TUNNEL_LENGTH = 50;

  private SampledHeaderWriter() {}

  static int getLength(FlowRecord record) {
    return ETHERNET_HEADER_LENGTH + (record.isIpv4() ? 20 : 40) + getTransportLength(record);
  }

  /** {@code ipLength} is limited to what the IP header can state. */
  static void putHeaders(ExportEncoder encoder, FlowRecord record, long ipLength) {
    ByteBuffer buffer = encoder.buffer;
    int ipHeaderLength = record.isIpv4() ? 20 : 40;
    int payloadLength =
        Math.clamp(ipLength - ipHeaderLength, getTransportLength(record), 0xffff - ipHeaderLength);
    buffer.putShort((short) 0x0200).putInt(1).putShort((short) 0x0200).putInt(2);
    if (record.isIpv4()) {
      buffer.putShort((short) 0x0800);
      buffer.putInt(0x45 << 24 | record.classOfService << 16 | (ipHeaderLength + payloadLength));
      buffer.putInt(0x4000).putInt(HOP_LIMIT << 24 | record.protocol << 16);
    } else {
      buffer.putShort((short) 0x86dd).putInt(6 << 28 | record.classOfService << 20);
      buffer.putInt(payloadLength << 16 | record.protocol << 8 | HOP_LIMIT);
    }
    encoder.putAddresses(record);
    encoder.putPorts(record);
    if (record.protocol == PacketHeaders.TCP) {
      putTcpFields(buffer, record);
    } else if (isTunnelled(record)) {
      buffer.putInt(payloadLength << 16).putInt(0x08000000).putInt(1 << 8);
      buffer.putLong(0).putInt(0).putShort((short) 0x0800);
      buffer.putInt(0x45 << 24 | (payloadLength - TUNNEL_LENGTH + 20)).putInt(0x4000);
      buffer.putInt(HOP_LIMIT << 24 | PacketHeaders.TCP << 16).putLong(0).putInt(0);
      putTcpFields(buffer, record);
    } else {
      buffer.putInt(payloadLength << 16).putInt(0).putLong(0);
    }
  }

  /** The cumulative ACK is 0, so a block above it shows a gap and one below it a duplicate. */
  private static void putTcpFields(ByteBuffer buffer, FlowRecord record) {
    int window = (record.sampleDetails & SampleDetails.ZERO_WINDOW) != 0 ? 0 : 0xffff;
    buffer.putInt(record.tcpSequence).putInt(0);
    buffer.putInt(getTcpLength(record) << 26 | record.tcpFlags << 16 | window).putInt(0);
    if (record.sampleDetails != 0) {
      buffer
          .putInt(TIMESTAMP_OPTION_PREFIX)
          .putInt(SampleDetails.getTimestamp(record.sampleDetails))
          .putInt(0);
    }
    if (hasSackOption(record)) {
      int leftEdge =
          (record.sampleDetails & SampleDetails.SACK) != 0 ? SEGMENT_BYTES : -SEGMENT_BYTES;
      buffer.putInt(SACK_OPTION_PREFIX).putInt(leftEdge).putInt(leftEdge + SEGMENT_BYTES);
    }
  }

  private static int getTransportLength(FlowRecord record) {
    return getTcpLength(record) + (isTunnelled(record) ? TUNNEL_LENGTH : 0);
  }

  private static boolean isTunnelled(FlowRecord record) {
    return (record.sampleDetails & SampleDetails.TUNNELLED) != 0;
  }

  private static int getTcpLength(FlowRecord record) {
    return TRANSPORT_HEADER_LENGTH
        + (record.sampleDetails != 0 ? TIMESTAMP_OPTION_LENGTH : 0)
        + (hasSackOption(record) ? SACK_OPTION_LENGTH : 0);
  }

  private static boolean hasSackOption(FlowRecord record) {
    return (record.sampleDetails & (SampleDetails.SACK | SampleDetails.DUPLICATE_SACK)) != 0;
  }
}
