package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;

/**
 * Takes the model out of a window's first query, for workers that have been sent it before. It has
 * about a byte for each host, and is nearly all of that query.
 */
public final class QueryModels {
  private QueryModels() {}

  /** Returns {@code query} itself unless it is a first query with exactly {@code model}. */
  public static byte[] removeModel(byte[] query, byte[] model) {
    return replaceModel(query, model, new byte[0]);
  }

  /** Returns whether {@code query} is a result of {@link #removeModel} that lacks its model. */
  public static boolean lacksModel(byte[] query) {
    BinaryReader reader = new BinaryReader(query);
    return reader.readBoolean() && reader.readVarInt() == 0;
  }

  /** The inverse of {@link #removeModel}, also after {@link SflowQuery#selectSwitches}. */
  public static byte[] restoreModel(byte[] query, byte[] model) {
    return replaceModel(query, new byte[0], model);
  }

  private static byte[] replaceModel(byte[] query, byte[] expected, byte[] replacement) {
    BinaryReader reader = new BinaryReader(query);
    if (!reader.readBoolean() || !Arrays.equals(reader.readBytes(), expected)) {
      return query;
    }
    return new BinaryWriter()
        .writeBoolean(true)
        .writeBytes(replacement)
        .writeRaw(query, reader.getPosition(), reader.getRemaining())
        .toByteArray();
  }
}
