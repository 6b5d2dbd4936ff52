package io.waveline.flow.encoding;

import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.InformationElement;
import io.waveline.flow.encoding.ExportFormat.Option;
import io.waveline.flow.encoding.ExportFormat.Sampling;

/** Encodes IPFIX (RFC 7011) and NetFlow v9 (RFC 3954), with one template per address family. */
final class TemplateEncoder extends ExportEncoder {
  private static final int IPV4_TEMPLATE_ID = 256;
  private static final int IPV6_TEMPLATE_ID = 257;
  private static final int OPTIONS_TEMPLATE_ID = 258;
  private static final int NETFLOW9_SYSTEM_SCOPE = 1;
  private static final int NETFLOW9_TEMPLATE_SCOPE = 5;
  private static final int MAX_TEMPLATES_LENGTH = 192;
  private static final int VARIABLE_LENGTH = 0xffff;

  /** The direction in both templates, and the second options record. */
  private static final int MAX_OPTIONS_LENGTH = 16;

  /** A set header and the padding of the previous set and of this one. */
  private static final int MAX_SET_OVERHEAD = 10;

  private final boolean isIpfix;
  private final boolean hasDirection;
  private final boolean hasPacketSections;
  private final int lengthWithoutAddresses;
  private int openSetId = -1;
  private int openSetOffset;

  TemplateEncoder(ExportFormat format, Endpoint endpoint) {
    super(format, endpoint, format.protocol() == ExportProtocol.IPFIX ? 16 : 20);
    isIpfix = format.protocol() == ExportProtocol.IPFIX;
    hasDirection = format.hasOption(Option.DIRECTION);
    hasPacketSections = isIpfix && format.hasOption(Option.PACKET_SECTIONS);
    lengthWithoutAddresses =
        21
            + (hasDirection ? 1 : 0)
            + 2 * getTimestampLength()
            + (format.hasOptionalFields() ? 10 : 0)
            + (format.sampling() == Sampling.IN_RECORD ? 4 : 0);
  }

  @Override
  public void addTemplates(long timeUs) {
    boolean hasTemplateScope = format.sampling() == Sampling.IN_TEMPLATE_OPTIONS;
    reserveBytes(
        MAX_TEMPLATES_LENGTH + (hasDirection || hasTemplateScope ? MAX_OPTIONS_LENGTH : 0), timeUs);
    openSet(isIpfix ? 2 : 0);
    if (hasPacketSections) {
      putPacketTemplate();
    } else {
      putTemplate(true);
      putTemplate(false);
    }
    // The count in a v9 header includes template records; the IPFIX sequence number does not.
    countRecords(isIpfix ? 0 : 2);
    if (format.sampling() == Sampling.IN_OPTIONS || hasTemplateScope) {
      int scopeLength = hasTemplateScope ? 2 : 4;
      openSet(isIpfix ? 3 : 1);
      buffer.putShort((short) OPTIONS_TEMPLATE_ID);
      if (isIpfix) {
        buffer.putShort((short) 2).putShort((short) 1);
        putField(
            hasTemplateScope
                ? InformationElement.TEMPLATE_ID
                : InformationElement.OBSERVATION_DOMAIN_ID,
            scopeLength);
      } else {
        buffer.putShort((short) 4).putShort((short) 4);
        putField(hasTemplateScope ? NETFLOW9_TEMPLATE_SCOPE : NETFLOW9_SYSTEM_SCOPE, scopeLength);
      }
      putField(InformationElement.SAMPLING_INTERVAL, 4);
      openSet(OPTIONS_TEMPLATE_ID);
      if (hasTemplateScope) {
        buffer.putShort((short) IPV4_TEMPLATE_ID).putInt(format.samplingInterval());
        buffer.putShort((short) IPV6_TEMPLATE_ID).putInt(format.samplingInterval());
        countRecords(1);
      } else {
        buffer.putInt(domain).putInt(format.samplingInterval());
      }
      countRecords(isIpfix ? 1 : 2);
    }
  }

  private void putTemplate(boolean isIpv4) {
    int start = buffer.position();
    buffer.putShort((short) (isIpv4 ? IPV4_TEMPLATE_ID : IPV6_TEMPLATE_ID)).putShort((short) 0);
    if (isIpv4) {
      putField(InformationElement.SOURCE_IPV4_ADDRESS, 4);
      putField(InformationElement.DESTINATION_IPV4_ADDRESS, 4);
    } else {
      putField(InformationElement.SOURCE_IPV6_ADDRESS, 16);
      putField(InformationElement.DESTINATION_IPV6_ADDRESS, 16);
    }
    putField(InformationElement.SOURCE_TRANSPORT_PORT, 2);
    putField(InformationElement.DESTINATION_TRANSPORT_PORT, 2);
    putField(InformationElement.PROTOCOL_IDENTIFIER, 1);
    putField(
        format.hasOption(Option.LAYER2_OCTETS)
            ? InformationElement.LAYER2_OCTET_DELTA_COUNT
            : InformationElement.OCTET_DELTA_COUNT,
        8);
    putField(InformationElement.PACKET_DELTA_COUNT, 8);
    if (isIpfix) {
      int startElement =
          switch (format.timeResolutionUs()) {
            case FlowRecord.SECONDS -> InformationElement.FLOW_START_SECONDS;
            case FlowRecord.MICROSECONDS ->
                format.hasOption(Option.NANOSECOND_FRACTION)
                    ? InformationElement.FLOW_START_NANOSECONDS
                    : InformationElement.FLOW_START_MICROSECONDS;
            default -> InformationElement.FLOW_START_MILLISECONDS;
          };
      putField(startElement, getTimestampLength());
      putField(startElement + 1, getTimestampLength());
    } else {
      putField(InformationElement.FLOW_START_SYS_UP_TIME, 4);
      putField(InformationElement.FLOW_END_SYS_UP_TIME, 4);
    }
    if (format.hasOptionalFields()) {
      putField(InformationElement.IP_CLASS_OF_SERVICE, 1);
      putField(InformationElement.TCP_CONTROL_BITS, 1);
      boolean isPhysical = format.hasOption(Option.PHYSICAL_INTERFACES);
      putField(
          isPhysical
              ? InformationElement.INGRESS_PHYSICAL_INTERFACE
              : InformationElement.INGRESS_INTERFACE,
          4);
      putField(
          isPhysical
              ? InformationElement.EGRESS_PHYSICAL_INTERFACE
              : InformationElement.EGRESS_INTERFACE,
          4);
    }
    if (format.sampling() == Sampling.IN_RECORD) {
      putField(InformationElement.SAMPLING_INTERVAL, 4);
    }
    if (hasDirection) {
      putField(InformationElement.FLOW_DIRECTION, 1);
    }
    buffer.putShort(start + 2, (short) ((buffer.position() - start) / 4 - 1));
  }

  private void putPacketTemplate() {
    boolean hasInterval = format.sampling() == Sampling.IN_RECORD;
    buffer.putShort((short) IPV4_TEMPLATE_ID).putShort((short) (hasInterval ? 4 : 3));
    putField(InformationElement.INGRESS_INTERFACE, 4);
    putField(InformationElement.EGRESS_INTERFACE, 4);
    if (hasInterval) {
      putField(InformationElement.SAMPLING_INTERVAL, 4);
    }
    putField(InformationElement.DATA_LINK_FRAME_SECTION, VARIABLE_LENGTH);
  }

  private void addPacketReport(FlowRecord record, long timeUs) {
    int headerLength = SampledHeaderWriter.getLength(record);
    reserveBytes(MAX_SET_OVERHEAD + 3 * Integer.BYTES + 1 + headerLength, timeUs);
    openSet(IPV4_TEMPLATE_ID);
    buffer.putInt(record.ingressIfindex).putInt(record.egressIfindex);
    if (format.sampling() == Sampling.IN_RECORD) {
      buffer.putInt(record.samplingInterval);
    }
    buffer.put((byte) headerLength);
    SampledHeaderWriter.putHeaders(this, record, record.octets);
    countRecords(1);
  }

  @Override
  public void addRecord(FlowRecord record, long timeUs) {
    if (hasPacketSections) {
      addPacketReport(record, timeUs);
      return;
    }
    boolean isIpv4 = record.isIpv4();
    reserveBytes(MAX_SET_OVERHEAD + lengthWithoutAddresses + (isIpv4 ? 8 : 32), timeUs);
    openSet(isIpv4 ? IPV4_TEMPLATE_ID : IPV6_TEMPLATE_ID);
    putAddresses(record);
    putPorts(record);
    buffer.put((byte) record.protocol).putLong(record.octets).putLong(record.packets);
    putTimestamp(record.startUs);
    putTimestamp(record.endUs);
    if (format.hasOptionalFields()) {
      buffer.put((byte) record.classOfService).put((byte) record.tcpFlags);
      buffer.putInt(record.ingressIfindex).putInt(record.egressIfindex);
    }
    if (format.sampling() == Sampling.IN_RECORD) {
      buffer.putInt(record.samplingInterval);
    }
    if (hasDirection) {
      buffer.put((byte) ((record.flags & FlowRecord.EGRESS) == 0 ? 0 : 1));
    }
    countRecords(1);
  }

  private int getTimestampLength() {
    return isIpfix && format.timeResolutionUs() != FlowRecord.SECONDS ? 8 : 4;
  }

  private void putTimestamp(long timeUs) {
    if (!isIpfix) {
      buffer.putInt(getUptimeMs(timeUs));
    } else if (format.timeResolutionUs() == FlowRecord.SECONDS) {
      buffer.putInt((int) (timeUs / 1_000_000));
    } else if (format.timeResolutionUs() == FlowRecord.MICROSECONDS) {
      // Rounded up to the 21 significant fraction bits, so truncating decoders also get timeUs.
      long fraction = Math.ceilDiv((timeUs % 1_000_000) << 21, 1_000_000) << 11;
      buffer.putInt((int) (timeUs / 1_000_000 + InformationElement.NTP_EPOCH_OFFSET_SECONDS));
      buffer.putInt(
          (int)
              (format.hasOption(Option.NANOSECOND_FRACTION)
                  ? timeUs % 1_000_000 * 1000
                  : fraction));
    } else {
      buffer.putLong(timeUs / 1000);
    }
  }

  private void putField(int element, int length) {
    buffer.putShort((short) element).putShort((short) length);
  }

  private void openSet(int setId) {
    if (setId != openSetId) {
      finishBody();
      openSetId = setId;
      openSetOffset = buffer.position();
      buffer.putInt(setId << 16);
    }
  }

  @Override
  void finishBody() {
    if (openSetId >= 0) {
      while (buffer.position() % 4 != 0) {
        buffer.put((byte) 0);
      }
      buffer.putShort(openSetOffset + 2, (short) (buffer.position() - openSetOffset));
      openSetId = -1;
    }
  }

  @Override
  void writeHeader(long timeUs, int length, int sequence, int recordCount) {
    long seconds = timeUs / 1_000_000;
    if (isIpfix) {
      buffer.putShort((short) 10).putShort((short) length);
    } else {
      buffer.putShort((short) 9).putShort((short) recordCount);
      buffer.putInt(getUptimeMs(seconds * 1_000_000));
    }
    buffer.putInt((int) seconds).putInt(sequence).putInt(domain);
  }
}
