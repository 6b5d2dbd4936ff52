package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/** A window's step threw on some node, or that node's process ended while computing it. */
public record StepFailure(long attempt, long windowStartMs, String reason, boolean endedProcess) {
  static StepFailure readFrom(BinaryReader reader) {
    return new StepFailure(
        reader.readVarLong(), reader.readLong(), reader.readString(), reader.readBoolean());
  }

  BinaryWriter writeTo(BinaryWriter writer) {
    return writer
        .writeVarLong(attempt)
        .writeLong(windowStartMs)
        .writeString(reason)
        .writeBoolean(endedProcess);
  }
}
