package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;

/**
 * The encoded state of one partition between two windows.
 *
 * @param parts one for an exporter partition, or one for each pod of a link partition
 */
public record PartitionState(List<EncodedPartitions.Part> parts) {
  public static PartitionState decode(byte[] encoded) {
    return new PartitionState(
        new BinaryReader(encoded)
            .readList(reader -> EncodedPartitions.Part.of(reader.readBytes())));
  }

  public byte[] encode() {
    return new BinaryWriter(parts.stream().mapToInt(part -> part.bytes().length + 8).sum() + 8)
        .writeList(parts, (part, writer) -> writer.writeBytes(part.bytes()))
        .toByteArray();
  }

  /** Returns this partition's share of the hashes of {@link Localizer#createVerdict}. */
  public List<ContentHash> listHashes() {
    return parts.stream().map(EncodedPartitions.Part::hash).toList();
  }

  /** Returns this partition's input of the next window's {@link PartitionHost}. */
  public List<Checkpoint> decodeCheckpoints() {
    return parts.stream().map(part -> Checkpoint.decode(part.bytes())).toList();
  }
}
