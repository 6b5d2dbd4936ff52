package io.waveline.connectors.kafka;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import java.util.Map;
import java.util.TreeMap;

/**
 * Offsets by partition, before which every record has a final status, and the templates at exactly
 * those offsets.
 *
 * @param templates empty before the first datagram
 * @param senderId the sender for which the cluster need not wait once a successor has resumed, or 0
 */
record ResumePoint(Map<Integer, Long> offsets, byte[] templates, long senderId) {
  private static final int VERSION = 1;

  byte[] encode() {
    return Compression.compress(
        new BinaryWriter()
            .writeByte(VERSION)
            .writeList(
                offsets.entrySet(),
                (entry, writer) ->
                    writer.writeVarLong(entry.getKey()).writeVarLong(entry.getValue()))
            .writeBytes(templates)
            .writeLong(senderId)
            .toByteArray());
  }

  static ResumePoint decode(byte[] encoded) {
    BinaryReader reader =
        new BinaryReader(Compression.decompress(encoded))
            .requireVersion("Kafka connector state", VERSION);
    Map<Integer, Long> offsets = new TreeMap<>();
    reader
        .readList(_ -> Map.entry(reader.readVarInt(), reader.readVarLong()))
        .forEach(entry -> offsets.put(entry.getKey(), entry.getValue()));
    return new ResumePoint(offsets, reader.readBytes(), reader.readLong());
  }
}
