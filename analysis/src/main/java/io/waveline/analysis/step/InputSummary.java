package io.waveline.analysis.step;

import io.waveline.analysis.coverage.RemoteRecords;
import io.waveline.analysis.coverage.StreamKey;
import io.waveline.analysis.coverage.StreamTally;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Which messages a set of workers counted.
 *
 * @param messageDigest the sum of the messages' content hashes, in which order cannot matter
 * @param tallies sorted by stream
 * @param sflowDatagrams the counted ones and the late copies of each stream, in sequence order
 */
record InputSummary(
    ContentHash messageDigest,
    List<StreamTally> tallies,
    SortedMap<StreamKey, List<SflowDatagram>> sflowDatagrams,
    RejectedMessages rejected,
    RemoteRecords remoteRecords) {
  static InputSummary merge(List<InputSummary> parts) {
    SortedMap<StreamKey, List<SflowDatagram>> sflowDatagrams = new TreeMap<>();
    RejectedMessages rejected = new RejectedMessages();
    RemoteRecords remoteRecords = new RemoteRecords();
    for (InputSummary part : parts) {
      remoteRecords.addAll(part.remoteRecords);
      sflowDatagrams.putAll(part.sflowDatagrams);
      rejected.addAll(part.rejected);
    }
    return new InputSummary(
        new ContentHash(
            parts.stream().mapToLong(part -> part.messageDigest.high()).sum(),
            parts.stream().mapToLong(part -> part.messageDigest.low()).sum()),
        parts.stream()
            .flatMap(part -> part.tallies.stream())
            .sorted(Comparator.comparing(StreamTally::getKey))
            .toList(),
        sflowDatagrams,
        rejected,
        remoteRecords);
  }

  static InputSummary readFrom(BinaryReader reader) {
    SortedMap<StreamKey, List<SflowDatagram>> sflowDatagrams = new TreeMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      sflowDatagrams.put(StreamKey.readFrom(reader), SflowDatagram.readAll(reader));
    }
    return new InputSummary(
        ContentHash.readFrom(reader),
        reader.readList(StreamTally::readFrom),
        sflowDatagrams,
        RejectedMessages.readFrom(reader),
        RemoteRecords.readFrom(reader));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        sflowDatagrams.entrySet(),
        (entry, _) -> {
          entry.getKey().writeTo(writer);
          SflowDatagram.writeAll(entry.getValue(), writer);
        });
    messageDigest.writeTo(writer);
    writer.writeList(tallies, StreamTally::writeTo);
    rejected.writeTo(writer);
    remoteRecords.writeTo(writer);
  }
}
