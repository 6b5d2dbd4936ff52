package io.waveline.benchmarks;

import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import io.waveline.protocol.client.DatagramBlock;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Runs a source on its own thread, up to a bounded amount ahead of the reader. That separates the
 * simulator's CPU time from the sender's, and lets a surge draw on what was generated before it.
 */
final class GeneratedSource implements DatagramSource {
  /** Bounds how long a sparse stream waits for its block to fill. */
  private static final long MAX_BLOCK_SPAN_US = 1_000_000;

  /** Follows the reader's progress. */
  interface ReadListener {
    /** {@code isStarved} tells whether the reader had to wait for the block that starts then. */
    void onBlockRead(long captureTimeUs, boolean isStarved);
  }

  private final DatagramSource source;
  private final BlockingQueue<DatagramBlock> filledBlocks;
  private final BlockingQueue<DatagramBlock> emptyBlocks;
  private final CountDownLatch prefilled = new CountDownLatch(1);
  private final ReadListener listener;
  private DatagramBlock block = new DatagramBlock();
  private volatile long starvedNs;

  GeneratedSource(DatagramSource source, long lookaheadBytes, ReadListener listener) {
    this.source = source;
    this.listener = listener;
    int blockCount = Math.clamp(lookaheadBytes / DatagramBlock.CAPACITY_BYTES, 2, 1 << 20);
    filledBlocks = new ArrayBlockingQueue<>(blockCount);
    emptyBlocks = new ArrayBlockingQueue<>(blockCount);
  }

  /** Generates the whole stream; the generator thread calls it once. */
  void generate() throws IOException, InterruptedException {
    try {
      Datagram datagram = source.readNext();
      do {
        DatagramBlock recycled = emptyBlocks.poll();
        DatagramBlock target = recycled != null ? recycled : new DatagramBlock();
        long limitUs = datagram == null ? 0 : datagram.captureTimeUs + MAX_BLOCK_SPAN_US;
        while (datagram != null && datagram.captureTimeUs < limitUs && target.hasRoom()) {
          target.add(datagram);
          datagram = source.readNext();
        }
        target.seal(datagram == null ? Long.MAX_VALUE : datagram.captureTimeUs);
        if (!filledBlocks.offer(target)) {
          prefilled.countDown();
          filledBlocks.put(target);
        }
      } while (datagram != null);
    } finally {
      prefilled.countDown();
    }
  }

  void awaitPrefill() throws InterruptedException {
    prefilled.await();
  }

  /** Returns how long the reader has waited for the generator. */
  long getStarvedNs() {
    return starvedNs;
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the reader writes starvedNs.
  public @Nullable Datagram readNext() throws IOException {
    Datagram datagram = block.readNext();
    while (datagram == null && block.getEndUs() != Long.MAX_VALUE) {
      long reachedUs = block.getEndUs();
      boolean isStarved = filledBlocks.isEmpty();
      var _ = emptyBlocks.offer(block);
      long startNs = System.nanoTime();
      try {
        block = filledBlocks.take();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the generator");
      }
      starvedNs += System.nanoTime() - startNs;
      if (reachedUs > 0) {
        listener.onBlockRead(reachedUs, isStarved);
      }
      datagram = block.readNext();
    }
    return datagram;
  }
}
