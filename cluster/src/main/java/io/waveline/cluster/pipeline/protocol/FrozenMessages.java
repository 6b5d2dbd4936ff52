package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The answer of one or more owners to a freeze.
 *
 * @param batchHashes see {@link WindowManifest#batchHashes}
 */
public record FrozenMessages(List<WindowManifest.Part> parts, List<Long> batchHashes) {
  public byte[] encode() {
    BinaryWriter encodedParts = new BinaryWriter();
    parts.forEach(part -> part.writeTo(encodedParts));
    return new BinaryWriter()
        .writeList(batchHashes, (hash, writer) -> writer.writeLong(hash))
        .writeBytes(encodedParts.toByteArray())
        .toByteArray();
  }

  /** Decodes and joins concatenated answers. */
  public static FrozenMessages decodeAll(byte[] answers) {
    List<WindowManifest.Part> parts = new ArrayList<>();
    List<Long> batchHashes = new ArrayList<>();
    for (BinaryReader reader = new BinaryReader(answers); reader.getRemaining() > 0; ) {
      batchHashes.addAll(reader.readList(BinaryReader::readLong));
      parts.addAll(WindowManifest.Part.readAll(new BinaryReader(reader.readBytes())));
    }
    return new FrozenMessages(
        parts, batchHashes.stream().limit(WindowManifest.MAX_BATCH_HASH_COUNT).toList());
  }
}
