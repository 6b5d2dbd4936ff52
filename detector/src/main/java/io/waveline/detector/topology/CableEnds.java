package io.waveline.detector.topology;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Identifies a cable in any topology, whatever its id and its orientation are there. */
public record CableEnds(End first, End second) {
  /**
   * One port of a device.
   *
   * @param isUnique false if another cable of a host has the same ifindex
   */
  public record End(String device, int ifindex, boolean isUnique) {
    private static End of(Topology topology, int directedLink) {
      int device = topology.getSourceDevice(directedLink);
      int ifindex = topology.getSourceIfindex(directedLink);
      return new End(
          topology.getDeviceName(device),
          ifindex,
          !topology.isHost(device)
              || topology
                  .listEgressLinks(device)
                  .noneMatch(
                      egress ->
                          egress != directedLink && topology.getSourceIfindex(egress) == ifindex));
    }

    private boolean hasSameIfindex(End other) {
      return device.equals(other.device) && ifindex == other.ifindex;
    }

    private End mapDevice(UnaryOperator<String> mapName) {
      return new End(mapName.apply(device), ifindex, isUnique);
    }

    private void writeTo(BinaryWriter writer) {
      writer.writeString(device).writeInt(ifindex).writeBoolean(isUnique);
    }

    private static End readFrom(BinaryReader reader) {
      return new End(reader.readString(), reader.readInt(), reader.readBoolean());
    }
  }

  public static CableEnds of(Topology topology, int link) {
    return new CableEnds(End.of(topology, 2 * link), End.of(topology, 2 * link + 1));
  }

  /** Returns the link of {@code topology} with both ends, or {@link Topology#NONE}. */
  public int findLink(Topology topology) {
    int device = topology.findDevice(second.device);
    int egress =
        device == Topology.NONE ? Topology.NONE : topology.findEgressLink(device, second.ifindex);
    if (egress == Topology.NONE) {
      return Topology.NONE;
    }
    End peer = End.of(topology, egress ^ 1);
    return peer.hasSameIfindex(first) ? egress >> 1 : Topology.NONE;
  }

  /** Returns whether both cables end at one port, which has only one cable at a time. */
  public boolean sharesPort(CableEnds other) {
    return Stream.of(first, second)
        .anyMatch(end -> end.isUnique && (end.equals(other.first) || end.equals(other.second)));
  }

  /** Unlike {@link #sharesPort}, also accepts an ifindex that several cables of a host have. */
  boolean sharesIfindex(CableEnds other) {
    return Stream.of(first, second)
        .anyMatch(end -> end.hasSameIfindex(other.first) || end.hasSameIfindex(other.second));
  }

  boolean hasSameDevices(CableEnds other) {
    return (first.device.equals(other.first.device) && second.device.equals(other.second.device))
        || (first.device.equals(other.second.device) && second.device.equals(other.first.device));
  }

  CableEnds mapDevices(UnaryOperator<String> mapName) {
    return new CableEnds(first.mapDevice(mapName), second.mapDevice(mapName));
  }

  public void writeTo(BinaryWriter writer) {
    first.writeTo(writer);
    second.writeTo(writer);
  }

  public static CableEnds readFrom(BinaryReader reader) {
    return new CableEnds(End.readFrom(reader), End.readFrom(reader));
  }
}
