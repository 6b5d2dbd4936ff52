package io.waveline.checker;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A framed connection to an ingest port. No method blocks, whatever the node does. */
final class Connection {
  static final int PING = 1;
  static final int PLACEMENT_REQUEST = 2;
  static final int BATCH = 3;
  static final int HEARTBEAT = 4;
  static final int ROUTES = 5;
  static final int NUMBERED_ROUTES = 16;
  static final int STATUS = 65;
  static final int PLACEMENT = 66;
  static final int RECEIPT = 67;
  static final int RETRY = 68;
  static final int REFUSAL = 69;
  static final int ACKNOWLEDGEMENT = 70;
  static final int STANDBY = 80;
  static final long NO_TIME = Long.MIN_VALUE;

  record Frame(Connection connection, int type, ByteBuffer body) {}

  final String address;
  private final Socket socket = new Socket();
  private final BlockingQueue<byte[]> outbound = new ArrayBlockingQueue<>(16_384);
  private final BlockingQueue<Frame> inbound;

  Connection(String address, @Nullable Credentials credentials, BlockingQueue<Frame> inbound) {
    this.address = address;
    this.inbound = inbound;
    Thread.startVirtualThread(() -> writeFrames(credentials));
  }

  /** Returns a frame with its header written and {@code bodyBytes} remaining. */
  static ByteBuffer createFrame(int type, int bodyBytes) {
    return ByteBuffer.allocate(6 + bodyBytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(2 + bodyBytes)
        .put((byte) 1)
        .put((byte) type);
  }

  void sendFrame(ByteBuffer frame) {
    byte[] bytes = new byte[frame.capacity()];
    frame.get(0, bytes);
    if (!outbound.offer(bytes)) {
      close();
    }
  }

  boolean isClosed() {
    return socket.isClosed();
  }

  void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeFrames(@Nullable Credentials credentials) {
    try {
      URI uri = URI.create("tcp://" + address);
      socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()), 3000);
      socket.setTcpNoDelay(true);
      Socket channel =
          credentials == null
              ? socket
              : credentials
                  .context()
                  .getSocketFactory()
                  .createSocket(socket, uri.getHost(), uri.getPort(), true);
      OutputStream out = channel.getOutputStream();
      Thread.startVirtualThread(() -> readFrames(channel));
      while (!isClosed()) {
        byte[] frame = outbound.poll(1, TimeUnit.SECONDS);
        if (frame != null) {
          out.write(frame);
        }
      }
    } catch (IOException | InterruptedException e) {
      close();
    }
  }

  private void readFrames(Socket channel) {
    try {
      DataInputStream in = new DataInputStream(new BufferedInputStream(channel.getInputStream()));
      while (true) {
        byte[] bytes = new byte[Integer.reverseBytes(in.readInt())];
        in.readFully(bytes);
        ByteBuffer body = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(2);
        inbound.put(new Frame(this, bytes[1], body));
      }
    } catch (IOException | InterruptedException e) {
      close();
    }
  }
}
