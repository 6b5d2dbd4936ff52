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
 * @param laterTemplates present from a reset of the offsets until its time is reached again
 * @param exporters lets a successor accept the switches that a restored cluster lacks
 */
record ResumePoint(
    Map<Integer, Long> offsets,
    byte[] templates,
    long senderId,
    String topicId,
    long releasedUs,
    LaterTemplates laterTemplates,
    AcceptedExporters exporters) {
  static final ResumePoint NONE =
      new ResumePoint(Map.of(), new byte[0], 0, "", 0, LaterTemplates.NONE, AcceptedExporters.NONE);

  /** Earlier releases wrote and read only the fields up to the sender id. */
  private static final int VERSION = 1;

  /** Returns the point from which a connector continues at {@code startOffsets}. */
  ResumePoint moveTo(Map<Integer, Long> startOffsets, String startTopicId) {
    boolean isContinued = startOffsets.entrySet().containsAll(offsets.entrySet());
    return new ResumePoint(
        startOffsets,
        templates,
        senderId,
        startTopicId,
        isContinued ? releasedUs : 0,
        isContinued || releasedUs <= laterTemplates.fromUs()
            ? laterTemplates
            : new LaterTemplates(releasedUs, templates),
        exporters);
  }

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
            .writeRaw(laterTemplates.encode())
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
    if (reader.getRemaining() == 0) {
      return new ResumePoint(
          offsets, templates, senderId, "", 0, LaterTemplates.NONE, AcceptedExporters.NONE);
    }
    String topicId = reader.readString();
    long releasedUs = reader.readLong();
    AcceptedExporters exporters = AcceptedExporters.readFrom(reader);
    LaterTemplates laterTemplates =
        reader.getRemaining() == 0 ? LaterTemplates.NONE : LaterTemplates.readFrom(reader);
    return new ResumePoint(
        offsets, templates, senderId, topicId, releasedUs, laterTemplates, exporters);
  }
}
