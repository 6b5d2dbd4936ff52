package io.waveline.relay;

import io.waveline.common.IpAddress;
import io.waveline.protocol.client.DatagramBlock;
import io.waveline.runtime.Endpoint;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies datagrams from the sockets into blocks and does nothing else, because what the socket
 * buffer cannot hold is lost. The queue of blocks absorbs pauses of the decoder and the disk.
 */
final class UdpReceiver implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(UdpReceiver.class);
  private static final int SOCKET_BUFFER_BYTES = 64 << 20;
  private static final int MIN_ADVISED_SOCKET_BUFFER_BYTES = 4 << 20;
  private static final int MAX_SOCKETS_PER_ENDPOINT = 16;
  private static final int BLOCK_INTERVAL_MS = 50;
  private static final int MAX_DATAGRAMS_PER_SOCKET_TURN = 256;

  /**
   * A wake-up costs more than reading a datagram, so the thread pauses to let several collect, for
   * less time than a 16 Gbit/s burst takes to fill the socket buffer.
   */
  private static final long MAX_PAUSE_NS = 2_000_000;

  private static final int BURST_BYTES_PER_NS = 2;

  private final Selector selector = Selector.open();
  private final List<DatagramChannel> channels = new ArrayList<>();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Set<Integer> wildcardPorts = new HashSet<>();
  private final ByteBuffer payload = ByteBuffer.allocateDirect(DatagramBlock.MAX_PAYLOAD_BYTES);
  private final BlockingQueue<DatagramBlock> filledBlocks;
  private final BlockingDeque<DatagramBlock> emptyBlocks;
  private final long pauseNs;
  private DatagramBlock block = new DatagramBlock();
  private volatile long latestToken;

  /** The latest token that precedes every unread datagram, however long it has been waiting. */
  private long drainedToken;

  UdpReceiver(List<Endpoint> listen, long queueBytes, long token) throws IOException {
    latestToken = token;
    drainedToken = token;
    block.setLeaseToken(token);
    int blockCount = (int) Math.max(2, queueBytes / DatagramBlock.CAPACITY_BYTES);
    filledBlocks = new ArrayBlockingQueue<>(blockCount);
    emptyBlocks = new LinkedBlockingDeque<>(blockCount);
    try {
      for (Endpoint endpoint : listen) {
        bindSockets(endpoint);
      }
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
    int bufferBytes = channels.getFirst().getOption(StandardSocketOptions.SO_RCVBUF);
    pauseNs = Math.min(MAX_PAUSE_NS, bufferBytes / BURST_BYTES_PER_NS);
    if (bufferBytes < MIN_ADVISED_SOCKET_BUFFER_BYTES) {
      LOGGER.warn(
          "the UDP receive buffer has only {} bytes, so bursts may be lost; raise net.core.rmem_max to {}",
          bufferBytes,
          SOCKET_BUFFER_BYTES);
    }
  }

  static long getMonotonicUs() {
    return System.nanoTime() / 1000;
  }

  List<Endpoint> getEndpoints() {
    return List.copyOf(endpoints);
  }

  /** Applies {@code token} to the datagrams that arrive from now on. Any thread may call it. */
  void setLeaseToken(long token) {
    latestToken = token;
  }

  long getLeaseToken() {
    return latestToken;
  }

  /** Queues one block, when it is full or after {@link #BLOCK_INTERVAL_MS} even if it is empty. */
  void receiveBlock() throws IOException, InterruptedException {
    long deadlineUs = getMonotonicUs() + BLOCK_INTERVAL_MS * 1000L;
    for (long remainingUs = deadlineUs - getMonotonicUs();
        remainingUs > 0 && block.hasRoom();
        remainingUs = deadlineUs - getMonotonicUs()) {
      long token = latestToken;
      selector.select(Math.ceilDiv(remainingUs, 1000));
      boolean isDrained = true;
      for (SelectionKey key : selector.selectedKeys()) {
        isDrained &= receiveDatagrams((DatagramChannel) key.channel(), (Integer) key.attachment());
      }
      drainedToken = isDrained ? token : drainedToken;
      if (isDrained && !selector.selectedKeys().isEmpty()) {
        LockSupport.parkNanos(pauseNs);
      }
      selector.selectedKeys().clear();
    }
    block.seal(getMonotonicUs());
    if (filledBlocks.offer(block, BLOCK_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
      DatagramBlock recycled = emptyBlocks.pollFirst();
      block = recycled != null ? recycled : new DatagramBlock();
      block.setLeaseToken(drainedToken);
    }
  }

  /** Returns null if no block arrives in time, as after receiving has stopped. */
  @Nullable DatagramBlock pollBlock() throws InterruptedException {
    return filledBlocks.poll(2L * BLOCK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  boolean hasQueuedBlock() {
    return !filledBlocks.isEmpty();
  }

  /** Returns the blocks that remain after receiving has stopped. */
  List<DatagramBlock> drainBlocks() {
    List<DatagramBlock> blocks = new ArrayList<>();
    filledBlocks.drainTo(blocks);
    return blocks;
  }

  void recycleBlock(DatagramBlock drained) {
    var _ = emptyBlocks.offerFirst(drained);
  }

  @Override
  public void close() throws IOException {
    selector.close();
    for (DatagramChannel channel : channels) {
      channel.close();
    }
  }

  /** Returns whether the socket is empty. */
  private boolean receiveDatagrams(DatagramChannel channel, int collectorPort) throws IOException {
    long arrivalUs = getMonotonicUs();
    for (int count = 0; count < MAX_DATAGRAMS_PER_SOCKET_TURN && block.hasRoom(); count++) {
      if (!(channel.receive(payload.clear()) instanceof InetSocketAddress source)) {
        return true;
      }
      IpAddress address = IpAddress.of(source.getAddress());
      block.add(
          arrivalUs,
          address.high(),
          address.low(),
          source.getPort(),
          collectorPort,
          payload.flip());
    }
    return false;
  }

  /**
   * The kernel limits each socket's buffer, so several sockets share the port. Linux assigns each
   * exporter to one of them, which keeps its datagrams in order.
   */
  private void bindSockets(Endpoint endpoint) throws IOException {
    endpoint.requireResolvable();
    InetSocketAddress address = endpoint.toSocketAddress();
    // A wildcard socket receives both IPv4 and IPv6.
    if (address.getAddress().isAnyLocalAddress()
        && address.getPort() != 0
        && !wildcardPorts.add(address.getPort())) {
      return;
    }
    try {
      int socketCount;
      // Unlike the shared sockets, this one fails if another process has the port.
      try (DatagramChannel probe = openChannel().bind(address)) {
        address = (InetSocketAddress) probe.getLocalAddress();
        socketCount =
            Math.min(
                MAX_SOCKETS_PER_ENDPOINT,
                Math.ceilDiv(
                    SOCKET_BUFFER_BYTES, probe.getOption(StandardSocketOptions.SO_RCVBUF)));
      }
      for (int index = 0; index < socketCount; index++) {
        DatagramChannel channel = openChannel();
        channels.add(channel);
        channel.setOption(StandardSocketOptions.SO_REUSEPORT, true).bind(address);
        // Saved templates are keyed by the configured port; an ephemeral one changes at each start.
        channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, endpoint.port());
      }
    } catch (IOException failure) {
      throw new IOException(
          "cannot listen on UDP " + endpoint + ": " + failure.getMessage(), failure);
    }
    endpoints.add(new Endpoint(endpoint.host(), address.getPort()));
  }

  private static DatagramChannel openChannel() throws IOException {
    return DatagramChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
  }
}
