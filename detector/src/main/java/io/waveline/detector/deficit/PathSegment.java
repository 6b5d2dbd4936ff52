package io.waveline.detector.deficit;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Optional;

/**
 * A flow's way from one switch that counted it to the next one.
 *
 * @param rateClass see {@link HealthyRates#classifyRecord}
 * @param packets the count of the earlier switch
 * @param missingPackets negative if the later switch counted more
 */
record PathSegment(
    int sender,
    int receiver,
    int rateClass,
    long startMs,
    long endMs,
    long packets,
    long missingPackets,
    List<Crossing> crossings) {

  /** A {@link Site} and the probability that the passage includes it. */
  record Crossing(int site, float probability) {}

  int hashHosts() {
    return HashCommon.murmurHash3(HashCommon.mix(sender) + receiver);
  }

  boolean hasDeficit() {
    return missingPackets > 0;
  }

  PathSegment withCrossings(List<Crossing> newCrossings) {
    return new PathSegment(
        sender, receiver, rateClass, startMs, endMs, packets, missingPackets, newCrossings);
  }

  /** Returns nothing if a site of the passage has left the topology. */
  Optional<PathSegment> changeTopology(TopologyChange change) {
    List<Crossing> moved =
        crossings.stream()
            .map(
                crossing -> new Crossing(Site.mapSite(crossing.site, change), crossing.probability))
            .toList();
    int newSender = change.mapDevice(sender);
    int newReceiver = change.mapDevice(receiver);
    return (newSender == Topology.NONE
            || newReceiver == Topology.NONE
            || moved.stream().anyMatch(crossing -> crossing.site < 0))
        ? Optional.empty()
        : Optional.of(
            new PathSegment(
                newSender, newReceiver, rateClass, startMs, endMs, packets, missingPackets, moved));
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(sender)
        .writeVarLong(receiver)
        .writeVarLong(rateClass)
        .writeSignedVarLong(startMs)
        .writeSignedVarLong(endMs);
    writer.writeVarLong(packets).writeSignedVarLong(missingPackets);
    writer.writeList(
        crossings,
        (crossing, _) -> writer.writeVarLong(crossing.site).writeFloat(crossing.probability));
  }

  static PathSegment readFrom(BinaryReader reader) {
    return new PathSegment(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readSignedVarLong(),
        reader.readList(_ -> new Crossing(reader.readVarInt(), reader.readFloat())));
  }
}
