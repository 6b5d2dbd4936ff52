package io.waveline.cluster.pipeline.checkpoint;

import static io.waveline.cluster.checkpoint.CheckpointMessages.decodeHash;

import io.waveline.cluster.checkpoint.Checkpoints.PartEntry;
import io.waveline.cluster.checkpoint.Checkpoints.PartitionBlob;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.storage.blob.BlobStore;
import io.waveline.storage.segment.SegmentContent;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Checkpoint.PartId;
import io.waveline.window.checkpoint.Checkpoint.PartKind;
import java.util.List;
import java.util.Optional;

/**
 * The content of a checkpoint's blobs. Each is a compressed {@link Checkpoint} of some sections.
 */
public final class CheckpointBlobs {
  private CheckpointBlobs() {}

  /** Returns the sections of all {@code blobs}, or nothing for the input of a first window. */
  public static Optional<Checkpoint> joinBlobs(List<byte[]> blobs) {
    return blobs.stream()
        .map(Compression::decompress)
        .filter(encoded -> encoded.length > 0)
        .map(Checkpoint::decode)
        .reduce(Checkpoint::putAll);
  }

  static SegmentContent encodeBlob(Checkpoint checkpoint, int threadCount) {
    byte[] encoded = checkpoint.encode();
    if (encoded.length > BlobStore.MAX_BYTES) {
      throw new IllegalStateException(
          "the checkpoint has %d bytes; the limit is %d"
              .formatted(encoded.length, BlobStore.MAX_BYTES));
    }
    return SegmentContent.of(List.of(Compression.compress(encoded, threadCount)));
  }

  static PartId getPartId(PartEntry entry) {
    return new PartId(entry.getIsPod() ? PartKind.POD : PartKind.EXPORTERS, entry.getIndex());
  }

  /** Throws unless {@code checkpoint} has each part of {@code blob}, with the listed hash. */
  static void verifyParts(Checkpoint checkpoint, PartitionBlob blob) {
    for (PartEntry entry : blob.getPartsList()) {
      ContentHash expected = decodeHash(entry.getHash());
      ContentHash actual = checkpoint.hashPart(getPartId(entry)).orElse(null);
      if (!expected.equals(actual)) {
        throw new IllegalStateException(
            "%s in blob %s has hash %s, but the checkpoint manifest lists %s"
                .formatted(getPartId(entry), decodeHash(blob.getHash()), actual, expected));
      }
    }
  }
}
