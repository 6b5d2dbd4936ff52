package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The header of each stream's first message between a window's end and its horizon. Its sequence
 * number states what the stream lost after its last message of the window. The selection depends
 * only on the set of messages, not on their order or on who collects them.
 *
 * @param horizonMs the time after the window's end up to which all messages were examined
 * @param headers sorted by stream
 */
public record ClosingHeaders(int horizonMs, List<Header> headers) {
  public static final ClosingHeaders NONE = new ClosingHeaders(0, List.of());

  private static final Comparator<Header> TIME_ORDER =
      Comparator.comparingInt(Header::second)
          .thenComparing(Header::sequence, Integer::compareUnsigned)
          .thenComparingInt(Header::size);

  private static final Comparator<Header> STREAM_ORDER =
      Comparator.comparing(Header::key).thenComparingInt(Header::counterId);

  /**
   * One message.
   *
   * @param second its export second, relative to the start of the window that it closes
   * @param size see {@link SequenceRule}
   */
  public record Header(StreamKey key, int counterId, int second, int sequence, int size) {
    private static Header readFrom(BinaryReader reader) {
      return new Header(
          StreamKey.readFrom(reader),
          reader.readVarInt(),
          reader.readByte(),
          reader.readInt(),
          reader.readVarInt());
    }

    private void writeTo(BinaryWriter writer) {
      key.writeTo(writer);
      writer.writeVarLong(counterId).writeByte(second).writeInt(sequence).writeVarLong(size);
    }
  }

  /** Selects the headers from messages in any order and with duplicates. */
  public static final class Collector {
    private record Counter(StreamKey key, int id) {}

    private final Map<Counter, Header> firstHeaders = new HashMap<>();
    private final long windowStartMs;
    private final int horizonMs;

    public Collector(long windowStartMs, int horizonMs) {
      this.windowStartMs = windowStartMs;
      this.horizonMs = horizonMs;
    }

    /** Ignores a message outside the horizon. */
    public void addMessage(FlowMessage message) {
      ExportProtocol protocol = message.getProtocol();
      long offsetMs = message.getExportTimeMs() - windowStartMs;
      long endMs = 1000L * StreamTally.WINDOW_SECONDS;
      if (protocol != ExportProtocol.POLLED_COUNTERS
          && offsetMs >= endMs
          && offsetMs < endMs + horizonMs) {
        // An sFlow agent numbers its datagrams whatever port they leave from.
        int port = protocol == ExportProtocol.SFLOW5 ? 0 : message.getSourcePort();
        addHeader(
            new Header(
                new StreamKey(message.getExporter(), protocol.getCode(), message.getDomain(), port),
                message.getCounterId(),
                (int) (offsetMs / 1000),
                (int) message.getSequence(),
                protocol.countsRecords()
                    ? message.getSequenceIncrement()
                    : message.getRecordCount()));
      }
    }

    public void addHeader(Header header) {
      firstHeaders.merge(
          new Counter(header.key, header.counterId),
          header,
          (left, right) -> TIME_ORDER.compare(left, right) <= 0 ? left : right);
    }

    public ClosingHeaders build() {
      return new ClosingHeaders(
          horizonMs, firstHeaders.values().stream().sorted(STREAM_ORDER).toList());
    }
  }

  /** Joins the nonempty list of {@code parts}, which have one horizon and distinct exporters. */
  public static ClosingHeaders merge(List<ClosingHeaders> parts) {
    List<Header> headers = new ArrayList<>();
    parts.forEach(part -> headers.addAll(part.headers));
    headers.sort(STREAM_ORDER);
    return new ClosingHeaders(parts.getFirst().horizonMs, headers);
  }

  public ClosingHeaders filter(Predicate<IpAddress> isExporterKept) {
    return new ClosingHeaders(
        horizonMs,
        headers.stream().filter(header -> isExporterKept.test(header.key.exporter())).toList());
  }

  /** Returns the headers of {@code exporter}, earliest first. */
  List<Header> listHeaders(IpAddress exporter) {
    if (headers.isEmpty()) {
      return headers;
    }
    Header bound = new Header(new StreamKey(exporter, -1, 0, 0), 0, 0, 0, 0);
    List<Header> found = new ArrayList<>(1);
    for (int index = -Collections.binarySearch(headers, bound, STREAM_ORDER) - 1;
        index < headers.size() && headers.get(index).key.exporter().equals(exporter);
        index++) {
      found.add(headers.get(index));
    }
    found.sort(TIME_ORDER);
    return found;
  }

  public BinaryWriter writeTo(BinaryWriter writer) {
    return writer.writeVarLong(horizonMs).writeList(headers, Header::writeTo);
  }

  public static ClosingHeaders readFrom(BinaryReader reader) {
    return new ClosingHeaders(reader.readVarInt(), reader.readList(Header::readFrom));
  }
}
