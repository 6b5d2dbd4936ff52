package io.waveline.flow.decoding;

import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.PacketHeaders;

/**
 * The field of a template that has the leading bytes of a sampled packet (RFC 5477, RFC 7133).
 *
 * @param isFrame whether the bytes begin with an Ethernet header, and not with an IP header
 */
record PacketSection(boolean isFrame, OctetField field) {
  /** Adds one record for each packet report of {@code set}. The packet's own headers win. */
  void readRecords(FlowLayout layout, DataSet set, FlowMessageWriter writer) {
    PacketHeaders headers = new PacketHeaders();
    SampledHeaderReader headerReader = new SampledHeaderReader();
    FlowRecord record = new FlowRecord();
    for (int index = 0; index < set.recordCount; index++) {
      int recordOffset = set.offset + index * set.recordLength;
      readFields(layout, set, recordOffset, record);
      byte[] data = field.getData(set);
      int start = field.getStart(set, index);
      int limit = field.getLimit(set, index);
      long exportedLength = layout.sectionLength().read(set.data, recordOffset);
      if (exportedLength > 0 && exportedLength < limit - start) {
        limit = start + (int) exportedLength;
      }
      int ipLength = 0;
      if (isFrame
          ? headers.parseEthernet(data, start, limit)
          : headers.parseIp(data, start, limit)) {
        headerReader.readInto(headers, data, limit, record);
        ipLength = headers.payloadOffset - headers.ipOffset + headers.payloadLength;
      }
      record.packets = Math.max(1, record.packets);
      if (!layout.counters().octets().isPresent()) {
        record.octets = ipLength > 0 ? ipLength : limit - start;
        record.flags &= ~FlowRecord.MISSING_COUNTERS;
      }
      if (record.packets > 1) {
        // The header of a flow's first packet is no random sample of its packets.
        record.flags &= ~FlowRecord.HAS_TCP_SEQUENCE;
        record.tcpSequence = 0;
        record.sampleDetails = 0;
      } else {
        writer.markPacketReports();
      }
      writer.addRecord(record);
    }
  }

  private static void readFields(FlowLayout layout, DataSet set, int offset, FlowRecord record) {
    layout.addresses().readInto(set.data, offset, record);
    layout.readHeaderFields(set.data, offset, record);
    layout.counters().readInto(set.data, offset, record);
    layout.readInterfaces(set.data, offset, record);
    layout.timing().readInto(set.data, offset, set, record);
    layout.readSampling(set.data, offset, set, record);
    layout.forwarding().readInto(set.data, offset, record);
    record.flags |= set.flags;
    record.tcpSequence = 0;
    record.sampleDetails = 0;
  }
}
