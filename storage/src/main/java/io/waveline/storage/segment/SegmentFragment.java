package io.waveline.storage.segment;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.storage.erasure.ErasureCode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One holder's part of an erasure-coded segment. All parts have the segment's id, so each starts
 * with its own hash.
 */
@SuppressWarnings("ArrayRecordComponent")
record SegmentFragment(int index, int segmentLength, byte[] content) {
  static final int DATA_COUNT = 4;

  /** Survives as many lost disks as three copies. */
  static final int HOLDER_COUNT = DATA_COUNT + SegmentStore.COPY_COUNT - 1;

  static final int HASH_BYTES = 2 * Long.BYTES;

  /** The offset of the index, one byte, in the stored form. */
  static final int INDEX_OFFSET = HASH_BYTES;

  /** Returns the stored form of the fragments with these indexes. */
  static List<SegmentContent> encodeFragments(List<byte[]> segment, int... indexes) {
    int length = segment.stream().mapToInt(part -> part.length).sum();
    List<byte[]> contents = new ErasureCode(DATA_COUNT, length).encodeFragments(segment, indexes);
    return IntStream.range(0, indexes.length)
        .mapToObj(
            position ->
                new SegmentFragment(indexes[position], length, contents.get(position)).encode())
        .toList();
  }

  static boolean isIntact(byte[] stored) {
    return stored.length >= HASH_BYTES
        && ContentHash.readFrom(new BinaryReader(stored))
            .equals(ContentHash.of(stored, HASH_BYTES, stored.length - HASH_BYTES));
  }

  static SegmentFragment decode(byte[] stored) {
    BinaryReader reader = new BinaryReader(stored, HASH_BYTES, stored.length - HASH_BYTES);
    return new SegmentFragment(reader.readByte(), reader.readVarInt(), reader.readBytes());
  }

  private SegmentContent encode() {
    byte[] header =
        new BinaryWriter()
            .writeByte(index)
            .writeVarLong(segmentLength)
            .writeVarLong(content.length)
            .toByteArray();
    ContentHash hash = SegmentContent.computeHash(List.of(header, content));
    BinaryWriter encodedHash = new BinaryWriter(HASH_BYTES);
    hash.writeTo(encodedHash);
    List<byte[]> parts = List.of(encodedHash.getBuffer(), header, content);
    return new SegmentContent(parts, hash, SegmentContent.computeChecksum(parts));
  }
}
