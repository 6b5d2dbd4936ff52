package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.fabric.hashing.LearnedHashes;

/**
 * The learned hashes by which a window's flows are traced.
 *
 * @param labelStride the interfaces of one in this many flows are compared with {@code hashes}
 */
public record HashQuery(LearnedHashes hashes, int labelStride) {
  void writeTo(BinaryWriter writer) {
    BinaryWriter models = new BinaryWriter();
    hashes.writeTo(models);
    writer.writeBytes(Compression.compress(models.toByteArray())).writeVarLong(labelStride);
  }

  static HashQuery readFrom(BinaryReader reader) {
    return new HashQuery(
        LearnedHashes.readFrom(new BinaryReader(Compression.decompress(reader.readBytes()))),
        reader.readVarInt());
  }
}
