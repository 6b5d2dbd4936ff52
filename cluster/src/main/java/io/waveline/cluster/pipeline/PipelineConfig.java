package io.waveline.cluster.pipeline;

import io.waveline.cluster.pipeline.node.StepFactory;
import io.waveline.runtime.Endpoint;
import io.waveline.storage.segment.CopyPolicy;
import io.waveline.storage.segment.Retention;

/**
 * The node-local settings of the data path.
 *
 * @param maxBufferedBytes the memory for messages of uncommitted windows, if the heap has that much
 * @param heapBytes the size of the heap
 */
public record PipelineConfig(
    Endpoint ingestListenAddress,
    long maxBufferedBytes,
    long heapBytes,
    Retention retention,
    CopyPolicy copyPolicy,
    StepFactory stepFactory) {
  /** Libraries, and the evidence of a window with the most candidates. */
  private static final long RESERVED_BYTES = 112 << 20;

  /** Topology, routes, checkpoints and the tables of a step. */
  private static final long RESERVED_BYTES_PER_LINK = 1_536;

  private static final long MIN_BUFFERED_BYTES = 4 << 20;

  /**
   * Returns the memory for messages with a topology of {@code linkCount} links. The analysis of a
   * message takes up to three times as much as the message.
   */
  long computeBufferLimit(int linkCount) {
    long freeBytes = heapBytes - RESERVED_BYTES - RESERVED_BYTES_PER_LINK * linkCount;
    return Math.min(maxBufferedBytes, Math.max(MIN_BUFFERED_BYTES, freeBytes / 4));
  }
}
