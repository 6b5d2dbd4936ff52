package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.window.MaintenanceTarget;
import io.waveline.window.MaintenanceTarget.Scope;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The links, devices and regions that a change of the topology keeps under another name. */
public record Renames(Map<MaintenanceTarget, String> newNameByTarget) {
  public static final Renames NONE = new Renames(Map.of());

  /** Takes too long for the event loop in a large fabric. */
  public static Renames compareTopologies(Topology previous, Topology current) {
    TopologyChange change = new TopologyChange(previous, current);
    Map<MaintenanceTarget, String> names = new LinkedHashMap<>();
    for (int link = 0; link < previous.getLinkCount(); link++) {
      if (change.hasOtherId(link)) {
        names.put(
            new MaintenanceTarget(Scope.LINK, previous.getLinkId(link)),
            current.getLinkId(change.mapDirectedLink(2 * link) >> 1));
      }
    }
    Map<String, Set<String>> newRegionsByRegion = new LinkedHashMap<>();
    Map<String, Set<String>> formerRegionsByRegion = new HashMap<>();
    for (int device = 0; device < previous.getDeviceCount(); device++) {
      int target = change.mapDevice(device);
      if (target == Topology.NONE) {
        continue;
      }
      String name = previous.getDeviceName(device);
      if (!name.equals(current.getDeviceName(target))) {
        names.put(new MaintenanceTarget(Scope.DEVICE, name), current.getDeviceName(target));
      }
      String region = previous.getRegionName(device);
      String newRegion = current.getRegionName(target);
      newRegionsByRegion.computeIfAbsent(region, _ -> new HashSet<>()).add(newRegion);
      formerRegionsByRegion.computeIfAbsent(newRegion, _ -> new HashSet<>()).add(region);
    }
    Set<String> currentRegions =
        IntStream.range(0, current.getDeviceCount())
            .mapToObj(current::getRegionName)
            .collect(Collectors.toSet());
    // A region that is split or merged is not renamed.
    newRegionsByRegion.forEach(
        (region, newRegions) -> {
          String newRegion = newRegions.iterator().next();
          if (!currentRegions.contains(region)
              && newRegions.size() == 1
              && Set.of(region).equals(formerRegionsByRegion.get(newRegion))) {
            names.put(new MaintenanceTarget(Scope.REGION, region), newRegion);
          }
        });
    return new Renames(names);
  }

  /**
   * Returns these renames of {@code change}, with those of the cables that leave or return. A cable
   * that leaves while another takes its id is renamed to its {@link DrainTarget#formatAbsentId},
   * and an added cable is renamed from that.
   *
   * @param referencedIds selects the added cables by either id, which bounds the size of the result
   */
  public Renames withAbsentCables(TopologyChange change, Set<String> referencedIds) {
    Topology previous = change.previous();
    Topology current = change.current();
    Map<MaintenanceTarget, String> names = new LinkedHashMap<>(newNameByTarget);
    BitSet remainingLinks = new BitSet();
    for (int link = 0; link < previous.getLinkCount(); link++) {
      int cable = change.mapCable(link);
      int sameId = cable == Topology.NONE ? current.findLink(previous.getLinkId(link)) : cable;
      if (cable == Topology.NONE && change.reassignsId(link)) {
        names.put(
            new MaintenanceTarget(Scope.LINK, previous.getLinkId(link)),
            mapDevices(DrainTarget.of(previous, link)).formatAbsentId());
      } else if (sameId != Topology.NONE) {
        remainingLinks.set(sameId);
      }
    }
    for (int link = remainingLinks.nextClearBit(0);
        link < current.getLinkCount();
        link = remainingLinks.nextClearBit(link + 1)) {
      String id = current.getLinkId(link);
      String absentId = DrainTarget.of(current, link).formatAbsentId();
      if (referencedIds.contains(id) || referencedIds.contains(absentId)) {
        names.put(new MaintenanceTarget(Scope.LINK, absentId), id);
      }
    }
    return new Renames(names);
  }

  /** Returns {@code target} with the new names of its devices and regions. */
  DrainTarget mapDevices(DrainTarget target) {
    return new DrainTarget(
        target.link(),
        mapName(Scope.DEVICE, target.device()),
        target.ifindex(),
        mapName(Scope.DEVICE, target.peer()),
        target.regions().stream().map(name -> mapName(Scope.REGION, name)).toList());
  }

  public boolean isEmpty() {
    return newNameByTarget.isEmpty();
  }

  MaintenanceTarget mapTarget(MaintenanceTarget target) {
    return new MaintenanceTarget(
        target.scope(), newNameByTarget.getOrDefault(target, target.name()));
  }

  public String mapLink(String link) {
    return mapName(Scope.LINK, link);
  }

  /**
   * Returns the ids that drains take. A cable whose id passes to another without a rename of its
   * own has left the topology, so its id is marked until that other cable gives it up.
   */
  Map<String, String> mapDrainedLinkIds() {
    Map<String, String> newIds = new HashMap<>();
    newNameByTarget.forEach(
        (target, name) -> {
          if (target.scope() == Scope.LINK) {
            newIds.put(target.name(), name);
          }
        });
    Set<String> takenIds = Set.copyOf(newIds.values());
    for (String formerId : Set.copyOf(newIds.keySet())) {
      if (!takenIds.contains(formerId)) {
        newIds.put(DrainTarget.markRemoved(formerId), formerId);
      }
    }
    takenIds.forEach(link -> newIds.putIfAbsent(link, DrainTarget.markRemoved(link)));
    return newIds;
  }

  String mapName(Scope scope, String name) {
    return mapTarget(new MaintenanceTarget(scope, name)).name();
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        newNameByTarget.entrySet(),
        (entry, _) ->
            writer
                .writeString(entry.getKey().scope().name())
                .writeString(entry.getKey().name())
                .writeString(entry.getValue()));
  }

  static Renames readFrom(BinaryReader reader) {
    Map<MaintenanceTarget, String> names = new LinkedHashMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      names.put(
          new MaintenanceTarget(Scope.valueOf(reader.readString()), reader.readString()),
          reader.readString());
    }
    return new Renames(names);
  }
}
