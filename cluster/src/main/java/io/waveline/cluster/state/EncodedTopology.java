package io.waveline.cluster.state;

import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import io.waveline.storage.blob.BlobStore;

/** A topology, its blob and the hash by which the control log names it. */
public record EncodedTopology(Topology topology, byte[] blob, ContentHash blobHash) {
  /** Encodes {@code topology}, which takes too long for the event loop. */
  public static EncodedTopology of(Topology topology) {
    byte[] blob = Compression.compress(topology.encode());
    if (blob.length > BlobStore.MAX_BYTES) {
      throw new InvalidInputException(
          "the encoded topology has %d bytes; the limit is %d"
              .formatted(blob.length, BlobStore.MAX_BYTES));
    }
    return new EncodedTopology(topology, blob, ContentHash.of(blob));
  }
}
