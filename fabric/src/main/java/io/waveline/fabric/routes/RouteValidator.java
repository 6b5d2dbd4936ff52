package io.waveline.fabric.routes;

import io.waveline.common.IpAddress;
import io.waveline.fabric.HostRange;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Compares route updates with a topology, for the file reader and for the cluster. */
public final class RouteValidator {
  /** What an update names that the topology lacks. */
  public enum Defect {
    UNKNOWN_DEVICE,
    UNKNOWN_REGION,
    SOME_NEXT_HOPS_UNKNOWN,
    /** The route has no valid next hop, but no host is in its prefix, as for a new rack. */
    UNKNOWN_DESTINATION,
    ALL_NEXT_HOPS_UNKNOWN
  }

  /** A defect, with the name of the missing device, region or interface. */
  public record Mismatch(Defect defect, String name, String message) {}

  private final Topology topology;

  /** Empty until a route without a valid next hop needs it. */
  private final NavigableMap<IpAddress, HostRange> rangeByLastAddress =
      new TreeMap<>(Prefix::compareAddresses);

  public RouteValidator(Topology topology) {
    this.topology = topology;
  }

  public Optional<Mismatch> findMismatch(RouteUpdate update) {
    String name = update.deviceName();
    if (update.kind() == RouteUpdate.Kind.RESET_REGION || update.kind().isFeedWide()) {
      return Optional.empty();
    }
    if (update.kind() == RouteUpdate.Kind.UNKNOWN_REGION) {
      return RegionScope.parse(name).deviceName() == null && listSwitches(name).isEmpty()
          ? Optional.of(
              new Mismatch(Defect.UNKNOWN_REGION, name, "no switch has region '" + name + "'"))
          : Optional.empty();
    }
    int device = topology.findDevice(name);
    if (device == Topology.NONE) {
      return Optional.of(
          new Mismatch(Defect.UNKNOWN_DEVICE, name, "unknown device '" + name + "'"));
    }
    for (int ifindex : update.nextHops()) {
      if (!isLink(device, ifindex)) {
        String text = Integer.toUnsignedString(ifindex);
        return Optional.of(
            new Mismatch(
                classifyNextHops(device, update),
                "ifindex " + text + " of " + name,
                "next hop %s is not the ifindex of any link of '%s'".formatted(text, name)));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns {@code nextHops} if all are links of the switch {@code deviceName}, and otherwise an
   * unknown route with those that are.
   */
  public NextHops restrictToLinks(String deviceName, NextHops nextHops) {
    int device = topology.findDevice(deviceName);
    int[] members = nextHops.listMembers();
    int[] links = Arrays.stream(members).filter(member -> isLink(device, member)).toArray();
    return links.length == members.length ? nextHops : new NextHops(links).toUnknown();
  }

  private Defect classifyNextHops(int device, RouteUpdate update) {
    if (Arrays.stream(update.nextHops()).anyMatch(member -> isLink(device, member))) {
      return Defect.SOME_NEXT_HOPS_UNKNOWN;
    }
    return update.prefixes().toList().stream().anyMatch(this::containsHost)
        ? Defect.ALL_NEXT_HOPS_UNKNOWN
        : Defect.UNKNOWN_DESTINATION;
  }

  private boolean containsHost(Prefix prefix) {
    if (rangeByLastAddress.isEmpty()) {
      HostRange.listRanges(topology).stream()
          .map(range -> range.toRoutedRange(topology))
          .forEach(range -> rangeByLastAddress.put(range.last(), range));
    }
    Map.Entry<IpAddress, HostRange> next = rangeByLastAddress.ceilingEntry(prefix.address());
    return next != null
        && Prefix.compareAddresses(next.getValue().first(), prefix.getLastAddress()) <= 0;
  }

  /**
   * Returns whether the writer of {@code routeFeeds} may change the routes of a device. Only an
   * inventory that names route feeds restricts that.
   */
  public boolean isWritable(String deviceName, List<String> routeFeeds) {
    int device = topology.hasNamedRouteFeeds() ? topology.findDevice(deviceName) : Topology.NONE;
    return device == Topology.NONE || routeFeeds.contains(topology.getDevice(device).routeFeed());
  }

  public boolean hasDevice(String deviceName) {
    return topology.findDevice(deviceName) != Topology.NONE;
  }

  /**
   * Returns the switches of a route feed, which has the name of a region by default. {@code
   * markName} is that name, or a {@link RegionScope}.
   */
  public List<String> listSwitches(String markName) {
    RegionScope scope = RegionScope.parse(markName);
    String name = scope.deviceName();
    IntStream devices =
        name == null
            ? IntStream.range(0, topology.getSwitchCount())
            : IntStream.of(topology.findDevice(name))
                .filter(device -> device != Topology.NONE && !topology.isHost(device));
    return devices
        .filter(device -> topology.getDevice(device).routeFeed().equals(scope.region()))
        .mapToObj(topology::getDeviceName)
        .toList();
  }

  /** Returns false for a fabric whose switches only deliver to their own hosts. */
  boolean requiresRoutes() {
    return topology.getLinkCount() > topology.getHostLinkCount();
  }

  private boolean isLink(int device, int ifindex) {
    return topology.findEgressLink(device, ifindex) != Topology.NONE
        || topology.getBundles().findEgressLinks(device, ifindex).length > 0;
  }
}
