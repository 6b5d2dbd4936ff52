package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;
import io.waveline.flow.InformationElement;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of a flow record. It and its parts are records with short methods, because the JIT
 * compiler folds only those into a {@link FlowSetReader}.
 */
record FlowLayout(
    AddressFields addresses,
    CounterFields counters,
    TimingFields timing,
    SamplingFields sampling,
    Field samplerId,
    Field protocol,
    Field classOfService,
    Field tcpFlags,
    Field ingress,
    Field egress,
    Field physicalIngress,
    Field physicalEgress,
    Field direction,
    Field sectionLength,
    ForwardingFields forwarding,
    ReverseFields reverse,
    VendorFields vendor,
    List<String> warnings)
    implements RecordLayout {

  /** With {@code hasPacketSection}, the sampled packet states the addresses and the octets. */
  static FlowLayout compile(FieldIndex fields, boolean hasPacketSection) {
    AddressFields addresses = AddressFields.select(fields);
    CounterFields counters = CounterFields.select(fields);
    List<String> warnings = new ArrayList<>();
    // Switches describe ARP and other frames without IP by their EtherType.
    if (!addresses.hasBothAddresses()
        && !fields.get(InformationElement.ETHERNET_TYPE).isPresent()) {
      warnings.add(
          "a template lacks IP addresses, so its load cannot be traced; export elements 8 and 12, or 27 and 28");
    }
    warnings.addAll(counters.listWarnings(fields));
    return new FlowLayout(
        addresses,
        counters,
        TimingFields.select(fields, fields.get(InformationElement.SYSTEM_INIT_TIME_MILLISECONDS)),
        SamplingFields.select(fields),
        OptionsLayout.selectSamplerId(fields),
        fields.get(InformationElement.PROTOCOL_IDENTIFIER),
        fields.get(InformationElement.IP_CLASS_OF_SERVICE),
        fields.get(InformationElement.TCP_CONTROL_BITS),
        fields.get(InformationElement.INGRESS_INTERFACE),
        fields.get(InformationElement.EGRESS_INTERFACE),
        fields.get(InformationElement.INGRESS_PHYSICAL_INTERFACE),
        fields.get(InformationElement.EGRESS_PHYSICAL_INTERFACE),
        fields.get(InformationElement.FLOW_DIRECTION),
        fields.get(InformationElement.SECTION_EXPORTED_OCTETS),
        ForwardingFields.select(fields, counters),
        ReverseFields.select(fields),
        VendorFields.select(fields),
        hasPacketSection ? List.of() : List.copyOf(warnings));
  }

  void readHeaderFields(byte[] data, int offset, FlowRecord record) {
    record.protocol = (int) protocol.read(data, offset);
    record.classOfService = (int) classOfService.read(data, offset);
    record.tcpFlags = (int) tcpFlags.read(data, offset);
  }

  /** Follows {@link CounterFields#readInto}. */
  void readInterfaces(byte[] data, int offset, FlowRecord record) {
    record.ingressIfindex = readIfindex(ingress, physicalIngress, data, offset);
    record.egressIfindex = readIfindex(egress, physicalEgress, data, offset);
    record.flags |= direction.read(data, offset) == 1 ? FlowRecord.EGRESS : 0;
    if ((record.flags & FlowRecord.HAS_TCP_SEQUENCE) == 0) {
      int logicalEgress = physicalEgress.isPresent() ? (int) egress.read(data, offset) : 0;
      record.tcpSequence = logicalEgress == record.egressIfindex ? 0 : logicalEgress;
    }
  }

  /** The physical port identifies the cable, where the logical interface may be a LAG or a VLAN. */
  private static int readIfindex(Field logical, Field physical, byte[] data, int offset) {
    int ifindex = physical.isPresent() ? (int) physical.read(data, offset) : 0;
    return ifindex == 0 ? (int) logical.read(data, offset) : ifindex;
  }

  /** Follows {@link #readInterfaces}. */
  void readSampling(byte[] data, int offset, DataSet set, FlowRecord record) {
    int interval = sampling.isPresent() ? sampling.readInterval(data, offset) : 0;
    if (interval <= 0) {
      interval =
          ExporterOptions.selectInterval(
              interval, findAnnouncedInterval(data, offset, set, record));
    }
    if (interval < 0) {
      record.flags |= FlowRecord.UNKNOWN_SAMPLING;
      interval = interval == SamplingFields.UNKNOWN_INTERVAL ? 0 : -interval;
    }
    record.samplingInterval = interval;
  }

  private int findAnnouncedInterval(byte[] data, int offset, DataSet set, FlowRecord record) {
    if (set.uniformInterval != DataSet.VARYING_INTERVAL) {
      return (int) set.uniformInterval;
    }
    long sampler = samplerId.isPresent() ? samplerId.read(data, offset) & 0xffffffffL : -1;
    return set.findInterval(
        sampler, record, (int) ingress.read(data, offset), (int) egress.read(data, offset));
  }
}
