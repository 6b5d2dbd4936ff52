package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;
import io.waveline.flow.InformationElement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The counters of one direction of a flow record.
 *
 * @param flags the {@link FlowRecord} flags that describe them
 */
record CounterFields(Field octets, Field packets, int flags) {
  /** Sizes that are not the IP octets of one direction of a flow over a known time. */
  private static final Map<Integer, String> UNSUPPORTED_COUNTERS =
      new TreeMap<>(
          Map.of(
              23, "postOctetDeltaCount (23)",
              85, "octetTotalCount (85) without packetTotalCount (86)",
              171, "postOctetTotalCount (171)",
              231, "initiatorOctets (231)",
              312, "dataLinkFrameSize (312)",
              353, "layer2OctetTotalCount (353)",
              401, "transportOctetDeltaCount (401)",
              417, "postLayer2OctetDeltaCount (417)"));

  static CounterFields select(FieldIndex fields) {
    Field octets = fields.get(InformationElement.OCTET_DELTA_COUNT);
    Field packets =
        fields.getFirst(
            InformationElement.PACKET_DELTA_COUNT, InformationElement.LAYER2_FRAME_DELTA_COUNT);
    if (octets.isPresent()) {
      return new CounterFields(octets, packets, 0);
    }
    Field totalOctets = fields.get(InformationElement.OCTET_TOTAL_COUNT);
    Field totalPackets = fields.get(InformationElement.PACKET_TOTAL_COUNT);
    if (totalOctets.isPresent() && totalPackets.isPresent()) {
      return new CounterFields(totalOctets, totalPackets, FlowRecord.CUMULATIVE_COUNTERS);
    }
    Field frameOctets = fields.get(InformationElement.LAYER2_OCTET_DELTA_COUNT);
    return new CounterFields(
        frameOctets,
        packets,
        frameOctets.isPresent() ? FlowRecord.TAGGED_FRAMES : FlowRecord.MISSING_COUNTERS);
  }

  /** Returns a counter that shows traffic without giving its octets. */
  static Field selectUnsupportedCounter(FieldIndex fields) {
    return fields
        .getFirst(UNSUPPORTED_COUNTERS.keySet().stream().mapToInt(Integer::intValue).toArray())
        .orElse(
            fields.getFirst(
                InformationElement.PACKET_DELTA_COUNT, InformationElement.PACKET_TOTAL_COUNT));
  }

  /** Describes why a template with {@code fields} gives no octets, if it gives none. */
  List<String> listWarnings(FieldIndex fields) {
    if (octets.isPresent()) {
      return List.of();
    }
    List<String> warnings =
        UNSUPPORTED_COUNTERS.entrySet().stream()
            .filter(entry -> fields.get(entry.getKey()).isPresent())
            .map(
                entry ->
                    entry.getValue()
                        + " is not supported, so the load is unknown; export octetDeltaCount (1)")
            .toList();
    return warnings.isEmpty()
        ? List.of(
            "a template has no known octet counter, so the load is unknown; export octetDeltaCount (1)")
        : warnings;
  }

  void readInto(byte[] data, int offset, FlowRecord record) {
    record.octets = octets.read(data, offset);
    record.packets = packets.read(data, offset);
    record.flags = flags;
  }
}
