package io.waveline.flow.encoding;

import io.waveline.common.IpAddress;
import io.waveline.flow.Datagram;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.InterfaceCounters;
import io.waveline.flow.encoding.ExportFormat.Option;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Packs the records of one exporter into datagrams with correct sequence numbers. Every method
 * takes the exporter's present time, which becomes the export time and the capture time of a
 * datagram that the call emits. An emitted datagram is valid only during the sink's call.
 */
public abstract sealed class ExportEncoder permits TemplateEncoder, Netflow5Encoder, Sflow5Encoder {
  static final int MAX_DATAGRAM_LENGTH = 1464;
  private static final long INITIAL_UPTIME_MS = 86_400_000;

  final ByteBuffer buffer = ByteBuffer.allocate(MAX_DATAGRAM_LENGTH);
  final ExportFormat format;
  final int domain;

  private final Datagram datagram = new Datagram();
  private final IpAddress exporter;
  private final int sourcePort;
  private final int headerLength;
  private final Consumer<Datagram> sink;
  private int sequence;
  private int recordCount;
  private int datagramCount;
  private long bootTimeMs = Long.MIN_VALUE;

  /** The identity of the exporting process and the destination of its datagrams. */
  record Endpoint(IpAddress exporter, int sourcePort, long domain, Consumer<Datagram> sink) {}

  ExportEncoder(ExportFormat format, Endpoint endpoint, int headerLength) {
    this.format = format;
    this.exporter = endpoint.exporter();
    this.sourcePort = endpoint.sourcePort();
    this.domain = (int) endpoint.domain();
    this.sink = endpoint.sink();
    this.headerLength = headerLength;
    buffer.position(headerLength);
  }

  public static ExportEncoder create(
      ExportFormat format,
      IpAddress exporter,
      int sourcePort,
      long domain,
      Consumer<Datagram> sink) {
    Endpoint endpoint = new Endpoint(exporter, sourcePort, domain, sink);
    return switch (format.protocol()) {
      case IPFIX, NETFLOW9 -> new TemplateEncoder(format, endpoint);
      case NETFLOW5 -> new Netflow5Encoder(format, endpoint);
      case POLLED_COUNTERS ->
          throw new IllegalArgumentException("polled_counters is no export protocol");
      case SFLOW5 -> new Sflow5Encoder(format, endpoint);
    };
  }

  /**
   * Adds the templates, and the options record if there is one, to the present datagram. Call it
   * before the first record and at each refresh. It does nothing for NetFlow v5 and sFlow.
   */
  public void addTemplates(long timeUs) {}

  /**
   * Adds {@code record}, after emitting the present datagram if that is full. For sFlow the record
   * is one sampled packet with frame length {@code octets}. NetFlow v5 carries IPv4 only.
   */
  public abstract void addRecord(FlowRecord record, long timeUs);

  /**
   * Adds a counter sample with generic interface counters, and Ethernet counters that state the
   * input errors as frame check errors. An ifindex of 2^24 or more needs {@code isExpanded}.
   *
   * @throws UnsupportedOperationException unless the protocol is sFlow
   */
  public void addCounters(InterfaceCounters counters, boolean isExpanded, long timeUs) {
    throw new UnsupportedOperationException(format.protocol() + " has no counter samples");
  }

  /** Emits the present datagram unless it is empty. */
  public final void flush(long timeUs) {
    if (buffer.position() == headerLength) {
      return;
    }
    finishBody();
    int length = buffer.position();
    buffer.position(0);
    int increment =
        format.protocol().countsRecords() && !format.hasOption(Option.MESSAGE_SEQUENCE)
            ? recordCount
            : 1;
    int nextSequence = format.hasOption(Option.CONSTANT_SEQUENCE) ? sequence : sequence + increment;
    writeHeader(
        timeUs,
        length,
        format.hasOption(Option.INCLUSIVE_SEQUENCE) ? nextSequence : sequence,
        recordCount);
    sequence = nextSequence;
    int portMask =
        format.hasOption(Option.CHANGING_PORT)
            ? (datagramCount >> 5 & 0xfe) | (datagramCount & 1)
            : 0;
    datagramCount++;
    recordCount = 0;
    datagram.captureTimeUs = timeUs;
    sink.accept(
        datagram.setSource(exporter, sourcePort ^ portMask).setPayload(buffer.array(), 0, length));
  }

  /** Sets the sequence number of the next datagram, as after a reboot or shortly before a wrap. */
  public final void setSequence(long sequence) {
    this.sequence = (int) sequence;
  }

  /** Sets the origin of uptime fields; by default it is a day before the first use. */
  public final void setBootTimeMs(long bootTimeMs) {
    this.bootTimeMs = bootTimeMs;
  }

  /** Writes the header at the buffer's position, which is 0. */
  abstract void writeHeader(long timeUs, int length, int sequence, int recordCount);

  void finishBody() {}

  final void reserveBytes(int byteCount, long timeUs) {
    if (buffer.remaining() < byteCount) {
      flush(timeUs);
    }
  }

  final void countRecords(int count) {
    recordCount += count;
  }

  final int getUptimeMs(long timeUs) {
    if (bootTimeMs == Long.MIN_VALUE) {
      bootTimeMs = timeUs / 1000 - INITIAL_UPTIME_MS;
    }
    return (int) (timeUs / 1000 - bootTimeMs);
  }

  final void putAddresses(FlowRecord record) {
    if (record.isIpv4()) {
      buffer.putInt((int) record.sourceLow).putInt((int) record.destinationLow);
    } else {
      buffer.putLong(record.sourceHigh).putLong(record.sourceLow);
      buffer.putLong(record.destinationHigh).putLong(record.destinationLow);
    }
  }

  final void putPorts(FlowRecord record) {
    buffer.putShort((short) record.sourcePort).putShort((short) record.destinationPort);
  }
}
