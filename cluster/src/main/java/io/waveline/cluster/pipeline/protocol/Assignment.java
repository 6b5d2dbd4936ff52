package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import io.waveline.protocol.Placement;
import io.waveline.runtime.Endpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The roles of one attempt, as logged. Senders get the same as a {@link Placement}, which lists the
 * exporters' addresses instead of naming a topology.
 *
 * @param nodes all members that were live, in order of id
 * @param shards consecutive ranges of the topology's switches, which are in locality order
 * @param zones the zone of each node, so that all build the same tree; empty if they are unknown
 * @param reducerIndexes the node that runs each partition, which is a participant; empty if the
 *     leader was of an earlier release
 */
public record Assignment(
    long attempt,
    ContentHash topologyHash,
    List<Node> nodes,
    int localizerIndex,
    List<Shard> shards,
    List<SenderDelay> senderDelays,
    StepFailures stepFailures,
    List<String> zones,
    List<Integer> reducerIndexes) {
  /** Bounds the messages that a reducer receives in one exchange of counts. */
  private static final int MAX_SUMMARY_SENDER_COUNT = 32;

  private static final int VERSION = 3;

  /** Has no step failures. */
  private static final int OLDEST_VERSION = 2;

  public record Node(int id, long incarnation, Endpoint ingestAddress) {}

  /**
   * The switches from the previous shard's end up to {@code endSwitch}, exclusive.
   *
   * @param sinceAttempt the first attempt since which the ranges and the owner are unchanged
   * @param loadPpm its share of the load in millionths, from which the next leader plans
   */
  public record Shard(int endSwitch, int ownerIndex, long sinceAttempt, int loadPpm) {}

  public Assignment(
      long attempt,
      ContentHash topologyHash,
      List<Node> nodes,
      int localizerIndex,
      List<Shard> shards,
      List<SenderDelay> senderDelays,
      StepFailures stepFailures) {
    this(
        attempt,
        topologyHash,
        nodes,
        localizerIndex,
        shards,
        senderDelays,
        stepFailures,
        List.of(),
        List.of());
  }

  public Assignment withHistory(List<SenderDelay> newDelays, StepFailures newFailures) {
    return new Assignment(
        attempt,
        topologyHash,
        nodes,
        localizerIndex,
        shards,
        newDelays,
        newFailures,
        zones,
        reducerIndexes);
  }

  public Assignment withReducers(List<Integer> newReducerIndexes) {
    return new Assignment(
        attempt,
        topologyHash,
        nodes,
        localizerIndex,
        shards,
        senderDelays,
        stepFailures,
        zones,
        newReducerIndexes);
  }

  /** Returns how many participants send summary parts to the reducers. */
  public int countSummarySenders() {
    return (int) Math.min(MAX_SUMMARY_SENDER_COUNT, listParticipantIndexes().count());
  }

  public Node getLocalizer() {
    return nodes.get(localizerIndex);
  }

  /** Returns the localizer's id if it owns no shard, or -1. */
  public int findDedicatedLocalizerId() {
    return shards.stream().anyMatch(shard -> shard.ownerIndex() == localizerIndex)
        ? -1
        : getLocalizer().id();
  }

  public int getFirstSwitch(int shardIndex) {
    return shardIndex == 0 ? 0 : shards.get(shardIndex - 1).endSwitch();
  }

  /** Returns the localizer followed by the other owners, in the order of their shards. */
  public List<Node> listParticipants() {
    return listParticipantIndexes().mapToObj(nodes::get).toList();
  }

  /** Divides {@link #listParticipants} by zone. The localizer is the first of the first zone. */
  public List<List<Node>> groupParticipantsByZone() {
    Map<String, List<Node>> groups = new LinkedHashMap<>();
    listParticipantIndexes()
        .forEachOrdered(
            index ->
                groups
                    .computeIfAbsent(
                        zones.isEmpty() ? "" : zones.get(index), _ -> new ArrayList<>())
                    .add(nodes.get(index)));
    return List.copyOf(groups.values());
  }

  private IntStream listParticipantIndexes() {
    return IntStream.concat(
            IntStream.of(localizerIndex), shards.stream().mapToInt(Shard::ownerIndex))
        .distinct();
  }

  public Placement createPlacement(Topology topology) {
    List<Placement.Shard> placedShards = new ArrayList<>();
    for (Shard shard : shards) {
      List<IpAddress> exporters =
          IntStream.range(getFirstSwitch(placedShards.size()), shard.endSwitch())
              .mapToObj(device -> topology.getDevice(device).address())
              .filter(Objects::nonNull)
              .toList();
      placedShards.add(new Placement.Shard(shard.ownerIndex(), shard.sinceAttempt(), exporters));
    }
    return new Placement(
        attempt, localizerIndex, nodes.stream().map(Node::ingestAddress).toList(), placedShards);
  }

  public byte[] encode() {
    BinaryWriter writer = new BinaryWriter().writeByte(VERSION).writeVarLong(attempt);
    topologyHash.writeTo(writer);
    writer.writeList(
        nodes,
        (node, _) ->
            writer
                .writeVarLong(node.id())
                .writeLong(node.incarnation())
                .writeString(node.ingestAddress().host())
                .writeVarLong(node.ingestAddress().port()));
    writer.writeVarLong(localizerIndex);
    writer.writeList(
        shards,
        (shard, _) ->
            writer
                .writeVarLong(shard.endSwitch())
                .writeVarLong(shard.ownerIndex())
                .writeVarLong(shard.sinceAttempt())
                .writeVarLong(shard.loadPpm()));
    writer.writeList(senderDelays, SenderDelay::writeTo);
    stepFailures.writeTo(writer);
    // Earlier releases ignore these last fields, so they can follow the log during an upgrade.
    writer.writeList(zones, (zone, _) -> writer.writeString(zone));
    writer.writeList(reducerIndexes, (index, _) -> writer.writeVarLong(index));
    return Compression.compress(writer.toByteArray());
  }

  public static Assignment decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(Compression.decompress(encoded));
    int version = reader.readVersion("assignment", OLDEST_VERSION, VERSION);
    return new Assignment(
        reader.readVarLong(),
        ContentHash.readFrom(reader),
        reader.readList(
            _ ->
                new Node(
                    reader.readVarInt(),
                    reader.readLong(),
                    new Endpoint(reader.readString(), reader.readVarInt()))),
        reader.readVarInt(),
        reader.readList(
            _ ->
                new Shard(
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarLong(),
                    reader.readVarInt())),
        reader.readList(SenderDelay::readFrom),
        version == OLDEST_VERSION ? StepFailures.NONE : StepFailures.readFrom(reader),
        reader.getRemaining() > 0 ? reader.readList(BinaryReader::readString) : List.of(),
        reader.getRemaining() > 0 ? reader.readList(BinaryReader::readVarInt) : List.of());
  }
}
