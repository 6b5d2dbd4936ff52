package io.waveline.flow.decoding;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.common.IpAddress;
import io.waveline.flow.BigEndian;
import io.waveline.flow.Datagram;
import io.waveline.flow.DropNotification;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.PacketHeaders;
import io.waveline.flow.SampleNumbers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Decodes sFlow v5. Each flow sample becomes a record of one packet at the capture time, and each
 * counter sample of an interface an entry of the counter section. So does a drop notification.
 * Vendor structures are skipped by their length.
 */
final class Sflow5Decoder {
  private static final int FLOW_SAMPLE = 1;
  private static final int COUNTER_SAMPLE = 2;
  private static final int EXPANDED_FLOW_SAMPLE = 3;
  private static final int EXPANDED_COUNTER_SAMPLE = 4;
  private static final int DROP_NOTIFICATION = 5;
  private static final int DROP_FIELDS_LENGTH = 28;
  private static final int SAMPLED_HEADER = 1;
  private static final int SAMPLED_ETHERNET = 2;
  private static final int SAMPLED_IPV4 = 3;
  private static final int SAMPLED_IPV6 = 4;
  private static final int ETHERNET_HEADER = 1;
  private static final int IPV4_HEADER = 11;
  private static final int IPV6_HEADER = 12;
  private static final int MPLS_HEADER = 13;
  private static final int INTERNAL_INTERFACE = 0x3fffffff;

  private static final int FIELDS_LENGTH = 28;
  private static final int EXPANDED_FIELDS_LENGTH = 40;
  private static final int DISCARDED_PACKET_FORMAT = 1;
  private static final int ETHERNET_HEADER_LENGTH = 14;

  /** ARP, flow control, LACP, EAPOL, LLDP, PTP and CFM, which carry no IP packet. */
  private static final Set<Integer> CONTROL_ETHER_TYPES =
      Set.of(0x0806, 0x8808, 0x8809, 0x888e, 0x88cc, 0x88f7, 0x8902);

  private final FlowMessageWriter writer;
  private final BiConsumer<IpAddress, String> warnings;
  private final PacketHeaders headers = new PacketHeaders();
  private final SampledHeaderReader headerReader = new SampledHeaderReader();
  private final FlowRecord record = new FlowRecord();
  private final DroppedSamples droppedSamples = new DroppedSamples();
  private final IntList sampleNumbers = new IntArrayList();

  private boolean hasUnreadableSample;

  /** Whether the sampled packet is a control frame or a later fragment, which have no ports. */
  private boolean hasNoFlowKey;

  // The XDR cursor; limit is the end of the innermost structure.
  private byte[] data = {};
  private int position;
  private int limit;
  private int sampleOffset;
  private boolean isSamplePadded;

  Sflow5Decoder(FlowMessageWriter writer, BiConsumer<IpAddress, String> warnings) {
    this.warnings = warnings;
    this.writer = writer;
    record.packets = 1;
  }

  FlowMessage decode(Datagram datagram) throws MalformedDatagramException {
    data = datagram.data;
    position = datagram.offset + 4;
    limit = datagram.offset + datagram.length;
    int addressType = readInt();
    int addressOffset =
        skipBytes(
            switch (addressType) {
              case 0 -> 0;
              case 1 -> 4;
              case 2 -> 16;
              default ->
                  throw new MalformedDatagramException(
                      "unknown sFlow agent address type " + addressType);
            });

    sampleNumbers.clear();
    hasUnreadableSample = false;
    long addressHash =
        Hashing.komihash5_0().hashBytesToLong(data, addressOffset, position - addressOffset);
    long subAgent = readUnsignedInt();
    long sequence = readUnsignedInt();
    long uptimeMs = readUnsignedInt();
    droppedSamples.startDatagram(
        SessionTable.computeKey(datagram, ExportProtocol.SFLOW5, subAgent, 0) + addressHash);
    writer.start(
        ExportProtocol.SFLOW5,
        datagram.sourceHigh,
        datagram.sourceLow,
        datagram.sourcePort,
        subAgent,
        sequence,
        datagram.captureTimeUs / 1000);
    writer.setUptimeMs(uptimeMs).setLeaseToken(datagram.leaseToken);
    record.startUs = datagram.captureTimeUs;
    record.endUs = datagram.captureTimeUs;
    for (long remaining = readUnsignedInt(); remaining > 0; remaining--) {
      int outerLimit = limit;
      int type = enterStructure();
      sampleOffset = position;
      // A standard sample consists of words and records, so its length includes their padding.
      isSamplePadded =
          type < FLOW_SAMPLE || type > EXPANDED_COUNTER_SAMPLE || (limit - position) % 4 == 0;
      if (type == FLOW_SAMPLE || type == EXPANDED_FLOW_SAMPLE) {
        readFlowSample(type == EXPANDED_FLOW_SAMPLE);
        writer.addRecord(record);
      } else if (type == COUNTER_SAMPLE || type == EXPANDED_COUNTER_SAMPLE) {
        readCounterSample(type == EXPANDED_COUNTER_SAMPLE);
      } else if (type == DROP_NOTIFICATION && limit - position >= DROP_FIELDS_LENGTH) {
        // The sequence number, the data source and the count of suppressed notifications.
        skipBytes(4 * Integer.BYTES);
        writer.addDropNotification(new DropNotification(readInt(), readInt(), readInt()));
      }
      leaveStructure(outerLimit);
    }
    if (hasUnreadableSample) {
      warnings.accept(
          datagram.getSourceAddress(),
          "a sampled header is missing, truncated or of an unsupported protocol, so its load cannot be traced; sample at least 128 bytes of Ethernet frames");
    }
    writer.addSampleNumbers(sampleNumbers);
    return writer.finish(
        FlowMessageWriter.hashPayload(data, datagram.offset, datagram.length),
        1,
        droppedSamples.finishDatagram(writer));
  }

  private void readCounterSample(boolean isExpanded) throws MalformedDatagramException {
    SflowCounterSample sample = new SflowCounterSample(data, readInt());
    skipBytes(isExpanded ? 8 : 4);
    for (long remaining = readUnsignedInt(); remaining > 0; remaining--) {
      int outerLimit = limit;
      int type = enterStructure();
      sample.addStructure(type, position, limit - position);
      leaveStructure(outerLimit);
    }
    sample.writeTo(writer);
  }

  private void readFlowSample(boolean isExpanded) throws MalformedDatagramException {
    clearPacketFields();
    readSampleFields(skipBytes(isExpanded ? EXPANDED_FIELDS_LENGTH : FIELDS_LENGTH), isExpanded);
    boolean hasSampledHeader = false;
    int sampleLimit = limit;
    for (long remaining = readUnsignedInt(); remaining > 0; remaining--) {
      int type = enterStructure();
      if (type == SAMPLED_HEADER && !hasSampledHeader) {
        hasSampledHeader = true;
        readSampledHeader();
      } else if (type == SAMPLED_IPV4 || type == SAMPLED_IPV6) {
        readSampledIp(type == SAMPLED_IPV4);
      } else if (type == SAMPLED_ETHERNET && !hasSampledHeader) {
        record.octets = readUnsignedInt();
      }
      leaveStructure(sampleLimit);
    }
    record.flags |= record.octets == 0 ? FlowRecord.MISSING_COUNTERS : 0;
    hasUnreadableSample |=
        !hasNoFlowKey
            && (!hasAddresses() || (SampledHeaderReader.hasPorts(record.protocol) && !hasPorts()));
  }

  private boolean hasAddresses() {
    return (record.sourceLow | record.destinationHigh | record.destinationLow) != 0;
  }

  private boolean hasPorts() {
    return (record.sourcePort | record.destinationPort) != 0;
  }

  /** Reads the source, rate, pool, drops, input and output of a flow sample. */
  private void readSampleFields(int offset, boolean isExpanded) {
    int width = isExpanded ? Long.BYTES : Integer.BYTES;
    // The type lies above the index, and type 0 is an ifindex.
    long sourceId =
        isExpanded
            ? BigEndian.getLong(data, offset + 4)
            : BigEndian.getUnsignedInt(data, offset + 4);
    int rateOffset = offset + 4 + width;
    record.samplingInterval = Math.max(0, BigEndian.getInt(data, rateOffset));
    sampleNumbers.add(SampleNumbers.encodeNumber(sourceId, BigEndian.getInt(data, offset)));
    droppedSamples.addSample(
        sourceId,
        BigEndian.getInt(data, offset),
        BigEndian.getInt(data, rateOffset + 4),
        BigEndian.getInt(data, rateOffset + 8),
        record.samplingInterval);
    int input = readInterface(rateOffset + 12, isExpanded);
    int output = readInterface(rateOffset + 12 + width, isExpanded);
    record.ingressIfindex = input;
    record.egressIfindex = output;
    if (sourceId != 0 && sourceId == Integer.toUnsignedLong(output) && output != input) {
      record.flags = FlowRecord.EGRESS;
    }
    if (BigEndian.getInt(data, rateOffset + 12 + width) >>> (isExpanded ? 0 : 30)
        == DISCARDED_PACKET_FORMAT) {
      record.flags |= FlowRecord.NOT_FORWARDED;
    }
  }

  /** Returns 0 for a discarded packet, several interfaces, or the switch itself. */
  private int readInterface(int offset, boolean isExpanded) {
    int first = BigEndian.getInt(data, offset);
    int format = isExpanded ? first : first >>> 30;
    int value = isExpanded ? BigEndian.getInt(data, offset + 4) : first;
    return format == 0 && value != INTERNAL_INTERFACE ? value : 0;
  }

  private void clearPacketFields() {
    record.sourceHigh = 0;
    record.sourceLow = 0;
    record.destinationHigh = 0;
    record.destinationLow = 0;
    record.sourcePort = 0;
    record.destinationPort = 0;
    record.protocol = 0;
    record.classOfService = 0;
    record.tcpFlags = 0;
    record.tcpSequence = 0;
    record.sampleDetails = 0;
    record.octets = 0;
    record.flags = 0;
    hasNoFlowKey = false;
  }

  private void readSampledHeader() throws MalformedDatagramException {
    // The protocol, the frame length, the stripped bytes and the header length.
    int fields = skipBytes(4 * Integer.BYTES);
    int headerProtocol = BigEndian.getInt(data, fields);
    record.octets = BigEndian.getUnsignedInt(data, fields + 4);
    int start = skipBytes(BigEndian.getUnsignedInt(data, fields + 12));
    boolean isIp =
        switch (headerProtocol) {
          case ETHERNET_HEADER -> headers.parseEthernet(data, start, position);
          case IPV4_HEADER, IPV6_HEADER -> headers.parseIp(data, start, position);
          case MPLS_HEADER -> headers.parseMpls(data, start, position);
          default -> false;
        };
    if (!isIp) {
      hasNoFlowKey =
          headerProtocol == ETHERNET_HEADER
              && position - start >= ETHERNET_HEADER_LENGTH
              && isControlFrame();
      return;
    }
    hasNoFlowKey = headers.fragmentOffset != 0;
    if (headers.ipOffset - start > ETHERNET_HEADER_LENGTH) {
      record.flags |= FlowRecord.TAGGED_FRAMES;
    }
    headerReader.readInto(headers, data, position, record);
  }

  private boolean isControlFrame() {
    return headers.etherType < PacketHeaders.MIN_ETHER_TYPE
        || CONTROL_ETHER_TYPES.contains(headers.etherType);
  }

  /**
   * Adds what a sampled header lacks. A structure with other addresses is a tunnel's inner packet.
   */
  private void readSampledIp(boolean isIpv4) throws MalformedDatagramException {
    if ((record.flags & FlowRecord.HAS_TCP_SEQUENCE) != 0
        || (hasPorts() && record.protocol != PacketHeaders.TCP)) {
      return;
    }
    long ipLength = readUnsignedInt();
    int protocol = readInt();
    long sourceHigh = isIpv4 ? 0 : readLong();
    long sourceLow = isIpv4 ? IpAddress.IPV4_PREFIX | readUnsignedInt() : readLong();
    if (hasAddresses() && (sourceHigh != record.sourceHigh || sourceLow != record.sourceLow)) {
      return;
    }
    record.octets = record.octets == 0 ? ipLength : record.octets;
    record.protocol = protocol;
    record.sourceHigh = sourceHigh;
    record.sourceLow = sourceLow;
    record.destinationHigh = isIpv4 ? 0 : readLong();
    record.destinationLow = isIpv4 ? IpAddress.IPV4_PREFIX | readUnsignedInt() : readLong();
    record.sourcePort = readInt();
    record.destinationPort = readInt();
    record.tcpFlags = readInt();
    record.classOfService = readInt();
  }

  /** Reads a type and a length, narrows the limit to the structure and returns the type. */
  private int enterStructure() throws MalformedDatagramException {
    long typeAndLength = readLong();
    int start = skipBytes(typeAndLength & 0xffffffffL);
    limit = position;
    position = start;
    return (int) (typeAndLength >>> Integer.SIZE);
  }

  /** XDR pads a structure to a multiple of 4 bytes, which its length need not include. */
  private void leaveStructure(int outerLimit) {
    position = isSamplePadded ? Math.min(outerLimit, limit + ((sampleOffset - limit) & 3)) : limit;
    limit = outerLimit;
  }

  private int readInt() throws MalformedDatagramException {
    return BigEndian.getInt(data, skipBytes(4));
  }

  private long readUnsignedInt() throws MalformedDatagramException {
    return Integer.toUnsignedLong(readInt());
  }

  private long readLong() throws MalformedDatagramException {
    return BigEndian.getLong(data, skipBytes(8));
  }

  private int skipBytes(long byteCount) throws MalformedDatagramException {
    if (byteCount > limit - position) {
      throw new MalformedDatagramException("an sFlow field exceeds the length of its structure");
    }
    int start = position;
    position += (int) byteCount;
    return start;
  }
}
