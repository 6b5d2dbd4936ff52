package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.coverage.RemoteRecords;
import io.waveline.coverage.StreamTally;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Which messages a set of workers counted.
 *
 * @param messageDigest the sum of the messages' content hashes, in which order cannot matter
 * @param encodedTallies each worker's list of tallies, sorted by stream. Only the localizer decodes
 *     them
 * @param changedAgents the sFlow agents that have a datagram in the window
 */
record InputSummary(
    ContentHash messageDigest,
    List<byte[]> encodedTallies,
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
            .flatMap(part -> part.encodedTallies.stream())
            .sorted(Arrays::compare)
            .toList(),
        changedAgents,
        rejected,
        remoteRecords);
  }

  static List<byte[]> encodeTallies(List<StreamTally> tallies) {
    return tallies.isEmpty()
        ? List.of()
        : List.of(new BinaryWriter().writeList(tallies, StreamTally::writeTo).toByteArray());
  }

  /** Returns all tallies, sorted by stream. */
  List<StreamTally> decodeTallies(Parallelism parallelism) {
    List<StreamTally> tallies = new ArrayList<>();
    parallelism
        .mapElements(
            encodedTallies, encoded -> new BinaryReader(encoded).readList(StreamTally::readFrom))
        .forEach(tallies::addAll);
    tallies.sort((left, right) -> left.getKey().compareTo(right.getKey()));
    return tallies;
  }

  static InputSummary readFrom(BinaryReader reader) {
    return new InputSummary(
        ContentHash.readFrom(reader),
        reader.readList(BinaryReader::readBytes),
        SflowHistory.readFrom(reader, _ -> true),
        RejectedMessages.readFrom(reader),
        RemoteRecords.readFrom(reader));
  }

  /** Writes a summary for the localizer, and the input of each {@link ExporterPartition}. */
  void writeParts(
      Topology topology,
      PartitionLayout layout,
      BinaryWriter localizerPart,
      List<BinaryWriter> exporterParts) {
    new InputSummary(messageDigest, encodedTallies, new SflowHistory(), rejected, remoteRecords)
        .writeTo(localizerPart);
    List<SflowHistory> agents = changedAgents.splitByPartition(topology, layout);
    for (int index = 0; index < exporterParts.size(); index++) {
      agents.get(index).writeTo(exporterParts.get(index));
    }
  }

  void writeTo(BinaryWriter writer) {
    messageDigest.writeTo(writer);
    writer.writeList(encodedTallies, (tallies, _) -> writer.writeBytes(tallies));
    changedAgents.writeTo(writer);
    rejected.writeTo(writer);
    remoteRecords.writeTo(writer);
  }
}
