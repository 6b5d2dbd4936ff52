package io.waveline.storage.segment;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;

/**
 * The name of a segment.
 *
 * @param windowStartMs decides when the segment expires
 * @param originId the member that sealed the segment, which decides where its copies belong
 */
public record SegmentId(SegmentKind kind, long windowStartMs, int originId, ContentHash hash) {
  /** What decides the holders of a segment. */
  record Origin(SegmentKind kind, int memberId) {}

  static SegmentId readFrom(BinaryReader reader) {
    return new SegmentId(
        SegmentKind.readFrom(reader),
        reader.readLong(),
        reader.readInt(),
        ContentHash.readFrom(reader));
  }

  /** Returns whether a holder's {@code stored} bytes are undamaged. */
  boolean isIntact(byte[] stored) {
    return kind == SegmentKind.CODED_DATA
        ? SegmentFragment.isIntact(stored)
        : ContentHash.of(stored).equals(hash);
  }

  Origin getOrigin() {
    return new Origin(kind, originId);
  }

  SegmentId withKind(SegmentKind newKind) {
    return new SegmentId(newKind, windowStartMs, originId, hash);
  }

  BinaryWriter writeTo(BinaryWriter writer) {
    kind.writeTo(writer);
    hash.writeTo(writer.writeLong(windowStartMs).writeInt(originId));
    return writer;
  }
}
