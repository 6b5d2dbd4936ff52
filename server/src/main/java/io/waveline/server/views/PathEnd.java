package io.waveline.server.views;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.fabric.HostRange;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A host at one end of the paths, and those of its addresses that a request means. */
public record PathEnd(int host, List<IpAddress> addresses) {
  /** Resolves {@code text}, the value of {@code parameter}. A name stands for all addresses. */
  public static PathEnd resolveHost(Topology topology, String parameter, String text) {
    int named = topology.findDevice(text);
    int[] devices =
        named == Topology.NONE ? HostNames.findDevices(topology, text) : new int[] {named};
    int[] hosts = IntStream.of(devices).filter(topology::isHost).toArray();
    if (hosts.length != 1) {
      throw new InvalidInputException(
          "%s must be the name or address of one host in the topology, got '%s'%s"
              .formatted(parameter, text, describeMatches(topology, devices)));
    }
    Optional<IpAddress> address =
        named == Topology.NONE ? HostNames.parseAddress(text) : Optional.empty();
    return new PathEnd(
        hosts[0], address.map(List::of).orElseGet(() -> listAddresses(topology, hosts[0])));
  }

  /** Returns the addresses of the families that {@code peer} has too, or all if there is none. */
  List<IpAddress> listAddressesFor(PathEnd peer) {
    List<IpAddress> reachable =
        addresses.stream()
            .filter(
                own -> peer.addresses.stream().anyMatch(other -> other.isIpv4() == own.isIpv4()))
            .toList();
    return reachable.isEmpty() ? addresses : reachable;
  }

  /** Returns one address of each prefix. A longer prefix of another host can hide some. */
  private static List<IpAddress> listAddresses(Topology topology, int host) {
    List<IpAddress> addresses = topology.listPrefixes(host).stream().map(Prefix::address).toList();
    return addresses.stream().allMatch(address -> topology.findHost(address) == host)
        ? addresses
        : HostRange.listRanges(topology).stream()
            .filter(range -> range.host() == host)
            .map(HostRange::first)
            .toList();
  }

  private static String describeMatches(Topology topology, int[] devices) {
    if (devices.length == 0) {
      return "";
    }
    return devices.length == 1
        ? ", which is a switch"
        : IntStream.of(devices)
            .limit(5)
            .mapToObj(topology::getDeviceName)
            .collect(Collectors.joining(", ", ", which matches ", ""));
  }
}
