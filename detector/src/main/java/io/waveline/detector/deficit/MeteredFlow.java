package io.waveline.detector.deficit;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;

/**
 * One switch's record of one direction of a flow.
 *
 * @param priority a sample holds the records with the lowest values
 * @param ingressLink the directed link that the record names, or {@code Topology.NONE}
 * @param isWholeConnection whether the record has both a SYN and a FIN
 */
record MeteredFlow(
    long priority,
    FlowKey key,
    int exporter,
    int ingressLink,
    int egressLink,
    long startMs,
    long durationMs,
    long packets,
    long octets,
    boolean isWholeConnection) {

  /** No packet without payload is longer, with Ethernet, IPv6 and TCP options. */
  static final int MAX_HEADER_OCTETS = 100;

  /** A total order, so that a truncated sample does not depend on the order of arrival. */
  static final Comparator<MeteredFlow> PRIORITY_ORDER =
      Comparator.comparingLong(MeteredFlow::priority)
          .thenComparingInt(MeteredFlow::exporter)
          .thenComparing(MeteredFlow::encode, Arrays::compare);

  long getEndMs() {
    return startMs + durationMs;
  }

  MeteredFlow changeTopology(TopologyChange change) {
    IntUnaryOperator mapLink = link -> link == Topology.NONE ? link : change.mapDirectedLink(link);
    return new MeteredFlow(
        priority,
        key,
        change.mapSwitch(exporter),
        mapLink.applyAsInt(ingressLink),
        mapLink.applyAsInt(egressLink),
        startMs,
        durationMs,
        packets,
        octets,
        isWholeConnection);
  }

  private byte[] encode() {
    BinaryWriter writer = new BinaryWriter();
    writeTo(writer);
    return writer.toByteArray();
  }

  void writeTo(BinaryWriter writer) {
    writeAddress(writer.writeVarLong(priority), key.source());
    writeAddress(writer, key.destination());
    writer.writeVarLong(key.sourcePort()).writeVarLong(key.destinationPort());
    writer.writeByte(key.protocol()).writeVarLong(exporter);
    writer.writeVarLong(ingressLink + 1).writeVarLong(egressLink + 1);
    writer.writeSignedVarLong(startMs).writeSignedVarLong(durationMs);
    writer.writeVarLong(packets).writeVarLong(octets).writeBoolean(isWholeConnection);
  }

  static MeteredFlow readFrom(BinaryReader reader) {
    return new MeteredFlow(
        reader.readVarLong(),
        new FlowKey(
            readAddress(reader),
            readAddress(reader),
            reader.readVarInt(),
            reader.readVarInt(),
            reader.readByte()),
        reader.readVarInt(),
        reader.readVarInt() - 1,
        reader.readVarInt() - 1,
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean());
  }

  private static void writeAddress(BinaryWriter writer, IpAddress address) {
    writer
        .writeSignedVarLong(address.high())
        .writeSignedVarLong(address.low() ^ IpAddress.IPV4_PREFIX);
  }

  private static IpAddress readAddress(BinaryReader reader) {
    return new IpAddress(
        reader.readSignedVarLong(), reader.readSignedVarLong() ^ IpAddress.IPV4_PREFIX);
  }
}
