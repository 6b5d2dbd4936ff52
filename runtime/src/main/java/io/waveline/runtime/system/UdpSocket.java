package io.waveline.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A non-blocking Linux UDP socket, which a {@link DatagramBatch} reads. */
public final class UdpSocket implements Closeable {
  private static final int SOL_SOCKET = 1;
  private static final int SO_MEMINFO = 55;
  private static final int SK_MEMINFO_DROPS = 8;

  // struct pollfd
  private static final int POLL_BYTES = 8;
  private static final int POLL_EVENTS_OFFSET = 4;
  private static final int POLL_RESULT_OFFSET = 6;
  private static final short POLLIN = 1;

  private final Socket socket;

  private UdpSocket(Socket socket) {
    this.socket = socket;
  }

  /** If {@code isShared}, other such sockets can have the same {@code address}. */
  public static UdpSocket bind(InetSocketAddress address, int bufferBytes, boolean isShared)
      throws IOException {
    Epoll.ensureAvailability();
    Socket socket = Socket.newSocketDgram();
    try {
      socket.setReceiveBufferSize(bufferBytes);
      socket.setReusePort(isShared);
      socket.bind(address);
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
    return new UdpSocket(socket);
  }

  /**
   * Returns the indexes of the readable {@code sockets}, after waiting up to {@code timeoutMs} for
   * one.
   */
  public static BitSet awaitReadable(List<UdpSocket> sockets, int timeoutMs) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment requests = arena.allocate((long) POLL_BYTES * sockets.size(), POLL_BYTES);
      long offset = 0;
      for (UdpSocket socket : sockets) {
        requests.set(JAVA_INT, offset, socket.getDescriptor());
        requests.set(JAVA_SHORT, offset + POLL_EVENTS_OFFSET, POLLIN);
        offset += POLL_BYTES;
      }
      var _ = SystemCalls.poll(requests, sockets.size(), timeoutMs);
      BitSet readable = new BitSet();
      for (int index = 0; index < sockets.size(); index++) {
        readable.set(
            index, requests.get(JAVA_SHORT, (long) POLL_BYTES * index + POLL_RESULT_OFFSET) != 0);
      }
      return readable;
    }
  }

  public int getPort() {
    return socket.localAddress().getPort();
  }

  /** Returns the granted size, without the equal part that Linux adds for its overhead. */
  public int getBufferBytes() throws IOException {
    return socket.getReceiveBufferSize() / 2;
  }

  /** Returns the datagrams dropped since the binding, or null if the kernel does not report it. */
  public @Nullable Long readDropCount() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment values = arena.allocate(JAVA_INT, SK_MEMINFO_DROPS + 1);
      MemorySegment length = arena.allocateFrom(JAVA_INT, (int) values.byteSize());
      return SystemCalls.getsockopt(getDescriptor(), SOL_SOCKET, SO_MEMINFO, values, length) < 0
          ? null
          : Integer.toUnsignedLong(values.getAtIndex(JAVA_INT, SK_MEMINFO_DROPS));
    }
  }

  int getDescriptor() {
    return socket.intValue();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
