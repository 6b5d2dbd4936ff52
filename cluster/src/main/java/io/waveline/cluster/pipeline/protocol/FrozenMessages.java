package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The answer of one or more owners to a freeze.
 *
 * @param hasShedBatches whether a batch of the window got a receipt and was dropped
 */
public record FrozenMessages(List<WindowManifest.Part> parts, boolean hasShedBatches) {
  public byte[] encode() {
    BinaryWriter encodedParts = new BinaryWriter();
    parts.forEach(part -> part.writeTo(encodedParts));
    return new BinaryWriter()
        .writeBoolean(hasShedBatches)
        .writeBytes(encodedParts.toByteArray())
        .toByteArray();
  }

  /** Decodes and joins concatenated answers. */
  public static FrozenMessages decodeAll(byte[] answers) {
    List<WindowManifest.Part> parts = new ArrayList<>();
    boolean hasShedBatches = false;
    for (BinaryReader reader = new BinaryReader(answers); reader.getRemaining() > 0; ) {
      hasShedBatches |= reader.readBoolean();
      parts.addAll(WindowManifest.Part.readAll(new BinaryReader(reader.readBytes())));
    }
    return new FrozenMessages(parts, hasShedBatches);
  }
}
