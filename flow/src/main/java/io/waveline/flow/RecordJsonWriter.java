package io.waveline.flow;

import io.waveline.common.IpAddress;
import io.waveline.common.Json;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** Writes each flow record as a JSON line; docs/internals/export-formats.md lists the fields. */
public final class RecordJsonWriter {
  private static final SerializedString SOURCE = new SerializedString("source_address");
  private static final SerializedString DESTINATION = new SerializedString("destination_address");
  private static final SerializedString SOURCE_PORT = new SerializedString("source_port");
  private static final SerializedString DESTINATION_PORT = new SerializedString("destination_port");
  private static final SerializedString PROTOCOL = new SerializedString("protocol");
  private static final SerializedString CLASS_OF_SERVICE = new SerializedString("class_of_service");
  private static final SerializedString TCP_FLAGS = new SerializedString("tcp_flags");
  private static final SerializedString OCTETS = new SerializedString("octets");
  private static final SerializedString PACKETS = new SerializedString("packets");
  private static final SerializedString START = new SerializedString("start_us");
  private static final SerializedString END = new SerializedString("end_us");
  private static final SerializedString INGRESS = new SerializedString("ingress_ifindex");
  private static final SerializedString EGRESS = new SerializedString("egress_ifindex");
  private static final SerializedString SAMPLING = new SerializedString("sampling_interval");
  private static final SerializedString TCP_SEQUENCE = new SerializedString("tcp_sequence");

  private static final List<Map.Entry<Integer, String>> FLAG_NAMES =
      List.of(
          Map.entry(FlowRecord.CUMULATIVE_COUNTERS, "cumulative_counters"),
          Map.entry(FlowRecord.MISSING_COUNTERS, "missing_counters"),
          Map.entry(FlowRecord.EGRESS, "egress"),
          Map.entry(FlowRecord.ESTIMATED_TIME, "estimated_time"),
          Map.entry(FlowRecord.UNDECODED_COUNTERS, "undecoded_counters"),
          Map.entry(FlowRecord.VENDOR_VALUE, "vendor_value"),
          Map.entry(FlowRecord.NOT_FORWARDED, "not_forwarded"),
          Map.entry(FlowRecord.UNKNOWN_SAMPLING, "unknown_sampling"));

  private static final List<Map.Entry<Integer, String>> DETAIL_NAMES =
      List.of(
          Map.entry(SampleDetails.SACK, "sack"),
          Map.entry(SampleDetails.DUPLICATE_SACK, "duplicate_sack"),
          Map.entry(SampleDetails.ZERO_WINDOW, "zero_window"),
          Map.entry(SampleDetails.ECN_ECHO, "ecn_echo"),
          Map.entry(SampleDetails.TUNNELLED, "tunnelled_tcp"));

  private final JsonGenerator json;
  private final RecordColumns columns = new RecordColumns();
  private final FlowRecord record = new FlowRecord();

  public RecordJsonWriter(OutputStream output) {
    json = Json.MAPPER.writer().withRootValueSeparator("").createGenerator(output);
  }

  public void writeRecords(FlowMessage message) {
    columns.clear();
    message.appendRecords(columns);
    // The message's fields are rendered once. An address and a label need no escaping.
    SerializedString messageFields =
        new SerializedString(
            "\"exporter\":\""
                + message.getExporter()
                + "\",\"format\":\""
                + message.getProtocol().getLabel()
                + "\",\"domain\":"
                + message.getDomain()
                + ",\"sequence\":"
                + message.getSequence()
                + ",\"export_time_ms\":"
                + message.getExportTimeMs()
                + ",");
    for (int index = 0; index < columns.size; index++) {
      if (columns.isReverseRow(index)) {
        continue;
      }
      json.writeStartObject().writeRaw(messageFields);
      columns.readRecord(index, record);
      writeRecordFields();
      if (columns.isReverseRow(index + 1)) {
        json.writeBooleanProperty("biflow", true);
        json.writeNumberProperty("reverse_octets", columns.octets[index + 1]);
        json.writeNumberProperty("reverse_packets", columns.packets[index + 1]);
      }
      json.writeEndObject().writeRaw('\n');
    }
  }

  private void writeRecordFields() {
    writeAddress(SOURCE, record.getSourceAddress());
    writeAddress(DESTINATION, record.getDestinationAddress());
    json.writeName(SOURCE_PORT).writeNumber(record.sourcePort);
    json.writeName(DESTINATION_PORT).writeNumber(record.destinationPort);
    json.writeName(PROTOCOL).writeNumber(record.protocol);
    json.writeName(CLASS_OF_SERVICE).writeNumber(record.classOfService);
    json.writeName(TCP_FLAGS).writeNumber(record.tcpFlags);
    json.writeName(OCTETS).writeNumber(record.octets);
    json.writeName(PACKETS).writeNumber(record.packets);
    if (record.timeResolutionUs != 0) {
      json.writeName(START).writeNumber(record.startUs);
      json.writeName(END).writeNumber(record.endUs);
    }
    writeUnlessZero(INGRESS, record.ingressIfindex);
    writeUnlessZero(EGRESS, record.egressIfindex);
    if ((record.flags & FlowRecord.UNKNOWN_SAMPLING) == 0) {
      writeUnlessZero(SAMPLING, record.samplingInterval);
    }
    if ((record.flags & FlowRecord.HAS_TCP_SEQUENCE) != 0) {
      json.writeName(TCP_SEQUENCE).writeNumber(Integer.toUnsignedLong(record.tcpSequence));
    }
    writeFlags(FLAG_NAMES, record.flags);
    writeFlags(DETAIL_NAMES, record.sampleDetails);
  }

  private void writeFlags(List<Map.Entry<Integer, String>> names, int flags) {
    for (int index = 0; flags != 0 && index < names.size(); index++) {
      if ((flags & names.get(index).getKey()) != 0) {
        json.writeBooleanProperty(names.get(index).getValue(), true);
      }
    }
  }

  private void writeAddress(SerializedString name, IpAddress address) {
    if (address.high() != 0 || address.low() != 0) {
      json.writeName(name).writeString(address.toString());
    }
  }

  private void writeUnlessZero(SerializedString name, int unsignedValue) {
    if (unsignedValue != 0) {
      json.writeName(name).writeNumber(Integer.toUnsignedLong(unsignedValue));
    }
  }

  public void flush() {
    json.flush();
  }
}
