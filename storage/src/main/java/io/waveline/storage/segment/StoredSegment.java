package io.waveline.storage.segment;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/** A segment and the members that had synced it when it was stored. */
public record StoredSegment(SegmentId id, List<Integer> holderIds) {
  public static StoredSegment readFrom(BinaryReader reader) {
    return new StoredSegment(SegmentId.readFrom(reader), reader.readList(BinaryReader::readVarInt));
  }

  public void writeTo(BinaryWriter writer) {
    id.writeTo(writer).writeList(holderIds, (holderId, output) -> output.writeVarLong(holderId));
  }
}
