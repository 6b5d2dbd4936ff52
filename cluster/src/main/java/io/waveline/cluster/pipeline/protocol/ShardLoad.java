package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * A shard's recent load per window.
 *
 * @param workUs its share, by bytes, of its owner's working time
 * @param nearestNodeIndex a node of the assignment in its main sender's site, or {@code NO_NODE}
 */
public record ShardLoad(long byteCount, long workUs, int nearestNodeIndex) {
  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(byteCount).writeVarLong(workUs).writeSignedVarLong(nearestNodeIndex);
  }

  public static ShardLoad readFrom(BinaryReader reader) {
    return new ShardLoad(
        reader.readVarLong(), reader.readVarLong(), (int) reader.readSignedVarLong());
  }
}
