package io.waveline.relay;

import io.waveline.protocol.client.DatagramBlock;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.system.DatagramBatch;
import io.waveline.runtime.system.UdpSocket;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies datagrams from the sockets into blocks. The decoder's thread does that itself while it
 * keeps up, so that a block is still in its cache. What the socket buffer cannot hold is lost, so a
 * standby thread takes over whenever the decoder or the disk is slow, and queues the blocks.
 */
final class UdpReceiver implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(UdpReceiver.class);
  private static final int SOCKET_BUFFER_BYTES = 64 << 20;
  private static final int MIN_ADVISED_SOCKET_BUFFER_BYTES = 4 << 20;

  /**
   * Of all sockets of an endpoint. It holds 1.2 s of 4M records/s, and so outlasts a pause of the
   * garbage collector: journal/bugs/datagrams-dropped-in-a-pause.md.
   */
  private static final int MAX_ENDPOINT_BUFFER_BYTES = 256 << 20;

  private static final int MAX_SOCKETS_PER_ENDPOINT = 64;
  private static final int BLOCK_INTERVAL_MS = 50;

  /** Lets a relay stop although its sockets never become empty. */
  private static final long MAX_DRAIN_US = 500_000;

  private static final int MAX_BATCHES_PER_SOCKET_TURN = 8;

  /**
   * A wake-up costs as much as reading 20 datagrams, so the thread pauses to let them collect, for
   * less time than a 4 Gbit/s burst takes to fill half of one socket's buffer. A longer pause while
   * idle loses the first burst: journal/decisions/ingest-cost.md.
   */
  private static final long MAX_PAUSE_NS = 10_000_000;

  private static final long BURST_NS_PER_BYTE = 2;

  private final List<UdpSocket> sockets = new ArrayList<>();

  /** The configured port of each socket. Saved templates are keyed by it, even if it is 0. */
  private final List<Integer> collectorPorts = new ArrayList<>();

  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Set<Integer> wildcardPorts = new HashSet<>();
  private final DatagramBatch batch = new DatagramBatch();

  private final BlockingQueue<DatagramBlock> filledBlocks;
  private final BlockingDeque<DatagramBlock> emptyBlocks;
  private final long pauseNs;
  private DatagramBlock block = new DatagramBlock();
  private int batchIndex;
  private int batchSize;
  private int batchCollectorPort;
  private int nextSocketIndex;
  private boolean hasWarnedOfDrops;
  private volatile long latestToken;
  private volatile long lastDrainUs = getMonotonicUs();
  private volatile long blockDeadlineUs = getMonotonicUs();

  /** The latest token that precedes every unread datagram, however long it has been waiting. */
  private long drainedToken;

  UdpReceiver(List<Endpoint> listen, long queueBytes, long token) throws IOException {
    latestToken = token;
    drainedToken = token;
    block.setLeaseToken(token);
    block.setEarliestArrivalUs(lastDrainUs);
    int blockCount = (int) Math.max(2, queueBytes / DatagramBlock.CAPACITY_BYTES);
    filledBlocks = new ArrayBlockingQueue<>(blockCount);
    emptyBlocks = new LinkedBlockingDeque<>(blockCount);
    try {
      for (Endpoint endpoint : listen) {
        bindSockets(
            endpoint, Math.clamp(queueBytes, SOCKET_BUFFER_BYTES, MAX_ENDPOINT_BUFFER_BYTES));
      }
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
    int bufferBytes = sockets.getFirst().getBufferBytes();
    pauseNs = Math.min(MAX_PAUSE_NS, bufferBytes * BURST_NS_PER_BYTE / 2);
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

  /**
   * Returns the next block to the decoder, after at most {@link #BLOCK_INTERVAL_MS}. It may be
   * empty.
   */
  DatagramBlock takeBlock() {
    DatagramBlock next = filledBlocks.poll();
    for (; next == null; next = filledBlocks.poll()) {
      if (readSockets(filledBlocks::isEmpty) && filledBlocks.isEmpty()) {
        LockSupport.parkNanos(pauseNs);
        long remainingUs = Math.max(0, blockDeadlineUs - getMonotonicUs());
        var _ = UdpSocket.awaitReadable(sockets, (int) Math.ceilDiv(remainingUs, 1000));
      }
    }
    return next;
  }

  boolean hasQueuedBlock() {
    return !filledBlocks.isEmpty();
  }

  /**
   * One step of the standby thread: reads the sockets unless the decoder does within two pauses.
   */
  void readSocketsIfOverdue() {
    long initialDrainUs = lastDrainUs;
    LockSupport.parkNanos(2 * pauseNs);
    if (lastDrainUs == initialDrainUs) {
      drainSockets();
    }
    var _ = UdpSocket.awaitReadable(sockets, BLOCK_INTERVAL_MS);
  }

  long getPauseNs() {
    return pauseNs;
  }

  /** Queues the waiting datagrams as far as there is room, in at least one block. */
  synchronized void receiveBlocks() {
    drainSockets();
    var _ = queueBlock();
  }

  private void drainSockets() {
    long deadlineUs = getMonotonicUs() + MAX_DRAIN_US;
    boolean isDrained;
    do {
      isDrained = readSockets(() -> true);
    } while (!isDrained && filledBlocks.remainingCapacity() > 0 && getMonotonicUs() < deadlineUs);
  }

  /** Gives each socket one turn while {@code mayContinue}. Returns whether all are empty. */
  private synchronized boolean readSockets(BooleanSupplier mayContinue) {
    long token = latestToken;
    long pollUs = getMonotonicUs();
    BitSet unread = UdpSocket.awaitReadable(sockets, 0);
    for (int turn = 0;
        turn < sockets.size() && storeBatch() && mayContinue.getAsBoolean();
        turn++) {
      if (unread.get(nextSocketIndex) && receiveDatagrams(nextSocketIndex)) {
        unread.clear(nextSocketIndex);
      }
      nextSocketIndex = (nextSocketIndex + 1) % sockets.size();
    }
    long nowUs = getMonotonicUs();
    boolean isDrained = unread.isEmpty() && batchIndex == batchSize;
    if (isDrained) {
      drainedToken = token;
      lastDrainUs = pollUs;
    }
    if (nowUs >= blockDeadlineUs && queueBlock()) {
      blockDeadlineUs = getIntervalEndUs(nowUs);
    }
    return isDrained;
  }

  /** Returns the first multiple of {@link #BLOCK_INTERVAL_MS} after {@code timeUs}. */
  static long getIntervalEndUs(long timeUs) {
    long intervalUs = 1000L * BLOCK_INTERVAL_MS;
    return timeUs - Math.floorMod(timeUs, intervalUs) + intervalUs;
  }

  /** Returns the datagrams that the sockets dropped, or null if the kernel does not report it. */
  @Nullable Long readDropCount() {
    long count = 0;
    for (UdpSocket socket : sockets) {
      Long socketCount = socket.readDropCount();
      if (socketCount == null) {
        return null;
      }
      count += socketCount;
    }
    if (count > 0 && !hasWarnedOfDrops) {
      hasWarnedOfDrops = true;
      LOGGER.warn(
          "the kernel has dropped {} datagrams at the sockets; give the relay more CPU, or raise net.core.rmem_max",
          count);
    }
    return count;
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
    for (UdpSocket socket : sockets) {
      socket.close();
    }
  }

  /** Returns whether the socket is empty. */
  private boolean receiveDatagrams(int socketIndex) {
    batchCollectorPort = collectorPorts.get(socketIndex);
    for (int count = 0; count < MAX_BATCHES_PER_SOCKET_TURN; count++) {
      batchIndex = 0;
      batchSize = batch.receiveFrom(sockets.get(socketIndex));
      if (!storeBatch()) {
        return false;
      } else if (batchSize < DatagramBatch.CAPACITY) {
        return true;
      }
    }
    return false;
  }

  /** Copies the rest of the batch into blocks. Returns false if the queue stays full. */
  private boolean storeBatch() {
    while (batchIndex < batchSize) {
      if (!block.hasRoom() && !queueBlock()) {
        return false;
      }
      for (long arrivalUs = getMonotonicUs();
          batchIndex < batchSize && block.hasRoom();
          batchIndex++) {
        block.add(
            arrivalUs,
            batch.getSourceHigh(batchIndex),
            batch.getSourceLow(batchIndex),
            batch.getSourcePort(batchIndex),
            batchCollectorPort,
            batch.getPayload(batchIndex));
      }
    }
    return true;
  }

  private boolean queueBlock() {
    block.seal(getMonotonicUs());
    if (!filledBlocks.offer(block)) {
      return false;
    }
    DatagramBlock recycled = emptyBlocks.pollFirst();
    block = recycled != null ? recycled : new DatagramBlock();
    block.setLeaseToken(drainedToken);
    block.setEarliestArrivalUs(lastDrainUs);
    return true;
  }

  /**
   * The kernel limits each socket's buffer, so several sockets share the port. Linux assigns each
   * exporter to one of them, which keeps its datagrams in order.
   */
  private void bindSockets(Endpoint endpoint, int bufferBytes) throws IOException {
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
      try (UdpSocket probe = UdpSocket.bind(address, SOCKET_BUFFER_BYTES, false)) {
        address = new InetSocketAddress(address.getAddress(), probe.getPort());
        socketCount =
            Math.min(MAX_SOCKETS_PER_ENDPOINT, Math.ceilDiv(bufferBytes, probe.getBufferBytes()));
      }
      for (int index = 0; index < socketCount; index++) {
        sockets.add(UdpSocket.bind(address, SOCKET_BUFFER_BYTES, true));
        collectorPorts.add(endpoint.port());
      }
    } catch (IOException failure) {
      throw new IOException(
          "cannot listen on UDP " + endpoint + ": " + failure.getMessage(), failure);
    }
    endpoints.add(new Endpoint(endpoint.host(), address.getPort()));
  }
}
