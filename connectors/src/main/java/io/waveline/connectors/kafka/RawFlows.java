package io.waveline.connectors.kafka;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.waveline.common.IpAddress;
import io.waveline.flow.Datagram;
import io.waveline.flow.decoding.DatagramDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Reads Akvorado's protobuf message {@code RawFlow}, without copying its payload. */
final class RawFlows {
  private static final int TIME_RECEIVED = 1 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final int PAYLOAD = 2 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int SOURCE_ADDRESS = 3 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int MAX_PAYLOAD_BYTES = 65_535;

  private RawFlows() {}

  /** The message has no source port, and its time is in whole seconds. */
  static Datagram decodeDatagram(byte[] message) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(message);
    Datagram datagram = new Datagram();
    boolean hasSource = false;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case TIME_RECEIVED ->
            datagram.captureTimeUs = TimeUnit.SECONDS.toMicros(input.readUInt64());
        case PAYLOAD -> {
          int length = input.readRawVarint32();
          datagram.setPayload(message, input.getTotalBytesRead(), length);
          input.skipRawBytes(length);
        }
        case SOURCE_ADDRESS -> {
          datagram.setSource(IpAddress.of(InetAddress.getByAddress(input.readByteArray())), 0);
          hasSource = true;
        }
        default -> {
          var _ = input.skipField(tag);
        }
      }
    }
    if (!hasSource
        || datagram.captureTimeUs <= 0
        || datagram.length == 0
        || datagram.length > MAX_PAYLOAD_BYTES) {
      throw new IOException("time_received, payload or source_address is missing or out of range");
    }
    return datagram;
  }

  /** Returns whether the datagram's export time shows that its capture time is not ahead. */
  static boolean isTimeConfirmed(Datagram datagram, long allowedLatenessMs) {
    OptionalLong exportTimeMs = DatagramDecoder.findExportTimeMs(datagram);
    return exportTimeMs.isPresent()
        && datagram.captureTimeUs / 1000 <= exportTimeMs.getAsLong() + 1000 + allowedLatenessMs;
  }
}
