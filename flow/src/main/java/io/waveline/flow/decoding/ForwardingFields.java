package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;
import io.waveline.flow.InformationElement;

/** The fields in which an exporter can state that it did not forward a record's packets. */
record ForwardingFields(Field status, Field firewallEvent, Field droppedPackets) {
  /** Set in the statuses "dropped" and "consumed" (RFC 7270, section 4.12). */
  private static final int NOT_FORWARDED_BIT = 0x80;

  private static final int FLOW_DENIED_EVENT = 3;

  static ForwardingFields select(FieldIndex fields, CounterFields counters) {
    boolean isCumulative = (counters.flags() & FlowRecord.CUMULATIVE_COUNTERS) != 0;
    return new ForwardingFields(
        fields.get(InformationElement.FORWARDING_STATUS),
        fields.get(InformationElement.FIREWALL_EVENT),
        fields.get(
            isCumulative
                ? InformationElement.DROPPED_PACKET_TOTAL_COUNT
                : InformationElement.DROPPED_PACKET_DELTA_COUNT));
  }

  /** Follows {@link CounterFields#readInto}. */
  void readInto(byte[] data, int offset, FlowRecord record) {
    if ((status.read(data, offset) & NOT_FORWARDED_BIT) != 0
        || firewallEvent.read(data, offset) == FLOW_DENIED_EVENT
        || (droppedPackets.isPresent()
            && droppedPackets.read(data, offset) >= Math.max(1, record.packets))) {
      record.flags |= FlowRecord.NOT_FORWARDED;
    }
  }
}
