package io.waveline.detector.baseline;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Moves baselines and host offsets to a new topology, and keeps those of the links that it lacks.
 * If a wrong topology is reverted, a fault that is under way is therefore not learned as normal.
 */
public final class RemovedBaselines {
  private static final long RETENTION_MS = 3_600_000;

  /** Ordered by time. */
  private final List<Removal> removals = new ArrayList<>();

  /** The per-link state of one topology. */
  public record Tables(LinkBaselines baselines, HostOffsets hosts) {}

  /** Identifies a link whatever its id is: the ends of its direction 0. */
  private record Cable(String source, int sourceIfindex, String target) {
    static Cable of(Topology topology, int link) {
      return new Cable(
          topology.getDeviceName(topology.getSourceDevice(2 * link)),
          topology.getSourceIfindex(2 * link),
          topology.getDeviceName(topology.getTargetDevice(2 * link)));
    }

    boolean hasSameDevices(Topology topology, int directedLink) {
      return source.equals(topology.getDeviceName(topology.getSourceDevice(directedLink)))
          && target.equals(topology.getDeviceName(topology.getTargetDevice(directedLink)));
    }

    /** Returns the directed link of {@code topology} with these ends, or {@link Topology#NONE}. */
    int findDirectedLink(Topology topology) {
      int device = topology.findDevice(source);
      int link =
          device == Topology.NONE ? Topology.NONE : topology.findEgressLink(device, sourceIfindex);
      return link != Topology.NONE && hasSameDevices(topology, link) ? link : Topology.NONE;
    }
  }

  /** The links that one change removed. {@code tables} has a row for each of {@code cables}. */
  private record Removal(long timeMs, List<Cable> cables, Tables tables) {}

  /**
   * Returns the tables for {@code current}. A link keeps its rows if it connects the same devices
   * and has the same id or the same interface.
   */
  public Tables changeTopology(Tables tables, Topology previous, Topology current, long timeMs) {
    Tables moved =
        new Tables(
            new LinkBaselines(current.getLinkCount()), new HostOffsets(current.getHostLinkCount()));
    BitSet keptLinks = new BitSet();
    List<Integer> removedLinks = new ArrayList<>();
    for (int link = 0; link < previous.getLinkCount(); link++) {
      int target = findSuccessor(previous, link, current);
      if (target == Topology.NONE) {
        removedLinks.add(link);
      } else {
        copyRow(
            tables,
            link,
            moved,
            target,
            previous.isHostLink(link) && current.isHostLink(target >> 1));
        keptLinks.set(target >> 1);
      }
    }
    for (Removal removal : removals) {
      for (int row = 0; row < removal.cables.size(); row++) {
        int target = removal.cables.get(row).findDirectedLink(current);
        if (target != Topology.NONE && !keptLinks.get(target >> 1)) {
          copyRow(removal.tables, row, moved, target, current.isHostLink(target >> 1));
        }
      }
    }
    addRemoval(tables, previous, removedLinks, timeMs);
    // Bounds the checkpoint under repeated changes.
    while (removals.stream().mapToInt(removal -> removal.cables.size()).sum()
        > 2 * getMaxRowCount(current)) {
      removals.removeFirst();
    }
    return moved;
  }

  /** Forgets the links that were removed more than an hour before {@code timeMs}. */
  public void removeExpired(long timeMs) {
    removals.removeIf(removal -> timeMs - removal.timeMs > RETENTION_MS);
  }

  private int getMaxRowCount(Topology current) {
    return removals.stream()
        .mapToInt(removal -> removal.cables.size())
        .reduce(current.getLinkCount(), Math::max);
  }

  static int findSuccessor(Topology previous, int link, Topology current) {
    TopologyChange change = new TopologyChange(previous, current);
    int source = change.mapDevice(previous.getSourceDevice(2 * link));
    int target = change.mapDevice(previous.getTargetDevice(2 * link));
    int sameId = current.findLink(previous.getLinkId(link));
    return IntStream.of(2 * sameId, 2 * sameId + 1)
        .filter(
            directedLink ->
                sameId != Topology.NONE
                    && current.getSourceDevice(directedLink) == source
                    && current.getTargetDevice(directedLink) == target)
        .findFirst()
        .orElseGet(() -> change.mapDirectedLink(2 * link));
  }

  private void addRemoval(Tables tables, Topology previous, List<Integer> links, long timeMs) {
    Tables rows = new Tables(new LinkBaselines(links.size()), new HostOffsets(links.size()));
    for (int row = 0; row < links.size(); row++) {
      copyRow(tables, links.get(row), rows, 2 * row, previous.isHostLink(links.get(row)));
    }
    removals.add(
        new Removal(timeMs, links.stream().map(link -> Cable.of(previous, link)).toList(), rows));
  }

  private static void copyRow(
      Tables source, int row, Tables target, int directedLink, boolean isHostLink) {
    target.baselines.copyLink(source.baselines, row, directedLink >> 1, (directedLink & 1) == 1);
    if (isHostLink) {
      target.hosts.copyLink(source.hosts, row, directedLink >> 1);
    }
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        removals,
        (removal, _) -> {
          writer
              .writeLong(removal.timeMs)
              .writeList(
                  removal.cables,
                  (cable, _) ->
                      writer
                          .writeString(cable.source)
                          .writeInt(cable.sourceIfindex)
                          .writeString(cable.target));
          removal.tables.baselines.writeTo(writer);
          removal.tables.hosts.writeTo(writer);
        });
  }

  public static RemovedBaselines readFrom(BinaryReader reader) {
    RemovedBaselines removed = new RemovedBaselines();
    removed.removals.addAll(
        reader.readList(
            _ ->
                new Removal(
                    reader.readLong(),
                    reader.readList(
                        _ -> new Cable(reader.readString(), reader.readInt(), reader.readString())),
                    new Tables(LinkBaselines.readFrom(reader), HostOffsets.readFrom(reader)))));
    return removed;
  }
}
