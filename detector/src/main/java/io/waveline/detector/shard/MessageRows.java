package io.waveline.detector.shard;

/** The rows of one message in a chunk. An instance is reused for later chunks. */
final class MessageRows {
  int firstRow;
  int endRow;

  /** The exporting switch, or {@code Topology.NONE}. */
  int exporter;

  long exportUs;
  boolean isSflow;
}
