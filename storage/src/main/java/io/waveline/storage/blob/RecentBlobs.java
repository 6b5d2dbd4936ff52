package io.waveline.storage.blob;

import io.waveline.common.ContentHash;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** The latest blobs that this node has dispersed, of which its disk has only a fragment. */
final class RecentBlobs {
  private static final long MAX_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

  /** Two blobs for the last committed window, and for each of three later ones. */
  private static final int MAX_COUNT = 8;

  private final SequencedMap<ContentHash, byte[]> blobs = new LinkedHashMap<>();

  void putBlob(ContentHash hash, byte[] blob) {
    blobs.putLast(hash, blob);
    while (blobs.size() > MAX_COUNT
        || blobs.values().stream().mapToLong(content -> content.length).sum() > MAX_BYTES) {
      blobs.pollFirstEntry();
    }
  }

  Optional<byte[]> findBlob(ContentHash hash) {
    return Optional.ofNullable(blobs.get(hash));
  }
}
