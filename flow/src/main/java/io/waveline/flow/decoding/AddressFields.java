package io.waveline.flow.decoding;

import io.waveline.common.IpAddress;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.InformationElement;

/** The addresses and ports of a flow record. */
record AddressFields(
    Field sourceIpv4,
    Field destinationIpv4,
    Field sourceHigh,
    Field sourceLow,
    Field destinationHigh,
    Field destinationLow,
    Field sourcePort,
    Field destinationPort,
    Field udpSourcePort,
    Field udpDestinationPort) {

  static AddressFields select(FieldIndex fields) {
    return new AddressFields(
        fields.get(InformationElement.SOURCE_IPV4_ADDRESS),
        fields.get(InformationElement.DESTINATION_IPV4_ADDRESS),
        fields.getAddressHalf(InformationElement.SOURCE_IPV6_ADDRESS, true),
        fields.getAddressHalf(InformationElement.SOURCE_IPV6_ADDRESS, false),
        fields.getAddressHalf(InformationElement.DESTINATION_IPV6_ADDRESS, true),
        fields.getAddressHalf(InformationElement.DESTINATION_IPV6_ADDRESS, false),
        fields
            .get(InformationElement.SOURCE_TRANSPORT_PORT)
            .orElse(fields.get(InformationElement.TCP_SOURCE_PORT))
            .orElse(fields.get(InformationElement.UDP_SOURCE_PORT)),
        fields
            .get(InformationElement.DESTINATION_TRANSPORT_PORT)
            .orElse(fields.get(InformationElement.TCP_DESTINATION_PORT))
            .orElse(fields.get(InformationElement.UDP_DESTINATION_PORT)),
        fields.get(InformationElement.UDP_SOURCE_PORT),
        fields.get(InformationElement.UDP_DESTINATION_PORT));
  }

  boolean hasBothAddresses() {
    return (sourceIpv4.isPresent() && destinationIpv4.isPresent())
        || (sourceLow.isPresent() && destinationLow.isPresent());
  }

  void readInto(byte[] data, int offset, FlowRecord record) {
    long source = sourceIpv4.read(data, offset) & 0xffffffffL;
    long destination = destinationIpv4.read(data, offset) & 0xffffffffL;
    // A template may have both families, with zeros in the one that a record does not use.
    boolean isIpv4 =
        (sourceLow.isPresent() || destinationLow.isPresent())
            ? (source | destination) != 0
            : (sourceIpv4.isPresent() || destinationIpv4.isPresent());
    if (isIpv4) {
      record.sourceHigh = 0;
      record.sourceLow = IpAddress.IPV4_PREFIX | source;
      record.destinationHigh = 0;
      record.destinationLow = IpAddress.IPV4_PREFIX | destination;
    } else {
      record.sourceHigh = sourceHigh.read(data, offset);
      record.sourceLow = sourceLow.read(data, offset);
      record.destinationHigh = destinationHigh.read(data, offset);
      record.destinationLow = destinationLow.read(data, offset);
    }
    record.sourcePort = (int) sourcePort.read(data, offset);
    record.destinationPort = (int) destinationPort.read(data, offset);
    // Likewise, a template may have both TCP and UDP ports.
    if (udpSourcePort.isPresent() && (record.sourcePort | record.destinationPort) == 0) {
      record.sourcePort = (int) udpSourcePort.read(data, offset);
      record.destinationPort = (int) udpDestinationPort.read(data, offset);
    }
  }
}
