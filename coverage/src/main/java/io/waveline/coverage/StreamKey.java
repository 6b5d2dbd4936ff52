package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;

/**
 * One space of sequence numbers of an exporter. Streams of one exporter sort next to each other.
 */
public record StreamKey(IpAddress exporter, int protocol, long domain, int sourcePort)
    implements Comparable<StreamKey> {

  public StreamKey withSourcePort(int port) {
    return new StreamKey(exporter, protocol, domain, port);
  }

  /** Compares only the exporters and the protocols. */
  int compareProtocols(StreamKey other) {
    int order = exporter.compareTo(other.exporter);
    return order != 0 ? order : Integer.compare(protocol, other.protocol);
  }

  public static StreamKey readFrom(BinaryReader reader) {
    return new StreamKey(
        readAddress(reader), reader.readByte(), reader.readVarLong(), reader.readVarInt());
  }

  static IpAddress readAddress(BinaryReader reader) {
    return new IpAddress(reader.readVarLong(), reader.readVarLong() ^ IpAddress.IPV4_PREFIX);
  }

  static void writeAddress(IpAddress address, BinaryWriter writer) {
    writer.writeVarLong(address.high()).writeVarLong(address.low() ^ IpAddress.IPV4_PREFIX);
  }

  public void writeTo(BinaryWriter writer) {
    writeAddress(exporter, writer);
    writer.writeByte(protocol).writeVarLong(domain).writeVarLong(sourcePort);
  }

  @Override
  public int compareTo(StreamKey other) {
    int order = compareProtocols(other);
    order = order != 0 ? order : Long.compare(domain, other.domain);
    return order != 0 ? order : Integer.compare(sourcePort, other.sourcePort);
  }
}
