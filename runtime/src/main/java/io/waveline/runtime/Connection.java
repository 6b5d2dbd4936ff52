package io.waveline.runtime;

import java.nio.ByteBuffer;

/**
 * An ordered stream of frames, each a 32-bit little-endian length and that many bytes. The peer
 * receives a prefix of the frames sent. A partition, a pause or a power loss is silent, so
 * protocols need their own timeouts.
 */
public interface Connection {
  int MAX_FRAME_BYTES = 64 << 20;
  int CONNECT_TIMEOUT_MS = 3000;

  /** The number of queued bytes from which {@link #isWritable} is false. */
  int HIGH_WATER_MARK_BYTES = 1 << 20;

  /**
   * Queues one frame: the concatenation of {@code parts}, which must not be modified afterwards.
   * Does nothing once the connection is closed. The queue accepts frames while it is not {@link
   * #isWritable}; the caller bounds it.
   */
  void send(byte[]... parts);

  /** Returns the bytes that were sent but not yet handed to the operating system. */
  long getQueuedBytes();

  /** Returns whether the queue has room. After false, {@link Handler#onWritable} follows. */
  boolean isWritable();

  /** Suspends or resumes reading. Frames that were already read are still delivered. */
  void setReading(boolean enabled);

  /** Closes the connection, possibly dropping queued frames. The handler gets no further calls. */
  void close();

  /** Returns the peer's address, for log messages. */
  String getRemoteAddress();

  /** Returns the total length of {@code parts}, which must not exceed {@link #MAX_FRAME_BYTES}. */
  static int getFrameSize(byte[]... parts) {
    long size = 0;
    for (byte[] part : parts) {
      size += part.length;
    }
    if (size > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame of " + size + " bytes exceeds the limit of " + MAX_FRAME_BYTES);
    }
    return (int) size;
  }

  /** Returns the concatenation of {@code parts}, which may be the only one itself. */
  static byte[] joinParts(byte[]... parts) {
    if (parts.length == 1) {
      return parts[0];
    }
    ByteBuffer frame = ByteBuffer.allocate(getFrameSize(parts));
    for (byte[] part : parts) {
      frame.put(part);
    }
    return frame.array();
  }

  /** Receives the events of one connection. */
  interface Handler {
    /**
     * Receives a frame, which the handler may keep. An {@code InvalidInputException} thrown here is
     * logged and closes the connection, after which {@link #onClosed} is called.
     */
    void onFrame(Connection connection, byte[] frame);

    /**
     * Returns the arrays that the next frame is read into, with {@code frameSize} bytes in all. A
     * connection within a process passes the sender's parts instead, which must not be modified.
     */
    default byte[][] allocateFrame(int frameSize) {
      return new byte[][] {new byte[frameSize]};
    }

    /** Like {@link #onFrame}, for a handler that avoids the concatenation of {@code parts}. */
    default void onFrameParts(Connection connection, byte[][] parts) {
      onFrame(connection, joinParts(parts));
    }

    /** Reports, at most once, that the connection failed or that the peer closed it. */
    void onClosed(Connection connection, String reason);

    /** Reports that an outgoing connection was established. */
    default void onConnected(Connection connection) {}

    /** Reports that the queue has drained after {@link Connection#isWritable} became false. */
    default void onWritable(Connection connection) {}
  }
}
