package io.waveline.cluster.pipeline.reducer;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * A reducer's answer to the localizer.
 *
 * @param workMs the time from when the reducer had all inputs of the request until its answer
 * @param content an encoded {@link PartitionBundle}, or the receipt of the stored state
 */
@SuppressWarnings("ArrayRecordComponent") // Answers are never compared.
public record ReducerAnswer(long workMs, byte[] content) {
  static final ReducerAnswer EMPTY = new ReducerAnswer(0, new byte[0]);

  byte[] encode() {
    return new BinaryWriter(content.length + 16)
        .writeVarLong(workMs)
        .writeBytes(content)
        .toByteArray();
  }

  static ReducerAnswer decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    return new ReducerAnswer(reader.readVarLong(), reader.readBytes());
  }
}
