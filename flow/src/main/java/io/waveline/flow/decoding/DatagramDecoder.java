package io.waveline.flow.decoding;

import io.waveline.common.IpAddress;
import io.waveline.flow.BigEndian;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/**
 * Normalizes datagrams of any supported protocol, told apart by their version word. A returned
 * message is valid until the next call. A malformed datagram changes no state.
 */
public final class DatagramDecoder {
  private static final int MAX_DATAGRAM_BYTES = 0xffff;

  private final SessionTable sessions = new SessionTable();
  private final TemplateDecoder templateDecoder;
  private final Netflow5Decoder netflow5Decoder;
  private final Sflow5Decoder sflow5Decoder;

  /** {@code warnings} receives an exporter and a description of content that is not interpreted. */
  public DatagramDecoder(BiConsumer<IpAddress, String> warnings) {
    FlowMessageWriter writer = new FlowMessageWriter();
    templateDecoder = new TemplateDecoder(sessions, writer, warnings);
    netflow5Decoder = new Netflow5Decoder(writer);
    sflow5Decoder = new Sflow5Decoder(writer, warnings);
  }

  /** Decodes {@code datagram} and retains the templates and options that it defines. */
  public FlowMessage decode(Datagram datagram) throws MalformedDatagramException {
    return decodeDatagram(datagram, true);
  }

  /** Decodes a datagram again after more templates arrived, without changing any state. */
  public FlowMessage decodeAgain(Datagram datagram) throws MalformedDatagramException {
    return decodeDatagram(datagram, false);
  }

  /** Returns the whole seconds of the header's export time. sFlow and unknown formats have none. */
  public static OptionalLong findExportTimeMs(Datagram datagram) {
    if (datagram.length < 3 * Integer.BYTES) {
      return OptionalLong.empty();
    }
    int version = BigEndian.getUnsignedShort(datagram.data, datagram.offset);
    return version == 5 || version == 9 || version == 10
        ? OptionalLong.of(
            1000
                * BigEndian.getUnsignedInt(
                    datagram.data, datagram.offset + (version == 10 ? 4 : 8)))
        : OptionalLong.empty();
  }

  public SessionTable getSessions() {
    return sessions;
  }

  private FlowMessage decodeDatagram(Datagram datagram, boolean isFirstAttempt)
      throws MalformedDatagramException {
    if (datagram.missingBytes > 0) {
      throw new MalformedDatagramException(
          "the capture lacks the last %d bytes of the datagram; raise its snapshot length"
              .formatted(datagram.missingBytes));
    }
    if (datagram.length > MAX_DATAGRAM_BYTES) {
      throw new MalformedDatagramException("length " + datagram.length + " exceeds 65535 bytes");
    }
    MalformedDatagramException.requireLength("the version word", 4, datagram.length);
    int word = BigEndian.getInt(datagram.data, datagram.offset);
    int version = word >>> 16;
    if (version == 10 || version == 9) {
      ExportProtocol protocol = version == 10 ? ExportProtocol.IPFIX : ExportProtocol.NETFLOW9;
      return templateDecoder.decode(datagram, protocol, isFirstAttempt);
    }
    if (version == 5) {
      return netflow5Decoder.decode(datagram);
    }
    if (word == 5) {
      return sflow5Decoder.decode(datagram);
    }
    throw new MalformedDatagramException(
        "version word 0x%08x is not IPFIX, NetFlow v5, NetFlow v9 or sFlow v5".formatted(word));
  }
}
