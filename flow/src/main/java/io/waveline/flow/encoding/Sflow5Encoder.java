package io.waveline.flow.encoding;

import io.waveline.common.IpAddress;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.InterfaceCounters;

/** Encodes sFlow v5: expanded flow samples that each hold one raw Ethernet packet header. */
final class Sflow5Encoder extends ExportEncoder {
  private static final int EXPANDED_FLOW_SAMPLE = 3;
  private static final int COUNTER_SAMPLE = 2;
  private static final int EXPANDED_COUNTER_SAMPLE = 4;
  private static final int GENERIC_COUNTERS = 1;
  private static final int GENERIC_COUNTERS_LENGTH = 88;
  private static final int ETHERNET_COUNTERS = 2;
  private static final int ETHERNET_COUNTERS_LENGTH = 52;
  private static final int ETHERNET_INTERFACE_TYPE = 6;
  private static final int FULL_DUPLEX = 1;
  private static final int RAW_PACKET_HEADER = 1;
  private static final int ETHERNET = 1;

  private static final int FRAME_CHECK_LENGTH = 4;

  private final IpAddress agent;
  private int sampleSequence;
  private int samplePool;

  Sflow5Encoder(ExportFormat format, Endpoint endpoint) {
    super(format, endpoint, endpoint.exporter().isIpv4() ? 28 : 40);
    agent = endpoint.exporter();
  }

  @Override
  public void addRecord(FlowRecord record, long timeUs) {
    int headerLength = SampledHeaderWriter.getLength(record);
    int flowDataLength = 16 + headerLength + 2;
    int sampleLength = 52 + flowDataLength;
    int interval =
        record.samplingInterval > 0 ? record.samplingInterval : format.samplingInterval();
    samplePool += interval;
    reserveBytes(8 + sampleLength, timeUs);
    buffer.putInt(EXPANDED_FLOW_SAMPLE).putInt(sampleLength).putInt(++sampleSequence);
    // Data source 0:0 (all interfaces), rate, pool, drops, then input and output in format 0.
    buffer.putLong(0).putInt(interval).putInt(samplePool).putInt(0);
    buffer.putInt(0).putInt(record.ingressIfindex).putInt(0).putInt(record.egressIfindex);
    buffer.putInt(1).putInt(RAW_PACKET_HEADER).putInt(flowDataLength);
    buffer.putInt(ETHERNET).putInt((int) record.octets).putInt(FRAME_CHECK_LENGTH);
    buffer.putInt(headerLength);
    SampledHeaderWriter.putHeaders(
        this,
        record,
        record.octets - SampledHeaderWriter.ETHERNET_HEADER_LENGTH - FRAME_CHECK_LENGTH);
    buffer.putShort((short) 0);
    countRecords(1);
  }

  @Override
  public void addCounters(InterfaceCounters counters, boolean isExpanded, long timeUs) {
    if (!isExpanded && counters.ifindex() >>> 24 != 0) {
      throw new IllegalArgumentException(
          "ifindex " + Integer.toUnsignedString(counters.ifindex()) + " needs an expanded sample");
    }
    int sampleLength =
        (isExpanded ? 16 : 12) + 8 + GENERIC_COUNTERS_LENGTH + 8 + ETHERNET_COUNTERS_LENGTH;
    reserveBytes(8 + sampleLength, timeUs);
    buffer.putInt(isExpanded ? EXPANDED_COUNTER_SAMPLE : COUNTER_SAMPLE).putInt(sampleLength);
    buffer.putInt(counters.sequence());
    // The data source has type 0, an ifindex: a word of its own, or the top byte of the index.
    if (isExpanded) {
      buffer.putInt(0);
    }
    buffer.putInt(counters.ifindex()).putInt(2);
    putGenericCounters(counters);
    // Alignment errors, frame check errors, and 11 further counters.
    buffer.putInt(ETHERNET_COUNTERS).putInt(ETHERNET_COUNTERS_LENGTH);
    buffer.putInt(0).putInt(counters.inputErrors()).put(new byte[ETHERNET_COUNTERS_LENGTH - 8]);
    countRecords(1);
  }

  /** Multicast, broadcast and unknown-protocol packets are 0, and promiscuous mode is off. */
  private void putGenericCounters(InterfaceCounters counters) {
    buffer.putInt(GENERIC_COUNTERS).putInt(GENERIC_COUNTERS_LENGTH);
    buffer.putInt(counters.ifindex()).putInt(ETHERNET_INTERFACE_TYPE).putLong(counters.speedBps());
    buffer.putInt(FULL_DUPLEX).putInt(counters.status());
    buffer.putLong(counters.inputOctets()).putInt(counters.inputPackets()).putLong(0);
    buffer.putInt(counters.inputDiscards()).putInt(counters.inputErrors()).putInt(0);
    buffer.putLong(counters.outputOctets()).putInt(counters.outputPackets()).putLong(0);
    buffer.putInt(counters.outputDiscards()).putInt(counters.outputErrors()).putInt(0);
  }

  @Override
  void writeHeader(long timeUs, int length, int sequence, int recordCount) {
    buffer.putInt(5);
    if (agent.isIpv4()) {
      buffer.putInt(1).putInt((int) agent.low());
    } else {
      buffer.putInt(2).putLong(agent.high()).putLong(agent.low());
    }
    buffer.putInt(domain).putInt(sequence).putInt(getUptimeMs(timeUs)).putInt(recordCount);
  }
}
