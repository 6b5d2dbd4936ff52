package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/** The reply of one link partition: the rows that it returns, and the body for its round. */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
public record LinkReply(byte[] rows, byte[] body) {
  public static List<LinkReply> decodeAll(List<byte[]> messages) {
    return messages.stream()
        .map(BinaryReader::new)
        .map(reader -> new LinkReply(reader.readBytes(), reader.readBytes()))
        .toList();
  }

  byte[] encode() {
    return new BinaryWriter(rows.length + body.length + 2 * Long.BYTES)
        .writeBytes(rows)
        .writeBytes(body)
        .toByteArray();
  }
}
