package io.waveline.storage.segment;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/** A segment that a node holds, and the index of its fragment or {@link #NO_FRAGMENT}. */
record ListedCopy(SegmentId id, int fragmentIndex) {
  static final int NO_FRAGMENT = -1;

  static ListedCopy readFrom(BinaryReader reader) {
    return new ListedCopy(SegmentId.readFrom(reader), reader.readVarInt() + NO_FRAGMENT);
  }

  void writeTo(BinaryWriter writer) {
    id.writeTo(writer).writeVarLong((long) fragmentIndex - NO_FRAGMENT);
  }
}
