package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.coverage.CoverageEstimator;
import io.waveline.coverage.RemoteRecords;
import io.waveline.coverage.StreamTally;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Which messages a set of workers counted.
 *
 * @param messageDigest the sum of the messages' content hashes, in which order cannot matter
 * @param encodedTallies for each worker and exporter partition: the partition's index and a list of
 *     tallies. Only that partition decodes them
 * @param changedAgents the sFlow agents that have a datagram in the window
 */
record InputSummary(
    ContentHash messageDigest,
    List<byte[]> encodedTallies,
    SflowHistory changedAgents,
    RejectedMessages rejected,
    RemoteRecords remoteRecords) {
  /** Reads one summary from each of {@code readers}, and returns their sum. */
  static InputSummary readSum(List<BinaryReader> readers) {
    ContentHash digest = new ContentHash(0, 0);
    List<byte[]> encodedTallies = new ArrayList<>();
    SflowHistory changedAgents = new SflowHistory();
    RejectedMessages rejected = new RejectedMessages();
    RemoteRecords remoteRecords = new RemoteRecords();
    for (BinaryReader reader : readers) {
      ContentHash part = ContentHash.readFrom(reader);
      digest = new ContentHash(digest.high() + part.high(), digest.low() + part.low());
      encodedTallies.addAll(reader.readList(BinaryReader::readBytes));
      changedAgents.putAll(SflowHistory.readFrom(reader, _ -> true));
      rejected.addAll(RejectedMessages.readFrom(reader));
      remoteRecords.addFrom(reader);
    }
    encodedTallies.sort(Arrays::compare);
    return new InputSummary(digest, encodedTallies, changedAgents, rejected, remoteRecords);
  }

  static List<byte[]> encodeTallies(List<StreamTally> tallies, Topology topology) {
    return tallies.stream()
        .collect(
            Collectors.groupingBy(
                tally -> CoverageEstimator.findPartition(topology, tally.getKey().exporter()),
                TreeMap::new,
                Collectors.toList()))
        .entrySet()
        .stream()
        .map(
            entry ->
                new BinaryWriter()
                    .writeVarLong(entry.getKey())
                    .writeList(entry.getValue(), StreamTally::writeTo)
                    .toByteArray())
        .sorted(Arrays::compare)
        .toList();
  }

  /** Returns all tallies, sorted by stream. */
  List<StreamTally> decodeTallies() {
    List<StreamTally> tallies = new ArrayList<>();
    for (byte[] encoded : encodedTallies) {
      BinaryReader reader = new BinaryReader(encoded);
      var _ = reader.readVarInt();
      tallies.addAll(reader.readList(StreamTally::readFrom));
    }
    tallies.sort(Comparator.comparing(StreamTally::getKey));
    return tallies;
  }

  /** Writes one summary for the localizer and one for each {@link ExporterPartition}. */
  void writeParts(
      Topology topology,
      PartitionLayout layout,
      BinaryWriter localizerPart,
      List<BinaryWriter> exporterParts) {
    new InputSummary(messageDigest, List.of(), new SflowHistory(), rejected, new RemoteRecords())
        .writeTo(localizerPart);
    List<SflowHistory> agents = changedAgents.splitByPartition(topology, layout);
    for (int index = 0; index < exporterParts.size(); index++) {
      int partition = index;

      new InputSummary(
              new ContentHash(0, 0),
              encodedTallies.stream()
                  .filter(encoded -> new BinaryReader(encoded).readVarInt() == partition)
                  .toList(),
              agents.get(partition),
              new RejectedMessages(),
              remoteRecords)
          .writeTo(exporterParts.get(partition), layout.getSwitches(partition));
    }
  }

  void writeTo(BinaryWriter writer) {
    writeTo(writer, new IndexRange(0, Integer.MAX_VALUE));
  }

  private void writeTo(BinaryWriter writer, IndexRange racks) {
    messageDigest.writeTo(writer);
    writer.writeList(encodedTallies, (tallies, _) -> writer.writeBytes(tallies));
    changedAgents.writeTo(writer);
    rejected.writeTo(writer);
    remoteRecords.writeTo(writer, racks.start(), racks.end());
  }
}
