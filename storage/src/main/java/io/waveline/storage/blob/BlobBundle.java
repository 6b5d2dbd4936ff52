package io.waveline.storage.blob;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The blobs of one replication, encoded together and cut into pieces that travel one by one. */
final class BlobBundle {
  /** Each level of the tree adds the time to send this much to each child. */
  static final int PIECE_BYTES = 256 << 10;

  private BlobBundle() {}

  static Map<ContentHash, byte[]> indexByHash(List<byte[]> contents) {
    Map<ContentHash, byte[]> blobs = new LinkedHashMap<>();
    contents.forEach(content -> blobs.put(ContentHash.of(content), content));
    return blobs;
  }

  /** Returns at least one piece. */
  static List<byte[]> encodePieces(Map<ContentHash, byte[]> blobs) {
    BinaryWriter writer =
        new BinaryWriter(blobs.values().stream().mapToInt(content -> content.length + 32).sum())
            .writeList(
                blobs.entrySet(),
                (blob, output) ->
                    output.writeLong(blob.getKey().low()).writeBytes(blob.getValue()));
    List<byte[]> pieces = new ArrayList<>();
    for (int offset = 0; offset < writer.size(); offset += PIECE_BYTES) {
      pieces.add(
          Arrays.copyOfRange(
              writer.getBuffer(), offset, Math.min(writer.size(), offset + PIECE_BYTES)));
    }
    return pieces;
  }

  static Map<ContentHash, byte[]> decodePieces(List<byte[]> pieces) {
    BinaryWriter joined = new BinaryWriter(pieces.stream().mapToInt(piece -> piece.length).sum());
    pieces.forEach(joined::writeRaw);
    BinaryReader reader = new BinaryReader(joined.getBuffer());
    Map<ContentHash, byte[]> blobs = new LinkedHashMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      long checksum = reader.readLong();
      byte[] content = reader.readBytes();
      ContentHash hash = ContentHash.of(content);
      if (hash.low() != checksum) {
        throw new InvalidInputException("a pushed blob does not match its hash");
      }
      blobs.put(hash, content);
    }
    return blobs;
  }
}
