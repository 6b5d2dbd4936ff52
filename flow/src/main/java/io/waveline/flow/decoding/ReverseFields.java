package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;
import io.waveline.flow.InformationElement;

/**
 * The traffic that a flow record has from its destination to its source.
 *
 * @param undecodedCounter is above 0 if there is such traffic, and {@code counters} lack its size
 * @param postOctets element 23: the forwarded octets, but the reverse ones at some exporters
 */
record ReverseFields(
    CounterFields counters,
    TimingFields timing,
    Field tcpFlags,
    Field classOfService,
    Field ingress,
    Field egress,
    ForwardingFields forwarding,
    Field undecodedCounter,
    Field postOctets) {
  /** The most that a tunnel header adds to a forwarded packet. */
  private static final int MAX_ENCAPSULATION_OCTETS = 100;

  /** The flags that both directions share. */
  private static final int SHARED_FLAGS =
      FlowRecord.EGRESS
          | FlowRecord.ESTIMATED_TIME
          | FlowRecord.NOT_FORWARDED
          | FlowRecord.UNKNOWN_SAMPLING;

  static ReverseFields select(FieldIndex fields) {
    FieldIndex reverse = fields.selectReverseFields();
    CounterFields counters = CounterFields.select(reverse);
    return new ReverseFields(
        counters,
        TimingFields.select(reverse, fields.get(InformationElement.SYSTEM_INIT_TIME_MILLISECONDS)),
        reverse.get(InformationElement.TCP_CONTROL_BITS),
        reverse
            .get(InformationElement.IP_CLASS_OF_SERVICE)
            .orElse(fields.get(InformationElement.IP_CLASS_OF_SERVICE)),
        reverse.get(InformationElement.INGRESS_INTERFACE),
        reverse.get(InformationElement.EGRESS_INTERFACE),
        ForwardingFields.select(reverse, counters),
        counters.octets().isPresent()
            ? Field.ABSENT
            : fields
                .get(InformationElement.RESPONDER_OCTETS)
                .orElse(CounterFields.selectUnsupportedCounter(reverse)),
        fields.get(InformationElement.POST_OCTET_DELTA_COUNT));
  }

  /** Follows {@link CounterFields#readInto} for the forward direction. */
  void markUndecodedCounters(byte[] data, int offset, FlowRecord record) {
    if ((undecodedCounter.read(data, offset) != 0
            || (postOctets.isPresent()
                && postOctets.read(data, offset)
                    > record.octets + MAX_ENCAPSULATION_OCTETS * record.packets))
        && (record.flags & FlowRecord.MISSING_COUNTERS) == 0) {
      record.flags |= FlowRecord.UNDECODED_COUNTERS;
    }
  }

  boolean hasTraffic(byte[] data, int offset) {
    return counters.octets().read(data, offset) != 0;
  }

  /** Turns {@code record}, which has the forward direction, into the reverse one. */
  void readInto(byte[] data, int offset, DataSet set, FlowRecord record) {
    int sharedFlags = record.flags & SHARED_FLAGS;
    record.swapEndpoints();
    counters.readInto(data, offset, record);
    record.flags |= sharedFlags | FlowRecord.REVERSE;
    forwarding.readInto(data, offset, record);
    if (timing.start().field().isPresent() && timing.end().field().isPresent()) {
      timing.readInto(data, offset, set, record);
    }
    if (tcpFlags.isPresent()) {
      record.tcpFlags = (int) tcpFlags.read(data, offset);
    } else if (record.tcpFlags != 0) {
      // Every answer to a SYN has the ACK flag.
      record.tcpFlags |= FlowRecord.TCP_ACK;
    }
    record.classOfService = (int) classOfService.read(data, offset);
    // The reverse direction has its own ECMP path, so the forward interfaces do not apply.
    record.ingressIfindex = (int) ingress.read(data, offset);
    record.egressIfindex = (int) egress.read(data, offset);
  }
}
