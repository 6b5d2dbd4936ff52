package io.waveline.consensus.peer;

import io.waveline.common.BinaryWriter;

/**
 * The frames that follow the {@link Handshake}.
 *
 * <pre>
 * type (1 byte) | request id (varint; 0 for none) | sender's history id (8 bytes) | content
 * </pre>
 */
final class Frames {
  static final int MESSAGE = 0;
  static final int RESPONSE = 1;
  static final int PING = 2;
  static final int PONG = 3;

  /** Has only the type and content; see {@link FrameSplitter}. */
  static final int FRAGMENT = 4;

  /** Asks the node that opened the connection to open a reversed one. The content is a channel. */
  static final int REVERSAL_REQUEST = 5;

  /** The acceptor's first frame on a control connection. The receiver ignores it. */
  static final int PADDING = 6;

  /** Exceeds the Ethernet MTU, but takes only two packets, each of which may be lost. */
  private static final int PADDING_BYTES = 2_048;

  /** Fills the largest jumbo frame. It takes seven Ethernet packets, so few frames have it. */
  private static final int JUMBO_PADDING_BYTES = 9_216;

  static final int PINGS_PER_JUMBO_PADDING = 4;

  private Frames() {}

  /**
   * Returns the padding of the first frame in each direction. The control channel decides which
   * members are live, so it must fail on a path that drops large packets, as the other channels do.
   */
  static byte[] createPadding(Channel channel) {
    return new byte[channel == Channel.CONTROL ? JUMBO_PADDING_BYTES : 0];
  }

  /** Returns the padding of a connection's ping number {@code pingCount}. Its pong has as much. */
  static byte[] createPingPadding(Channel channel, long pingCount) {
    return channel == Channel.CONTROL && pingCount % PINGS_PER_JUMBO_PADDING != 0
        ? new byte[PADDING_BYTES]
        : createPadding(channel);
  }

  static byte[][] encode(int type, long requestId, long historyId, byte[]... content) {
    byte[][] parts = new byte[content.length + 1][];
    parts[0] =
        new BinaryWriter(19)
            .writeByte(type)
            .writeVarLong(requestId)
            .writeLong(historyId)
            .toByteArray();
    System.arraycopy(content, 0, parts, 1, content.length);
    return parts;
  }

  static long getLength(byte[]... parts) {
    long length = 0;
    for (byte[] part : parts) {
      length += part.length;
    }
    return length;
  }

  static byte[] concatenate(byte[]... parts) {
    BinaryWriter writer = new BinaryWriter(Math.toIntExact(getLength(parts)));
    for (byte[] part : parts) {
      writer.writeRaw(part, 0, part.length);
    }
    return writer.getBuffer();
  }
}
