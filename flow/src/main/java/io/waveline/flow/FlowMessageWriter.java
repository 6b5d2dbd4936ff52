package io.waveline.flow;

import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.common.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.zip.CRC32C;

/**
 * Builds normalized messages: {@link #start}, any number of {@link #addRecord}, then a finish
 * method. Each field gets the smallest width that holds it in every record of the message.
 */
public final class FlowMessageWriter {
  private static final int MAX_HEADER_LENGTH = MessageLayout.EXPORTER_OFFSET + 62;

  private final FlowMessage message = new FlowMessage();
  private final RowWriter rows = new RowWriter();

  // The encoded entries of each section.
  private final BinaryWriter counters = new BinaryWriter();
  private final BinaryWriter drops = new BinaryWriter();
  private final BinaryWriter names = new BinaryWriter();

  private byte[] buffer = new byte[2048];

  private ExportProtocol protocol = ExportProtocol.IPFIX;
  private long exporterHigh;
  private long exporterLow;
  private int sourcePort;
  private int domain;
  private int sequence;
  private long exportTimeMs;
  private int uptimeOrTemplateId;
  private long leaseToken;
  private int version4Flags;

  /** Starts an IPFIX message from source port 0. */
  public FlowMessageWriter start(
      IpAddress exporter, long domain, long sequence, long exportTimeMs) {
    return start(
        ExportProtocol.IPFIX, exporter.high(), exporter.low(), 0, domain, sequence, exportTimeMs);
  }

  public FlowMessageWriter start(
      ExportProtocol protocol,
      long exporterHigh,
      long exporterLow,
      int sourcePort,
      long domain,
      long sequence,
      long exportTimeMs) {
    this.protocol = protocol;
    this.exporterHigh = exporterHigh;
    this.exporterLow = exporterLow;
    this.sourcePort = sourcePort;
    this.domain = (int) domain;
    this.sequence = (int) sequence;
    this.exportTimeMs = exportTimeMs & MessageLayout.EXPORT_TIME_MASK;
    rows.start(this.exportTimeMs);
    counters.clear();
    drops.clear();
    names.clear();
    version4Flags = 0;
    leaseToken = LeaseToken.NONE;
    return this;
  }

  /**
   * Adds a copy of {@code record}. Times are truncated to its resolution, a start after the end
   * becomes the end, and a counter of 2^63 or more saturates.
   */
  public FlowMessageWriter addRecord(FlowRecord record) {
    rows.addRecord(record);
    return this;
  }

  /** Adds a counter sample. A message holds at most 65535. */
  public FlowMessageWriter addCounters(InterfaceCounters sample) {
    sample.encode(counters);
    return this;
  }

  /** Adds a drop notification, unless its reason is reserved. A message holds at most 65535. */
  public FlowMessageWriter addDropNotification(DropNotification notification) {
    if (!notification.isReserved()) {
      notification.encode(drops);
    }
    return this;
  }

  /** Adds an interface name. A message holds at most 65535. */
  public FlowMessageWriter addInterfaceName(InterfaceName name) {
    name.encode(names);
    return this;
  }

  /** See {@link FlowMessage#hasUnconfirmedTemplate}. */
  public FlowMessageWriter markTemplateUnconfirmed() {
    version4Flags |= MessageLayout.UNCONFIRMED_TEMPLATE;
    return this;
  }

  /** States that a record is a packet report. See {@link FlowMessage#hasSampleDetails}. */
  public FlowMessageWriter markPacketReports() {
    rows.markPacketReports();
    return this;
  }

  /** States that the count of dropped sFlow samples may be too low. */
  public FlowMessageWriter markDropCountPartial() {
    version4Flags |= MessageLayout.PARTIAL_DROP_COUNT;
    return this;
  }

  /** See {@link FlowMessage#getUptimeMs}. */
  public FlowMessageWriter setUptimeMs(long uptimeMs) {
    uptimeOrTemplateId = (int) uptimeMs;
    version4Flags |= MessageLayout.HAS_UPTIME;
    return this;
  }

  /** Sets the {@link LeaseToken} of an sFlow message. */
  public FlowMessageWriter setLeaseToken(long token) {
    leaseToken = token;
    return this;
  }

  /** States the {@link SampleNumbers} of all of the message's records, in their order. */
  public FlowMessageWriter addSampleNumbers(IntList numbers) {
    SampleNumbers.writeEntries(numbers, drops);
    return this;
  }

  /** States the template of a data set. See {@link FlowMessage#getCounterId}. */
  public FlowMessageWriter addTemplateId(int templateId) {
    if ((version4Flags & MessageLayout.HAS_UPTIME) == 0) {
      uptimeOrTemplateId = templateId;
      version4Flags |= MessageLayout.HAS_UPTIME;
    }
    return this;
  }

  public int getRecordCount() {
    return rows.getRowCount() - rows.getReverseRowCount();
  }

  /** Returns the {@link FlowRecord#flags} that any record of the message has. */
  public int getRecordFlags() {
    return rows.getRecordFlags();
  }

  /**
   * Completes a message that no datagram carried; the payload hash is that of its records. The
   * result is valid until the next call of a finish method.
   */
  public FlowMessage finish() {
    finish(0, protocol.countsRecords() ? getRecordCount() : 1, 0);
    int bodyOffset = MessageLayout.EXPORTER_OFFSET;
    LittleEndian.putLong(
        buffer,
        MessageLayout.PAYLOAD_HASH_OFFSET,
        hashPayload(buffer, bodyOffset, message.getLength() - bodyOffset));
    return message;
  }

  /**
   * Completes the message. The result is valid until the next call of a finish method.
   *
   * @param undecodedBytes for sFlow, which has no templates, the number of dropped samples
   */
  public FlowMessage finish(long payloadHash, int sequenceIncrement, int undecodedBytes) {
    int recordCount = getRecordCount();
    if (recordCount > FlowMessage.MAX_RECORD_COUNT) {
      throw new IllegalStateException("record count " + recordCount + " exceeds 65535");
    }
    int capacity =
        MAX_HEADER_LENGTH
            + 3 * CounterSection.COUNT_LENGTH
            + counters.size()
            + drops.size()
            + names.size()
            + rows.getMaxLength();
    if (capacity > buffer.length) {
      buffer = new byte[2 * capacity];
    }
    byte[] buffer = this.buffer;
    boolean hasSecondBase = recordCount > 0 && rows.selectSecondBase();
    int version = hasSecondBase ? MessageLayout.SECOND_BASE_VERSION : selectVersion();
    int flags = IpAddress.isIpv4(exporterHigh, exporterLow) ? 0 : MessageLayout.IPV6_EXPORTER;
    int length = writeAddress(MessageLayout.EXPORTER_OFFSET, exporterHigh, exporterLow);
    if ((version4Flags & MessageLayout.HAS_UPTIME) != 0) {
      LittleEndian.putInt(buffer, length, uptimeOrTemplateId);
      length += Integer.BYTES;
    }
    if (leaseToken != LeaseToken.NONE) {
      flags |= MessageLayout.HAS_LEASE_TOKEN;
      LittleEndian.putLong(buffer, length, leaseToken);
      length += Long.BYTES;
    }
    if (rows.getReverseRowCount() > 0) {
      flags |= MessageLayout.HAS_REVERSE_ROWS;
      LittleEndian.putShort(buffer, length, rows.getReverseRowCount());
      length += Short.BYTES;
    }
    if (counters.size() + drops.size() + names.size() > 0) {
      flags |= MessageLayout.HAS_COUNTERS;
      length = CounterSection.COUNTERS.writeEntries(counters, buffer, length);
      if (version > MessageLayout.EXTENDED_VERSION) {
        length = CounterSection.DROPS.writeEntries(drops, buffer, length);
        length = CounterSection.NAMES.writeEntries(names, buffer, length);
      }
    }
    if (recordCount > 0) {
      length = rows.writeTo(buffer, length);
      if (hasSecondBase) {
        length = rows.writeSelectors(buffer, length);
        length = writeAddress(length, rows.getSecondBaseHigh(), rows.getSecondBaseLow());
      }
      flags |=
          IpAddress.isIpv4(rows.getBaseHigh(), rows.getBaseLow())
              ? 0
              : MessageLayout.IPV6_ADDRESS_BASE;
      LittleEndian.putLong(buffer, length, rows.getAttributeBase());
      length = writeAddress(length + Long.BYTES, rows.getBaseHigh(), rows.getBaseLow());
    }
    writeHeader(version, length, flags, payloadHash);
    LittleEndian.putShort(buffer, MessageLayout.RECORD_COUNT_OFFSET, recordCount);
    LittleEndian.putShort(buffer, MessageLayout.SEQUENCE_INCREMENT_OFFSET, sequenceIncrement);
    LittleEndian.putShort(buffer, MessageLayout.UNDECODED_BYTES_OFFSET, undecodedBytes);
    return message.wrap(buffer, 0);
  }

  private int selectVersion() {
    if (rows.hasSampleDetails() || drops.size() + names.size() > 0) {
      return MessageLayout.DETAILS_VERSION;
    }
    if ((getRecordFlags() & MessageLayout.EXTENDED_FLAGS_MASK) != 0
        || leaseToken != LeaseToken.NONE) {
      return MessageLayout.EXTENDED_VERSION;
    }
    return version4Flags != 0 ? MessageLayout.SENDER_STATE_VERSION : MessageLayout.DEFAULT_VERSION;
  }

  private void writeHeader(int version, int length, int flags, long payloadHash) {
    byte[] buffer = this.buffer;
    LittleEndian.putInt(buffer, 0, length << 8 | version);
    buffer[MessageLayout.PROTOCOL_OFFSET] = (byte) protocol.getCode();
    buffer[MessageLayout.FLAGS_OFFSET] = (byte) (flags | version4Flags);
    LittleEndian.putShort(buffer, MessageLayout.SOURCE_PORT_OFFSET, sourcePort);
    LittleEndian.putInt(buffer, MessageLayout.DOMAIN_OFFSET, domain);
    LittleEndian.putInt(buffer, MessageLayout.SEQUENCE_OFFSET, sequence);
    LittleEndian.putLong(buffer, MessageLayout.PAYLOAD_HASH_OFFSET, payloadHash);
    LittleEndian.putLong(buffer, MessageLayout.EXPORT_TIME_OFFSET, exportTimeMs);
  }

  /** Returns the payload hash of a datagram: the CRC-32C of each half, which the CPU computes. */
  public static long hashPayload(byte[] data, int offset, int length) {
    int half = length / 16 * 8;
    return computeCrc(data, offset, half) << 32 | computeCrc(data, offset + half, length - half);
  }

  private static long computeCrc(byte[] data, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(data, offset, length);
    return crc.getValue();
  }

  private int writeAddress(int position, long high, long low) {
    if (IpAddress.isIpv4(high, low)) {
      BigEndian.putInt(buffer, position, (int) low);
      return position + 4;
    }
    BigEndian.putLong(buffer, position, high);
    BigEndian.putLong(buffer, position + Long.BYTES, low);
    return position + 16;
  }
}
