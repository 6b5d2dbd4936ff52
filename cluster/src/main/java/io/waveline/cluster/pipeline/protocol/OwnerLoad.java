package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * What one window cost an owner.
 *
 * @param workMs the time that its workers need at their present speed, summed over its cores, or 0
 *     if unknown
 */
public record OwnerLoad(int memberId, long workMs, List<Shard> shards) {
  /** The size of a shard's messages, and the sender of most of them. */
  public record Shard(int index, long byteCount, long mainSenderId) {}

  public BinaryWriter writeTo(BinaryWriter writer) {
    return writer
        .writeVarLong(memberId)
        .writeVarLong(workMs)
        .writeList(
            shards,
            (shard, _) ->
                writer
                    .writeVarLong(shard.index())
                    .writeVarLong(shard.byteCount())
                    .writeLong(shard.mainSenderId()));
  }

  public static OwnerLoad readFrom(BinaryReader reader) {
    return new OwnerLoad(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readList(
            _ -> new Shard(reader.readVarInt(), reader.readVarLong(), reader.readLong())));
  }
}
