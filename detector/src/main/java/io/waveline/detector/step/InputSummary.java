package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.coverage.RemoteRecords;
import io.waveline.coverage.StreamTally;
import java.util.Comparator;
import java.util.List;

/**
 * Which messages a set of workers counted.
 *
 * @param messageDigest the sum of the messages' content hashes, in which order cannot matter
 * @param tallies sorted by stream
 * @param changedAgents the sFlow agents that have a datagram in the window
 */
record InputSummary(
    ContentHash messageDigest,
    List<StreamTally> tallies,
    SflowHistory changedAgents,
    RejectedMessages rejected,
    RemoteRecords remoteRecords) {
  static InputSummary merge(List<InputSummary> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    SflowHistory changedAgents = new SflowHistory();
    RejectedMessages rejected = new RejectedMessages();
    RemoteRecords remoteRecords = new RemoteRecords();
    for (InputSummary part : parts) {
      remoteRecords.addAll(part.remoteRecords);
      changedAgents.putAll(part.changedAgents);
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
        changedAgents,
        rejected,
        remoteRecords);
  }

  static InputSummary readFrom(BinaryReader reader) {
    return new InputSummary(
        ContentHash.readFrom(reader),
        reader.readList(StreamTally::readFrom),
        SflowHistory.readFrom(reader, _ -> true),
        RejectedMessages.readFrom(reader),
        RemoteRecords.readFrom(reader));
  }

  void writeTo(BinaryWriter writer) {
    messageDigest.writeTo(writer);
    writer.writeList(tallies, StreamTally::writeTo);
    changedAgents.writeTo(writer);
    rejected.writeTo(writer);
    remoteRecords.writeTo(writer);
  }
}
