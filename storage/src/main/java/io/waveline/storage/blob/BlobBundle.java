package io.waveline.storage.blob;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The blobs of one replication, encoded together and cut into pieces that travel one by one. */
record BlobBundle(Map<ContentHash, byte[]> blobs, List<byte[]> pieces) {
  /** Each level of the tree adds the time to send this much to each child. */
  static final int PIECE_BYTES = 256 << 10;

  static BlobBundle of(List<byte[]> contents) {
    Map<ContentHash, byte[]> blobs = new LinkedHashMap<>();
    contents.forEach(content -> blobs.put(ContentHash.of(content), content));
    return new BlobBundle(blobs, encodePieces(blobs));
  }

  /** Returns at least one piece. */
  private static List<byte[]> encodePieces(Map<ContentHash, byte[]> blobs) {
    List<byte[]> parts = new ArrayList<>();
    parts.add(new BinaryWriter().writeVarLong(blobs.size()).toByteArray());
    blobs.forEach(
        (hash, content) -> {
          parts.add(
              new BinaryWriter().writeLong(hash.low()).writeVarLong(content.length).toByteArray());
          parts.add(content);
        });
    Cursor cursor = new Cursor(parts);
    List<byte[]> pieces = new ArrayList<>();
    while (cursor.remainingBytes > 0) {
      pieces.add(cursor.readRaw((int) Math.min(PIECE_BYTES, cursor.remainingBytes)));
    }
    return pieces;
  }

  static Map<ContentHash, byte[]> decodePieces(List<byte[]> pieces) {
    Cursor cursor = new Cursor(pieces);
    Map<ContentHash, byte[]> blobs = new LinkedHashMap<>();
    for (int remaining = cursor.readVarInt(); remaining > 0; remaining--) {
      long checksum = new BinaryReader(cursor.readRaw(Long.BYTES)).readLong();
      byte[] content = cursor.readRaw(cursor.readVarInt());
      ContentHash hash = ContentHash.of(content);
      if (hash.low() != checksum) {
        throw new InvalidInputException("a pushed blob does not match its hash");
      }
      blobs.put(hash, content);
    }
    return blobs;
  }

  /** Reads the concatenation of arrays, so that each byte is copied only once. */
  private static final class Cursor {
    private final Iterator<byte[]> parts;
    private ByteBuffer part = ByteBuffer.allocate(0);
    private long remainingBytes;

    Cursor(List<byte[]> parts) {
      this.parts = parts.iterator();
      remainingBytes = parts.stream().mapToLong(bytes -> bytes.length).sum();
    }

    byte[] readRaw(int length) {
      if (length > remainingBytes) {
        throw new InvalidInputException(
            "truncated blob bundle: expected %d bytes, found %d".formatted(length, remainingBytes));
      }
      remainingBytes -= length;
      byte[] bytes = new byte[length];
      for (int offset = 0; offset < length; ) {
        part = part.hasRemaining() ? part : ByteBuffer.wrap(parts.next());
        int count = Math.min(part.remaining(), length - offset);
        part.get(bytes, offset, count);
        offset += count;
      }
      return bytes;
    }

    int readVarInt() {
      BinaryWriter encoded = new BinaryWriter();
      byte next;
      do {
        next = readRaw(1)[0];
        encoded.writeByte(next);
      } while (next < 0);
      return new BinaryReader(encoded.toByteArray()).readVarInt();
    }
  }
}
