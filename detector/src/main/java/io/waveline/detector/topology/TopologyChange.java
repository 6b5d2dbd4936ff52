package io.waveline.detector.topology;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Maps the indexes of one topology to those of the next, or to {@link Topology#NONE}. */
public final class TopologyChange {
  private final Topology previous;
  private final Topology current;

  /** Every link maps its devices, and mapping a renamed switch reads all of its ports. */
  private final Map<Integer, Integer> targetByRenamedSwitch = new ConcurrentHashMap<>();

  private final Map<Integer, Integer> matchBySwitchWithoutAddress = new ConcurrentHashMap<>();
  private volatile @Nullable TopologyChange reversal;

  public TopologyChange(Topology previous, Topology current) {
    this.previous = previous;
    this.current = current;
  }

  public Topology previous() {
    return previous;
  }

  public Topology current() {
    return current;
  }

  /** Returns the change from the current topology to the previous one. */
  public TopologyChange getReversal() {
    TopologyChange result = reversal;
    if (result == null) {
      result = new TopologyChange(/* previous= */ current, /* current= */ previous);
      reversal = result;
    }
    return result;
  }

  /**
   * Returns the device with the same name, or else the one that it was renamed to. Another device
   * can reuse an address, so a renamed one must also keep a cable.
   */
  public int mapDevice(int device) {
    int sameName = current.findDevice(previous.getDeviceName(device));
    if (sameName != Topology.NONE) {
      return sameName;
    }
    return device < previous.getSwitchCount()
        ? targetByRenamedSwitch.computeIfAbsent(device, this::mapRenamedDevice)
        : mapRenamedDevice(device);
  }

  private int mapRenamedDevice(int device) {
    int target = matchDevice(device);
    return target == Topology.NONE
            || previous.getPortCount(device) == 0
            || previous.listEgressLinks(device).anyMatch(egress -> keepsCable(egress, target))
        ? target
        : Topology.NONE;
  }

  /**
   * Returns whether {@code target} reaches the neighbor of {@code egress} at the same port of that
   * neighbor, or by a link with the same id.
   */
  private boolean keepsCable(int egress, int target) {
    int neighbor = matchDevice(previous.getTargetDevice(egress));
    return current
        .listEgressLinks(target)
        .anyMatch(
            link ->
                current.getTargetDevice(link) == neighbor
                    && (current.getTargetIfindex(link) == previous.getTargetIfindex(egress)
                        || current.getLinkId(link >> 1).equals(previous.getLinkId(egress >> 1))));
  }

  /** Returns the device with the same name, or else one with a new name and the same address. */
  private int matchDevice(int device) {
    int sameName = current.findDevice(previous.getDeviceName(device));
    if (sameName != Topology.NONE) {
      return sameName;
    }
    IpAddress address =
        previous.isHost(device)
            ? previous.getHostAddress(device)
            : previous.getDevice(device).address();
    int target;
    if (address == null) {
      target = matchBySwitchWithoutAddress.computeIfAbsent(device, this::findSwitchWithSamePorts);
    } else {
      target =
          device < previous.getSwitchCount()
              ? current.findSwitch(address)
              : current.findHost(address);
    }
    return target != Topology.NONE
            && previous.findDevice(current.getDeviceName(target)) == Topology.NONE
        ? target
        : Topology.NONE;
  }

  /** Returns the switch whose ports have the link ids and ifindexes of those of {@code device}. */
  private int findSwitchWithSamePorts(int device) {
    Map<Integer, String> ports = listPorts(previous, device);
    return ports.values().stream()
        .limit(1)
        .mapToInt(current::findLink)
        .filter(link -> link != Topology.NONE)
        .flatMap(link -> IntStream.of(2 * link, 2 * link + 1))
        .map(current::getSourceDevice)
        .filter(end -> end < current.getSwitchCount() && listPorts(current, end).equals(ports))
        .findFirst()
        .orElse(Topology.NONE);
  }

  private static Map<Integer, String> listPorts(Topology topology, int device) {
    Map<Integer, String> linkIdByIfindex = new TreeMap<>();
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int link = topology.getEgressLink(device, port);
      linkIdByIfindex.put(topology.getSourceIfindex(link), topology.getLinkId(link >> 1));
    }
    return linkIdByIfindex;
  }

  public int mapSwitch(int device) {
    int target = mapDevice(device);
    return target < current.getSwitchCount() ? target : Topology.NONE;
  }

  /** Returns the link that leaves the same device by the same interface for the same neighbor. */
  public int mapDirectedLink(int directedLink) {
    int source = mapDevice(previous.getSourceDevice(directedLink));
    if (source != Topology.NONE
        && previous.isHost(previous.getSourceDevice(directedLink))
        && (previous.isMultihomedLink(directedLink >> 1) || current.getPortCount(source) > 1)) {
      // The links of a host need not have distinct ifindexes.
      int downlink = mapDirectedLink(directedLink ^ 1);
      return downlink == Topology.NONE ? Topology.NONE : downlink ^ 1;
    }
    int target =
        source == Topology.NONE
            ? Topology.NONE
            : current.findEgressLink(source, previous.getSourceIfindex(directedLink));
    return (target != Topology.NONE
            && current.getTargetDevice(target) == mapDevice(previous.getTargetDevice(directedLink)))
        ? target
        : Topology.NONE;
  }

  /** Returns the link with the same interfaces at both ends, and the same orientation. */
  public int mapLink(int link) {
    int target = mapDirectedLink(2 * link);
    return (target != Topology.NONE
            && (target & 1) == 0
            && mapDirectedLink(2 * link + 1) == target + 1)
        ? target >> 1
        : Topology.NONE;
  }

  /** Returns the link with the same interfaces at both ends, in either orientation. */
  public int mapCable(int link) {
    int target = mapDirectedLink(2 * link);
    return (target != Topology.NONE && mapDirectedLink(2 * link + 1) == (target ^ 1))
        ? target >> 1
        : Topology.NONE;
  }

  /** Returns whether the cable of {@code link} remains under another id. */
  public boolean hasOtherId(int link) {
    int target = mapCable(link);
    return target != Topology.NONE && !current.getLinkId(target).equals(previous.getLinkId(link));
  }

  /** Returns {@code ends} with the names that their devices have in the current topology. */
  public CableEnds mapEnds(CableEnds ends) {
    return ends.mapDevices(
        name -> {
          int device = previous.findDevice(name);
          int target = device == Topology.NONE ? Topology.NONE : mapDevice(device);
          return target == Topology.NONE ? name : current.getDeviceName(target);
        });
  }

  /** Returns whether the id of the previous {@code link} now names another cable. */
  public boolean reassignsId(int link) {
    int successor = current.findLink(previous.getLinkId(link));
    return successor != Topology.NONE
        && (hasOtherId(link) || isOtherCable(successor, mapEnds(CableEnds.of(previous, link))));
  }

  /**
   * Returns whether the current {@code link} is another cable than the one that last had its id,
   * whose {@code ends} have the current names. A link that keeps a port or both devices is an
   * edited row of that cable, unless it had another id before.
   */
  public boolean isOtherCable(int link, CableEnds ends) {
    int cable = ends.findLink(current);
    if (cable != Topology.NONE) {
      return cable != link;
    }
    CableEnds linkEnds = CableEnds.of(current, link);
    // After an absence, a host's ifindex that is not unique may be that of another absent cable.
    boolean keepsPort =
        previous.findLink(current.getLinkId(link)) == Topology.NONE
            ? ends.sharesPort(linkEnds)
            : ends.sharesIfindex(linkEnds);
    return getReversal().hasOtherId(link) || !(keepsPort || ends.hasSameDevices(linkEnds));
  }

  /**
   * Returns whether a remaining switch or core link was edited, so that earlier traces may be
   * wrong.
   */
  public boolean hasCorrectedPaths() {
    return IntStream.range(0, previous.getSwitchCount())
            .anyMatch(
                device ->
                    mapDevice(device) != Topology.NONE
                        && !previous.getDevice(device).equals(current.getDevice(mapDevice(device))))
        || IntStream.range(previous.getHostLinkCount(), previous.getLinkCount())
            .anyMatch(
                link ->
                    mapLink(link) == Topology.NONE
                        && current.findLink(previous.getLinkId(link)) != Topology.NONE);
  }

  /** Returns the entries of {@code values} for which {@code mapIndex} has a new key. */
  public static <T> Map<Integer, T> mapKeys(Map<Integer, T> values, IntUnaryOperator mapIndex) {
    Map<Integer, T> moved = new TreeMap<>();
    values.forEach((index, value) -> moved.put(mapIndex.applyAsInt(index), value));
    moved.remove(Topology.NONE);
    return moved;
  }

  /** Replaces the entries of {@code values} by the result of {@link #mapKeys}. */
  public static <T> void replaceKeys(Map<Integer, T> values, IntUnaryOperator mapIndex) {
    Map<Integer, T> moved = mapKeys(values, mapIndex);
    values.clear();
    values.putAll(moved);
  }
}
