package io.waveline.flow.decoding;

import static io.waveline.flow.BigEndian.getInt;
import static io.waveline.flow.BigEndian.getUnsignedInt;
import static io.waveline.flow.BigEndian.getUnsignedShort;

import io.waveline.common.IpAddress;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;

/**
 * Decodes NetFlow v5.
 *
 * <pre>
 * header: 0 version | 2 count | 4 uptime | 8 seconds | 12 nanoseconds | 16 sequence
 *         20 engine type and id | 22 sampling mode (2 bits) and interval
 * record: 0 source | 4 destination | 12 input | 14 output | 16 packets | 20 octets | 24 first
 *         28 last | 32 source port | 34 destination port | 37 TCP flags | 38 protocol | 39 ToS
 * </pre>
 */
final class Netflow5Decoder {
  private static final int HEADER_LENGTH = 24;
  private static final int RECORD_LENGTH = 48;

  private final FlowMessageWriter writer;
  private final FlowRecord record = new FlowRecord();

  Netflow5Decoder(FlowMessageWriter writer) {
    this.writer = writer;
  }

  FlowMessage decode(Datagram datagram) throws MalformedDatagramException {
    byte[] data = datagram.data;
    int header = datagram.offset;
    int recordCount = getUnsignedShort(data, header + 2);
    MalformedDatagramException.requireLength(
        "the NetFlow v5 message", HEADER_LENGTH + recordCount * RECORD_LENGTH, datagram.length);
    int uptimeMs = getInt(data, header + 4);
    long exportTimeMs =
        getUnsignedInt(data, header + 8) * 1000
            + Math.min(999, getUnsignedInt(data, header + 12) / 1_000_000);
    writer.start(
        ExportProtocol.NETFLOW5,
        datagram.sourceHigh,
        datagram.sourceLow,
        datagram.sourcePort,
        getUnsignedShort(data, header + 20),
        getUnsignedInt(data, header + 16),
        exportTimeMs);
    record.samplingInterval = getUnsignedShort(data, header + 22) & 0x3fff;
    for (int index = 0; index < recordCount; index++) {
      int offset = header + HEADER_LENGTH + index * RECORD_LENGTH;
      record.sourceLow = IpAddress.IPV4_PREFIX | getUnsignedInt(data, offset);
      record.destinationLow = IpAddress.IPV4_PREFIX | getUnsignedInt(data, offset + 4);
      record.ingressIfindex = getUnsignedShort(data, offset + 12);
      record.egressIfindex = getUnsignedShort(data, offset + 14);
      record.packets = getUnsignedInt(data, offset + 16);
      record.octets = getUnsignedInt(data, offset + 20);
      record.startUs = TimeField.convertUptime(getInt(data, offset + 24), uptimeMs, exportTimeMs);
      record.endUs = TimeField.convertUptime(getInt(data, offset + 28), uptimeMs, exportTimeMs);
      record.sourcePort = getUnsignedShort(data, offset + 32);
      record.destinationPort = getUnsignedShort(data, offset + 34);
      record.tcpFlags = data[offset + 37] & 0xff;
      record.protocol = data[offset + 38] & 0xff;
      record.classOfService = data[offset + 39] & 0xff;
      writer.addRecord(record);
    }
    return writer.finish(
        FlowMessageWriter.hashPayload(data, header, datagram.length), recordCount, 0);
  }
}
