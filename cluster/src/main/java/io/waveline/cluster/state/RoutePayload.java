package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;

/** Where the control log keeps an encoded route batch. */
public sealed interface RoutePayload {
  /** The batch has only a watermark. */
  record Empty() implements RoutePayload {}

  /** The batch is small enough to be part of the log entry. */
  record Inline(byte[] encodedBatch) implements RoutePayload {}

  /** The batch is a blob. */
  record Stored(ContentHash hash) implements RoutePayload {}

  /** No batch: the history takes its watermark back to {@code timeMs}. */
  record Rewind(long timeMs) implements RoutePayload {}

  /** No batch: the history dates its updates after {@code limitMs} at {@code timeMs}. */
  record MoveUpdates(long limitMs, long timeMs) implements RoutePayload {}

  /** No batch: the routes so far are those of a backup, which full tables replace. */
  record Restore() implements RoutePayload {}

  default void writeTo(BinaryWriter writer) {
    switch (this) {
      case Empty _ -> writer.writeByte(0);
      case Inline inline -> writer.writeByte(1).writeBytes(inline.encodedBatch());
      case Stored stored -> stored.hash().writeTo(writer.writeByte(2));
      case MoveUpdates move ->
          writer.writeByte(5).writeLong(move.limitMs()).writeLong(move.timeMs());
      case Restore _ -> writer.writeByte(4);
      case Rewind rewind -> writer.writeByte(3).writeLong(rewind.timeMs());
    }
  }

  static RoutePayload readFrom(BinaryReader reader) {
    int kind = reader.readByte();
    return switch (kind) {
      case 0 -> new Empty();
      case 1 -> new Inline(reader.readBytes());
      case 2 -> new Stored(ContentHash.readFrom(reader));
      case 3 -> new Rewind(reader.readLong());
      case 4 -> new Restore();
      case 5 -> new MoveUpdates(reader.readLong(), reader.readLong());
      default -> throw new InvalidInputException("unknown route payload kind " + kind);
    };
  }
}
