package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.forwarding.RegionSet;
import java.util.List;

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

  /**
   * No batch: the routes so far are those of a backup, and are unknown until a feed states them.
   */
  record Restore() implements RoutePayload {}

  /** Like {@link Restore}, but a switch that is unknown in the backup needs its whole table. */
  record RestoreKeepingUnknown() implements RoutePayload {}

  /** No batch: the feed of {@code regions} expires at {@code fromMs}, or is awaited again. */
  record Expiry(RegionSet regions, long fromMs, boolean isExpired) implements RoutePayload {}

  /** No batch: see {@link io.waveline.fabric.forwarding.RoutingHistory#assignFeeds}. */
  record AssignFeeds(
      ContentHash previousTopologyHash,
      ContentHash topologyHash,
      long fromMs,
      boolean hasRegionalFeeds)
      implements RoutePayload {}

  /** Returns the blobs that are needed to apply this payload. */
  default List<ContentHash> listBlobs() {
    return switch (this) {
      case Stored stored -> List.of(stored.hash());
      case AssignFeeds assign -> List.of(assign.previousTopologyHash(), assign.topologyHash());
      default -> List.of();
    };
  }

  default void writeTo(BinaryWriter writer) {
    switch (this) {
      case Empty _ -> writer.writeByte(0);
      case Inline inline -> writer.writeByte(1).writeBytes(inline.encodedBatch());
      case Stored stored -> stored.hash().writeTo(writer.writeByte(2));
      case MoveUpdates move ->
          writer.writeByte(5).writeLong(move.limitMs()).writeLong(move.timeMs());
      case Expiry expiry -> {
        expiry.regions().writeTo(writer.writeByte(6));
        writer.writeLong(expiry.fromMs()).writeBoolean(expiry.isExpired());
      }
      case AssignFeeds assign -> {
        assign.previousTopologyHash().writeTo(writer.writeByte(7));
        assign.topologyHash().writeTo(writer);
        writer.writeLong(assign.fromMs()).writeBoolean(assign.hasRegionalFeeds());
      }
      case Restore _ -> writer.writeByte(4);
      case RestoreKeepingUnknown _ -> writer.writeByte(8);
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
      case 6 -> new Expiry(RegionSet.readFrom(reader), reader.readLong(), reader.readBoolean());
      case 7 ->
          new AssignFeeds(
              ContentHash.readFrom(reader),
              ContentHash.readFrom(reader),
              reader.readLong(),
              reader.readBoolean());
      case 8 -> new RestoreKeepingUnknown();
      default -> throw new InvalidInputException("unknown route payload kind " + kind);
    };
  }
}
