package io.waveline.connectors.kafka;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import java.util.Map;
import java.util.TreeMap;

/**
 * Offsets by partition, before which every record has a final status, and the templates after the
 * released datagrams.
 *
 * @param templates empty before the first datagram
 * @param senderId the sender for which the cluster need not wait once a successor has resumed, or 0
 * @param topicId the id of the topic that the offsets refer to, or empty if unknown
 * @param releasedUs the latest capture time that was forwarded, or 0 if unknown
 * @param exporters lets a successor accept the switches that a restored cluster lacks
 */
record ResumePoint(
    Map<Integer, Long> offsets,
    byte[] templates,
    long senderId,
    String topicId,
    long releasedUs,
    AcceptedExporters exporters) {
  static final ResumePoint NONE =
      new ResumePoint(Map.of(), new byte[0], 0, "", 0, AcceptedExporters.NONE);

  /** Earlier releases wrote and read only the fields up to the sender id. */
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
            .writeString(topicId)
            .writeLong(releasedUs)
            .writeRaw(exporters.encode())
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
    byte[] templates = reader.readBytes();
    long senderId = reader.readLong();
    return reader.getRemaining() == 0
        ? new ResumePoint(offsets, templates, senderId, "", 0, AcceptedExporters.NONE)
        : new ResumePoint(
            offsets,
            templates,
            senderId,
            reader.readString(),
            reader.readLong(),
            AcceptedExporters.readFrom(reader));
  }
}
