package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.fabric.Topology;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The blobs that describe the windows from {@code startMs} up to {@code endMs}, which have one
 * topology and one version of the settings.
 *
 * @param routeMarginMs how far the routes reach beyond each end of the span
 * @param openEventsHash the alarms and advisories that were open after the last window
 * @param byteCount the size of the blobs that the previous page does not have
 */
public record ArchivePage(
    long startMs,
    long endMs,
    long routeMarginMs,
    StoredTopology topology,
    ContentHash verdictsHash,
    ContentHash routesHash,
    ContentHash openEventsHash,
    long byteCount) {
  /**
   * The topology with the blob hash {@code hash}, as the blob of {@code baseHash} and a delta.
   *
   * @param deltaHash null if the base is the topology itself
   */
  public record StoredTopology(
      ContentHash hash, ContentHash baseHash, @Nullable ContentHash deltaHash) {
    public Topology loadTopology(Backup.BlobSource blobs) throws IOException {
      byte[] base = Compression.decompress(blobs.fetchBlob(baseHash));
      return Topology.decode(
          deltaHash == null ? base : Compression.decompressDelta(base, blobs.fetchBlob(deltaHash)));
    }
  }

  Stream<ContentHash> streamBlobs() {
    return Stream.concat(
        Stream.of(verdictsHash, routesHash, openEventsHash, topology.baseHash),
        Stream.ofNullable(topology.deltaHash));
  }

  void writeTo(BinaryWriter writer) {
    CommandCodec.writeJson(this, writer);
  }

  static ArchivePage readFrom(BinaryReader reader) {
    return CommandCodec.readJson(reader, ArchivePage.class);
  }
}
